"""Creation of the configuration and secrets of every node of a cluster."""

import tomllib
from collections.abc import Iterable, Mapping, Sequence
from pathlib import Path
from typing import Any

import msgspec

from splitrank.cluster.certificates import (
    generate_cluster_secrets,
    load_cluster_secrets,
    write_authority,
    write_node_secrets,
)
from splitrank.config.node import ConfigError, NodeAddress, NodeConfig, format_node_config, load_node_config
from splitrank.runtime.files import write_atomically
from splitrank.runtime.secrets import SecretFiles

CONFIG_FILE_NAME = "node.toml"
SECRETS_DIRECTORY_NAME = "secrets"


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


def convert_settings(settings: Mapping[str, Any]) -> NodeConfig:
    try:
        return msgspec.convert(settings, NodeConfig, dec_hook=lambda _, value: Path(value))
    except msgspec.ValidationError as error:
        raise ConfigError(f"invalid setting: {error}; see docs/operator/configuration.md") from error


def parse_address(entry: str, name: str, default_base_port: int) -> NodeAddress:
    """Parse `HOST[:BASE_PORT][=PUBLIC_HOST][@[POOL/]ZONE]`."""
    hosts, _, location = entry.strip().partition("@")
    endpoint, _, public_host = hosts.partition("=")
    pool, _, zone = location.rpartition("/")
    host, _, base_port = endpoint.partition(":")
    fields = {
        "name": name,
        "host": host,
        "base_port": base_port or default_base_port,
        "public_host": public_host,
        "zone": zone,
        "pool": pool,
    }
    try:
        return msgspec.convert(fields, NodeAddress, strict=False)
    except msgspec.ValidationError as error:
        raise ConfigError(
            f"the host {entry!r} must have the form HOST[:BASE_PORT][=PUBLIC_HOST][@[POOL/]ZONE]: {error}"
        ) from error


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
    return [
        convert_settings(merge_settings(common_settings, settings) | {"name": node.name})
        for node in addresses
    ]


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


def add_authority(directory: Path) -> list[Path]:
    """Give each node in `directory` an authority that can issue certificates, and return their directories.

    Release 0.1.0 discarded its authority's key. That authority stays trusted, and no certificate changes.
    """
    node_files = [SecretFiles(path) for path in sorted(directory.glob(f"*/{SECRETS_DIRECTORY_NAME}"))]
    node_files = [
        files
        for files in node_files
        if not load_node_config(files.directory.parent / CONFIG_FILE_NAME).is_gateway_node
    ]
    if not node_files:
        raise ConfigError(f"{directory} holds no cluster; pass the directory of `cluster init` or `up`")
    upgraded = next((files for files in node_files if files.authority.exists()), None)
    cluster_secrets = load_cluster_secrets(upgraded) if upgraded else generate_cluster_secrets()
    for files in node_files:
        write_authority(cluster_secrets.authority, cluster_secrets.join_secret, files)
    return [files.directory.parent for files in node_files]
