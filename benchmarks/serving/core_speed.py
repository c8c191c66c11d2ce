"""The speed of one core over time. On a shared host it varies by a factor of two within seconds."""

import contextlib
import json
import os
import statistics
import subprocess
import threading
import time
from collections.abc import Iterator, Sequence

_SAMPLE_INTERVAL_SECONDS = 0.025
_DOCUMENT = {str(index): [index, str(index)] for index in range(200)}


@contextlib.contextmanager
def keep_cores_busy(cores: Sequence[int]) -> Iterator[None]:
    """Spin at idle priority. Otherwise the generator's load changes the speed of the server's hyperthread."""
    command = ["chrt", "--idle", "0", "sh", "-c", "while kill -0 $PPID; do :; done"]
    with contextlib.ExitStack() as stack:
        for core in cores:
            stack.callback(stack.enter_context(subprocess.Popen(["taskset", "-c", str(core), *command])).kill)
        yield


class CoreSpeedProbe(threading.Thread):
    """Times a fixed computation on `core`, of which it takes about 1%."""

    def __init__(self, core: int) -> None:
        super().__init__(daemon=True)
        self._core = core
        self._samples: list[tuple[float, float]] = []

    def run(self) -> None:
        os.sched_setaffinity(0, [self._core])  # Applies to this thread only.
        while True:
            time.sleep(_SAMPLE_INTERVAL_SECONDS)
            start_seconds = time.thread_time()
            json.loads(json.dumps(_DOCUMENT))
            self._samples.append((time.time(), time.thread_time() - start_seconds))

    def get_speed(self, start_time: float, end_time: float) -> float:
        """Return the computations per CPU second between two Unix times."""
        return 1 / statistics.harmonic_mean(
            [seconds for sample_time, seconds in self._samples if start_time <= sample_time < end_time]
        )
