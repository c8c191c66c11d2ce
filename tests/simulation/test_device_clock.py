import time

from splitrank.simulation.fleet.device_clock import get_device_time


def test_device_time_includes_a_blocking_wait():
    start_time = get_device_time()
    time.sleep(0.1)
    assert get_device_time() - start_time > 0.05
