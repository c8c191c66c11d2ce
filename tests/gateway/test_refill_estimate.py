"""The fleet benchmark's estimate of a refill, from the syncs in the 82 s after a release."""

from types import SimpleNamespace

import pytest

from benchmarks.fleet.scenarios import _MAX_REFILL_MINUTES, _estimate_refill_minutes

REFILLED_BLOCK_COUNT = 84


@pytest.mark.parametrize(
    ("blocks_per_sync", "later_sync_rate", "is_met"),
    [(6, 30, True), (3, 30, False), (1, 30, False), (0, 30, False), (6, 0, False)],
)
def test_slow_or_stopped_refill_misses_the_bound(blocks_per_sync, later_sync_rate, is_met):
    rates = {
        "first_refill_sync": 100,
        "first_refill_ppm": 100 * 1e6 * min(blocks_per_sync, 1) / REFILLED_BLOCK_COUNT,
        "later_refill_sync": later_sync_rate,
        "later_refill_ppm": later_sync_rate * 1e6 * blocks_per_sync / REFILLED_BLOCK_COUNT,
    }
    result = SimpleNamespace(get_rate=lambda event, _: rates[event])
    assert (_estimate_refill_minutes(result, range(82)) <= _MAX_REFILL_MINUTES) == is_met
