import pytest

from splitrank.cluster.deployment import create_node_configs, reduce_member_weights
from splitrank.config.node import NodeAddress


@pytest.mark.parametrize(
    ("store_settings", "expected_weights"),
    [
        ({}, [1.0] * 3),
        ({}, [0.67] * 5 + [1.0] * 11),
        ({}, [0.5] * 5 + [1.0] * 75),
        ({"member_count": 3, "log_group_count": 1}, [0.61] * 3 + [1.0] * 13),
        ({"external_endpoints": ["https://etcd:2379"]}, [1.0] * 16),
    ],
)
def test_control_group_members_get_lower_weights(store_settings, expected_weights):
    addresses = [NodeAddress(f"node-{index}", f"host{index}") for index in range(len(expected_weights))]
    for config in reduce_member_weights(create_node_configs(addresses, {"store": store_settings})):
        assert [node.weight for node in config.nodes] == expected_weights
