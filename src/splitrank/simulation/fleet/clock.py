"""A simulated device's clock."""

from splitrank.device.clock import Clock
from splitrank.environment import get_monotonic_time, get_unix_time


class DeviceClock(Clock):
    """Runs `time_scale` times as fast as the harness's clock."""

    def __init__(self, time_scale: float = 1.0, skew_seconds: float = 0.0) -> None:
        self.time_scale = time_scale
        self.skew_seconds = skew_seconds
        self.skipped_seconds = 0.0

    def get_monotonic_time(self) -> float:
        return get_monotonic_time() * self.time_scale + self.skipped_seconds

    def get_unix_time(self) -> float:
        return get_unix_time() * self.time_scale + self.skew_seconds
