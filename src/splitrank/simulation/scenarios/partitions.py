"""A removal during a partition in which the store keeps its majority, whichever side has most nodes."""

import asyncio
from random import Random

import aiohttp

from splitrank.admin.operator import Operator
from splitrank.catalog.head import read_head
from splitrank.catalog.item import CatalogItem
from splitrank.config.node import NodeConfig
from splitrank.membership.head_reports import LEASE_SECONDS
from splitrank.membership.topology import get_topology
from splitrank.protocol.messages import MIN_BLOCK_COUNT, SYNC_PATH, SyncRequest, SyncResponse
from splitrank.protocol.token_format import parse_token
from splitrank.protocol.wire import decode_response, encode_message
from splitrank.simulation.scenarios.ledger import Ledger
from splitrank.simulation.server_faults.procedures import retry_while_unavailable
from splitrank.simulation.virtual.machines import VirtualFaults

_ITEM = CatalogItem("removed-in-a-partition", title="Enamel mug", category="Kitchen")
_REGISTRATION_SECONDS = 2.0  # Until every node lists the new ones.


async def _fetch_revision(operator: Operator, config: NodeConfig) -> int | None:
    """Return the catalog revision of a new device's first attempt, or None if that is refused."""
    token = parse_token(operator.issue_token(f"partitioned-{config.name}"))
    request = encode_message(SyncRequest(token=token, max_block_count=MIN_BLOCK_COUNT))
    url = config.get_gateway_address(config.address).url + SYNC_PATH
    async with aiohttp.ClientSession() as session, session.post(url, data=request) as answer:
        return decode_response(await answer.read(), SyncResponse).catalog_revision if answer.ok else None


async def check_partition(faults: VirtualFaults, operator: Operator, ledger: Ledger, rng: Random) -> None:
    """Call it on a healthy cluster. It cuts off new gateway nodes with a minority of the voters."""
    voter_names = get_topology(operator.config).list_active_members(0)
    minority = rng.sample(voter_names, rng.randint(0, (len(voter_names) - 1) // 2))
    # The nodes that are cut off are at least half of all.
    for _ in range(len(voter_names) - 2 * len(minority) + rng.randint(0, 1)):
        await faults.add_gateway_machine()
    await faults.cluster.wait_until_ready()
    await retry_while_unavailable(lambda: operator.apply_catalog_changes([_ITEM]))
    await asyncio.sleep(_REGISTRATION_SECONDS)
    nodes = faults.cluster.nodes
    async with faults.cut_off_nodes({each.config.name for each in nodes} - {*voter_names} | {*minority}):
        await asyncio.sleep(rng.uniform(0, 3))
        await retry_while_unavailable(lambda: operator.apply_catalog_changes([], [_ITEM.item_id]))
        head = await retry_while_unavailable(lambda: read_head(operator.stores.control))
        expected = head.withdrawal_revision if head else 0
        await asyncio.sleep(LEASE_SECONDS)
        revisions = await asyncio.gather(*(_fetch_revision(operator, node.config) for node in nodes))
    for node, revision in zip(nodes, revisions, strict=True):
        ledger.expect(
            "no first attempt lacks a removal",
            revision is None or revision >= expected,
            f"{node.config.name} serves revision {revision} in a partition, expected {expected}",
        )
