import itertools
import subprocess
import sys
import time

import pytest

from splitrank.runtime import progress


@pytest.fixture
def idle_process(monkeypatch):
    monkeypatch.setattr(progress, "_POLL_INTERVAL_SECONDS", 0)
    with subprocess.Popen([sys.executable, "-S", "-c", "input()"], stdin=subprocess.PIPE) as process:
        yield process
        process.kill()


async def test_stall_begins_when_progress_ends(idle_process):
    poll_numbers = itertools.count()
    await progress.wait_for_stall(idle_process.pid, lambda: min(next(poll_numbers), 1000))
    assert 1012 <= next(poll_numbers) < 1100


async def test_computing_process_gets_more_time(idle_process, monkeypatch):
    poll_numbers, cpu_seconds = itertools.count(), itertools.count()
    monkeypatch.setattr(progress.psutil.Process, "cpu_times", lambda _: (next(cpu_seconds), 0))
    await progress.wait_for_stall(idle_process.pid, lambda: next(poll_numbers) < 0)
    assert next(poll_numbers) > 300


def test_progress_time_is_that_of_the_last_record(tmp_path):
    assert progress.get_progress_time(tmp_path / "worker") == 0
    start_time = time.monotonic()
    progress.record_progress(tmp_path / "worker")
    assert start_time <= progress.get_progress_time(tmp_path / "worker") <= time.monotonic()
