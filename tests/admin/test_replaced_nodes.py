"""What the operator's commands report about the replacement of a store node."""

import pytest
from msgspec.structs import replace

from fixtures.clocks import override_clock
from splitrank.admin.operator import open_operator
from splitrank.cluster.launcher import LocalCluster
from splitrank.config.node import ConfigError, NodeAddress, StoreConfig
from splitrank.membership import heartbeats
from splitrank.membership.topology import Topology, change_nodes, get_topology, save_topology


def test_error_for_an_unknown_node_lists_only_existing_nodes():
    *nodes, added_node = (NodeAddress(name=f"node-{number}") for number in range(1, 5))
    with pytest.raises(ConfigError, match=r"those are node-1, node-2, node-3$"):
        change_nodes(Topology(tuple(nodes), ()), StoreConfig(), added_node, "node-9")


@pytest.mark.slow
async def test_status_reports_a_lost_node_but_not_a_replaced_one(tmp_path):
    config = LocalCluster.create(tmp_path).config
    save_topology(config, replace(get_topology(config), removed_names=("replaced",), revision=1))
    async with open_operator(config) as operator:
        with override_clock(get_unix_time=lambda: 0.0):
            for name in ("replaced", "lost"):
                await heartbeats.send_heartbeat(
                    operator.stores.control, name, is_ready=True, address=NodeAddress(name=name)
                )
        status = await operator.get_status()
    assert [node.name for node in status.nodes] == [config.name, "lost"]
