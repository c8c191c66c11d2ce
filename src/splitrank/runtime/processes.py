"""Stopping a child process."""

import asyncio
import contextlib


async def stop_process(process: asyncio.subprocess.Process, timeout: float) -> None:
    """Send SIGTERM, then SIGKILL after `timeout` seconds."""
    with contextlib.suppress(ProcessLookupError):
        process.terminate()
    try:
        await asyncio.wait_for(process.wait(), timeout)
    except TimeoutError:
        process.kill()
        await process.wait()
