"""Timers that fire at multiples of their interval, in every process of every node.

A wake-up costs more than the work that follows it, so periodic work shares few. See journal/shared-reads.md.
A wrong clock costs only CPU time, and a step of the clock changes one interval.
"""

import asyncio

from splitrank.environment import get_unix_time

_MIN_DELAY_SECONDS = 0.01  # A timer may fire just before a multiple.


def get_tick_delay(
    interval_seconds: float, *, phase_seconds: float = 0.0, min_seconds: float = _MIN_DELAY_SECONDS
) -> float:
    """Return the least delay from `min_seconds` that ends `phase_seconds` past a multiple of the interval."""
    return (
        interval_seconds and (phase_seconds - get_unix_time() - min_seconds) % interval_seconds + min_seconds
    )


async def sleep_until_tick(interval_seconds: float) -> None:
    """Sleep for `interval_seconds`, plus or minus half of it."""
    await asyncio.sleep(get_tick_delay(interval_seconds, min_seconds=interval_seconds / 2))
