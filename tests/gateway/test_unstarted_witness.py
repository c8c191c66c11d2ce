"""A store node that has been added but not started is no evidence that the store is down."""

import asyncio

import aiohttp
import pytest

from fixtures.networked_cluster import partition_machines, run_networked_cluster
from fixtures.waiting import wait_until
from splitrank.membership.topology import get_topology
from splitrank.protocol.messages import SYNC_PATH, SyncRequest
from splitrank.protocol.sync_body import decode_sync_body
from splitrank.protocol.token_format import parse_token
from splitrank.protocol.wire import encode_message
from splitrank.simulation.server_faults.procedures import retry_while_unavailable


@pytest.mark.slow
async def test_isolated_node_answers_no_first_attempt_without_a_recall_during_a_replacement(tmp_path):
    async with run_networked_cluster(tmp_path, 4) as (network, cluster, operator):
        _, replaced_node, isolated_node = cluster.nodes
        url = cluster.gateway_urls[2] + SYNC_PATH
        await cluster.add_store_node(host=network.get_host(3), replaced_node=replaced_node)
        await wait_until(lambda: get_topology(isolated_node.config).removed_names)
        await partition_machines(network, [0, 1], [2])
        recall = await retry_while_unavailable(lambda: operator.set_recalls(["item-0"], is_recalled=True))
        for index in range(8):
            await asyncio.sleep(1)
            request = encode_message(SyncRequest(token=parse_token(operator.issue_token(f"phone-{index}"))))
            async with aiohttp.request("POST", url, data=request) as response:
                body = await response.read()
            assert not response.ok or decode_sync_body(body).response.catalog_revision >= recall.revision
