"""Refuses a changed `store.log_group_count`, with which a node would look for each log in the wrong group."""

import contextlib
from pathlib import Path

from splitrank.config.node import ConfigError, NodeConfig
from splitrank.membership.topology import get_topology
from splitrank.runtime.files import write_atomically
from splitrank.store.interface import CorruptRecordError
from splitrank.store.records import decode_record, encode_record

_FILE_NAME = "log-group-count"


def _get_path(config: NodeConfig) -> Path:
    return config.data_directory / "store" / _FILE_NAME


def check_log_group_count(config: NodeConfig) -> None:
    configured_count = config.store.log_group_count
    expected_count = min(configured_count, max(len(get_topology(config).groups) - 1, 0))
    with contextlib.suppress(FileNotFoundError, CorruptRecordError):
        expected_count = int(decode_record(_FILE_NAME, _get_path(config).read_bytes()))
    if configured_count != expected_count:
        raise ConfigError(
            f"store.log_group_count is {configured_count}, but this cluster was created with "
            f"{expected_count}; set it back. To change it, restore a backup to a new cluster"
        )


def save_log_group_count(config: NodeConfig) -> None:
    """Call this when a store node starts."""
    check_log_group_count(config)
    with contextlib.suppress(OSError):  # A node with a full disk still serves slates.
        _get_path(config).parent.mkdir(mode=0o700, exist_ok=True)
        write_atomically(_get_path(config), encode_record(_FILE_NAME, b"%d" % config.store.log_group_count))
