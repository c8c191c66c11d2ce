import asyncio

import pytest

from splitrank.runtime.shared_calls import SharedCall


class Register:
    """Each read waits for its release, and returns the value that it saw at its start."""

    def __init__(self):
        self.value, self.read_count, self.releases = 0, 0, asyncio.Queue()
        self.started = asyncio.Queue()

    async def read_value(self):
        value, self.read_count = self.value, self.read_count + 1
        self.started.put_nowait(None)
        if error := await self.releases.get():
            raise error
        return value


async def start_callers(register):
    """Return one caller whose read is running, and three that arrive after a write."""
    call = SharedCall(register.read_value)
    first = asyncio.create_task(call.get_result())
    await register.started.get()
    register.value = 1
    later = [asyncio.create_task(call.get_result()) for _ in range(3)]
    await asyncio.sleep(0)
    return call, first, later


async def test_later_callers_share_the_next_call_although_one_is_cancelled():
    _, first, later = await start_callers(register := Register())
    later.pop().cancel()
    for _ in range(2):
        register.releases.put_nowait(None)
    assert (await asyncio.gather(first, *later), register.read_count) == ([0, 1, 1], 2)


async def test_error_reaches_every_waiting_caller_and_no_later_one():
    call, first, later = await start_callers(register := Register())
    register.releases.put_nowait(TimeoutError())
    for task in (first, *later):
        with pytest.raises(TimeoutError):
            await task
    register.releases.put_nowait(None)
    assert (await call.get_result(), register.read_count) == (1, 2)
