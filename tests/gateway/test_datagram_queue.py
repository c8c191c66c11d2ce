from random import Random

import pytest

from fixtures.seeds import list_seeds
from splitrank.compilation.memory import SPAN, Record, define_record
from splitrank.gateway.admission import RoundBudget
from splitrank.gateway.datagram.expiring_counts import ExpiringCounts, get_count, set_count
from splitrank.gateway.datagram.queue import RING_LENGTH, PacketQueue, select_packet
from splitrank.protocol.datagrams import MIN_REQUEST_BYTES, RequestKind


def queue_packets(queue, now, kinds=(*RequestKind, 0x80)):
    for kind in kinds:
        queue.add_datagram(bytes([1, kind]).ljust(MIN_REQUEST_BYTES + kind), ("192.0.2.1", 1), now)


def take_packets(queue, max_count, now, **limits):
    """Return the kind and the arrival time of each."""
    queue.take_packets(now, RoundBudget(datagram_count=max_count, background_count=max_count // 2, **limits))
    slots = queue.record.fields.taken_slots[: queue.count_taken_packets()]
    packets = (select_packet(queue.record.fields, slot) for slot in slots)
    return [(packet.length - MIN_REQUEST_BYTES, packet.arrival_time) for packet in packets]


def test_queue_serves_scrolling_devices_before_new_sessions_and_late_packets_last():
    queue = PacketQueue()
    queue_packets(queue, 0.0)
    queue_packets(queue, 0.01)
    assert take_packets(queue, 3, 0.01) == [(4, 0.0), (4, 0.01), (3, 0.0)]
    queue_packets(queue, 0.1)
    assert take_packets(queue, 4, 0.1) == [(4, 0.1), (3, 0.1), (3, 0.01), (2, 0.1)]
    assert not queue.drop_packets(0.1, RoundBudget())
    assert queue.drop_packets(2.0, RoundBudget())
    assert [queue.count_packets(kind) for kind in RequestKind] == [0, 0, 2, 0, 0]
    assert queue.drop_packets(4.2, RoundBudget()) == RequestKind.OPENING_SYNC and not queue


def test_old_first_sync_raises_no_shed_level():
    queue = PacketQueue()
    queue_packets(queue, 0.0, [RequestKind.OPENING_SYNC])
    assert queue.take_packets(2.0, RoundBudget()) == 0 and queue.count_taken_packets() == 1


def test_uploads_are_dropped_unread_while_they_are_shed():
    queue = PacketQueue()
    queue_packets(queue, 0.0)
    assert not queue.drop_packets(0.0, RoundBudget(upload_retry_ms=3000))
    assert [kind for kind, _ in take_packets(queue, 9, 0.0)] == [4, 3, 2, 1]
    assert not queue


def test_delayed_syncs_fill_half_a_round_and_are_not_urgent():
    queue = PacketQueue()
    queue_packets(queue, 0.0, [1] * 9 + [2])
    assert queue.has_urgent_packets()
    assert [kind for kind, _ in take_packets(queue, 8, 0.0)] == [2, 1, 1, 1]
    assert queue and not queue.has_urgent_packets()


def test_uploads_share_a_round_with_a_backlog_of_delayed_syncs_but_not_with_urgent_ones():
    queue = PacketQueue()
    queue_packets(queue, 0.0, [0, 1] * 20 + [2] * 12)
    assert [kind for kind, _ in take_packets(queue, 8, 0.0, delayed_sync_count=4)] == [2] * 8
    assert [kind for kind, _ in take_packets(queue, 8, 0.0, delayed_sync_count=4)] == [2] * 4 + [0, 0, 1, 1]


@pytest.mark.parametrize("kind", [RequestKind.UPLOAD, RequestKind.FIRST_SLATE_SYNC])
def test_full_ring_drops_only_its_own_oldest_packets(kind):
    queue = PacketQueue()
    queue_packets(queue, 0.0, [kind, RequestKind.OPENING_SYNC])
    queue_packets(queue, 0.01, [kind] * RING_LENGTH)
    assert queue.drop_packets(0.01, RoundBudget()) == kind
    packets = []
    while queue:
        packets += take_packets(queue, 1000, 0.01)
    assert sorted(packets) == sorted([(RequestKind.OPENING_SYNC, 0.0), *[(kind, 0.01)] * RING_LENGTH])


@pytest.mark.parametrize("keeps_previous_window", [False, True])
@pytest.mark.parametrize("seed", list_seeds(2))
def test_counts_last_for_their_windows_while_the_table_grows(seed, keeps_previous_window):
    rng, counts = Random(seed), ExpiringCounts(10, keeps_previous_window=keeps_previous_window)
    span, windows = Record(define_record(counts=SPAN), counts=counts.record).fields.counts, []
    for index in range(3):
        windows.append(
            {rng.getrandbits(64) - 2**63: rng.randint(1, 255) for _ in range(rng.choice([3, 1100]))}
        )
        for key, count in windows[-1].items():
            counts.reserve_entries(1, 10 * index)
            set_count(span, key, count)
        for age, window in enumerate(reversed(windows)):
            assert all(
                get_count(span, key) == count * (age <= keeps_previous_window)
                for key, count in window.items()
            )
