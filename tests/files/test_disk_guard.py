"""Reads that hang, in real threads."""

import asyncio
import os
import sys
import threading

import pytest

from splitrank.files import directory
from splitrank.files.disk_guard import DiskGuard, DiskStalledError
from splitrank.files.entries import FileEntry
from splitrank.runtime import priorities


async def test_hung_reads_leave_the_default_executor_free(tmp_path, monkeypatch):
    is_released = threading.Event()
    monkeypatch.setattr(directory, "read_local_range", lambda *_: is_released.wait() and b"content")
    source, entry = directory.FileDirectory(tmp_path), FileEntry("a", "", 1, "", "")
    reads = [asyncio.create_task(source.read_range(entry, 0, 1)) for _ in range(64)]
    try:
        await asyncio.sleep(0.01)
        assert await asyncio.wait_for(asyncio.to_thread(int, "7"), 30) == 7
    finally:
        is_released.set()
    assert set(await asyncio.gather(*reads)) == {b"content"}


async def test_guard_refuses_reads_only_while_a_cancelled_one_hangs(tmp_path):
    guard, is_released = DiskGuard(tmp_path, stall_seconds=0), threading.Event()
    try:
        with pytest.raises(TimeoutError):
            await asyncio.wait_for(guard.run_read(is_released.wait), 0.01)
        with pytest.raises(DiskStalledError):
            await guard.run_read(int)
    finally:
        is_released.set()
    while isinstance(
        (await asyncio.gather(guard.run_read(int), return_exceptions=True))[0], DiskStalledError
    ):
        await asyncio.sleep(0.01)
    guard.check_progress()


@pytest.mark.skipif(sys.platform != "linux", reason="only Linux has a nice value for each thread")
async def test_calls_have_the_priority_of_long_computations(tmp_path, monkeypatch):
    base_niceness = os.nice(0)
    monkeypatch.setattr(priorities, "_bulk_niceness", None)
    assert await DiskGuard(tmp_path).run_call(os.nice, 0) == base_niceness
    priorities.set_bulk_niceness(19)
    assert await DiskGuard(tmp_path).run_call(os.nice, 0) == 19
    assert os.nice(0) == base_niceness
