import numpy as np
import pytest

from splitrank.feed_settings.rate_estimates import estimate_rate
from splitrank.privacy.counters import TileOutcome

ABSENT, SHOWN, TAPPED, CARTED = TileOutcome


def draw_counts(generator, count, epsilon, reach, tap_rate=0.04, cart_rate=0.005):
    """The noise follows from the definition of epsilon, not from the product's threshold."""
    shares = np.array([1 - reach, reach * (1 - tap_rate), reach * (tap_rate - cart_rate), reach * cart_rate])
    return generator.multinomial(count, (1 + np.expm1(epsilon) * shares) / (np.exp(epsilon) + 3)).tolist()


@pytest.mark.parametrize(
    ("counts_by_epsilon", "reach"),
    [({4: 100}, 1), ({4: 2000}, 0.05), ({4: 25_000}, 0.4), ({4: 10**6}, 1), ({1: 9000, 4: 3000}, 0.7)],
)
def test_intervals_contain_the_true_rates(counts_by_epsilon, reach):
    generator, cases = (
        np.random.default_rng(0),
        ((SHOWN, ABSENT, reach), (TAPPED, SHOWN, 0.04), (CARTED, SHOWN, 0.005)),
    )
    samples = [
        {
            epsilon: draw_counts(generator, count, epsilon, reach)
            for epsilon, count in counts_by_epsilon.items()
        }
        for _ in range(2000)
    ]
    for *outcomes, expected in cases:
        rates = list(filter(None, (estimate_rate(each, *outcomes) for each in samples)))
        assert len(rates) > 1900
        assert np.mean([each.lower_bound <= expected <= each.upper_bound for each in rates]) >= 0.93


@pytest.mark.parametrize(("count", "max_half_width"), [(500_000, 0.0008), (25_000, 0.0036)])
def test_interval_of_a_tap_rate_is_as_narrow_as_the_manual_says(count, max_half_width):
    rate = estimate_rate({4: draw_counts(np.random.default_rng(0), count, 4, 1)}, TAPPED, SHOWN)
    assert rate.upper_bound - rate.lower_bound < 2 * max_half_width


def test_surface_that_nobody_opens_rarely_has_a_rate():
    generator = np.random.default_rng(0)
    rates = [estimate_rate({4: draw_counts(generator, 5000, 4, 0)}, TAPPED, SHOWN) for _ in range(1000)]
    assert rates.count(None) > 950


@pytest.mark.parametrize("epsilon", [0.1, 4, 16])
def test_any_counts_give_an_ordered_interval_within_0_and_1(epsilon):
    generator = np.random.default_rng(0)
    for _ in range(500):
        counts = (generator.integers(0, 2, 4) * 10 ** generator.integers(0, 10, 4)).tolist()
        for outcomes in ((SHOWN, ABSENT), (TAPPED, SHOWN), (CARTED, SHOWN)):
            if any(counts) and (rate := estimate_rate({epsilon: counts}, *outcomes)):
                assert 0 <= rate.lower_bound <= rate.value <= rate.upper_bound <= 1
