"""Refuses a change of the settings that place the store groups. A node would look for its data elsewhere."""

import contextlib
from pathlib import Path

from splitrank.config.node import ConfigError, NodeConfig
from splitrank.membership.topology import get_topology
from splitrank.runtime.files import write_atomically
from splitrank.store.interface import CorruptRecordError
from splitrank.store.records import decode_record, encode_record

PLACEMENT_ADVICE = "set it back. To change it, restore a backup to a new cluster"
_SETTING_NAMES = ("log_group_count", "member_count")


def _get_path(config: NodeConfig, name: str) -> Path:
    return config.data_directory / "store" / name.replace("_", "-")


def _format_setting(config: NodeConfig, name: str) -> str:
    return "unset" if (value := getattr(config.store, name)) is None else str(value)


def _load_setting(path: Path) -> str | None:
    with contextlib.suppress(FileNotFoundError, CorruptRecordError):
        return decode_record(path.name, path.read_bytes()).decode()
    return None


def check_fixed_settings(config: NodeConfig) -> None:
    if config.store.log_group_count >= (group_count := len(get_topology(config).groups)) > 0:
        raise ConfigError(
            f"store.log_group_count is {config.store.log_group_count}, but this cluster was created with "
            f"{group_count - 1}; {PLACEMENT_ADVICE}"
        )
    for name in _SETTING_NAMES:
        path, configured = _get_path(config, name), _format_setting(config, name)
        if (saved := _load_setting(path)) not in (None, configured):
            raise ConfigError(
                f"store.{name} is {configured}, but this node has run with {saved}; {PLACEMENT_ADVICE}. "
                f"If the other nodes have {configured} and work, delete {path} instead"
            )


def has_saved_settings(config: NodeConfig) -> bool:
    return all(_load_setting(_get_path(config, name)) for name in _SETTING_NAMES)


def save_fixed_settings(config: NodeConfig) -> None:
    """Call this once the store has confirmed the settings, or a wrong value could not be set back."""
    for name in _SETTING_NAMES:
        with contextlib.suppress(OSError):  # On a full disk, a later call repeats this.
            (path := _get_path(config, name)).parent.mkdir(mode=0o700, exist_ok=True)
            write_atomically(path, encode_record(path.name, _format_setting(config, name).encode()))
