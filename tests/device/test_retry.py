import itertools
from random import Random

from hypothesis import given
from hypothesis import strategies as st

from splitrank.device.clock import Clock
from splitrank.device.retry import RetryPolicy
from splitrank.protocol.messages import GatewayAddress, RetryParameters

GATEWAY = GatewayAddress("https://gateway.example:1", 2, 3)


class ManualClock(Clock):
    now = 0.0

    def get_monotonic_time(self):
        return self.now


def create_policy(retry_parameters=None):
    clock = ManualClock()
    policy = RetryPolicy([GATEWAY], clock, Random(0))
    policy.start_session()
    policy.record_sync_success(
        GATEWAY,
        listed_gateways=[GATEWAY],
        interval_seconds=60,
        arrival_time=0,
        has_upload=True,
        retry_parameters=retry_parameters,
    )
    return policy, clock


def refuse_syncs(policy, clock, attempt_count, *, is_first_slate=False):
    """Return the time and the URL of each attempt."""
    attempts = []
    for _ in range(attempt_count):
        clock.now = policy.get_sync_due_time()
        request = policy.start_sync(b"", is_first_slate=is_first_slate)
        attempts.append((clock.now, request.get_url(GATEWAY)))
        policy.record_failure(request, is_overload=True)
    return attempts


def list_gaps(attempts):
    return [later[0] - earlier[0] for earlier, later in itertools.pairwise(attempts)]


def test_refused_sync_retries_within_seconds_but_on_the_main_port_only_now_and_then():
    attempts = refuse_syncs(*create_policy(), 30)
    assert list_gaps(attempts)[0] <= 1 and max(list_gaps(attempts)) <= 32
    assert [url for _, url in attempts[:3]] == [GATEWAY.url, GATEWAY.background_url, GATEWAY.background_url]
    main_gaps = list_gaps([attempt for attempt in attempts if attempt[1] == GATEWAY.url])
    assert main_gaps and all(30 <= gap <= 152 for gap in main_gaps)


def test_sync_that_finds_both_ports_full_makes_at_most_four_attempts_in_a_minute():
    policy, clock = create_policy()
    start_time = policy.get_sync_due_time()
    for _ in range(4):
        clock.now = policy.get_sync_due_time()
        request = policy.start_sync(b"", is_first_slate=False)
        clock.now += 3.7 if request.failure_count == 0 else 2.8
        policy.record_failure(request, is_overload=True)
    assert policy.get_sync_due_time() > start_time + 60


def test_device_without_a_slate_never_leaves_the_first_slate_port():
    attempts = refuse_syncs(*create_policy(), 10, is_first_slate=True)
    assert {url for _, url in attempts} == {GATEWAY.first_slate_url} and max(list_gaps(attempts)) <= 4


def test_uploads_and_syncs_outside_a_session_connect_to_the_background_port():
    policy, _ = create_policy()
    assert policy.start_upload(b"").get_url(GATEWAY) == GATEWAY.background_url
    policy.end_session()
    policy.request_sync()
    assert policy.start_sync(b"", is_first_slate=False).get_url(GATEWAY) == GATEWAY.background_url


def test_server_sets_the_backoff():
    parameters = RetryParameters(initial_backoff_ms=10_000, max_backoff_ms=100_000)
    gaps = list_gaps(refuse_syncs(*create_policy(parameters), 10))
    assert 5 <= gaps[0] <= 10 and 50 <= gaps[-1] <= 100


@given(
    st.builds(RetryParameters, **dict.fromkeys(RetryParameters.__struct_fields__, st.integers(0, 2**32 - 1)))
)
def test_no_server_value_makes_a_device_flood_or_stay_away(parameters):
    policy, clock = create_policy(parameters)
    gaps = list_gaps(refuse_syncs(policy, clock, 20))
    assert min(gaps) >= 0.125 and gaps[-1] >= 2 and max(gaps) <= 300
    settings = policy.start_upload(b"").retry_settings
    assert 0.02 <= (settings.hedge_delay_seconds or 0.04) <= 2 and settings.hedge_budget_fraction <= 0.5


def test_device_stays_after_a_failover_but_follows_a_new_first_gateway():
    policy, _ = create_policy()
    fallback, joined = GatewayAddress("https://fallback.example"), GatewayAddress("https://joined.example")
    policy.gateways.set_listed([GATEWAY, fallback], fallback)
    assert policy.gateways.ordered[0] == fallback
    policy.gateways.set_listed([joined, GATEWAY, fallback], fallback)
    assert policy.gateways.ordered[0] == joined
