"""One worker's UDP socket, and the order in which its requests are served or dropped."""

import asyncio
import contextlib
import math
from collections import deque

from splitrank.environment import get_monotonic_time
from splitrank.gateway import metrics
from splitrank.gateway.admission import LoadMonitor, ShedLevel
from splitrank.gateway.datagram.deferral import RetrySchedule
from splitrank.gateway.datagram.endpoint import DatagramEndpoint
from splitrank.gateway.datagram.tickets import TicketSealer
from splitrank.gateway.datagram.udp import Packet, UdpSocket
from splitrank.gateway.rounds import DRAIN_TIMEOUT_SECONDS, RoundScheduler, select_queue_end
from splitrank.gateway.service import BatchHandler
from splitrank.protocol.datagrams import RequestKind

_RECEIVES_PER_ROUND = 4096
_REQUESTS_PER_ROUND = 96
# With a backlog, rounds are short, so that an urgent request is answered before its device repeats it.
_BUSY_REQUESTS_PER_ROUND = 32
_MAX_DELAYED_COUNT = 256  # While more delayed syncs wait, the kernel drops further ones.
# After recent drops, few delayed syncs are served in a round or queued, and the others are refused. Every
# answer then precedes the device's probe, and new syncs do not wait for the backlog.
_OVERLOAD_DELAYED_PER_ROUND = 4
_REFUSALS_PER_ROUND = 256
# New syncs are served between two batches, with one delayed sync, so that refusals never take all spare time.
_REFUSALS_PER_BATCH = 32
_DEFERRING_REQUESTS_PER_ROUND = 256  # HTTPS waits for the round's end.
_EXPIRY_SECONDS = 0.5
_UPLOAD_BATCH_SIZE, _UPLOAD_BATCH_SECONDS = 32, 0.05
_UPLOAD_KIND = bytes([RequestKind.UPLOAD])


class PacketQueue:
    """Serves the highest kind first, and drops what has waited too long.

    Within a kind it serves the oldest, or the newest if the oldest is late: in order, all would be late.
    """

    def __init__(self, load_monitor: LoadMonitor) -> None:
        self._load_monitor = load_monitor
        # For each kind's byte, highest first: the packets of each round, with the time of their arrival.
        self._batches: dict[bytes, deque[tuple[float, list[Packet]]]] = {
            bytes([kind]): deque() for kind in reversed(RequestKind)
        }

    def __bool__(self) -> bool:
        return any(self._batches.values())

    def has_urgent_packets(self) -> bool:
        return any(batches for kind, batches in self._batches.items() if kind[0] > RequestKind.DELAYED_SYNC)

    def count_packets(self, kind: RequestKind) -> int:
        return sum(len(batch) for _, batch in self._batches[bytes([kind])])

    def add_packets(self, packets: list[Packet], now: float) -> None:
        by_kind: dict[bytes, list[Packet]] = {kind: [] for kind in self._batches}
        invalid: list[Packet] = []
        for packet in packets:
            by_kind.get(packet[0][1:2], invalid).append(packet)
        metrics.DATAGRAMS.counts["invalid"] += len(invalid)
        for kind, batch in by_kind.items():
            if batch:
                self._batches[kind].append((now, batch))

    def take_packets(
        self, max_count: int, now: float, overload_delayed_count: int = _OVERLOAD_DELAYED_PER_ROUND
    ) -> tuple[list[Packet], float]:
        """Return the packets to serve, and the longest time that one of them has waited.

        Uploads and delayed syncs only fill the first half of `max_count`. After recent drops, delayed syncs
        get `overload_delayed_count` instead.
        """
        packets: list[Packet] = []
        queue_delay, monitor = 0.0, self._load_monitor
        for kind, batches in self._batches.items():
            is_upload = kind[0] == RequestKind.UPLOAD
            is_shed = is_upload and monitor.shed_level >= ShedLevel.UPLOADS
            while batches and (is_shed or now - batches[0][0] > _EXPIRY_SECONDS):
                metrics.SHED_DATAGRAMS.counts[RequestKind(kind[0]).name.lower()] += len(batches.popleft()[1])
                if not is_upload:
                    monitor.record_dropped_syncs()
            limit = max_count if kind[0] > RequestKind.DELAYED_SYNC else max_count // 2
            if kind[0] == RequestKind.DELAYED_SYNC and monitor.has_recently_dropped_syncs:
                limit = min(max_count, len(packets) + overload_delayed_count)
            while batches and (count := limit - len(packets)) > 0:
                index = select_queue_end(now - batches[0][0])
                arrival_time, batch = batches[index]
                packets += batch[:count]
                del batch[:count]
                if not batch:
                    del batches[index]
                queue_delay = max(queue_delay, now - arrival_time)
        return packets, queue_delay

    def take_excess_packets(self, max_count: int) -> list[Packet]:
        """Return the newest delayed syncs, but leave a few for the next round."""
        batches = self._batches[bytes([RequestKind.DELAYED_SYNC])]
        count = min(self.count_packets(RequestKind.DELAYED_SYNC) - _OVERLOAD_DELAYED_PER_ROUND, max_count)
        packets: list[Packet] = []
        while (missing_count := count - len(packets)) > 0:
            batch = batches[-1][1]
            packets += batch[:missing_count]
            del batch[:missing_count]
            if not batch:
                batches.pop()
        return packets


class DatagramServer:
    def __init__(
        self,
        udp_socket: UdpSocket,
        handle_messages: BatchHandler,
        sealer: TicketSealer,
        load_monitor: LoadMonitor,
        coalescing_seconds: float,
    ) -> None:
        self._socket = udp_socket
        self._endpoint = DatagramEndpoint(handle_messages, sealer, udp_socket.send_datagrams)
        self._queue = PacketQueue(load_monitor)
        self._retry_schedule = RetrySchedule()
        self._is_filtering = False
        self._held_uploads: list[Packet] = []
        self._upload_due_time = 0.0
        self._backlog_start_time = math.inf
        self._load_monitor = load_monitor
        self._rounds = RoundScheduler(
            udp_socket.fileno(), self._serve_round, load_monitor, coalescing_seconds
        )

    async def run(self) -> None:
        """Serve until cancelled, and then answer the requests in progress."""
        try:
            while True:
                await asyncio.sleep(1)
                self._rounds.update_mode()
        finally:
            self._rounds.close()
            with self._socket, contextlib.suppress(TimeoutError):
                async with asyncio.timeout(DRAIN_TIMEOUT_SECONDS):
                    while self._endpoint.pending_count:
                        await asyncio.sleep(0.05)

    def _receive_packets(self, now: float) -> list[Packet]:
        """No shopper waits for an upload, so periodic rounds collect several and run their code once."""
        packets, uploads = self._socket.receive_packets(_RECEIVES_PER_ROUND), self._held_uploads
        if self._rounds.is_coalescing and not self._endpoint.has_backlog:
            uploads += [packet for packet in packets if packet[0][1:2] == _UPLOAD_KIND]
            packets = [packet for packet in packets if packet[0][1:2] != _UPLOAD_KIND]
            if len(uploads) < _UPLOAD_BATCH_SIZE and now < self._upload_due_time:
                return packets
        self._held_uploads, self._upload_due_time = [], now + _UPLOAD_BATCH_SECONDS
        return packets + uploads

    def _serve_requests(self, now: float, overload_delayed_count: int) -> int:
        """Return how many requests were admitted."""
        self._queue.add_packets(self._receive_packets(now), now)
        max_count = _BUSY_REQUESTS_PER_ROUND if self._endpoint.has_backlog else _REQUESTS_PER_ROUND
        request_count = 0  # Anyone can forge a high kind, so only admitted requests end a round.
        while request_count < max_count // 2 and self._queue:
            packets, queue_delay = self._queue.take_packets(max_count, now, overload_delayed_count)
            if not packets:
                break
            self._rounds.recent_sources.add(packets[0][1])
            request_count += self._endpoint.answer_packets(packets, queue_delay)
            metrics.REQUEST_SECONDS.observe(queue_delay + get_monotonic_time() - now)
            if self._is_deferring():
                break
        self._retry_schedule.record_requests(request_count, get_monotonic_time() - now)
        return request_count

    def _serve_round(self) -> bool:
        """A connection's next step waits for the round, so only a backlog of refusals may prolong it."""
        delayed_count = 1 if self._load_monitor.has_served_connections else _OVERLOAD_DELAYED_PER_ROUND
        self._load_monitor.has_served_connections = False
        request_count = self._serve_requests(now := get_monotonic_time(), delayed_count)
        for _ in range(_REFUSALS_PER_ROUND // _REFUSALS_PER_BATCH):
            if not (self._is_deferring() and self._defer_syncs(now)):
                break
            request_count += self._serve_requests(now := get_monotonic_time(), 1)
            if request_count >= _DEFERRING_REQUESTS_PER_ROUND:
                break
        has_backlog = self._endpoint.has_backlog = bool(self._queue)
        self._load_monitor.has_drained |= not has_backlog
        self._load_monitor.has_urgent_datagrams = has_backlog and self._queue.has_urgent_packets()
        self._backlog_start_time = min(self._backlog_start_time, now) if has_backlog else math.inf
        if has_backlog or self._is_filtering:
            self._update_filter(now)
        return has_backlog

    def _is_deferring(self) -> bool:
        """While urgent syncs have a backlog, refusals would take their time."""
        monitor = self._load_monitor
        return (
            monitor.has_recently_dropped_syncs
            and not monitor.is_starting
            and not self._queue.has_urgent_packets()
        )

    def _defer_syncs(self, now: float) -> bool:
        """Refuse a batch of delayed syncs, and return whether it was full.

        After silence, each waiting device would probe HTTPS, and the handshakes would displace syncs.
        """
        if packets := self._queue.take_excess_packets(_REFUSALS_PER_BATCH):
            self._endpoint.refuse_packets(packets, lambda: self._retry_schedule.create_refusal(now))
            if self._retry_schedule.has_backlog(now):
                self._load_monitor.record_dropped_syncs()
        return len(packets) == _REFUSALS_PER_BATCH

    def _update_filter(self, now: float) -> None:
        should_filter = self._queue.count_packets(RequestKind.DELAYED_SYNC) > _MAX_DELAYED_COUNT
        if should_filter != self._is_filtering:
            self._is_filtering = should_filter
            self._socket.set_background_filter(should_filter)
        if (
            should_filter and now - self._backlog_start_time > _EXPIRY_SECONDS
        ):  # Anyone can cause a short burst.
            self._load_monitor.record_dropped_syncs()
