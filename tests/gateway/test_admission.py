from collections import Counter
from contextlib import nullcontext
from random import Random

import pytest

from fixtures.kernels import Limiter
from fixtures.seeds import list_seeds
from splitrank.gateway.admission import AdmissionController, RoundBudget, ShedLevel
from splitrank.gateway.rate_limits import EXCHANGE_BYTES
from splitrank.protocol.refusals import RefusalCode, RefusalError


def record_window(admission, delays):
    for delay in delays:
        admission.record_requests(1, delay)
    admission.end_window()
    return admission.shed_level


@pytest.mark.parametrize(
    ("delays", "expected_level"),
    [
        ([0.01] * 10, ShedLevel.NONE),
        ([0.06] * 10, ShedLevel.UPLOADS),
        ([0.2] * 10, ShedLevel.PERSONALIZATION),
        ([3.0] * 10, ShedLevel.SLATE_REFRESHES),
        ([3.0] * 10 + [0.0], ShedLevel.NONE),  # A burst that drained within the window.
        ([3.0], ShedLevel.NONE),  # One request that waited for a paused process.
    ],
)
def test_shed_level_follows_the_standing_delay(delays, expected_level):
    assert record_window(AdmissionController(), delays) is expected_level


def test_shed_level_falls_one_step_for_each_window():
    admission = AdmissionController()
    record_window(admission, [3.0] * 10)
    assert [record_window(admission, []) for _ in range(4)] == [2, 1, 0, 0]


def test_short_queue_that_never_drains_sheds_uploads():
    admission = AdmissionController()
    assert [record_window(admission, [0.004] * 10) for _ in range(7)] == [0] * 5 + [ShedLevel.UPLOADS] * 2
    admission.record_connection_round(1, has_backlog=False)
    assert record_window(admission, [0.004] * 10) is ShedLevel.NONE


def test_request_limit_applies_to_one_device_for_one_window():
    limiter = Limiter(request_limit=2, byte_limit=1)
    for device_id in (b"flooding", b"flooding", b"other"):
        limiter.admit_request(device_id)
    with pytest.raises(RefusalError) as raised:
        limiter.admit_request(b"flooding")
    assert raised.value.refusal.code is RefusalCode.RATE_LIMITED
    limiter.end_window()
    limiter.admit_request(b"flooding")


def test_byte_limit_allows_one_burst_and_then_a_low_rate():
    limiter, admitted_counts = Limiter(request_limit=100, byte_limit=64_000), [0] * 4
    for window in range(4):
        with pytest.raises(RefusalError, match="64000 bytes"):
            while True:
                limiter.admit_response(b"replaying", 1000, has_items=False)
                admitted_counts[window] += 1
        limiter.admit_response(b"other", 1000)
        limiter.end_window()
    assert admitted_counts == [64, 1, 1, 1]


def test_drops_and_a_queue_of_connections_raise_the_level_although_served_requests_have_no_delay():
    admission = AdmissionController()
    for expected_level in [ShedLevel.NONE] * 5 + [ShedLevel.UPLOADS]:
        admission.record_dropped_syncs(are_urgent=True)
        assert record_window(admission, [0.0] * 10) is expected_level
    for _ in range(10):
        admission.record_accept_delay(0.5)
    assert record_window(admission, [0.0] * 10) is ShedLevel.SLATE_REFRESHES


def test_backlog_of_delayed_syncs_sheds_only_packs_and_leaves_the_retry_port_a_trickle():
    admission = AdmissionController()
    for index in range(20):
        admission.record_datagram_round(index / 4, 4000, has_backlog=True)
        assert record_window(admission, [0.0] * 10) is ShedLevel.NONE
    budget = admission.budget
    assert budget.filters_delayed_syncs and not (budget.answers_probes or budget.deferral_count)
    assert budget.sends_all_details and not budget.lists_packs
    assert budget.retry_handshake_count == 1 and budget.retry_pause_seconds > 0
    admission.record_datagram_round(5.0, 0, has_backlog=False)
    assert admission.budget.retry_pause_seconds == 0


def test_each_refused_probe_allows_a_limited_number_of_deferrals():
    admission = AdmissionController()
    admission.record_dropped_syncs(are_urgent=False)
    admission.record_refused_probe()
    for _ in range(2):
        assert admission.budget.deferral_count
        admission.defer_syncs(32, 0.0)
    assert not admission.budget.deferral_count


def test_device_gets_a_small_response_after_two_downloads_of_very_large_items():
    limiter = Limiter(request_limit=100, byte_limit=8 << 20)
    for byte_count in [3_060_000, 1_520_000] * 2:  # The first blocks, and a campaign's items.
        limiter.admit_response(b"device", byte_count)
    limiter.end_window()
    limiter.admit_response(b"device", 5000)


@pytest.mark.parametrize(("byte_count", "expected_count"), [(EXCHANGE_BYTES, 120), (1_000_000, 4)])
def test_reserve_of_a_full_bucket_is_bounded(byte_count, expected_count):
    limiter, admitted_count = Limiter(request_limit=100, byte_limit=8 << 20), 0
    limiter.admit_response(b"replaying", 16 << 20)
    assert limiter.limit_response_size(b"replaying", 1 << 22) == EXCHANGE_BYTES
    assert limiter.limit_response_size(b"other", 1 << 22) == 1 << 22
    for _ in range(12):
        with pytest.raises(RefusalError):
            while True:
                limiter.admit_response(b"replaying", byte_count)
                admitted_count += 1
        limiter.end_window()
    assert admitted_count == expected_count


@pytest.mark.parametrize(
    ("request_seconds", "expected_count"), [(0.0, 32), (0.001, 32), (0.0001, 64), (0.00005, 128)]
)
def test_round_with_a_backlog_has_as_many_datagrams_as_fit_10_ms(request_seconds, expected_count):
    admission = AdmissionController()
    admission.record_service_time(1000, 1000 * request_seconds)
    admission.end_window()
    assert admission.budget.datagram_count == 3 * expected_count
    admission.record_datagram_round(0.0, 0, has_backlog=True)
    assert admission.budget.datagram_count == expected_count
    admission.record_service_time(100, 0.5)  # A stall.
    admission.end_window()
    assert admission.budget.datagram_count == expected_count


def test_rounds_do_not_shrink_while_a_backlog_is_served():
    admission, counts = AdmissionController(), []
    for request_seconds in [0.0001] + [0.001] * 20:
        admission.record_dropped_syncs(are_urgent=False)
        admission.record_service_time(1000, 1000 * request_seconds)
        admission.end_window()
        counts.append(admission.budget.delayed_sync_count)
    assert set(counts) == {32}


@pytest.mark.parametrize("seed", list_seeds(20))
def test_budget_is_flat_always_serves_syncs_and_returns_to_idle_after_any_load(seed):
    admission, rng = AdmissionController(), Random(seed)
    draw_flag = lambda: rng.random() < 0.5  # noqa: E731
    observations = [
        lambda now: admission.record_requests(rng.randrange(10), rng.choice([0.0, 0.06, 0.2, 3.0])),
        lambda now: admission.record_accept_delay(rng.random()),
        lambda now: admission.record_dropped_syncs(are_urgent=draw_flag()),
        lambda now: admission.record_refused_probe(),
        lambda now: admission.record_urgent_datagrams(are_queued=draw_flag()),
        lambda now: admission.record_datagram_round(now, rng.randrange(500), has_backlog=True),
        lambda now: admission.record_connection_round(rng.randrange(3), has_backlog=draw_flag()),
        lambda now: admission.record_utilization(rng.random()),
        lambda now: admission.record_worker_state(is_starting=draw_flag(), has_download_capacity=draw_flag()),
        lambda now: admission.end_window(),
    ]
    for step in range(300):
        rng.choice(observations)(step / 10)
        budget = admission.budget
        assert list(map(type, budget)) == list(map(type, RoundBudget()))
        assert budget.datagram_count > budget.background_count > 0 and budget.handshake_count > 0
        assert budget.is_personalized or budget.upload_retry_ms  # Uploads are shed first.
    admission.record_urgent_datagrams(are_queued=False)
    admission.record_connection_round(0, has_backlog=False)
    admission.record_datagram_round(30.0, 0, has_backlog=False)
    admission.record_utilization(0.0)
    admission.record_worker_state(is_starting=False, has_download_capacity=True)
    for _ in range(40):
        admission.end_window()
    assert admission.budget == RoundBudget()


@pytest.mark.parametrize("seed", list_seeds(3))
def test_limits_hold_while_the_table_grows_and_shrinks(seed):
    rng, limiter = Random(seed), Limiter(request_limit=2, byte_limit=640)
    byte_counts = Counter()
    for device_count in (3000, 10, 900, 3000):
        request_counts = Counter()
        for _ in range(2 * device_count):
            device = b"%d" % rng.randrange(device_count)
            request_counts[device] += 1
            is_full = byte_counts[device] >= 640
            assert (limiter.limit_response_size(device, 1 << 22) == EXCHANGE_BYTES) == is_full
            with pytest.raises(RefusalError) if request_counts[device] > 2 else nullcontext():
                limiter.admit_request(device)
            if not is_full:
                limiter.admit_response(device, byte_count := rng.choice((5, 330, 650)))
                byte_counts[device] += byte_count
        limiter.end_window()
        byte_counts -= Counter(dict.fromkeys(byte_counts, 10))


def test_deferral_is_too_long_to_restart_the_backoff_of_a_device():
    assert AdmissionController().defer_syncs(1, 0.0).retry_after_ms > 2000


@pytest.mark.parametrize(
    ("unserved_counts", "expected"),
    [
        ([200] * 3, True),
        ([200] * 3 + [40] * 5 + [0] * 2, True),
        ([200] * 3 + [0] * 3, False),
        ([2000, -500, -500, -500], False),  # A stall's backlog.
        ([40] * 10, False),  # Another gateway may answer their early retries.
    ],
)
def test_only_a_large_and_lasting_excess_of_first_syncs_is_deferred(unserved_counts, expected):
    admission = AdmissionController()
    for count in unserved_counts:
        admission.record_unserved_opening_syncs(count)
        record_window(admission, [0.0] * 100)
    assert admission.budget.defers_opening_syncs == expected


def test_only_sustained_drops_of_new_syncs_select_the_rules_of_a_surge():
    admission = AdmissionController()

    def list_rules():
        budget = admission.budget
        return [budget.drops_new_addresses, budget.filters_delayed_syncs, budget.upload_retry_ms >= 20_000]

    for are_urgent in [False] * 8 + [True] * 5 + [False] + [True] * 6:
        assert not any(list_rules())
        admission.record_dropped_syncs(are_urgent=are_urgent)
        record_window(admission, [3.0] * 10)
    assert all(list_rules())
    record_window(admission, [3.0] * 10)
    assert not any(list_rules())
