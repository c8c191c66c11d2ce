"""A node with another receipt key would call the cluster's receipts invalid, which is a final outcome."""

from pathlib import Path

import pytest

from fixtures.cluster import run_cluster
from fixtures.waiting import wait_until
from splitrank.membership.probes import NodeState
from splitrank.runtime.files import write_atomically
from splitrank.runtime.secrets import SecretFiles


@pytest.mark.slow
async def test_node_with_a_corrupt_receipt_key_serves_no_device_until_it_is_repaired(tmp_path: Path) -> None:
    async with run_cluster(tmp_path, node_count=3) as (cluster, operator):
        node = cluster.store_nodes[-1]

        async def has_states(expected: NodeState) -> bool:
            states = {each.name: each.state for each in (await operator.get_status()).nodes}
            return states.pop(node.config.name) is expected and set(states.values()) == {NodeState.READY}

        key = (path := SecretFiles(node.config.secrets_directory).receipt_key).read_bytes()
        for content, expected in [(bytes([key[0] ^ 1]) + key[1:], NodeState.FAILING), (key, NodeState.READY)]:
            await node.kill()
            write_atomically(path, content)
            await node.start()
            await wait_until(lambda expected=expected: has_states(expected))
