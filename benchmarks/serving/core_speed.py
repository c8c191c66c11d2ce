"""The speed of one core over time. On a shared host it varies by a factor of two within seconds."""

import json
import os
import statistics
import threading
import time

_SAMPLE_INTERVAL_SECONDS = 0.025
_DOCUMENT = {str(index): [index, str(index)] for index in range(200)}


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
