"""Properties of the scheduler, alone and in a fleet. The conformance vectors fix its exact decisions."""

import itertools
from dataclasses import replace
from random import Random

import pytest
from hypothesis import given
from hypothesis import strategies as st

from benchmarks.alternatives.retry_policies import SCENARIOS, FleetModel
from fixtures.scripted_gateway import VirtualClock
from splitrank.device.networks import NetworkHistory
from splitrank.device.scheduler import RequestType, Route, Scheduler, State
from splitrank.protocol.messages import RetryParameters

INPUTS = {"has_ticket": True, "has_slate": True}


def create_scheduler():
    clock = VirtualClock()
    return Scheduler(clock, Random(0), NetworkHistory(clock)), clock


def poll_next(scheduler, clock):
    while not (attempt := scheduler.poll(**INPUTS)):
        clock.now = scheduler.get_due_time()
    return attempt


@given(
    st.builds(RetryParameters, **dict.fromkeys(RetryParameters.__struct_fields__, st.integers(0, 2**32 - 1)))
)
def test_no_server_value_makes_a_device_flood_or_stay_away(parameters):
    scheduler, clock = create_scheduler()
    scheduler.start_session()
    scheduler.record_progress(attempt := poll_next(scheduler, clock))
    scheduler.record_sync_success(attempt, arrival_time=0, interval_seconds=60, parameters=parameters)
    attempts = [poll_next(scheduler, clock) for _ in range(30)]
    round_times = [each.start_time for each in attempts if not each.index]
    gaps = [later - earlier for earlier, later in itertools.pairwise(round_times)]
    assert min(gaps) >= 1 and max(gaps) <= 300 and max(each.index for each in attempts) <= 2


@given(st.floats(0, 20), st.booleans(), st.integers(0, 100))
def test_upload_follows_the_end_of_an_outage_within_seconds(outage_seconds, has_ticket, seed):
    clock = VirtualClock()
    (networks := NetworkHistory(clock)).add_round_trip(0.06)
    networks.record_answer()
    scheduler, end_time = Scheduler(clock, Random(seed), networks), clock.now + outage_seconds
    scheduler.request(RequestType.UPLOAD)
    while not (scheduler.poll(has_ticket=has_ticket, has_slate=True) and clock.now >= end_time):
        clock.now = scheduler.get_due_time()
        assert clock.now <= end_time + min(outage_seconds + 3.5, 10)


def test_sync_over_https_leaves_a_silent_gateway_after_a_second_without_an_early_retry():
    scheduler, clock = create_scheduler()
    scheduler.networks.add_round_trip(0.02)
    scheduler.start_session()
    for expected_seconds in (0.1, 1.1):  # The first early retry is the last until a timely answer.
        first = scheduler.poll(has_ticket=False, has_slate=True)
        while not (retry := scheduler.poll(has_ticket=False, has_slate=True)):
            clock.now = scheduler.get_due_time()
        assert retry.start_time - first.start_time == pytest.approx(expected_seconds)
        assert scheduler.is_open(first) and retry.gateway_index == first.gateway_index + 1
        scheduler.record_sync_success(
            retry, arrival_time=clock.now, interval_seconds=60, parameters=RetryParameters()
        )
        clock.now = scheduler.get_due_time()


def test_pack_download_lasts_as_long_as_bytes_arrive_and_delays_no_sync():
    scheduler, clock = create_scheduler()
    scheduler.request(RequestType.PACK)
    attempt = poll_next(scheduler, clock)
    for _ in range(20):
        scheduler.record_progress(attempt)
        clock.now += 9
        assert scheduler.poll(**INPUTS) is None and scheduler.get_state(RequestType.PACK) is State.RECEIVING
    scheduler.start_session()
    assert (attempt.route, scheduler.poll(**INPUTS).route) == (Route.HTTPS, Route.DATAGRAM)
    clock.now += 1
    while scheduler.poll(**INPUTS):
        pass
    assert attempt.has_timed_out


@pytest.mark.parametrize(
    ("name", "limits"),
    [
        ("60 ms, 2% loss", {"median_ms": 80, "p99_ms": 350}),
        ("one gateway lost", {"p99_ms": 100, "probes_per_sync": 0}),
        ("all down for 15 s", {"recovery_s": 5, "probes_per_sync": 0.2, "datagrams_per_sync": 4}),
        ("3x the load", {"recovery_s": 5, "scrolling_max_s": 60, "probes_per_sync": 0.25}),
    ],
)
@pytest.mark.slow
def test_fleet_in_virtual_time_stays_within_its_limits(name, limits):
    figures = FleetModel(replace(SCENARIOS[name], fault_seconds=8)).measure()
    assert {key: figures[key] for key, limit in limits.items() if figures[key] > limit} == {}


@given(st.none() | st.floats(0, 1e5), st.booleans(), st.booleans(), st.integers(0, 100))
def test_only_an_upload_with_an_old_list_is_retried_early(age_seconds, is_suspended, has_ticket, seed):
    """`age_seconds` is None if this run of the app has had no sync."""
    clock = VirtualClock()
    scheduler = Scheduler(clock, Random(seed), NetworkHistory(clock))
    scheduler.networks.add_round_trip(0.06)
    scheduler.networks.record_answer()
    if age_seconds is not None:
        scheduler.request(RequestType.SYNC)
        sync = poll_next(scheduler, clock)
        scheduler.record_sync_success(sync, arrival_time=0, interval_seconds=60, parameters=RetryParameters())
        clock.now += 1 + age_seconds * (not is_suspended)
        clock.unix_offset += age_seconds * is_suspended
    scheduler.request(RequestType.UPLOAD)
    attempts = []
    while len(attempts) < 2:
        if attempt := scheduler.poll(has_ticket=has_ticket, has_slate=True):
            attempts.append(attempt)
        else:
            clock.now = scheduler.get_due_time()
    first, retry = attempts
    assert (first.gateway_index, retry.gateway_index) == (0, 1)
    if age_seconds is None or age_seconds > 90:
        assert retry.start_time - first.start_time == pytest.approx(0.33 if has_ticket else 0.42)
        assert scheduler.is_open(first)
    elif age_seconds < 88:
        assert retry.start_time - first.start_time > 2


def test_upload_has_no_early_retry_while_syncs_fail():
    scheduler, clock = create_scheduler()
    scheduler.networks.record_answer()
    scheduler.start_session()
    scheduler.record_failure(poll_next(scheduler, clock), 10)
    scheduler.end_session()
    scheduler.request(RequestType.UPLOAD)
    assert [poll_next(scheduler, clock).index for _ in range(2)] == [0, 0]
