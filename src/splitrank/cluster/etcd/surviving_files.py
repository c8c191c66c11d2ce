"""Whether the nodes that remain after a declared loss hold every file of a group. It needs no quorum."""

import asyncio
from collections.abc import Collection, Sequence

from splitrank.cluster.etcd.decision_table import OVERRIDE_COMMAND
from splitrank.cluster.etcd.reports import ReportClient
from splitrank.config.node import NodeAddress, NodeConfig
from splitrank.environment import get_monotonic_time
from splitrank.errors import SplitRankError
from splitrank.files.entries import parse_name
from splitrank.files.holders import FileLostError, HolderSet
from splitrank.files.inventory import FileInventory, list_unconfirmed_names
from splitrank.files.reading import CopyReader
from splitrank.membership.placement import get_group_nodes
from splitrank.store.interface import Store

_POLL_INTERVAL_SECONDS = 0.5
_PROGRESS_TIMEOUT_SECONDS = 30.0


async def _fetch_inventories(
    client: ReportClient, nodes: Sequence[NodeAddress], group_index: int
) -> list[FileInventory]:
    """Raise unless each node that keeps one answers, because a late node may have the only list."""
    deadline = get_monotonic_time() + _PROGRESS_TIMEOUT_SECONDS

    async def fetch_inventory(node: NodeAddress) -> FileInventory | None:
        while (inventory := await client.fetch_inventory(node, group_index)) is None:
            if not await client.may_have_inventory(node, group_index):
                return None
            if get_monotonic_time() > deadline:
                late_names.append(node.name)
                return None
            await asyncio.sleep(_POLL_INTERVAL_SECONDS)
        return inventory

    late_names: list[str] = []
    inventories = await asyncio.gather(*map(fetch_inventory, nodes))
    if late_names:
        raise SplitRankError(
            f"{', '.join(sorted(late_names))} did not list its files within {_PROGRESS_TIMEOUT_SECONDS:g} s; "
            "check its disk, and repeat the command"
        )
    return list(filter(None, inventories))


async def _wait_for_verification(
    client: ReportClient, nodes: Sequence[NodeAddress], group_index: int
) -> set[str]:
    """Return the names of the files without a verified copy, once the holders verify no more of them."""
    pending_count, deadline = 0, 0.0
    while True:
        names = list_unconfirmed_names(inventories := await _fetch_inventories(client, nodes, group_index))
        if not (count := sum(len(names & each.unverified_names) for each in inventories)):
            return names
        if count != pending_count:
            pending_count, deadline = count, get_monotonic_time() + _PROGRESS_TIMEOUT_SECONDS
        if get_monotonic_time() > deadline:
            return names
        await asyncio.sleep(_POLL_INTERVAL_SECONDS)


async def check_surviving_files(
    config: NodeConfig, group_index: int, store: Store, client: ReportClient, lost_names: Collection[str]
) -> None:
    """Raise unless the other nodes together have every page of each file that the group last listed."""
    assert isinstance(store.file_holders, HolderSet)
    nodes = [node for node in get_group_nodes(config, group_index) if node.name not in lost_names]
    known_holders = store.file_holders.list_known_holders(includes_leaving=True)
    holders = [each for each in known_holders if each.name not in lost_names]
    for entry in filter(
        None, map(parse_name, sorted(await _wait_for_verification(client, nodes, group_index)))
    ):
        try:
            async for _ in CopyReader(holders, holders).read_parts(entry):
                pass
        except FileLostError as error:
            raise SplitRankError(
                f"no remaining node has a valid copy of the file {entry.key}; if the lost nodes cannot "
                f"return, run `{OVERRIDE_COMMAND}`"
            ) from error
