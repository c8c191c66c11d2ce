"""Refuses a change of the settings that place the store groups. A node would look for its data elsewhere."""

import contextlib
from pathlib import Path

from splitrank.config.node import ConfigError, NodeConfig
from splitrank.membership.topology import get_topology
from splitrank.runtime.files import write_atomically
from splitrank.store.interface import CorruptRecordError
from splitrank.store.records import decode_record, encode_record

_SETTING_NAMES = ("log_group_count", "member_count")


def _get_path(config: NodeConfig, name: str) -> Path:
    return config.data_directory / "store" / name.replace("_", "-")


def _format_setting(config: NodeConfig, name: str) -> str:
    return "unset" if (value := getattr(config.store, name)) is None else str(value)


def check_fixed_settings(config: NodeConfig) -> None:
    expected = {}
    if config.store.log_group_count >= (group_count := len(get_topology(config).groups)) > 0:
        expected["log_group_count"] = str(group_count - 1)
    for name in _SETTING_NAMES:
        path, configured = _get_path(config, name), _format_setting(config, name)
        with contextlib.suppress(FileNotFoundError, CorruptRecordError):
            expected[name] = decode_record(path.name, path.read_bytes()).decode()
        if expected.get(name, configured) != configured:
            raise ConfigError(
                f"store.{name} is {configured}, but it was {expected[name]} when this cluster was created; "
                "set it back. To change it, restore a backup to a new cluster"
            )


def save_fixed_settings(config: NodeConfig) -> None:
    """Call this when a store node starts."""
    check_fixed_settings(config)
    for name in _SETTING_NAMES:
        with contextlib.suppress(OSError):  # A node with a full disk still serves slates.
            (path := _get_path(config, name)).parent.mkdir(mode=0o700, exist_ok=True)
            write_atomically(path, encode_record(path.name, _format_setting(config, name).encode()))
