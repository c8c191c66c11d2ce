"""With this directory in PYTHONPATH, a gateway worker runs SPLITRANK_SLOWDOWN times as slowly.

It sleeps in proportion to its CPU time, so its capacity depends little on the machine's other load.
"""

import functools
import os
import sys
import time
from collections.abc import Callable
from typing import Any

_MIN_SLEEP_SECONDS = 0.001
_MAX_CREDIT_SECONDS = 0.01  # For a sleep that the scheduler has prolonged.


class _Throttle:
    def __init__(self, factor: float) -> None:
        self._factor = factor
        self._cpu_time: float | None = None  # None outside a round.
        self._debt_seconds = 0.0

    def sleep_for_used_time(self) -> None:
        if self._cpu_time is None:
            return
        self._debt_seconds += (self._factor - 1) * (time.thread_time() - self._cpu_time)
        if self._debt_seconds >= _MIN_SLEEP_SECONDS:
            start_time = time.monotonic()
            time.sleep(self._debt_seconds)
            self._debt_seconds = max(self._debt_seconds - time.monotonic() + start_time, -_MAX_CREDIT_SECONDS)
        self._cpu_time = time.thread_time()

    def wrap_round(self, function: Callable[..., None]) -> Callable[..., None]:
        @functools.wraps(function)
        def run_round(*arguments: Any) -> None:
            self._cpu_time = time.thread_time()
            function(*arguments)
            self.sleep_for_used_time()
            self._cpu_time = None

        return run_round

    def wrap_sender(self, function: Callable[..., None]) -> Callable[..., None]:
        @functools.wraps(function)
        def send_after_sleep(*arguments: Any) -> None:
            self.sleep_for_used_time()
            function(*arguments)

        return send_after_sleep


if sys.orig_argv[-3:-1] == ["splitrank.cluster.entry", "gateway"]:
    from splitrank.gateway.datagram.udp import UdpSocket
    from splitrank.gateway.https.connection import Connection
    from splitrank.gateway.rounds import RoundScheduler

    _throttle = _Throttle(float(os.environ["SPLITRANK_SLOWDOWN"]))
    RoundScheduler._run_round = _throttle.wrap_round(RoundScheduler._run_round)
    UdpSocket.send_outbox = _throttle.wrap_sender(UdpSocket.send_outbox)
    Connection._send_queued_bytes = _throttle.wrap_sender(Connection._send_queued_bytes)
