"""Seeded sampling. Everything that a workload's seed decides is derived through `derive_seed`."""

import hashlib
import math
from random import Random

import numpy as np


def derive_seed(*labels: object) -> int:
    """Return a 64-bit seed that depends only on `labels`, in every process."""
    return int.from_bytes(hashlib.blake2b(repr(labels).encode(), digest_size=8).digest())


def derive_uniform(*labels: object) -> float:
    """Return a number in [0, 1) that depends only on `labels`."""
    return (derive_seed(*labels) >> 11) / 2**53


def create_random(*labels: object) -> Random:
    return Random(derive_seed(*labels))


def create_generator(*labels: object) -> np.random.Generator:
    return np.random.default_rng(derive_seed(*labels))


def draw_bernoulli(rng: Random, probability: float) -> bool:
    """A probability of 0 consumes no random number."""
    return probability > 0 and rng.random() < probability


def draw_log_normal(rng: Random, median: float, sigma: float) -> float:
    return median * math.exp(rng.gauss(0.0, sigma))


def draw_zipf_index(rng: Random, count: int, exponent: float) -> int:
    """Draw an index below `count` with probability close to (index + 1) ** -exponent, in constant time."""
    lower, upper, uniform = 0.5, count + 0.5, rng.random()
    if abs(exponent - 1) < 1e-6:
        rank = lower * (upper / lower) ** uniform
    else:
        power = 1 - exponent
        rank = (lower**power + uniform * (upper**power - lower**power)) ** (1 / power)
    return min(max(int(rank - 0.5), 0), count - 1)


def draw_rounded(rng: Random, mean: float) -> int:
    """Round `mean` up or down at random, without bias."""
    return int(mean + rng.random())
