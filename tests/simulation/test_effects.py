"""Every parameter and event of a workload changes what a run does, or the report lists it as not exercised.

The evidence is the recorded history and what the server received, never the fleet's own usage counts.
"""

import functools
import itertools
import math
import tomllib
from collections import Counter
from typing import get_args

import msgspec
import numpy as np
import pytest

from splitrank.admin.operator import open_operator
from splitrank.cluster.deployment import merge_settings
from splitrank.cluster.launcher import LocalCluster
from splitrank.environment import get_unix_time
from splitrank.model.weights import create_initial_weights, decode_weights
from splitrank.protocol.messages import SYNC_PATH, UPLOADS_PATH
from splitrank.simulation import workload as schema
from splitrank.simulation.checker.records import (
    Exchange,
    Origin,
    Rank,
    Registration,
    StateChange,
    Train,
    Transition,
)
from splitrank.simulation.fleet import installation
from splitrank.simulation.fleet.plan import compute_churn_rates, create_catalog
from splitrank.simulation.harness.operations import Operations
from splitrank.simulation.harness.phases import create_settings
from splitrank.simulation.harness.timeline import Timeline
from splitrank.simulation.harness.workers import InProcessWorker
from splitrank.simulation.shop import shoppers
from splitrank.simulation.shop.changes import CatalogEditor
from splitrank.simulation.virtual.machines import VirtualFaults
from splitrank.versions.manifests import require_manifest
from tests.simulation import (
    test_resume,
    test_server_faults,
    test_simulate,
    test_virtual_faults,
    test_workload,
)
from tests.simulation.virtual_run import VirtualRun

BASE_WORKLOAD = """
run = {warmup_s = 2, duration_s = 60, drain_s = 30}
population = {registered_count = 1000, scrolling_count = 15, full_client_count = 0, empty_cache_fraction = 0}
behaviour = {session_median_sim_s = 15, session_sigma = 0.1, tiles_per_sim_s = 1, tile_rate_sigma = 0}
connectivity = {tls_enabled = false, rtt_median_ms = 20, rtt_sigma = 0, bandwidth_sigma = 0}
releases = {interval_sim_s = 10}
catalog = {item_count = 600, category_count = 12}
"""
FULL = "population.full_client_count = 2"
LONG = "behaviour.session_median_sim_s = 400\nrun.duration_s = 200\npopulation.scrolling_count = 5"
HTTPS = "connectivity.udp_blocked_fraction = 1"
OFFLINE = "connectivity = {offline_fraction = 0.3, offline_median_sim_s = 2, offline_sigma = 0}"


def parse_workload(*texts):
    """Later texts override earlier ones."""
    settings = functools.reduce(merge_settings, map(tomllib.loads, (BASE_WORKLOAD, *texts)))
    return msgspec.convert(settings, schema.Workload)


def run_fleet(*texts, **options):
    run = VirtualRun(parse_workload(*texts), **options)
    assert [check.examples for check in run.report.checks.values() if check.violation_count] == []
    return run


run_baseline = functools.lru_cache(maxsize=4)(run_fleet)


def format_event(kind, fields="", at_seconds=20):
    return f'[[timeline]]\nat_s = {at_seconds}\nkind = "{kind}"\n{fields.replace(", ", chr(10))}\n'


def count_records(record_type, **fields):
    return lambda run: len(run.select(record_type, **fields))


def count_transitions(transition, start_seconds=-math.inf, end_seconds=math.inf):
    return lambda run: sum(
        start_seconds <= each.time - run.start_time < end_seconds
        for each in run.select(StateChange, transition=transition)
    )


def summarize_intervals(statistic, opening, closing):
    def measure(run):
        start_times, durations = {}, []
        for change in run.select(StateChange):
            if change.transition == opening and 0 < change.time - run.start_time < 40:
                start_times[change.device] = change.time
            elif change.transition == closing and change.device in start_times:
                durations.append(change.time - start_times.pop(change.device))
        return statistic(durations)

    return measure


def summarize_delays(statistic):
    return lambda run: statistic([each.network_seconds for each in run.select(Exchange, path=SYNC_PATH)])


def get_metric(name):
    return lambda run: run.report.metrics.get(name, 0)


def compute_upload_delay(run):
    """Return the total time from training to each upload's first attempt. A retry has the same body."""
    first_times = {}
    for each in run.select(Exchange, path=UPLOADS_PATH):
        first_times[each.request] = min(each.intended_time, first_times.get(each.request, each.intended_time))
    send_times = first_times.values()
    return sum(send_time - train.time for send_time, train in zip(send_times, run.select(Train), strict=True))


def count_unreceived_requests(run):
    return len(run.select(Exchange)) - run.received_count


def count_unanswered_requests(run):
    return len(run.select(Exchange, status=0)) - count_unreceived_requests(run)


def count_negated_deltas(run):
    deltas = {each.clipped_delta for each in run.select(Train) if any(each.clipped_delta)}
    return sum((-np.frombuffer(delta, "<f4")).tobytes() in deltas for delta in deltas)


def compute_tile_rate_spread(run):
    gaps = [
        later.time - earlier.time
        for device in {each.device for each in run.select(Rank)}
        for earlier, later in itertools.islice(itertools.pairwise(run.select(Rank, device=device)), 1)
    ]
    return np.subtract(*np.quantile(gaps, (0.75, 0.25)))


def compute_replay_delay(run):
    first_times = {each.request: each.intended_time for each in run.select(Exchange, origin=Origin.DEVICE)}
    return max(
        each.intended_time - first_times[each.request] for each in run.select(Exchange, origin=Origin.REPLAY)
    )


def count_most_active_sessions(run):
    return max(
        Counter(each.device for each in run.select(StateChange, transition=Transition.SESSION_START)).values()
    )


SESSION = (Transition.SESSION_START, Transition.SESSION_END)
OUTAGE = (Transition.OFFLINE, Transition.ONLINE)
count_defects = count_records(Exchange, origin=Origin.DEFECT)

# A setting, a measurement that it must multiply by 1.5 or more, and the settings of both runs.
FLEET_CASES = [
    ("run.warmup_s = 60", count_transitions(Transition.SESSION_START, end_seconds=0), ""),
    ("run.duration_s = 150", count_transitions(Transition.SESSION_START, 0), ""),
    ("run.drain_s = 2", count_transitions(Transition.SESSION_END, 60, 61), ""),
    ("run.time_scale = 3", count_transitions(Transition.SESSION_START), ""),
    ("population.registered_count = 20", count_most_active_sessions, "population.activity_zipf_exponent = 0"),
    ("population.scrolling_count = 40", lambda run: run.report.capacity["mean_scrolling_count"], ""),
    ("population.full_client_count = 5", count_records(Rank), FULL),
    ("population.activity_zipf_exponent = 3", count_most_active_sessions, ""),
    ("population.empty_cache_fraction = 0.5", get_metric("first_slate_p99_ms"), ""),
    ("population.old_app_fraction = 0.5", count_records(Rank, is_reranked=False), FULL),
    (
        "population.slow_device_fraction = 1",
        get_metric("rerank_p99_ms"),
        f"{FULL}\npopulation.slow_device_factor = 1e6",
    ),
    (
        "population.slow_device_factor = 1e6",
        get_metric("rerank_p99_ms"),
        f"{FULL}\npopulation.slow_device_fraction = 1",
    ),
    ("population.opt_out_fraction = 0.7", lambda run: 1 / len(run.select(Exchange, path=UPLOADS_PATH)), ""),
    ("population.privacy_pair_count = 5", get_metric("undeclared_channel_auc"), ""),
    ("behaviour.session_median_sim_s = 40", summarize_intervals(np.median, *SESSION), ""),
    ("behaviour.session_sigma = 0.8", summarize_intervals(np.std, *SESSION), ""),
    ("behaviour.tiles_per_sim_s = 2.5", count_records(Rank), FULL),
    ("behaviour.tile_rate_sigma = 0.5", compute_tile_rate_spread, FULL),
    ("behaviour.deferred_upload_fraction = 0.5", compute_upload_delay, ""),
    ("connectivity.idle_timeout_sim_s = 5", lambda run: run.connection_count, f"{LONG}\n{HTTPS}"),
    ("connectivity.reconnect_fraction = 1", lambda run: run.connection_count, f"{LONG}\n{HTTPS}"),
    (
        "population.partial_library_fraction = 0.5",
        get_metric("download_kib_per_scroll_minute"),
        "catalog.item_count = 4000",
    ),
    ("connectivity.udp_blocked_fraction = 0.8", lambda run: run.connection_count, ""),
    ("connectivity.rtt_median_ms = 80", summarize_delays(np.median), ""),
    ("connectivity.rtt_sigma = 0.5", summarize_delays(np.std), ""),
    ("connectivity.downlink_median_kbit_s = 200", summarize_delays(np.median), ""),
    ("connectivity.uplink_median_kbit_s = 30", summarize_delays(np.max), ""),
    ("connectivity.bandwidth_sigma = 2", summarize_delays(np.std), ""),
    ("connectivity.request_loss_fraction = 0.2", count_unreceived_requests, ""),
    ("connectivity.response_loss_fraction = 0.2", count_unanswered_requests, ""),
    ("connectivity.reorder_fraction = 1", summarize_delays(np.max), "connectivity.reorder_delay_s = 0.1"),
    (
        "connectivity.reorder_delay_s = 0.5",
        summarize_delays(np.max),
        "connectivity = {reorder_fraction = 1, reorder_delay_s = 0.01}",
    ),
    ("connectivity.offline_fraction = 0.3", count_transitions(Transition.OFFLINE), ""),
    ("connectivity.offline_median_sim_s = 5", summarize_intervals(np.median, *OUTAGE), OFFLINE),
    ("connectivity.offline_sigma = 1", summarize_intervals(np.std, *OUTAGE), OFFLINE),
    ("connectivity.late_upload_fraction = 0.5", compute_upload_delay, ""),
    (
        "connectivity.late_version_lag_weights = [0, 0, 0, 1]",
        compute_upload_delay,
        "connectivity = {late_upload_fraction = 0.5, late_version_lag_weights = [1]}",
    ),
    (
        "misbehaviour.duplicate_upload_fraction = 0.5",
        count_records(Exchange, origin=Origin.REPLAY, status=200),
        "",
    ),
    (
        "misbehaviour.replay_delay_sim_s = 20",
        compute_replay_delay,
        "misbehaviour = {duplicate_upload_fraction = 0.5, replay_delay_sim_s = 1}",
    ),
    ("population.bulk_uploads_per_s = 10", count_records(Exchange, path=UPLOADS_PATH, status=200), ""),
    ("misbehaviour.conflicting_retry_fraction = 0.5", count_records(Exchange, status=409), ""),
    ("misbehaviour.malformed_fraction = 0.5", count_records(Exchange, status=400), ""),
    ("misbehaviour.unclipped_fraction = 0.5", count_records(Exchange, status=400, path=UPLOADS_PATH), ""),
    (
        "misbehaviour.inverted_delta_fraction = 0.5",
        count_negated_deltas,
        f"{FULL}\nbehaviour.tap_probability = 0.3",
    ),
    ("misbehaviour.slow_reader_fraction = 0.3", lambda run: run.stalled_transfer_count, HTTPS),
    ("misbehaviour.app_kill_fraction = 0.5", count_transitions(Transition.RESTART), ""),
    ("misbehaviour.backup_restore_fraction = 0.5", count_transitions(Transition.STORAGE_REPLACED), ""),
    ("misbehaviour.corrupt_download_fraction = 0.6", count_records(Exchange, path=SYNC_PATH), ""),
    ("misbehaviour.flood_device_count = 2", count_defects, "misbehaviour.flood_requests_per_s = 0.5"),
    (
        "misbehaviour.flood_requests_per_s = 2",
        count_defects,
        "misbehaviour = {flood_device_count = 1, flood_requests_per_s = 0.5}",
    ),
]

# A kind, its fields, and a measurement that it must multiply by 1.5 or more.
DEVICE_EVENT_CASES = [
    ("session_burst", "factor = 5, duration_s = 10", count_transitions(Transition.SESSION_START, 20, 30)),
    ("session_end", "fraction = 0.9", count_transitions(Transition.SESSION_END, 20, 21)),
    ("upload_burst", "factor = 10", count_records(Exchange, path=UPLOADS_PATH, status=200)),
    ("consent_withdrawal", "fraction = 0.9", lambda run: 1 / len(run.select(Exchange, path=UPLOADS_PATH))),
    ("offline", "duration_s = 10", count_transitions(Transition.ONLINE, 29.9, 30.1)),
    ("flapping", "duration_s = 10, period_s = 2", count_transitions(Transition.ONLINE, 21.9, 22.1)),
]


def compute_top_share(values):
    return np.mean(np.equal(values, Counter(values).most_common(1)[0][0]))


# A setting, and a measurement of the model, its sessions and their reactions, which it must multiply by 1.5.
SHOP_CASES = [
    (
        "behaviour.tap_probability = 0.2",
        lambda _, __, reactions: sum(each.kind == "tap" for each in reactions),
    ),
    (
        "behaviour.dwell_median_sim_s = 3",
        lambda _, __, reactions: np.median([each.dwell_seconds for each in reactions]),
    ),
    (
        "behaviour.interest_count = 9",
        lambda _, sessions, __: sum(len(each.profile.interests) for each in sessions),
    ),
    (
        "behaviour.intent_shift_probability = 0.5",
        lambda _, sessions, __: sum(each.intent != each.first_intent for each in sessions),
    ),
    (
        "behaviour.position_bias_exponent = 2",
        lambda _, __, reactions: 1 / sum(each.tap_probability for each in reactions[3::4]),
    ),
    ("catalog.item_count = 1000", lambda model, _, __: len(model.inventory.popularity_order)),
    ("catalog.category_count = 30", lambda model, _, __: len(set(model.inventory.categories))),
    (
        "catalog.item_zipf_exponent = 4",
        lambda _, sessions, __: compute_top_share(
            [index for each in sessions for index in each.profile.order_indexes]
        ),
    ),
    (
        "catalog.category_zipf_exponent = 3",
        lambda _, sessions, __: compute_top_share([each.intent for each in sessions]),
    ),
]


def mark_cases(cases):
    """Mark each case as the test of the parameter or kind that its first element names."""
    names = [case[0].split()[0] for case in cases]
    return [
        pytest.param(*case, marks=pytest.mark.covers(name), id=name)
        for name, case in zip(names, cases, strict=True)
    ]


def test_every_parameter_kind_target_and_trigger_has_a_test():
    expected = {
        value
        for literal in (
            schema.DeviceEventKind,
            schema.OperatorEventKind,
            schema.ServerFaultKind,
            schema.Target,
            schema.Trigger,
        )
        for value in get_args(literal)
    }
    for table in msgspec.structs.fields(schema.Workload):
        section = (get_args(table.type) or (table.type,))[0]
        expected |= {f"{table.name}.{name}" for name in getattr(section, "__struct_fields__", ())} or {
            table.name
        }
    marks = [
        mark
        for namespace in (
            globals(),
            *map(vars, (test_resume, test_server_faults, test_simulate, test_virtual_faults, test_workload)),
        )
        for name, function in namespace.items()
        if name.startswith("test_") and callable(function)
        for mark in getattr(function, "pytestmark", ())
    ]
    cases = [case for mark in marks if mark.name == "parametrize" for case in mark.args[1]]
    marks += [mark for case in cases for mark in getattr(case, "marks", ())]
    assert {name for mark in marks if mark.name == "covers" for name in mark.args} == expected


@pytest.mark.slow
@pytest.mark.parametrize(("setting", "measure", "common_settings"), mark_cases(FLEET_CASES))
def test_fleet_parameter_changes_the_history(setting, measure, common_settings):
    run = run_fleet(common_settings, setting)
    assert measure(run) > 1.5 * measure(run_baseline(common_settings)) + 1e-3 > 0
    assert setting.split()[0] not in run.report.not_exercised_reasons


@pytest.mark.parametrize(("setting", "measure"), mark_cases(SHOP_CASES))
@pytest.mark.slow
def test_shop_parameter_changes_the_shoppers(setting, measure, monkeypatch):
    monkeypatch.setattr(shoppers.PreferenceModel, "calibration_session_count", 10)

    def sample_shoppers(workload):
        model = shoppers.create_preferences(create_catalog(workload).inventory, workload)
        sessions = [shoppers.ShopperSession(model, user_index, 0) for user_index in range(150)]
        for session in sessions:
            session.first_intent = session.intent
        return (
            model,
            sessions,
            [each for session in sessions for each in session.view_tiles(model.get_popular_tiles(0, 4))],
        )

    assert measure(*sample_shoppers(parse_workload(setting))) > 1.5 * measure(
        *sample_shoppers(parse_workload())
    )


@pytest.mark.covers("behaviour.price_aversion")
def test_price_aversion_lowers_utility_in_proportion_to_log_price():
    def compute_utilities(workload):
        model = shoppers.create_preferences(inventory, workload)
        return shoppers.ShopperSession(model, 0, 0).compute_utilities(range(50))

    inventory = create_catalog(parse_workload()).inventory
    expected = compute_utilities(parse_workload()) - 2 * inventory.relative_log_prices[:50]
    assert compute_utilities(parse_workload("behaviour.price_aversion = 2")) == pytest.approx(expected)


@pytest.mark.covers("connectivity.late_interest_skew")
@pytest.mark.parametrize("skew", [0, 1])
def test_late_cohort_has_other_interests_only_with_a_skew(skew):
    workload = parse_workload(f"connectivity.late_interest_skew = {skew}")
    model = shoppers.create_preferences(create_catalog(workload).inventory, workload)
    assert (
        model.create_profile(1, is_late_cohort=True).interests != model.create_profile(1).interests
    ) == skew


@pytest.mark.slow
@pytest.mark.covers("run.seed")
def test_seed_determines_the_devices():
    first, repeated, other = (
        [each.device for each in run_fleet(f"run.seed = {seed}").select(Registration)] for seed in (1, 1, 2)
    )
    assert first == repeated != other


@pytest.mark.slow
@pytest.mark.covers("misbehaviour.clock_skew_fraction", "misbehaviour.clock_skew_sim_s")
def test_skewed_devices_give_the_sdk_a_wrong_time(monkeypatch):
    offsets, create_app = {}, installation.App

    def record_offset(link, *arguments, **keywords):
        app = create_app(link, *arguments, **keywords)
        offsets[link.device_index] = app.client.clock.get_unix_time() - get_unix_time()
        return app

    monkeypatch.setattr(installation, "App", record_offset)
    run_fleet("misbehaviour = {clock_skew_fraction = 0.5, clock_skew_sim_s = 500}")
    assert 0.3 < np.count_nonzero(list(offsets.values())) / len(offsets) < 0.7
    assert -500 <= min(offsets.values()) < -250 and 250 < max(offsets.values()) <= 500


@pytest.mark.slow
@pytest.mark.covers("misbehaviour.ignore_backoff_fraction")
def test_devices_that_ignore_backoff_multiply_refused_requests():
    baseline, run = (
        run_fleet(
            f"misbehaviour.ignore_backoff_fraction = {fraction}",
            is_overloaded=lambda offset: 10 < offset < 20,
        )
        for fraction in (0, 0.5)
    )
    assert len(run.select(Exchange, status=503)) > 3 * len(baseline.select(Exchange, status=503)) > 0
    assert "misbehaviour.ignore_backoff_fraction" not in run.report.not_exercised_reasons


@pytest.mark.slow
def test_old_apps_show_server_order_and_never_train():
    run = run_fleet(
        "population = {old_app_fraction = 0.5, full_client_count = 5, empty_cache_fraction = 0.3}"
    )
    old_apps = {each.device for each in run.select(Registration, is_old_app=True)}
    assert {(each.device in old_apps, each.is_reranked) for each in run.select(Rank)} == {
        (True, False),
        (False, True),
    }
    assert run.select(Train) and old_apps.isdisjoint(each.device for each in run.select(Train))
    metrics = run.report.metrics
    assert run.report.checks["D2"].status == "passed"
    assert metrics["old_app_fallback_tile_fraction"] > 0.2 and metrics["fallback_tile_fraction"] == 0


@pytest.mark.slow
@pytest.mark.covers("timeline.at_s", "timeline.kind", "timeline.duration_s", "timeline.period_s")
@pytest.mark.parametrize(("kind", "fields", "measure"), mark_cases(DEVICE_EVENT_CASES))
def test_device_event_changes_the_history(kind, fields, measure):
    run = run_fleet(format_event(kind, fields))
    assert measure(run) > 1.5 * measure(run_baseline(""))
    assert not [name for name in run.report.not_exercised_reasons if name.startswith("timeline")]


@pytest.mark.slow
@pytest.mark.covers("timeline.fraction", "timeline.factor", "all")
@pytest.mark.parametrize(
    ("kind", "fields", "transition"),
    [
        ("offline", "fraction = 0.9", Transition.OFFLINE),
        ("offline", 'target = "all"', Transition.OFFLINE),
        ("session_burst", "factor = 8", Transition.SESSION_START),
    ],
)
def test_event_field_replaces_its_default(kind, fields, transition):
    measure = count_transitions(transition, 50)
    assert measure(run_fleet(format_event(kind, fields, 50))) > 1.5 * measure(
        run_fleet(format_event(kind, "", 50))
    )


@pytest.mark.slow
@pytest.mark.covers("timeline.target", "late_cohort")
def test_event_on_the_late_cohort_affects_no_other_device():
    run = run_fleet(
        "connectivity.late_upload_fraction = 0.3", format_event("offline", 'target = "late_cohort"')
    )
    offline_devices = {each.device for each in run.select(StateChange, transition=Transition.OFFLINE)}
    assert set() < offline_devices <= {each.device for each in run.select(Registration, is_late=True)}


@pytest.mark.slow
@pytest.mark.covers("timeline.trigger", "after_ack", "between_model_and_slate")
@pytest.mark.parametrize(
    ("trigger", "path"), [("after_ack", UPLOADS_PATH), ("between_model_and_slate", SYNC_PATH)]
)
def test_trigger_defers_an_outage_until_the_next_response(trigger, path):
    run = run_fleet(format_event("offline", f'fraction = 1, trigger = "{trigger}"'))
    end_times = [each.end_time for each in run.select(Exchange, path=path, status=200)]
    expected_time = min(end_time for end_time in end_times if end_time > run.start_time + 20)
    assert run.select(StateChange, transition=Transition.OFFLINE)[0].time == pytest.approx(
        expected_time, abs=1e-3
    )


@pytest.mark.slow
@pytest.mark.covers("demand_shift", "preference_drift")
def test_preference_events_reach_the_scrolling_shoppers(monkeypatch):
    views, view_tiles = [], shoppers.ShopperSession.view_tiles

    def record_view(session, item_indexes):
        views.append((get_unix_time(), session.intent, session._model.coefficients))
        return view_tiles(session, item_indexes)

    monkeypatch.setattr(shoppers.ShopperSession, "view_tiles", record_view)
    run = run_fleet(FULL, format_event("demand_shift", "fraction = 1") + format_event("preference_drift"))
    earlier, later = (
        [view for view in views if (view[0] > run.start_time + 20) == side] for side in (False, True)
    )
    assert len({intent for _, intent, _ in earlier}) > len({intent for _, intent, _ in later}) == 1
    assert earlier[-1][2] == shoppers.Coefficients() != later[0][2]


@pytest.mark.slow
def test_settings_without_an_effect_are_listed_as_not_exercised():
    """No session ends, no client ranks, and the server refuses nothing."""
    settings = [
        "population.old_app_fraction = 0.5",
        "population.slow_device_fraction = 0.5",
        "population.slow_device_factor = 2",
        "population.opt_out_fraction = 0.5",
        "behaviour.tiles_per_sim_s = 2",
        "behaviour.deferred_upload_fraction = 0.5",
        "connectivity.idle_timeout_sim_s = 1000",
        "connectivity.reorder_delay_s = 1",
        "connectivity.offline_sigma = 1",
        "connectivity.udp_blocked_fraction = 1e-9",
        "releases.interval_sim_s = 10",
        "server.cores_per_machine = 2",
        "connectivity.late_upload_fraction = 0.5",
        "connectivity.late_version_lag_weights = [1]",
        "misbehaviour.inverted_delta_fraction = 0.5",
        "misbehaviour.ignore_backoff_fraction = 0.5",
        "misbehaviour.replay_delay_sim_s = 5",
        "misbehaviour.clock_skew_sim_s = 5",
        "misbehaviour.flood_requests_per_s = 5",
    ]
    events = {
        "timeline[0].offline": format_event("offline", "fraction = 1e-9"),
        "timeline[1].session_end": format_event("session_end", "fraction = 0"),
        "timeline[2].demand_shift": format_event("demand_shift"),
        "timeline[3].preference_drift.target": format_event("preference_drift", 'target = "busiest"'),
        "timeline[4].session_burst": format_event("session_burst", "factor = 1"),
    }
    run = run_fleet("behaviour.session_median_sim_s = 1e7", *settings, "".join(events.values()))
    names = {name for name in run.report.not_exercised_reasons if "." in name}
    assert names == {setting.split()[0] for setting in settings} | set(events)


@pytest.fixture
async def operator(tmp_path):
    """An operator of a real store, without running nodes."""
    async with open_operator(LocalCluster.create(tmp_path).config) as operator:
        yield operator


async def run_operations(operator, *texts):
    """Return the timeline's log, and the catalog notices that a part receives."""
    workload, notices = parse_workload("run.duration_s = 0.01", *texts), []

    class NoticeReceiver:
        async def call(self, method, notice):
            notices.append(notice)

    async with InProcessWorker((), Operations.create, operator.config, workload) as operations:
        if not await operator.get_latest_version():
            await operations.call(Operations.import_catalog, None)
        timeline = Timeline(
            workload, create_settings(workload, get_unix_time()), [NoticeReceiver()], operations
        )
        await timeline.run()
    return timeline.log, notices


@pytest.mark.slow
@pytest.mark.covers("item_insertion", "item_removal", "hottest", "coldest")
@pytest.mark.parametrize(("target", "positions"), [("hottest", slice(30)), ("coldest", slice(-30, None))])
async def test_item_events_change_the_stored_catalog(operator, target, positions):
    events = format_event("item_removal", f'fraction = 0.05, target = "{target}"', 0)
    events += format_event("item_insertion", "fraction = 0.5", 0) + format_event(
        "item_removal", "fraction = 0", 0
    )
    log, notices = await run_operations(operator, events)
    order = create_catalog(parse_workload(events)).inventory.popularity_order
    assert set(notices[0].removed_indexes) == set(order[positions])
    assert (await operator.catalog.get_summary()).item_count == 600 - 30 + 300
    assert [record.error for record in log.events] == ["", "", "it changed no item"]


@pytest.mark.slow
@pytest.mark.virtual_time
@pytest.mark.covers("catalog.churn_fraction_per_sim_hour")
async def test_churn_inserts_and_removes_equally_many_items(operator):
    _, (notice,) = await run_operations(
        operator, "run.duration_s = 1.01\ncatalog.churn_fraction_per_sim_hour = 360"
    )
    assert notice.inserted_count == len(notice.removed_indexes) == pytest.approx(20, abs=1)
    assert (await operator.catalog.get_summary()).item_count == 600


@pytest.mark.slow
@pytest.mark.covers("sale")
async def test_sale_lowers_the_stored_prices(operator):
    _, (notice,) = await run_operations(operator, format_event("sale", "fraction = 0.1", 0))
    assert len(notice.offers) == 60 and notice.revision == (await operator.catalog.get_summary()).revision > 1
    assert all(0 < float(offer.sale_price) < float(offer.price) for offer in notice.offers)


@pytest.mark.covers("catalog.churn_weights", "catalog.churn_zipf_exponent")
@pytest.mark.parametrize(("kind", "field"), [("price", "price"), ("stock", "available"), ("image", "image")])
@pytest.mark.parametrize("exponent", [0, 10])
def test_churn_changes_the_weighted_field_of_popular_items(kind, field, exponent):
    workload = parse_workload(
        f"catalog.churn_weights.{kind} = 1\ncatalog.churn_zipf_exponent = {exponent}",
        "catalog.churn_fraction_per_sim_hour = 6",
    )
    catalog = create_catalog(workload)
    counts = {name: round(rate) for name, rate in compute_churn_rates(workload).items()}
    (item,), removed_indexes, inserted_count = CatalogEditor(catalog, workload).create_changes(
        counts, "random"
    )
    (original,) = catalog.create_items([catalog.inventory.get_item_index(item.item_id)])
    assert [name for name in item.__struct_fields__ if getattr(item, name) != getattr(original, name)] == [
        field
    ]
    assert (item.sales_rank == 1, removed_indexes, inserted_count) == (exponent > 0, [], 0)


@pytest.mark.slow
@pytest.mark.covers("release_compatible", "release_incompatible", "release_defective", "rollback")
@pytest.mark.covers("during_publication", "after_publication")
@pytest.mark.virtual_time
async def test_release_events_publish_their_versions(tmp_path):
    async with (
        VirtualFaults(tmp_path, node_count=1, kinds=()) as faults,
        open_operator(faults.cluster.config) as operator,
    ):

        async def publish_models(*events, seconds=0.01):
            log, _ = await run_operations(operator, f"run.duration_s = {seconds}", "".join(events))
            return [
                (await require_manifest(operator.stores.control, each.version)).model for each in log.events
            ]

        (compatible,) = await publish_models(format_event("release_compatible", "", 0))
        (defective,) = await publish_models(format_event("release_defective", "", 0))
        (restored,) = await publish_models(format_event("rollback", "", 0))
        (incompatible,) = await publish_models(format_event("release_incompatible", "", 0))
        assert (decode_weights(defective.weights) == -create_initial_weights()).all()
        assert (compatible.version, restored.version, restored.weights) == (2, 4, compatible.weights)
        assert compatible.feature_space == restored.feature_space != incompatible.feature_space

        log, _ = await run_operations(operator, format_event("rollback", 'trigger = "after_publication"', 0))
        assert log.events[0].error == "the trigger after_publication did not occur"
        events = format_event("item_removal", 'trigger = "after_publication"', 0)
        events += format_event("item_removal", 'trigger = "during_publication"', 0.5)
        log, _ = await run_operations(operator, "run.duration_s = 8", events)
        assert all(record.start_s >= 0.5 and not record.error for record in log.events)
        assert await operator.get_latest_version() == incompatible.version + 2  # The event races the second.
