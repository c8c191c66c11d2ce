"""Timers that fire at multiples of their interval, in every process of every node.

A wake-up costs more than the work that follows it, so periodic work shares few. See journal/shared-reads.md.
But a worker serves no sync while processes that outrank it run, so their longer tasks have separate phases.
A wrong clock costs only CPU time, and a step of the clock changes one interval.
"""

import asyncio

from splitrank.environment import get_unix_time

# Heartbeats and the store's probes have the phase 0, because etcd commits them together.
MEMBER_POLL_PHASE_SECONDS = 0.25
GOSSIP_PHASE_SECONDS = 0.9
INSPECTION_PHASE_SECONDS = 1.5
REPORT_PHASE_SECONDS = 1.9  # Just before a heartbeat, which commits the report.
_MIN_DELAY_SECONDS = 0.01  # A timer may fire just before a multiple.


def get_tick_delay(
    interval_seconds: float, *, phase_seconds: float = 0.0, min_seconds: float = _MIN_DELAY_SECONDS
) -> float:
    """Return the least delay from `min_seconds` that ends `phase_seconds` past a multiple of the interval."""
    return (
        interval_seconds and (phase_seconds - get_unix_time() - min_seconds) % interval_seconds + min_seconds
    )


async def sleep_until_tick(interval_seconds: float, *, phase_seconds: float = 0.0) -> None:
    """Sleep for `interval_seconds`, plus or minus half of it."""
    await asyncio.sleep(
        get_tick_delay(interval_seconds, phase_seconds=phase_seconds, min_seconds=interval_seconds / 2)
    )
