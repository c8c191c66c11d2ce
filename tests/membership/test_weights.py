import numpy as np
import pytest

from splitrank.membership.heartbeats import NodeLoad
from splitrank.membership.weights import WeightController


def simulate_utilizations(capacities, fixed_costs, total_rate, seconds, move_seconds=250):
    """A device follows the weights after `move_seconds`, on average."""
    controllers = [WeightController(1, 0) for _ in capacities]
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
    history, _ = simulate_utilizations(
        capacities, rng.uniform(0, 0.25, 6), 0.5 * capacities.sum(), 1200, move_seconds
    )
    assert np.ptp(history[-1]) < 0.05 < np.ptp(history[0]) / 3
    assert history.max() == pytest.approx(history[0].max(), abs=0.01)


def test_lightly_loaded_cluster_keeps_the_configured_weights():
    _, weights = simulate_utilizations(np.array([500, 1500]), np.array([0.15, 0.01]), 20, 300)
    assert weights.tolist() == [1, 1]


def test_idle_newcomer_rises_steadily_to_its_weight():
    controller, weights = WeightController(2, ramp_seconds=30), []
    for _ in range(31):
        weights.append(controller.announced_weight)
        controller.update_weight(NodeLoad(2, 0, 0.03), [NodeLoad(2, 1000, 0.8)], 1)
    assert weights == sorted(weights)
    assert (weights[0], weights[15], weights[30]) == (0.2, 1, 2)
