"""Each rule by which a device sheds load, in virtual time. See journal/retry-budget.md."""

import itertools
from collections import Counter
from dataclasses import replace
from random import Random

import pytest
from hypothesis import given
from hypothesis import strategies as st

from benchmarks.alternatives.retry_budget import SCENARIOS, BudgetModel
from fixtures.scripted_gateway import VirtualClock
from splitrank.device.networks import NetworkHistory
from splitrank.device.scheduler import RequestType, Route, Scheduler
from splitrank.protocol.datagrams import RequestKind
from splitrank.protocol.messages import RetryParameters

SEEDS = st.integers(0, 1000)


class Session:
    """It starts at time 0, on a network where UDP has worked. No attempt is answered by default."""

    def __init__(self, seed=0, *, has_ticket=True, has_slate=True, has_retry_url=False):
        self.clock, self.inputs = VirtualClock(), {"has_ticket": has_ticket, "has_slate": has_slate}
        networks = NetworkHistory(self.clock)
        networks.add_round_trip(0.06)
        networks.record_answer()
        networks.set_retry_url_verified(has_retry_url)
        self.scheduler = Scheduler(self.clock, Random(seed), networks, has_retry_url=lambda _: has_retry_url)
        self.scheduler.start_session()

    def poll_next(self):
        while not (attempt := self.scheduler.poll(**self.inputs)):
            self.clock.now = self.scheduler.get_due_time()
        return attempt

    def poll_attempts(self, attempt_count):
        return [self.poll_next() for _ in range(attempt_count)]

    def run_until(self, end_time):
        """Return the attempts until `end_time`."""
        attempts = []
        while (due_time := self.scheduler.get_due_time()) <= end_time:
            self.clock.now = max(self.clock.now, due_time)
            attempts += iter(lambda: self.scheduler.poll(**self.inputs), None)
        self.clock.now = end_time
        return attempts

    def answer_sync(self, attempt):
        self.scheduler.record_progress(attempt)
        self.scheduler.record_sync_success(
            attempt, arrival_time=self.clock.now, interval_seconds=60, parameters=RetryParameters()
        )

    def refuse_attempt(self, attempt, retry_after_seconds):
        self.scheduler.record_progress(attempt)
        self.scheduler.record_failure(attempt, retry_after_seconds)

    def shed_connections(self, attempt_count):
        """Reset each connection after 1 s, and return the attempts."""
        attempts = []
        while len(attempts) < attempt_count:
            attempts += (opened := [self.poll_next(), *self.run_until(self.clock.now + 0.5)])
            self.clock.now += 0.7
            for attempt in opened:
                self.scheduler.record_failure(attempt)
        return attempts


def list_gaps(attempts):
    return [later.start_time - earlier.start_time for earlier, later in itertools.pairwise(attempts)]


@given(SEEDS)
def test_first_sync_tries_five_gateways_and_probes_the_last_within_18_s(seed):
    attempts = Session(seed).poll_attempts(6)
    assert [each.gateway_index for each in attempts] == [0, 1, 2, 3, 4, 4]
    assert [each.route for each in attempts] == [*[Route.DATAGRAM] * 5, Route.PROBE]
    times = [each.start_time for each in attempts]
    assert times[1] < 0.25 and times[2] < 1.5 and times[3] < 4.5 and 11 < times[4] < times[5] < 18


@given(SEEDS, st.booleans())
def test_spent_budget_is_followed_by_growing_waits(seed, has_ticket):
    attempts = Session(seed, has_ticket=has_ticket).run_until(800)
    gaps = list_gaps([each for each in attempts if each.route is not Route.PROBE])
    assert gaps[0] < 0.25 and gaps[1] < 3.5 and gaps[2] < 6.5 and gaps[3] < 13 and gaps[4] < 26
    assert min(gaps[5:]) > 30 and gaps[5] < 106 and gaps[6] < 199 and gaps[7] < 262


@given(SEEDS, st.sampled_from([(11, 18), (29, 44)]), st.floats(0, 1))
def test_first_sync_follows_a_short_tunnel_soon(seed, case, fraction):
    tunnel_seconds, max_seconds = case
    (session := Session(seed)).run_until(fraction * tunnel_seconds)
    assert session.poll_next().start_time < max_seconds


@given(SEEDS)
def test_one_shed_connection_beside_a_silent_one_leaves_no_further_attempt(seed):
    session = Session(seed, has_ticket=False)
    first, _ = session.run_until(1.1)
    session.scheduler.record_failure(first)
    assert not session.run_until(31)


@given(SEEDS)
def test_connect_timeout_of_the_platform_counts_as_silence(seed):
    """Node and OkHttp give up after 10 s. A refusal extends the round of an earlier attempt that far."""
    session = Session(seed, has_ticket=False)
    silent_attempt, early_retry = session.poll_attempts(2)
    session.clock.now += 0.1
    session.refuse_attempt(early_retry, None)
    session.run_until(10)
    session.scheduler.record_failure(silent_attempt)
    assert session.poll_next().start_time < 11


@pytest.mark.parametrize("has_retry_url", [False, True])
def test_few_waiting_syncs_probe_at_a_time(has_retry_url):
    """Probes of a large backlog had caused a second overload, which did not end."""
    sessions = [Session(seed, has_retry_url=has_retry_url) for seed in range(200)]
    for session in sessions:
        session.refuse_attempt(session.poll_next(), 5)
    probes = [each for session in sessions for each in session.run_until(2000) if each.route is Route.PROBE]
    counts = Counter(int(each.start_time // 100) for each in probes)
    assert counts and not counts[0] and max(counts.values()) < 0.15 * len(sessions)


@given(SEEDS, st.booleans())
def test_deferred_sync_sends_no_early_retry_and_skips_the_url_of_the_app(seed, is_network_known):
    session, attempts = Session(seed), []
    if not is_network_known:
        session.scheduler.networks.clear_status()
    for _ in range(3):
        attempts.append(session.poll_next())
        session.refuse_attempt(attempts[-1], 20)
    assert [each.gateway_index for each in attempts] == [0, 1, 3] and min(list_gaps(attempts)) >= 20


@given(SEEDS)
def test_shed_sync_skips_the_url_of_the_app(seed):
    attempts = Session(seed, has_ticket=False).shed_connections(3)
    assert [each.gateway_index for each in attempts] == [0, 1, 3]


@given(SEEDS)
def test_scrolling_device_whose_early_retry_is_deferred_returns_within_8_s(seed):
    session = Session(seed)
    session.answer_sync(session.poll_next())
    first, early_retry = session.poll_attempts(2)
    session.refuse_attempt(early_retry, 120)
    attempt = session.poll_next()
    assert attempt.kind is RequestKind.REFRESH_SYNC and attempt.start_time < first.start_time + 8


def test_probes_reach_every_gateway_of_a_list_of_five():
    """A probe after each fifth wait had always chosen the same one."""
    probes = [each for each in Session().run_until(6000) if each.route is Route.PROBE]
    assert {each.gateway_index % 5 for each in probes} == {*range(5)}


@given(SEEDS)
def test_first_sync_probes_at_a_verified_retry_url(seed):
    probe = Session(seed, has_retry_url=True).poll_attempts(6)[-1]
    assert probe.route is Route.PROBE and probe.uses_retry_url


@given(SEEDS, st.floats(10, 300))
def test_next_session_waits_at_most_30_s_for_the_previous_one(seed, session_seconds):
    (session := Session(seed)).run_until(session_seconds)
    session.scheduler.end_session()
    session.scheduler.start_session()
    assert session.scheduler.get_due_time() <= session.clock.now + 30


@pytest.mark.parametrize("is_scrolling", [False, True])
def test_round_that_a_suspension_interrupts_spends_nothing_of_the_next_session(is_scrolling):
    session = Session()
    if is_scrolling:
        session.answer_sync(session.poll_next())
    session.poll_attempts(2)
    session.scheduler.end_session()
    session.clock.now = 3600
    session.scheduler.start_session()
    assert session.poll_next().start_time == 3600


def test_end_of_a_session_shortens_no_retry_after():
    session = Session()
    session.refuse_attempt(session.poll_next(), 5)
    session.refuse_attempt(session.poll_next(), 100)
    session.run_until(20)
    session.scheduler.end_session()
    session.scheduler.start_session()
    assert session.poll_next().start_time > 105


def test_shed_probe_of_an_unknown_network_is_the_last_attempt_before_the_wait():
    (session := Session()).scheduler.networks.clear_status()
    *_, probe = session.poll_attempts(5)
    session.clock.now += 1
    session.scheduler.record_failure(probe)
    assert probe.route is Route.PROBE and not session.run_until(31)


def test_session_that_ends_after_four_silent_datagrams_makes_the_next_one_probe_within_5_s():
    (session := Session()).run_until(11)
    session.scheduler.end_session()
    record = session.scheduler.networks.record
    session.scheduler = Scheduler(session.clock, Random(0), NetworkHistory(session.clock, record))
    session.scheduler.start_session()
    assert session.run_until(16)[-1].route is Route.PROBE


def test_unknown_network_is_probed_from_the_third_round_on():
    (session := Session()).scheduler.networks.clear_status()
    assert [each.failure_count for each in session.run_until(20) if each.route is Route.PROBE] == [2, 3]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no stored state says that a sync was silent")
def test_one_of_three_short_sessions_probes_an_unknown_network():
    (session := Session()).scheduler.networks.clear_status()
    attempts = []
    for _ in range(3):
        attempts += session.run_until(session.clock.now + 2)
        session.scheduler.end_session()
        session.clock.now += 600
        record = session.scheduler.networks.record
        session.scheduler = Scheduler(session.clock, Random(0), NetworkHistory(session.clock, record))
        session.scheduler.start_session()
    assert Route.PROBE in {each.route for each in attempts}


def test_late_deferral_on_an_unknown_network_causes_no_probe():
    """On saturated machines, most deferrals arrive after the early retry."""
    (session := Session()).scheduler.networks.clear_status()
    attempts = session.run_until(1)
    session.refuse_attempt(attempts[-1], 30)
    assert {each.route for each in attempts + session.run_until(25)} == {Route.DATAGRAM}


def test_answer_that_a_gateway_delays_by_10_s_is_accepted_and_delays_no_screen():
    session = Session()
    first, *_ = session.run_until(1.5)
    assert not session.scheduler.is_sync_pending()
    session.run_until(10)
    assert session.scheduler.is_open(first)


def test_round_that_keeps_datagrams_open_follows_in_the_same_poll(monkeypatch):
    """A real clock advances within `poll`, and a response between the two rounds had raised an error."""
    session = Session()
    session.poll_attempts(2)
    session.clock.now, read_counter = 1.5, itertools.count()
    monkeypatch.setattr(session.clock, "get_monotonic_time", lambda: 1.5 + next(read_counter) / 1e6)
    assert session.scheduler.poll(**session.inputs).failure_count == 1


def test_connection_is_open_when_a_gateway_ends_a_hold_of_5_s_and_delays_no_screen():
    session = Session(has_ticket=False)
    *_, third = session.run_until(3.5)
    assert not session.scheduler.is_sync_pending()
    assert not session.run_until(9) and session.scheduler.is_open(third)


@pytest.mark.parametrize("seconds", [3, 15])
def test_returning_network_ends_the_wait(seconds):
    (session := Session()).run_until(seconds)
    session.scheduler.shorten_backoff()
    assert session.poll_next().start_time <= seconds + 1


@given(SEEDS, st.booleans())
def test_quick_errors_keep_the_short_backoff(seed, has_ticket):
    session, attempts = Session(seed, has_ticket=has_ticket), []
    for _ in range(8):
        attempts.append(session.poll_next())
        session.scheduler.record_failure(attempts[-1])
    assert all(gap <= limit for gap, limit in zip(list_gaps(attempts), [0, 1, 3, 9, 27, 30, 30], strict=True))


@given(SEEDS, st.booleans(), st.floats(0, 7), st.integers(0, 2))
def test_refusals_of_1_s_beside_a_lost_gateway_cause_no_long_wait(seed, is_scrolling, seconds, lost_index):
    """The backoff had grown with each refusal, and the lost gateway's round then waited for up to 27 s."""
    session = Session(seed)
    if is_scrolling:
        session.answer_sync(session.poll_next())
    attempt = session.poll_next()
    end_time = session.clock.now + seconds
    while (is_lost := attempt.gateway_index % 3 == lost_index) or session.clock.now < end_time:
        if not is_lost:
            session.refuse_attempt(attempt, 1)
        attempt = session.poll_next()
    assert session.clock.now < end_time + 2.7


@given(SEEDS)
def test_three_silent_rounds_after_a_brief_refusal_have_no_backoff(seed):
    session = Session(seed)
    session.poll_next()
    session.refuse_attempt(session.poll_next(), 1)
    assert max(list_gaps(session.poll_attempts(4))) < 1.2


def test_endless_brief_refusals_end_in_the_longest_backoff():
    session, attempts = Session(), []
    for _ in range(16):
        attempts.append(session.poll_next())
        session.refuse_attempt(attempts[-1], 0.001)
    assert min(list_gaps(attempts)) >= 0.25 and list_gaps(attempts)[-1] >= 9


def test_long_refusal_allows_one_attempt_before_the_next_wait():
    session = Session()
    session.refuse_attempt(session.poll_next(), 5)
    attempts = session.poll_attempts(2)
    assert 5 <= attempts[0].start_time <= 7.5 and list_gaps(attempts)[0] > 30


def test_shed_connections_spread_their_retries_over_240_s():
    times = [Session(seed, has_ticket=False).shed_connections(3)[2].start_time for seed in range(100)]
    assert min(times) > 30 and 200 < max(times) < 242


def test_new_installation_backs_off_only_after_five_shed_rounds():
    attempts = Session(has_ticket=False, has_slate=False).shed_connections(10)
    gaps = list_gaps([each for each in attempts if not each.index])
    assert max(gaps[:5]) <= 4 and min(gaps[5:]) >= 10 and max(gaps) <= 30


def test_rounds_after_a_wait_alternate_between_the_urls_and_close_their_connections():
    session = Session(has_ticket=False, has_retry_url=True)
    session.poll_attempts(6)
    for expected in [(True, 1.72), (False, 30.22), (True, 1.72)]:
        attempt = session.poll_next()
        while session.scheduler.is_open(attempt):
            session.run_until(session.scheduler.get_due_time())
        assert (attempt.uses_retry_url, round(session.clock.now - attempt.start_time, 2)) == expected


def test_blocked_retry_url_delays_a_shed_sync_by_at_most_six_minutes():
    for seed in range(100):
        session = Session(seed, has_ticket=False, has_retry_url=True)
        session.shed_connections(2)
        attempts = session.poll_attempts(2)
        assert [each.uses_retry_url for each in attempts] == [True, False] and attempts[1].start_time < 360


def test_upload_gets_one_round_while_the_sync_waits():
    (session := Session()).run_until(60)
    session.scheduler.end_session()
    session.scheduler.request(RequestType.UPLOAD)
    assert [each.request_type for each in session.run_until(600)] == [RequestType.UPLOAD]


@given(SEEDS)
def test_scrolling_device_keeps_its_priority_for_three_rounds_within_5_s(seed):
    session = Session(seed)
    session.answer_sync(session.poll_next())
    attempts = [each for each in session.poll_attempts(8) if not each.index][:4]
    assert [each.kind for each in attempts] == [*[RequestKind.REFRESH_SYNC] * 3, RequestKind.DELAYED_SYNC]
    assert attempts[2].start_time - attempts[0].start_time < 5


@given(SEEDS, st.floats(2, 200))
def test_delayed_sync_keeps_the_phase_of_a_scrolling_device(seed, outage_seconds):
    session = Session(seed)
    session.answer_sync(session.poll_next())
    start_time = session.poll_next().start_time
    session.run_until(start_time + outage_seconds)
    session.answer_sync(session.poll_next())
    due_time = session.scheduler.get_due_time()
    interval_seconds = due_time - session.clock.now
    assert 14.99 < interval_seconds <= 75
    assert interval_seconds < 15.01 or abs((due_time - start_time + 30) % 60 - 30) <= 15


@pytest.mark.slow
def test_threefold_surge_with_a_cost_for_each_packet_ends_at_once():
    figures = BudgetModel(replace(SCENARIOS["3x"], recovery_seconds=80)).measure()
    assert figures["attempts_per_sync"] <= 2 and figures["worst_goodput"] >= 0.55
    assert figures["scrolling_p99_s"] <= 5 and figures["recovery_s"] <= 10


@pytest.mark.slow
def test_threefold_surge_keeps_its_goodput_if_a_third_of_the_networks_are_new():
    figures = BudgetModel(replace(SCENARIOS["3x, new networks"], recovery_seconds=80)).measure()
    assert figures["worst_goodput"] >= 0.5


@pytest.fixture(scope="module")
def tenfold_model():
    model = BudgetModel(replace(SCENARIOS["10x"], capacity=30, recovery_seconds=600))
    return model, model.measure()


@pytest.mark.slow
def test_scrolling_devices_recover_for_good_after_a_tenfold_surge(tenfold_model):
    model, _ = tenfold_model
    min_time = model.fault_end_time + 150
    latencies = [each[1] for each in model.syncs if each[2] and min_time < each[0] < model.clock.now - 10]
    assert sum(each > 5 for each in latencies) < 0.01 * len(latencies)


@pytest.mark.slow
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="receiving the packets takes the machine")
@pytest.mark.parametrize("name", ["worst_goodput", "recovery_s"])
def test_tenfold_surge_keeps_half_of_the_goodput_and_ends_in_30_s(tenfold_model, name):
    value = tenfold_model[1][name]
    assert value >= 0.5 if name == "worst_goodput" else value <= 30


@pytest.mark.slow
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an unserved session costs two packets")
def test_threefold_surge_keeps_80_percent_of_the_goodput():
    assert BudgetModel(replace(SCENARIOS["3x"], recovery_seconds=80)).measure()["worst_goodput"] >= 0.8


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="long silence looks like a saturated gateway")
def test_first_sync_follows_a_tunnel_of_50_s_within_30_s():
    for seed in range(20):
        (session := Session(seed)).run_until(50)
        assert session.poll_next().start_time < 80


def test_recent_device_reaches_the_third_gateway_within_5_s():
    assert Session().poll_attempts(3)[2].start_time < 5
