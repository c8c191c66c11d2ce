"""The received packets, and the order in which they are served or dropped."""

from typing import Annotated, TypeAlias

import numpy as np

from splitrank.compilation import entry_point, kernel
from splitrank.compilation.memory import (
    INT64,
    SPAN,
    UINT8,
    Fields,
    Record,
    Span,
    copy_bytes,
    define_record,
    set_span,
    view_array,
)
from splitrank.compilation.sockets import ROUTE, encode_route
from splitrank.gateway import metrics
from splitrank.gateway.admission import DATAGRAM_EXPIRY_SECONDS, RoundBudget
from splitrank.gateway.datagram.wire import REQUEST_HEADER
from splitrank.gateway.jobs import MAX_JOB_COUNT
from splitrank.gateway.rounds import select_queue_end
from splitrank.protocol.datagrams import DATAGRAM_VERSION, MAX_DATAGRAM_BYTES, MIN_REQUEST_BYTES, RequestKind

# Of each kind. A full ring drops its oldest packet, which is late. Only a backlog touches most of the memory.
RING_LENGTH = 4096
_UPLOAD, _DELAYED_SYNC = int(RequestKind.UPLOAD), int(RequestKind.DELAYED_SYNC)
_OPENING_SYNC = int(RequestKind.OPENING_SYNC)
_KIND_COUNT = len(RequestKind)
# A stall's backlog is served, because its devices' later attempts have a lower priority.
_OPENING_EXPIRY_SECONDS = 4.0

PACKET = define_record("length", arrival_time="f8", route=ROUTE)
QUEUE = define_record(
    "taken_count",
    "invalid_count",
    "max_dropped_kind",  # Since the last `_drop_packets`.
    "unserved_opening_count",  # Added minus served, since the last `collect_unserved_count`.
    "first_source",  # Identifies the sender of the first taken packet.
    starts=(INT64, _KIND_COUNT),
    lengths=(INT64, _KIND_COUNT),
    shed_counts=(INT64, _KIND_COUNT),
    taken_slots=(INT64, MAX_JOB_COUNT),  # Their packets are valid until the next one is added.
    packets=SPAN,  # A PACKET for each slot.
    datagrams=SPAN,  # MAX_DATAGRAM_BYTES for each slot.
    datagram=SPAN,  # Refers to the one in progress.
)
Queue: TypeAlias = Annotated[Fields, QUEUE]
_ARRIVAL = define_record(route=SPAN, datagram=SPAN)


@kernel
def _get_slot(queue: Queue, kind: int, index: int) -> int:
    """`index` counts from the oldest packet."""
    return int(kind * RING_LENGTH + (queue.starts[kind] + index) % RING_LENGTH)


@kernel
def _get_oldest_delay(queue: Queue, kind: int, now: float) -> float:
    return float(now - view_array(queue.packets, PACKET)[_get_slot(queue, kind, 0)].arrival_time)


@kernel
def _pop_slot(queue: Queue, kind: int, is_newest: bool) -> int:
    slot = _get_slot(queue, kind, queue.lengths[kind] - 1 if is_newest else 0)
    queue.lengths[kind] -= 1
    # An empty ring starts over, so that its packets stay in the processor's cache.
    queue.starts[kind] = queue.starts[kind] + (not is_newest) if queue.lengths[kind] else 0
    return slot


@kernel
def _drop_oldest(queue: Queue, kind: int) -> None:
    _pop_slot(queue, kind, False)
    queue.shed_counts[kind] += 1
    queue.max_dropped_kind = max(queue.max_dropped_kind, kind)


@kernel
def _append_packet(queue: Queue, kind: int, route: Fields, datagram: Span, now: float) -> None:
    if queue.lengths[kind] == RING_LENGTH:
        _drop_oldest(queue, kind)
    slot = _get_slot(queue, kind, queue.lengths[kind])
    packet = view_array(queue.packets, PACKET)[slot]
    packet.length, packet.arrival_time, packet.route = datagram.length, now, route
    copy_bytes(queue.datagrams, slot * MAX_DATAGRAM_BYTES, datagram, 0, datagram.length)
    queue.lengths[kind] += 1
    queue.unserved_opening_count += kind == _OPENING_SYNC


@kernel
def add_packet(queue: Queue, route: Fields, datagram: Span, now: float) -> None:
    if MIN_REQUEST_BYTES <= datagram.length <= MAX_DATAGRAM_BYTES:
        header = view_array(datagram, REQUEST_HEADER)[0]
        kind = int(header.kind)
        if header.version == DATAGRAM_VERSION and kind < _KIND_COUNT:
            _append_packet(queue, kind, route, datagram, now)
            return
    queue.invalid_count += 1


@kernel
def select_packet(queue: Queue, slot: int) -> Fields:
    """Return its PACKET, and make `queue.datagram` refer to its bytes."""
    packet = view_array(queue.packets, PACKET)[slot]
    set_span(queue.datagram, queue.datagrams, slot * MAX_DATAGRAM_BYTES, packet.length)
    return packet


@entry_point
def _add_arrival(queue: Queue, arrival: Annotated[Fields, _ARRIVAL], now: float) -> None:
    add_packet(queue, view_array(arrival.route, ROUTE)[0], arrival.datagram, now)


@entry_point
def _drop_packets(queue: Queue, now: float, sheds_uploads: bool) -> int:
    for kind in range(_KIND_COUNT):
        is_shed = sheds_uploads and kind == _UPLOAD
        expiry_seconds = _OPENING_EXPIRY_SECONDS if kind == _OPENING_SYNC else DATAGRAM_EXPIRY_SECONDS
        while queue.lengths[kind] and (is_shed or _get_oldest_delay(queue, kind, now) > expiry_seconds):
            _drop_oldest(queue, kind)
    max_dropped_kind, queue.max_dropped_kind = queue.max_dropped_kind, _UPLOAD
    return int(max_dropped_kind)


@kernel
def _take_packet(queue: Queue, kind: int, is_newest: bool) -> Fields:
    slot = _pop_slot(queue, kind, is_newest)
    packet = view_array(queue.packets, PACKET)[slot]
    if not queue.taken_count:
        queue.first_source = (
            int(packet.route.port) ^ int(packet.route.ipv4_host) << 16 ^ packet.route.ipv6_suffix
        )
    queue.taken_slots[queue.taken_count] = slot
    queue.taken_count += 1
    return packet


@kernel
def _take_kind(queue: Queue, kind: int, limit: int, now: float) -> float:
    """Take packets until `limit` are taken in all. Return the longest time that one of them has waited."""
    queue_delay = 0.0
    while queue.lengths[kind] and queue.taken_count < min(limit, MAX_JOB_COUNT):
        packet = _take_packet(queue, kind, select_queue_end(_get_oldest_delay(queue, kind, now)) < 0)
        queue.unserved_opening_count -= kind == _OPENING_SYNC
        if now - packet.arrival_time <= DATAGRAM_EXPIRY_SECONDS:  # Older ones get only spare time.
            queue_delay = max(queue_delay, now - packet.arrival_time)
    return queue_delay


@entry_point
def _take_packets(
    queue: Queue, now: float, datagram_count: int, background_count: int, delayed_sync_count: int
) -> float:
    queue.taken_count, queue_delay = 0, 0.0
    for kind in range(_KIND_COUNT - 1, _DELAYED_SYNC, -1):
        queue_delay = max(queue_delay, _take_kind(queue, kind, datagram_count, now))
    limit = background_count
    if delayed_sync_count:  # They would otherwise leave the uploads nothing until their backlog is gone.
        upload_count = (min(datagram_count - queue.taken_count, delayed_sync_count) + 1) // 2
        _take_kind(queue, _UPLOAD, queue.taken_count + upload_count, now)
        limit = min(datagram_count, queue.taken_count + delayed_sync_count)
    _take_kind(queue, _DELAYED_SYNC, limit, now)
    _take_kind(queue, _UPLOAD, background_count, now)
    return queue_delay


@entry_point
def _take_excess_packets(queue: Queue, kind: int, max_count: int, kept_count: int) -> int:
    queue.taken_count = 0
    while queue.lengths[kind] > kept_count and queue.taken_count < max_count:
        _take_packet(queue, kind, False)
    return int(queue.taken_count)


class PacketQueue:
    """Serves the highest kind first, and drops what has waited too long. `record` is the kernels' `queue`.

    Within a kind it serves the oldest, or the newest if the oldest is late: in order, all would be late.
    """

    def __init__(self) -> None:
        slot_count = _KIND_COUNT * RING_LENGTH
        self.record = Record(
            QUEUE,
            packets=np.zeros(slot_count, PACKET),
            datagrams=np.zeros(slot_count * MAX_DATAGRAM_BYTES, UINT8),
        )
        self._lengths = self.record.view_field("lengths")[:_KIND_COUNT]
        self._urgent_lengths = self._lengths[_DELAYED_SYNC + 1 :]
        self._taken_count = self.record.view_field("taken_count")
        self._unserved_opening_count = self.record.view_field("unserved_opening_count")
        self._first_source = self.record.view_field("first_source")

    def __bool__(self) -> bool:
        return any(self._lengths)

    def has_urgent_packets(self) -> bool:
        return any(self._urgent_lengths)

    def count_packets(self, kind: RequestKind) -> int:
        return int(self._lengths[kind])

    def count_taken_packets(self) -> int:
        return int(self._taken_count[0])

    def get_first_source(self) -> int:
        return int(self._first_source[0])

    def add_datagram(self, datagram: bytes, address: tuple[str, int], now: float) -> None:
        """For a network without Linux's sockets."""
        _add_arrival(self.record, Record(_ARRIVAL, route=encode_route(address), datagram=datagram), now)

    def drop_packets(self, now: float, budget: RoundBudget) -> int:
        """Drop the expired packets and the uploads that are shed. Return the highest dropped kind, or 0."""
        return _drop_packets(self.record, now, budget.upload_retry_ms > 0)

    def take_packets(self, now: float, budget: RoundBudget) -> float:
        """Select the packets to serve, and return the longest time that an urgent one has waited."""
        return _take_packets(
            self.record, now, budget.datagram_count, budget.background_count, budget.delayed_sync_count
        )

    def take_excess_packets(self, kind: RequestKind, max_count: int, budget: RoundBudget) -> int:
        """Select the oldest syncs of `kind`, but leave a few for the next round. Return their number."""
        return _take_excess_packets(self.record, int(kind), max_count, budget.kept_sync_count)

    def collect_unserved_count(self) -> int:
        """Return how many more opening syncs were added than served since the last call."""
        count, self._unserved_opening_count[0] = int(self._unserved_opening_count[0]), 0
        return count

    def collect_counts(self) -> None:
        labels = [kind.name.lower() for kind in RequestKind]
        metrics.SHED_DATAGRAMS.collect_counts(labels, self.record.view_field("shed_counts"))
        metrics.DATAGRAMS.collect_counts(["invalid"], self.record.view_field("invalid_count"))
