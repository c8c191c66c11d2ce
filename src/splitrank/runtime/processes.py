"""Stopping a child process, and the age of this one."""

import asyncio
import contextlib

import psutil

from splitrank.environment import get_machine_time


def get_process_age() -> float:
    """Return the seconds since this process was created, including those for which it was suspended."""
    return get_machine_time() - psutil.Process().create_time()


async def stop_process(process: asyncio.subprocess.Process, timeout: float) -> None:
    """Send SIGTERM, then SIGKILL after `timeout` seconds."""
    with contextlib.suppress(ProcessLookupError):
        process.terminate()
    # Before Python 3.11.3, `asyncio.timeout` raises no TimeoutError in a task that is being cancelled.
    if not (await asyncio.wait([asyncio.ensure_future(process.wait())], timeout=timeout))[0]:
        process.kill()
        await process.wait()
