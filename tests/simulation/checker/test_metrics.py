import math
from random import Random

import pytest
from msgspec.structs import replace

from fixtures.recorded_run import InMemoryCluster
from fixtures.scripted_gateway import VirtualClock, create_refusal, create_token
from splitrank.protocol.messages import SYNC_PATH, UPLOADS_PATH, SyncRequest, UploadKind, UploadRequest
from splitrank.protocol.refusals import RefusalCode
from splitrank.protocol.token_format import parse_token
from splitrank.protocol.versions import VersionKind
from splitrank.protocol.wire import encode_message
from splitrank.simulation.checker.part import PartChecker
from splitrank.simulation.checker.records import (
    CatalogChange,
    Disturbance,
    Exchange,
    Install,
    Origin,
    Registration,
    Release,
    RunSettings,
    StateChange,
    Train,
    Transition,
)
from splitrank.simulation.checker.verdict import evaluate_run

OVERLOADED = create_refusal(RefusalCode.OVERLOADED)
NO_RESPONSE = (0, b"")


def approx(value):
    return pytest.approx(value, rel=0.011)


class Scenario:
    """A history that a test writes record by record. The measured interval is 0 to 100 s."""

    def __init__(self, **settings):
        self.cluster = InMemoryCluster(VirtualClock())
        self.checker = PartChecker(RunSettings(start_time=0.0, end_time=100.0, **settings))
        self.record = self.checker.record
        self.sync_request = encode_message(SyncRequest(token=parse_token(create_token())))
        self.slate = self.cluster.answer(SYNC_PATH, self.sync_request)

    def add_device(self, **fields):
        device = len(self.checker.devices)
        self.record(Registration(device, **fields))
        self.record(StateChange(device, 0.0, Transition.SESSION_START))
        return device

    def sync(self, device, start_time, end_time, answer=None, **fields):
        self.record(
            Exchange(
                device, SYNC_PATH, self.sync_request, start_time, end_time, *answer or self.slate, **fields
            )
        )

    def train(self, device, time):
        upload_id = Random(f"{device} {time}").randbytes(16)
        self.record(Train(device, time, upload_id, 0, 1, b"\1"))
        return encode_message(
            UploadRequest(parse_token(create_token(device)), upload_id, 1, UploadKind.DELTA, b"\1")
        )

    def upload(self, device, request, start_time, end_time, answer=None, **fields):
        answer = answer or self.cluster.answer(UPLOADS_PATH, request)
        self.record(Exchange(device, UPLOADS_PATH, request, start_time, end_time, *answer, **fields))

    def fold(self, time):
        self.cluster.clock.now = time
        self.cluster.fold()

    def install(self, device, time, version, **cursor):
        model = self.cluster.models[version]
        self.record(
            Install(
                device,
                time,
                version,
                model.weights_digest,
                model.feature_space,
                model.feature_space,
                **cursor,
            )
        )

    def get_metrics(self, **arguments):
        verdict = evaluate_run(
            [self.checker.summarize(self.cluster.manifests)], self.cluster.manifests, **arguments
        )
        assert verdict.metrics["safety_violation_count"] == 0, verdict.checks
        return verdict.metrics


def test_slate_latency_includes_refusals_and_backoff_but_not_the_access_network():
    scenario = Scenario()
    device = scenario.add_device()
    scenario.sync(device, 1.0, 1.3, OVERLOADED, network_seconds=0.2)
    scenario.sync(device, 2.0, 12.0, NO_RESPONSE, is_network_fault=True)
    scenario.sync(device, 14.0, 14.25, network_seconds=0.2)
    metrics = scenario.get_metrics()
    assert metrics["slate_p99_ms"] == approx(100 + 700 + 50)
    assert metrics["retry_amplification"] == 3


@pytest.mark.parametrize(("is_corrupted", "expected_ms"), [(False, 1000), (True, math.inf)])
def test_slate_that_the_network_stalls_completes_its_sync_unless_corrupted(is_corrupted, expected_ms):
    scenario = Scenario()
    device = scenario.add_device()
    scenario.sync(device, 1.0, 1.1, OVERLOADED)
    scenario.sync(device, 2.0, 9.0, is_network_fault=True, is_corrupted=is_corrupted)
    assert scenario.get_metrics()["slate_p99_ms"] == approx(expected_ms)


def test_sync_after_a_stalled_slate_is_not_a_retry():
    scenario = Scenario()
    device = scenario.add_device()
    scenario.sync(device, 1.0, 9.0, is_network_fault=True)
    scenario.sync(device, 70.0, 70.01)
    metrics = scenario.get_metrics()
    assert (metrics["retry_amplification"], metrics["slate_p99_ms"]) == (1, approx(10))


def test_sync_that_never_completes_has_infinite_latency():
    scenario = Scenario()
    scenario.sync(scenario.add_device(), 1.0, 1.01, OVERLOADED)
    assert scenario.get_metrics()["slate_p99_ms"] == math.inf


def test_warm_up_and_defective_traffic_are_not_measured():
    scenario = Scenario()
    scenario.sync(scenario.add_device(), -9.0, -1.0)
    scenario.sync(scenario.add_device(is_defective=True), 1.0, 9.0)
    scenario.sync(scenario.add_device(), 1.0, 9.0, origin=Origin.DEFECT)
    assert "slate_p99_ms" not in scenario.get_metrics()


def test_candidate_count_leaves_out_unavailable_items():
    scenario = Scenario()
    scenario.cluster.set_availability([3, 4], 0)
    device = scenario.add_device()
    scenario.sync(device, 1.0, 1.1, scenario.cluster.answer(SYNC_PATH, scenario.sync_request))
    scenario.install(device, 1.1, 1, slate_counter=1, block_count=2)
    assert scenario.get_metrics()["candidate_count_p1"] == 38


@pytest.mark.parametrize(("revision", "expected_seconds"), [(1, 58), (0, math.inf)])
def test_change_delay_ends_with_the_install_of_its_revision(revision, expected_seconds):
    scenario = Scenario(time_scale=2.0)
    device = scenario.add_device()
    scenario.record(CatalogChange(1.0, 1, ()))
    scenario.sync(device, 29.0, 30.0)
    scenario.install(device, 30.0, 1, slate_counter=1, catalog_revision=revision, block_count=2)
    assert scenario.get_metrics()["change_p99_sim_s"] == pytest.approx(expected_seconds, rel=0.02)


@pytest.mark.parametrize(("total_block_count", "expected_seconds"), [(2, 1500), (3, math.inf)])
def test_fill_time_counts_only_scrolling(total_block_count, expected_seconds):
    scenario = Scenario(time_scale=100.0)
    scenario.cluster.blocks_per_sync, scenario.cluster.total_block_count = 1, total_block_count
    device = scenario.add_device()
    scenario.sync(device, 1.0, 2.0, scenario.cluster.answer(SYNC_PATH, scenario.sync_request))
    scenario.record(StateChange(device, 10.0, Transition.SESSION_END))
    scenario.record(StateChange(device, 50.0, Transition.SESSION_START))
    request = SyncRequest(token=parse_token(create_token()), slate_counter=1, block_count=1)
    scenario.sync_request = encode_message(request)
    scenario.sync(device, 54.0, 55.0, scenario.cluster.answer(SYNC_PATH, scenario.sync_request))
    assert scenario.get_metrics()["library_fill_p99_sim_s"] == pytest.approx(expected_seconds, rel=0.02)


def test_download_size_is_per_simulated_minute_of_scrolling():
    scenario = Scenario(time_scale=4.0)
    device = scenario.add_device()
    scenario.sync(device, 1.0, 1.1, response_head_size=100)
    scenario.record(StateChange(device, 30.0, Transition.SESSION_END))
    expected = (len(scenario.slate[1]) + 100) / 1024 / 2
    assert scenario.get_metrics()["download_kib_per_scroll_minute"] == pytest.approx(expected)


def test_acknowledgment_latency_excludes_offline_time_and_resolution_is_simulated_time():
    scenario = Scenario(time_scale=10.0)
    device = scenario.add_device()
    request = scenario.train(device, 1.0)
    scenario.upload(device, request, 2.0, 2.5, OVERLOADED)
    scenario.record(StateChange(device, 3.0, Transition.OFFLINE))
    scenario.record(StateChange(device, 33.0, Transition.ONLINE))
    scenario.upload(device, request, 34.0, 35.0)
    scenario.fold(50.0)
    metrics = scenario.get_metrics()
    assert metrics["upload_ack_p99_s"] == approx(3)
    assert metrics["upload_resolution_p99_sim_s"] == approx(150)


def test_inclusion_counts_only_uploads_that_devices_delivered():
    scenario = Scenario()
    late, delivering, silent, probed, withdrawing = (
        scenario.add_device(is_late=index == 0) for index in range(5)
    )
    requests = {
        device: scenario.train(device, 1.0) for device in (late, delivering, silent, probed, withdrawing)
    }
    scenario.record(StateChange(withdrawing, 2.0, Transition.CONSENT_WITHDRAWN))
    scenario.upload(delivering, requests[delivering], 2.0, 2.1)
    scenario.fold(10.0)
    scenario.upload(late, requests[late], 20.0, 20.1)
    scenario.upload(probed, requests[probed], 101.0, 101.1, origin=Origin.PROBE)
    scenario.fold(110.0)
    metrics = scenario.get_metrics()
    assert (metrics["upload_included_fraction"], metrics["late_included_fraction"]) == (0.5, 1.0)


def test_versions_that_precede_the_run_are_not_held_against_it():
    scenario = Scenario()
    earlier_upload = UploadRequest(parse_token(create_token(9)), bytes(16), 1, UploadKind.DELTA, b"\1")
    scenario.cluster.answer(UPLOADS_PATH, encode_message(earlier_upload))
    scenario.fold(-50.0)
    scenario.sync(scenario.add_device(), 1.0, 1.1, scenario.cluster.answer(SYNC_PATH, scenario.sync_request))
    assert scenario.get_metrics()["safety_violation_count"] == 0


@pytest.mark.slow
def test_daily_epsilon_is_the_worst_sliding_day(run):
    assert run.evaluate().metrics["upload_epsilon"] == 4
    assert run.evaluate().metrics["device_daily_epsilon"] == 24
    run.settings = replace(run.settings, time_scale=86400 / 50)  # Sessions are at least 100 s apart.
    assert run.evaluate().metrics["device_daily_epsilon"] == 4


@pytest.mark.parametrize(
    ("end_time", "transition", "expected"),
    [
        (25.0, Transition.SESSION_END, 7),
        (25.0, Transition.OFFLINE, 7),
        (45.0, Transition.SESSION_END, math.inf),
    ],
)
def test_adoption_of_a_device_that_stops_before_or_after_the_bound(end_time, transition, expected):
    scenario = Scenario(adoption_bound_seconds=30.0)
    adopting, stopping = scenario.add_device(), scenario.add_device()
    for device in (adopting, stopping):
        scenario.install(device, 0.0, 1)
    scenario.fold(10.0)
    scenario.fold(12.0)
    scenario.install(adopting, 17.0, 3)
    scenario.record(StateChange(stopping, end_time, transition))
    assert scenario.get_metrics()["adoption_p99_s"] == approx(expected)


@pytest.mark.parametrize(("bound_seconds", "expected"), [(None, math.inf), (20.0, math.inf), (50.0, 8)])
def test_rollback_leaves_out_a_device_that_stops_within_its_own_bound(bound_seconds, expected):
    scenario = Scenario(adoption_bound_seconds=10.0, rollback_bound_seconds=bound_seconds)
    adopting, stopping = scenario.add_device(), scenario.add_device()
    scenario.fold(5.0)
    for device in (adopting, stopping):
        scenario.install(device, 6.0, 2)
    scenario.cluster.clock.now = 22.0
    scenario.cluster.roll_back(1)
    scenario.install(adopting, 30.0, 3)
    scenario.record(StateChange(stopping, 52.0, Transition.SESSION_END))
    assert scenario.get_metrics()["rollback_p99_s"] == approx(expected)


def test_rollback_is_timed_from_the_request_on_devices_with_the_defective_version():
    scenario = Scenario(adoption_bound_seconds=60.0)
    affected, unaffected = scenario.add_device(), scenario.add_device()
    scenario.install(unaffected, 0.0, 1)
    scenario.cluster.clock.now = 5.0
    scenario.cluster.release(VersionKind.OVERRIDE)
    scenario.cluster.manifests[-1] = replace(scenario.cluster.manifests[-1], min_base_version=1)
    scenario.install(affected, 6.0, 2)
    scenario.cluster.clock.now = 22.0
    scenario.cluster.roll_back(1)
    scenario.install(affected, 30.0, 3)
    scenario.install(unaffected, 60.0, 3)
    assert scenario.get_metrics(releases=[Release(20.0, 3)])["rollback_p99_s"] == approx(10)


def create_traffic(get_latency, get_rate=lambda second: 10):
    scenario = Scenario()
    for second in range(-10, 100):
        for _ in range(get_rate(second)):
            scenario.sync(scenario.add_device(), second + 0.1, second + 0.1 + get_latency(second))
    return scenario


@pytest.mark.parametrize(
    ("disturbances", "slow_seconds", "expected"),
    [
        ([Disturbance(20.0, 30.0)], range(20, 37), 7),
        ([Disturbance(20.0, None)], range(20, 23), 3),
        ([Disturbance(20.0, None)], range(19, 23), 3),  # Requests in flight do not raise the baseline.
        ([Disturbance(20.0, 30.0), Disturbance(25.0, 35.0)], range(20, 37), 2),
        ([Disturbance(20.0, 30.0)], [*range(20, 31), 33], 4),
        ([Disturbance(20.0, 30.0)], range(20, 100), math.inf),
    ],
)
@pytest.mark.slow
def test_recovery_ends_with_the_first_normal_block(disturbances, slow_seconds, expected):
    scenario = create_traffic(lambda second: 0.5 if second in slow_seconds else 0.01)
    assert scenario.get_metrics(disturbances=disturbances)["recovery_s"] == expected


@pytest.mark.parametrize(
    ("later_latency", "is_stalled", "expected"),
    [(None, False, 0), (0.1, False, 0), (5.0, False, math.inf), (5.0, True, 0)],
)
def test_recovery_waits_only_for_uploads_that_a_server_delays(later_latency, is_stalled, expected):
    scenario = create_traffic(lambda second: 0.01)
    latencies = {10: 0.1} | dict.fromkeys(range(30, 100) if later_latency else (), later_latency)
    for device, (second, latency) in enumerate(latencies.items()):
        request, is_fault = scenario.train(device, second), is_stalled and latency > 1
        scenario.upload(device, request, second, second + latency, is_network_fault=is_fault)
    scenario.fold(110.0)
    assert scenario.get_metrics(disturbances=[Disturbance(20.0, 30.0)])["recovery_s"] == expected


@pytest.mark.parametrize(
    ("latencies", "expected"),
    [
        (dict.fromkeys(range(18), 0.1), math.inf),
        ({10: 0.1, 25: math.inf}, math.inf),
        ({10: 0.1, 25: 20.0}, pytest.approx(16, abs=1.1)),
        ({10: math.inf, 40: 0.1}, math.inf),
    ],
    ids=["uploads cease", "never acknowledged", "acknowledged late", "failed baseline"],
)
@pytest.mark.slow
def test_recovery_does_not_pass_on_slates_alone(latencies, expected):
    scenario = create_traffic(lambda second: 0.01)
    for device, (second, latency) in enumerate(latencies.items()):
        request = scenario.train(device, second)
        if latency == math.inf:
            scenario.upload(device, request, second, second + 0.1, OVERLOADED)
        else:
            scenario.upload(device, request, second, second + latency)
    scenario.fold(110.0)
    assert scenario.get_metrics(disturbances=[Disturbance(20.0, 30.0)])["recovery_s"] == expected


def test_worst_window_leaves_out_the_start_of_a_fault():
    scenario = create_traffic(lambda second: {21: 0.8, 61: 0.2}.get(second, 0.01))
    worst_p99 = scenario.get_metrics(disturbances=[Disturbance(20.5, None)])["slate_window_p99_ms"]
    assert 200 <= worst_p99 <= 211


def test_goodput_is_the_lowest_block_over_the_earlier_rate():
    scenario = create_traffic(lambda second: 0.01, lambda second: 6 if 42 <= second < 47 else 10)
    metrics = scenario.get_metrics(disturbances=[Disturbance(30.0, 60.0, is_overload=True)])
    assert metrics["overload_goodput_ratio"] == pytest.approx(0.6)


@pytest.mark.parametrize(("early_seconds", "low", "high"), [(0, 0.4, 0.6), (5, 0.9, 1.0)])
@pytest.mark.slow
def test_auc_detects_a_refresh_that_depends_on_scroll_speed(early_seconds, low, high):
    scenario, random = Scenario(), Random(3)
    for member in range(400):
        device, time = scenario.add_device(privacy_pair_member=member), 0.0
        for _ in range(4):
            time += random.uniform(15, 25) - early_seconds * (member % 2)
            scenario.sync(device, time, time + 0.01)
    assert low <= scenario.get_metrics()["undeclared_channel_auc"] <= high
