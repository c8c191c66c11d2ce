"""Keeps the numbers that an epoch counts from its Unix time at or below the clock.

The next epoch then passes all of them by the clock alone, even if every record of them is lost.
"""

import asyncio

from splitrank.environment import get_unix_time

# Covers the nodes' clock skew. A number that leads by more does not follow the clock.
MAX_LEAD_SECONDS = 10.0


async def wait_until_unix_time(number: int) -> None:
    """Call this before `number` is used. A cluster that uses under one number a second rarely waits."""
    if 0 < (lead_seconds := number - get_unix_time()) <= MAX_LEAD_SECONDS:
        await asyncio.sleep(lead_seconds)
