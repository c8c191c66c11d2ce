import pytest

from benchmarks.capacity_search import find_bounds, select_next_count


@pytest.mark.parametrize("capacity", [9000, 39_000, 40_000, 150_000])
def test_search_brackets_the_capacity_and_confirms_it_three_times(capacity):
    trials = []
    while count := select_next_count(trials, 40_000):
        trials.append({"devices_per_core": count, "is_well_served": count <= capacity})
    passing_count, failing_count = find_bounds(trials)
    assert passing_count <= capacity < failing_count <= 1.14 * passing_count
    assert trials.count({"devices_per_core": passing_count, "is_well_served": True}) == 3


def test_one_failure_disqualifies_its_load_and_every_higher_one():
    verdicts = [(100, True), (200, True), (300, True), (200, False)]
    trials = [{"devices_per_core": count, "is_well_served": verdict} for count, verdict in verdicts]
    assert find_bounds(trials) == (100, 200)
