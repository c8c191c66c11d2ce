"""The operator's changes of the store nodes. Each is one commit, which the supervisors then carry out."""

import asyncio
import contextlib
import itertools
from collections.abc import Callable
from pathlib import Path

from msgspec.structs import replace

from splitrank.cluster.certificates import ClusterSecrets, load_cluster_secrets, write_node_secrets
from splitrank.cluster.deployment import CONFIG_FILE_NAME, SECRETS_DIRECTORY_NAME, get_node_name
from splitrank.cluster.etcd.reports import ReportClient
from splitrank.cluster.etcd.status import fetch_member_statuses
from splitrank.config.node import ConfigError, NodeAddress, NodeConfig, format_node_config, load_node_config
from splitrank.environment import get_monotonic_time
from splitrank.errors import SplitRankError
from splitrank.membership.connections import open_topology_store, require_etcd
from splitrank.membership.topology import (
    Topology,
    change_nodes,
    get_topology,
    read_topology,
    save_topology,
    update_topology,
)
from splitrank.runtime.files import write_atomically
from splitrank.runtime.secrets import SecretFiles
from splitrank.store.interface import StoreUnavailableError

_POLL_INTERVAL_SECONDS = 0.25
_STORE_TIMEOUT_SECONDS = 60.0
_REPORT_INTERVAL_SECONDS = 10.0


async def _is_replicated(config: NodeConfig, name: str) -> bool:
    """Return whether each group of the node `name` is known to have had two other voters."""
    topology = get_topology(config)
    async with contextlib.AsyncExitStack() as stack:
        stack.push_async_callback((client := ReportClient(config)).close)
        for index, names in enumerate(topology.groups):
            reports = filter(None, (await client.fetch_reports(index)).values())
            voter_names = {member.name for report in reports for member in report.members if member.is_voter}
            if len(voter_names.intersection(names) - {name}) < 2:
                return False
    return True


async def _commit_change(
    config: NodeConfig, change: Callable[[Topology], Topology], removed_name: str | None
) -> Topology:
    """Nodes are changed after failures, so the store may still be starting. `change` is idempotent."""

    def change_topology(topology: Topology) -> Topology:
        changed = change(topology)
        if removed_name and is_replicated and changed.removed_names != topology.removed_names:
            return replace(changed, replicated_names=(*changed.replicated_names, removed_name))
        return changed

    deadline = get_monotonic_time() + _STORE_TIMEOUT_SECONDS
    async with open_topology_store(config) as store:
        while True:
            is_replicated = removed_name is not None and await _is_replicated(config, removed_name)
            try:
                return await update_topology(config, store, change_topology)
            except StoreUnavailableError:
                await asyncio.sleep(_POLL_INTERVAL_SECONDS)
                if get_monotonic_time() > deadline:
                    raise


def _find_node(topology: Topology, address: NodeAddress) -> NodeAddress | None:
    endpoint = address.host, address.base_port
    return next((node for node in topology.nodes if (node.host, node.base_port) == endpoint), None)


def _has_current_secrets(files: SecretFiles, expected: ClusterSecrets) -> bool:
    """The output of an earlier command may predate a rotation."""
    with contextlib.suppress(SplitRankError):
        saved = load_cluster_secrets(files)
        return (
            saved.token_keys == expected.token_keys
            and saved.trusted_certificates == expected.trusted_certificates
            and saved.join_secret == expected.join_secret
        )
    return False


async def add_store_node(
    config: NodeConfig,
    address: NodeAddress,
    directory: Path,
    *,
    data_directory: Path,
    replaced_name: str | None = None,
) -> Path:
    """Add a node at `address` under an unused name, and return the path of `directory/NAME/node.toml`.

    If a store node has that address already, its files are written, so the call can be repeated. That node
    takes the `public_host`, `zone` and `pool` that `address` has.
    """

    def add_node(topology: Topology) -> Topology:
        if (existing := _find_node(topology, address)) is None:
            used_names = {*topology.removed_names, *(node.name for node in topology.nodes)}
            name = next(name for name in map(get_node_name, itertools.count()) if name not in used_names)
            return change_nodes(topology, config.store, replace(address, name=name), replaced_name)
        if existing.name in topology.removed_names:
            raise ConfigError(
                f"{existing.name} has that address and is still leaving; see `splitrank store status`"
            )
        if replaced_name not in (None, existing.name, *topology.removed_names):
            raise ConfigError(
                f"{existing.name} has that address; use `splitrank store remove-node {replaced_name}`"
            )
        changes = {name: getattr(address, name) for name in ("public_host", "zone", "pool")}
        updated = replace(existing, **{name: value for name, value in changes.items() if value})
        return replace(
            topology, nodes=tuple(updated if node == existing else node for node in topology.nodes)
        )

    load_cluster_secrets(files := SecretFiles(config.secrets_directory))  # Fails before any change.
    require_etcd(config)
    directory.mkdir(mode=0o700, parents=True, exist_ok=True)
    topology = await _commit_change(config, add_node, replaced_name)
    cluster_secrets = load_cluster_secrets(files)  # A rotation may have happened during the wait.
    node = _find_node(topology, address)
    assert node is not None
    path, secrets_directory = (
        directory / node.name / CONFIG_FILE_NAME,
        directory / node.name / SECRETS_DIRECTORY_NAME,
    )
    node_config = replace(config, name=node.name, nodes=topology.nodes, data_directory=data_directory)
    if (
        not path.exists()
        or replace(load_node_config(path).address, weight=node.weight) != node
        or not _has_current_secrets(SecretFiles(secrets_directory), cluster_secrets)
    ):
        write_node_secrets(cluster_secrets, node, secrets_directory)
        save_topology(replace(node_config, secrets_directory=secrets_directory), topology)
        content = format_node_config(replace(node_config, secrets_directory=Path(SECRETS_DIRECTORY_NAME)))
        write_atomically(path, content.encode())
    return path


async def remove_store_node(config: NodeConfig, name: str) -> None:
    await _commit_change(config, lambda topology: change_nodes(topology, config.store, None, name), name)


async def remove_lost_node(config: NodeConfig, name: str) -> None:
    """Unlike an ordinary removal, this may leave two nodes."""
    await _commit_change(
        config, lambda each: change_nodes(each, config.store, None, name, is_lost=True), name
    )


async def wait_for_departure(
    config: NodeConfig,
    name: str,
    timeout: float = 600.0,
    report_progress: Callable[[str, float], None] | None = None,
) -> None:
    """Wait until the removed node `name` has left its groups, so that its machine is no longer needed."""
    deadline, report_time = get_monotonic_time() + timeout, get_monotonic_time() + _REPORT_INTERVAL_SECONDS
    async with open_topology_store(config) as store:
        while get_monotonic_time() < deadline:
            with contextlib.suppress(StoreUnavailableError):
                _, topology = await read_topology(config, store)
                if all(node.name != name for node in topology.nodes):
                    return
            if report_progress and get_monotonic_time() > report_time:
                for status in await fetch_member_statuses(config):
                    if not (status.is_voting or status.is_leaving):
                        report_progress(f"Waiting for {status.node_name}: {status.state}", 0)
                        break
                report_time = get_monotonic_time() + _REPORT_INTERVAL_SECONDS
            await asyncio.sleep(_POLL_INTERVAL_SECONDS)
    raise SplitRankError(
        f"{name} is still a member after {timeout:g} s. It leaves once every other store node votes and has "
        "every file; see `splitrank store status`"
    )
