"""The clock that times a simulated device's work."""

from splitrank.environment.clock import Clock

_SYSTEM_CLOCK = Clock()


def get_device_time() -> float:
    """Return wall seconds, including waits for locks and disks, minus this thread's wait for a core.

    A phone does not share its core with the servers and a thousand other devices.
    """
    while True:
        run_queue_time, wall_time = _SYSTEM_CLOCK.get_run_queue_time(), _SYSTEM_CLOCK.get_monotonic_time()
        if run_queue_time == _SYSTEM_CLOCK.get_run_queue_time():  # No preemption between the readings.
            return wall_time - run_queue_time
