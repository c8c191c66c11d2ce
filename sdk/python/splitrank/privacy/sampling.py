"""Exact discrete sampling from a source of random bits."""

import math
from random import Random, SystemRandom

OS_RANDOM = SystemRandom()
PROBABILITY_BITS = 32


def compute_keep_threshold(epsilon: float, value_count: int) -> int:
    """Return the probability, in units of 2**-32, that randomized response skips its uniform draw.

    Rounding down makes the privacy loss at most `epsilon`.
    """
    growth = math.expm1(epsilon)
    return math.floor(growth / (growth + value_count) * (1 << PROBABILITY_BITS))


def randomize_response(value: int, value_count: int, epsilon: float, random: Random) -> int:
    """Return `value` through `value_count`-ary randomized response, using only integer comparisons."""
    uniform_value = random.randrange(value_count)
    is_kept = random.getrandbits(PROBABILITY_BITS) < compute_keep_threshold(epsilon, value_count)
    return value if is_kept else uniform_value
