"""How much of the node's serving capacity is in use, as one worker can tell."""

from splitrank.environment import get_environment


def _read_clocks() -> tuple[float, float, float]:
    """Return the wall time, and the seconds that this thread has run and has waited for a core."""
    clock = get_environment().clock
    return clock.get_monotonic_time(), clock.get_cpu_time(), clock.get_run_queue_time()


class UtilizationMeter:
    """Waiting for a core counts as busy, so the result allows for etcd and others that share the cores."""

    def __init__(self, workers_per_core: float) -> None:
        self._workers_per_core = max(workers_per_core, 1)
        self._clocks = _read_clocks()

    def measure_utilization(self) -> float:
        """Return the utilization, from 0 to 1, since the last call."""
        previous, self._clocks = self._clocks, _read_clocks()
        seconds, run_seconds, wait_seconds = (
            end - start for start, end in zip(previous, self._clocks, strict=True)
        )
        busy_fraction, worker_count = (run_seconds + wait_seconds) / seconds, self._workers_per_core
        # Workers that share a core also wait for each other. This inverts the processor sharing model.
        shared_utilization = worker_count * busy_fraction / (1 + (worker_count - 1) * busy_fraction)
        return min(max(shared_utilization, worker_count * run_seconds / seconds), 1)
