"""Creation of the configuration and secrets of every node of a cluster."""

import tomllib
from collections.abc import Iterable, Mapping, Sequence
from pathlib import Path
from typing import Any

import msgspec
from msgspec.structs import replace

from splitrank.cluster.certificates import generate_cluster_secrets, write_node_secrets
from splitrank.config.node import ConfigError, NodeAddress, NodeConfig, format_node_config
from splitrank.membership.placement import get_supervised_groups
from splitrank.runtime.files import write_atomically

CONFIG_FILE_NAME = "node.toml"
SECRETS_DIRECTORY_NAME = "secrets"
_MEMBER_WEIGHT_REDUCTION_PER_CLIENT_NODE = 0.03
_MIN_MEMBER_WEIGHT = 0.5


def get_node_name(index: int) -> str:
    return f"node-{index + 1}"


def has_cluster_files(directory: Path) -> bool:
    return any(directory.glob(f"*/{CONFIG_FILE_NAME}"))


def parse_settings(assignments: Iterable[str]) -> dict[str, Any]:
    """Parse TOML assignments such as `gateway.worker_count=4`."""
    text = "\n".join(assignments)
    try:
        return tomllib.loads(text)
    except tomllib.TOMLDecodeError as error:
        raise ConfigError(
            f"settings must be TOML lines, with strings in quotes, got {text!r}: {error}"
        ) from error


def merge_settings(defaults: Mapping[str, Any], settings: Mapping[str, Any]) -> dict[str, Any]:
    """Return `defaults` overridden by `settings`, table by table."""
    merged = {**defaults, **settings}
    for name, table in defaults.items():
        if isinstance(table, dict) and isinstance(merged[name], dict):
            merged[name] = table | merged[name]
    return merged


def create_node_configs(addresses: Sequence[NodeAddress], settings: Mapping[str, Any]) -> list[NodeConfig]:
    """Return the validated configuration of each node.

    `settings` holds keys and tables of the configuration file. The store is SQLite for one node and etcd
    for more, unless `settings` selects one.
    """
    if len(addresses) in (0, 2):
        raise ConfigError(
            f"a cluster has 1 node or at least 3, so that a majority survives a failure; got {len(addresses)}"
        )
    common_settings = {
        "nodes": msgspec.to_builtins(addresses),
        "data_directory": "data",
        "secrets_directory": SECRETS_DIRECTORY_NAME,
        "store": {"backend": "sqlite" if len(addresses) == 1 else "etcd"},
    }
    try:
        return [
            msgspec.convert(
                merge_settings(common_settings, settings) | {"name": address.name},
                NodeConfig,
                dec_hook=lambda _, value: Path(value),
            )
            for address in addresses
        ]
    except msgspec.ValidationError as error:
        raise ConfigError(f"invalid setting: {error}; see docs/configuration.md") from error


def reduce_member_weights(configs: Sequence[NodeConfig]) -> list[NodeConfig]:
    """Give fewer devices to the members of the control group, which every other node polls.

    `configs` holds one entry for each node, in order. Measurements are in journal/scaling.md.
    """
    members = {config.address for config in configs if 0 in get_supervised_groups(config)}
    reduction = _MEMBER_WEIGHT_REDUCTION_PER_CLIENT_NODE * (len(configs) - len(members))
    factor = max(1 - reduction, _MIN_MEMBER_WEIGHT)
    nodes = tuple(
        replace(node, weight=round(node.weight * factor, 3)) if node in members else node
        for node in configs[0].nodes
    )
    return [replace(config, nodes=nodes) for config in configs]


def write_cluster_files(directory: Path, configs: Sequence[NodeConfig]) -> list[Path]:
    """Write `directory/NAME/` for each node, and return the paths of the configuration files."""
    config_paths = [directory / config.name / CONFIG_FILE_NAME for config in configs]
    if has_cluster_files(directory):
        raise ConfigError(f"{directory} already holds a cluster and its keys; choose another directory")
    cluster_secrets = generate_cluster_secrets()
    for config, path in zip(configs, config_paths, strict=True):
        write_node_secrets(cluster_secrets, config.address, path.parent / SECRETS_DIRECTORY_NAME)
        write_atomically(path, format_node_config(config).encode())
    return config_paths
