"""What the operator's commands report about the replacement of a store node."""

import pytest
from msgspec.structs import replace

from fixtures.clocks import override_clock
from splitrank.admin.operator import open_operator
from splitrank.cluster.deployment import create_node_configs, parse_address
from splitrank.cluster.launcher import LocalCluster
from splitrank.config.node import ConfigError, NodeAddress, StoreConfig
from splitrank.membership import heartbeats
from splitrank.membership.topology import Topology, change_nodes, get_topology, list_zone_risks, save_topology


def test_error_for_an_unknown_node_lists_only_existing_nodes():
    *nodes, added_node = (NodeAddress(name=f"node-{number}") for number in range(1, 5))
    with pytest.raises(ConfigError, match=r"those are node-1, node-2, node-3$"):
        change_nodes(Topology(tuple(nodes), ()), StoreConfig(), added_node, "node-9")


@pytest.mark.slow
@pytest.mark.parametrize(
    ("locations", "expected_risks"),
    [
        (["", "", ""], []),
        (["@a", "@eu/b", "@us/c"], []),
        (["@eu/a", "@us/a", "@b"], ["Zone a holds 2 of the 3 members of group 0"]),
        (["@a", "@a", "@b", "@b", "@c"], []),
        (["@a", "@b", "@b", "@b", ""], ["Zone b holds 3 of the 5 members of group 0"]),
    ],
)
def test_zone_that_holds_a_majority_of_a_group_is_reported(locations, expected_risks):
    nodes = [parse_address(f"host{index}{each}", f"n{index}", 7400) for index, each in enumerate(locations)]
    risks = list_zone_risks(create_node_configs(nodes, {})[0])
    assert [risk.partition(",")[0] for risk in risks] == expected_risks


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
