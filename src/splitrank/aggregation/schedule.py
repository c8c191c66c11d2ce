"""When a gateway sends a shard's batch.

All gateways send at the same multiples of the commit interval on the wall clock, so that one append serves
them all, and all shards do, so that etcd writes their appends together.
A wrong clock only causes extra appends. See journal/upload-batching.md.
"""

import asyncio
import math
from collections.abc import Callable, Iterator, Sized

from splitrank.config.node import NodeConfig
from splitrank.environment import get_monotonic_time, get_unix_time

_SMALL_BATCH_SIZE = 16
_BUSY_SMALL_BATCH_SIZE = 512


class SendSchedule:
    def __init__(self, config: NodeConfig, is_busy: Callable[[], bool] = bool) -> None:
        self._is_busy = is_busy
        settings = config.aggregation
        self._interval = settings.commit_interval_seconds
        small_batch_delay = settings.small_batch_delay_seconds / max(config.time_scale, 1)
        self._small_batch_stride = max(round(small_batch_delay / self._interval), 1)

    def generate_send_times(self, arrival_time: float) -> Iterator[float]:
        """Yield the Unix times at which an upload may be sent. A small batch waits for the last."""
        # Timers can fire early. The margin keeps an upload that just missed a batch from being sent alone.
        first_slot = math.ceil(arrival_time / self._interval + 0.02)
        for slot in range(first_slot, first_slot + -first_slot % self._small_batch_stride + 1):
            yield slot * self._interval

    async def wait_until_due(
        self, oldest_queued_at: float, queue: Sized, has_recent_loss: Callable[[], bool]
    ) -> None:
        """`oldest_queued_at` is on the monotonic clock, so a wall clock step cannot prolong the wait.

        After the loss of a node, its devices' uploads arrive as hedges that have already waited longer than a
        small batch does, so none is held, unless the gateway is busy. See journal/machine-loss.md.
        """
        clock_offset = get_unix_time() - get_monotonic_time()
        for send_time in self.generate_send_times(oldest_queued_at + clock_offset):
            await asyncio.sleep(send_time - clock_offset - get_monotonic_time())
            is_due = len(queue) >= _SMALL_BATCH_SIZE or has_recent_loss()
            if is_due and (len(queue) >= _BUSY_SMALL_BATCH_SIZE or not self._is_busy()):
                return
