import asyncio

import pytest

from splitrank.runtime.processes import stop_process


@pytest.mark.parametrize("iteration_count", range(5))
async def test_stop_of_an_exited_process_does_not_swallow_a_cancellation(iteration_count: int) -> None:
    """`asyncio.wait_for` does in Python 3.11, and the node's shutdown then never ends."""

    async def stop_and_continue() -> None:
        await stop_process(process, 1)
        await asyncio.sleep(1)

    process = await asyncio.create_subprocess_exec("true")
    await process.wait()
    task = asyncio.create_task(stop_and_continue())
    for _ in range(iteration_count):
        await asyncio.sleep(0)
    task.cancel()
    await asyncio.wait([task])
    assert task.cancelled()
