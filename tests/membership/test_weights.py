import numpy as np
import pytest

from splitrank.membership.heartbeats import NodeLoad
from splitrank.membership.weights import WeightController, compute_store_share


def simulate_utilizations(capacities, fixed_costs, total_rate, seconds, move_seconds=250):
    """A device follows the weights after `move_seconds`, on average."""
    controllers = [WeightController(NodeLoad(1), 30) for _ in capacities]
    rates, history = np.full(len(capacities), total_rate / len(capacities)), []
    for _ in range(seconds):
        history.append(fixed_costs + rates / capacities)
        loads = [NodeLoad(1, *pair) for pair in zip(rates, history[-1], strict=True)]
        for index, controller in enumerate(controllers):
            controller.update_weight(loads[index], loads[:index] + loads[index + 1 :], 1)
        weights = np.array([controller.announced_weight for controller in controllers])
        rates = rates + (total_rate * weights / weights.sum() - rates) / move_seconds
    return np.array(history), weights


@pytest.mark.parametrize(("seed", "move_seconds"), [(0, 250), (1, 250), (2, 30)])
def test_unequal_machines_reach_equal_utilization_without_overshoot(seed, move_seconds):
    rng = np.random.default_rng(seed)
    capacities = rng.uniform(500, 1500, 6)
    history, weights = simulate_utilizations(
        capacities, rng.uniform(0, 0.25, 6), 0.5 * capacities.sum(), 1200, move_seconds
    )
    is_below_max_weight = weights < 1.45
    assert is_below_max_weight.sum() >= 5 and history[-1][is_below_max_weight].max() == history[-1].max()
    assert np.ptp(history[-1][is_below_max_weight]) < 0.05 < np.ptp(history[0]) / 3
    assert history.max() == pytest.approx(history[0].max(), abs=0.01)


def test_fast_machine_gets_a_bounded_share():
    _, weights = simulate_utilizations(np.array([3000] + [1000] * 15), np.zeros(16), 12_000, 300)
    assert 1.4 / 16 < weights[0] / weights.sum() < 1.7 / 16


def test_lightly_loaded_cluster_keeps_the_configured_weights():
    _, weights = simulate_utilizations(np.array([500, 1500]), np.array([0.15, 0.01]), 20, 300)
    assert weights.tolist() == [1, 1]


def test_idle_newcomer_rises_steadily_to_its_weight():
    controller, weights = WeightController(NodeLoad(2, is_gateway_node=True), ramp_seconds=32), []
    for _ in range(33):
        weights.append(controller.announced_weight)
        controller.update_weight(NodeLoad(2, 0, 0.03, True), [NodeLoad(2, 1000, 0.8)], 1)
    assert weights == sorted(weights)
    assert (weights[0], weights[16], weights[32]) == (0.2, 1, 2)


@pytest.mark.parametrize(
    ("gateway_node_count", "utilization", "expected_share"),
    [(0, 0.1, 1), (1, 0.1, 1), (2, 0.1, 0), (3, 0.375, 0.5), (3, 0.9, 1), (5, 0.9, 1 / 3), (6, 1.0, 0)],
)
def test_store_nodes_take_only_what_few_gateway_nodes_cannot(gateway_node_count, utilization, expected_share):
    loads = [NodeLoad(1, 100, utilization, index >= 3) for index in range(3 + gateway_node_count)]
    assert compute_store_share(loads) == pytest.approx(expected_share)


def test_nodes_that_return_together_have_their_final_weights_at_once():
    for is_gateway_node in (False, True):
        controller = WeightController(own_load := NodeLoad(2, is_gateway_node=is_gateway_node), 30)
        controller.update_weight(own_load, [], 1, is_ready=False, is_pool_returning=True)
        assert controller.announced_weight == 2 * is_gateway_node


def test_store_node_sheds_its_devices_gradually_and_takes_them_back_at_once():
    own_load, gateway_loads = NodeLoad(1, 100, 0.2), [NodeLoad(1, 100, 0.2, True)] * 2
    controller, weights = WeightController(own_load, ramp_seconds=4), []
    for other_loads in [gateway_loads] * 5 + [[]]:
        controller.update_weight(own_load, other_loads, 1)
        weights.append(controller.announced_weight)
    assert weights == [0.75, 0.5, 0.25, 0, 0, 1]
    restarted = WeightController(own_load, ramp_seconds=4)
    restarted.update_weight(own_load, gateway_loads, 1, is_ready=False)
    assert restarted.announced_weight == 0
