"""Time limits on what an aiohttp listener reads from its clients."""

import asyncio
import contextlib
from collections.abc import AsyncIterator

from aiohttp import web

BODY_TIMEOUT_SECONDS = 60.0
HEAD_TIMEOUT_SECONDS = 75.0  # From the accept or the last response. aiohttp calls it `keepalive_timeout`.


@contextlib.asynccontextmanager
async def limit_body_time() -> AsyncIterator[None]:
    """Answer with status 408 unless the block has read the request's body in time."""
    try:
        async with asyncio.timeout(BODY_TIMEOUT_SECONDS):
            yield
    except TimeoutError:
        raise web.HTTPRequestTimeout(
            text=f"the request's body must arrive within {BODY_TIMEOUT_SECONDS:g} s"
        ) from None
