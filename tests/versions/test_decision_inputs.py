"""The gate, the fit and the quality alert decide on complete and current evidence."""

import asyncio

import pytest
from msgspec.structs import replace

from fixtures.aggregation import (
    DAY_SECONDS,
    cancel_task,
    create_cohort_ids,
    create_comparison,
    create_upload,
    erase_stores,
    intercept_stores,
)
from fixtures.validation import ITEMS, NEXT_ITEM_DELTA, create_directed_uploads, create_sequences
from fixtures.waiting import wait_until
from splitrank.admin.backup import create_backup, restore_backup
from splitrank.admin.operator import Operator
from splitrank.aggregation.heads import read_heads
from splitrank.aggregation.version_records import read_latest_record
from splitrank.catalog import committer
from splitrank.catalog.held_out import build_validation_set
from splitrank.membership.heartbeats import send_heartbeat, update_controls
from splitrank.model.weights import create_starting_weights
from splitrank.store.interface import StoreUnavailableError, get_prefix_range
from splitrank.versions import publisher, releases
from splitrank.versions.audit import audit_version
from splitrank.versions.clock import read_cluster_time
from splitrank.versions.erasure import erase_uploads
from splitrank.versions.folding import fold_logs
from splitrank.versions.lineage import commit_version, read_parent
from splitrank.versions.outages import is_round_interrupted
from splitrank.versions.publisher import publish_if_due, run_publisher
from splitrank.versions.validation_records import load_validator, save_validation_set
from splitrank.versions.validation_set import ValidationSet

pytestmark = pytest.mark.slow

VIEWS = [(session, ITEMS[index].item_id) for session, index in zip(*create_sequences(1000), strict=True)]


async def start_shop(start_harness, items=ITEMS):
    harness = await start_harness(with_aggregator=False, comparison_round_seconds=DAY_SECONDS / 4)
    await erase_stores(harness.stores)
    operator = Operator(harness.config, harness.stores)
    await operator.import_catalog(items)
    harness.start_aggregator()
    return harness, operator


async def submit_comparisons(harness, model, report_count, win_count):
    devices = enumerate(create_cohort_ids(model, report_count))
    await harness.submit_all(
        [create_comparison(model.version, each, index < win_count) for index, each in devices]
    )


async def end_round(harness):
    await harness.advance_cluster_time(DAY_SECONDS / 4)
    await harness.publish()
    return (await harness.publish()).model


async def start_trial(harness):
    await harness.submit_all(create_directed_uploads(1, NEXT_ITEM_DELTA, 300))
    model = await end_round(harness)
    assert model.candidate_weights
    return model


async def test_every_revision_of_an_import_gives_the_final_validation_set(start_harness, monkeypatch):
    _, operator = await start_shop(start_harness)
    commit_head, validation_sets = committer.commit_head, []

    async def commit_and_build_set(*arguments):
        is_committed = await commit_head(*arguments)
        head, view = await operator.catalog.load_view()
        validation_sets.append(build_validation_set(view, head.feature_spaces[0]))
        return is_committed

    monkeypatch.setattr(committer, "commit_head", commit_and_build_set)
    await operator.catalog.import_sequences("views", VIEWS)
    assert validation_sets[-1] and len(set(validation_sets)) == 1


async def test_fit_does_not_replace_weights_that_were_published_during_it(start_harness, monkeypatch):
    _, operator = await start_shop(start_harness)

    async def read_parent_and_publish(*arguments):
        parent = await read_parent(*arguments)
        await operator.publish_weights(2 * create_starting_weights())
        return parent

    monkeypatch.setattr("splitrank.admin.operator.read_parent", read_parent_and_publish)
    assert (await operator.import_views(VIEWS)).fitted_version is None


async def test_regional_catalog_gets_a_fit_and_a_validation_set(start_harness):
    harness, operator = await start_shop(
        start_harness, [replace(item, regions=("CA", "US")) for item in ITEMS]
    )
    assert (await operator.import_views(VIEWS)).fitted_version == 2
    assert (await harness.publish()).training.validation.set_name


async def test_stale_comparisons_do_not_vote(start_harness):
    harness, _ = await start_shop(start_harness)
    await submit_comparisons(harness, await start_trial(harness), 20, 20)
    await releases.publish_feature_space(harness.config, harness.stores, b"second space tag")
    fold = await harness.publish()
    assert fold.tallies and fold.training.validation.report_count == 0
    assert (await audit_version(harness.stores, fold.model.version)).is_match


async def test_trial_without_a_usable_set_is_cancelled(start_harness):
    harness, _ = await start_shop(start_harness)
    await start_trial(harness)
    await save_validation_set(
        harness.stores.control, ValidationSet("views", b"other", b"", b"", ()), b"other", 1
    )
    await end_round(harness)
    assert not (await end_round(harness)).candidate_weights


@pytest.mark.parametrize("event", ["feature_space", "restore", "rollback", "same_weights", "override"])
async def test_alert_follows_the_served_weights(start_harness, tmp_path, event):
    harness, operator = await start_shop(start_harness)
    await submit_comparisons(harness, await harness.publish_override(), 300, 30)
    await harness.publish()
    if event == "feature_space":
        await releases.publish_feature_space(harness.config, harness.stores, b"second space tag")
        assert (await audit_version(harness.stores, 4)).is_match
    elif event == "rollback":
        await operator.roll_back(3)
        assert (await audit_version(harness.stores, 4)).is_match
    elif event == "restore":
        await create_backup(operator, tmp_path / "backup", lambda *_: None)
        await erase_stores(harness.stores)
        await restore_backup(operator, tmp_path / "backup", lambda *_: None)
    else:
        await harness.publish_override(2 if event == "same_weights" else 3)
    status = await operator.get_status()
    assert bool(status.quality.alert) == (event != "override")
    assert [each.version for each in status.recent_versions[:3]] == [1, 2, 3]


@pytest.mark.parametrize(("win_count", "has_alert"), [(30, True), (200, False)])
async def test_monitoring_outlasts_a_round_without_reports(start_harness, win_count, has_alert):
    harness, operator = await start_shop(start_harness)
    await harness.publish_override()
    model = await end_round(harness)
    assert model.reference_weights
    await submit_comparisons(harness, model, 300, win_count)
    assert bool((await harness.publish()).model.reference_weights) == has_alert
    assert bool((await operator.get_status()).quality.alert) == has_alert


@pytest.mark.parametrize("are_libraries_full", [False, True])
async def test_validation_set_has_the_sequences_of_every_region(
    start_harness, monkeypatch, are_libraries_full
):
    if are_libraries_full:
        monkeypatch.setattr("splitrank.catalog.held_out._MAX_SET_SLOT_COUNT", 4 * 100)
    regions = (("US",), ("DE",), ("JP",), ("FR",), ("GB",), ("IT",))
    items = [replace(item, regions=regions[index // 100]) for index, item in enumerate(ITEMS)]
    harness, operator = await start_shop(start_harness, items)
    assert (await operator.import_views(VIEWS)).fitted_version == 2
    head, view = await operator.catalog.load_view()
    sessions = list(build_validation_set(view, head.feature_spaces[0]).create_sessions())
    assert len(sessions) > 0.85 * len(VIEWS) / 2 / 5
    for session in sessions:
        assert set(session.events["item"]["item_number"]) <= set(session.pool.library.items["item_number"])
    assert await load_validator(
        harness.stores.control, (await harness.publish()).training.validation.set_name
    )
    limited_set = build_validation_set(view, head.feature_spaces[0], quota_bytes=5_000_000)
    assert len(limited_set.other_libraries) == (4 if are_libraries_full else 5)


@pytest.mark.parametrize("change", ["validation_set", "pause"])
async def test_fold_is_not_committed_after_its_inputs_changed(start_harness, change):
    harness, _ = await start_shop(start_harness)
    settings, store = harness.config.aggregation, harness.stores.control
    parent = await read_parent(settings, store)
    draft = await fold_logs(settings, harness.stores, parent, await read_heads(harness.stores, parent.record))
    if change == "pause":
        await update_controls(store, is_training_enabled=False)
    else:
        await save_validation_set(store, None, b"", 1)
    assert await commit_version(settings, store, draft, parent.record) is None
    assert (await harness.publish()).model.version == 2


@pytest.mark.parametrize("ending", ["wins", "override"])
async def test_alert_outlasts_the_window_of_its_reports(start_harness, monkeypatch, ending):
    for module in ("admin.status", "versions.folding"):
        monkeypatch.setattr(f"splitrank.{module}.QUALITY_WINDOW", 4)
    harness, operator = await start_shop(start_harness)
    await submit_comparisons(harness, await harness.publish_override(), 300, 30)
    for _ in range(3):
        model = await end_round(harness)
        assert (await operator.get_status()).quality.alert.rollback_version == 1
    if ending == "wins":
        await submit_comparisons(harness, model, 300, 250)
    else:
        await harness.publish_override(3)
    for _ in range(6):
        await harness.publish()
        assert not (await operator.get_status()).quality.alert


async def test_restore_keeps_the_devices_behind_earlier_reports(start_harness, tmp_path):
    harness, operator = await start_shop(start_harness)
    model = await harness.publish_override()
    await harness.submit_all([create_comparison(2, each, False) for each in create_cohort_ids(model, 25) * 4])
    await harness.publish()
    await create_backup(operator, tmp_path / "backup", lambda *_: None)
    await erase_stores(harness.stores)
    await restore_backup(operator, tmp_path / "backup", lambda *_: None)
    assert await harness.stores.control.get_range(*get_prefix_range("versions/reports/"), 1)
    signal = (await operator.get_status()).quality
    assert (signal.report_count, signal.alert) == (25, None)


async def test_few_devices_raise_no_alert_in_a_large_fold(start_harness):
    harness, operator = await start_shop(start_harness)
    model = await harness.publish_override()
    await submit_comparisons(harness, model, 600, 300)
    manifest = await harness.publish()
    await submit_comparisons(harness, model, 600, 300)
    await harness.submit_all(
        [create_comparison(3, each, False) for each in create_cohort_ids(manifest.model, 620)[600:] * 4]
    )
    await harness.publish()
    assert not (await operator.get_status()).quality.alert


async def test_idle_cluster_publishes_once_to_release_a_daily_quota(start_harness):
    harness = await start_harness()
    store = harness.stores.control
    for seconds in (0, 0.85 * DAY_SECONDS):
        await harness.advance_cluster_time(seconds)
        await harness.submit(create_upload())
        await harness.publish()
    await harness.advance_cluster_time(0.2 * DAY_SECONDS)
    for days in (1.05, 1.5):
        await publish_if_due(harness.config.aggregation, harness.stores, days * DAY_SECONDS)
        record = await read_latest_record(store)
        assert (record.version, record.aged_version) == (4, 2)


async def test_version_that_the_alert_names_is_restored_across_two_reencodings(start_harness):
    harness, operator = await start_shop(start_harness)
    await submit_comparisons(harness, await harness.publish_override(), 300, 30)
    await harness.publish()
    for word in ("first", "second", "third"):
        await operator.import_catalog([replace(item, title=f"{word} {item.item_id}") for item in ITEMS])
        await operator.reencode_catalog()
    manifest = await operator.roll_back((await operator.get_status()).quality.alert.rollback_version)
    assert manifest.model.weights == create_starting_weights().tobytes()
    assert not (await operator.get_status()).quality.alert


async def test_alert_outlasts_the_rollback_of_a_reencoding(start_harness):
    harness, operator = await start_shop(start_harness)
    await submit_comparisons(harness, await harness.publish_override(), 300, 30)
    alerted = (await harness.publish()).model
    moved = await releases.publish_feature_space(harness.config, harness.stores, b"second space tag")
    assert moved.model.weights != alerted.weights
    await releases.roll_back(harness.config, harness.stores, alerted.version)
    assert (await operator.get_status()).quality.alert.rollback_version == 1


async def test_late_reports_on_replaced_weights_raise_no_alert(start_harness, monkeypatch):
    for module in ("admin.status", "versions.folding"):
        monkeypatch.setattr(f"splitrank.{module}.QUALITY_WINDOW", 4)
    harness, operator = await start_shop(start_harness)
    replaced_model = await harness.publish_override()
    served_model = await harness.publish_override(3)
    for _ in range(5):
        await harness.publish()
    for model in (replaced_model, served_model):
        await submit_comparisons(harness, model, 200, 0)
        await harness.publish()
        assert bool((await operator.get_status()).quality.alert) == (model is served_model)


async def test_erased_report_keeps_the_evidence_of_other_devices(start_harness, monkeypatch):
    for module in ("admin.status", "versions.folding"):
        monkeypatch.setattr(f"splitrank.{module}.QUALITY_WINDOW", 2)
    harness, operator = await start_shop(start_harness)
    model = await harness.publish_override()
    device_ids = create_cohort_ids(model, 120)
    for index in range(0, 120, 20):
        batch = device_ids[index : index + 20]
        await harness.submit_all([create_comparison(model.version, each, False) for each in batch])
        if index == 60:
            assert (await erase_uploads(harness.config, harness.stores, batch[:1])).total() == 1
        model = (await harness.publish()).model
    assert (await operator.get_status()).quality.alert


@pytest.mark.parametrize("outage", [None, "log_group", "quota", "pause", "gateways"])
async def test_early_votes_do_not_decide_a_round_with_an_outage(start_harness, outage):
    round_seconds = 2000
    intervals = {f"{bound}_publish_interval_seconds": DAY_SECONDS / 2 for bound in ("min", "max")}
    harness = await start_harness(group_count=2, comparison_round_seconds=round_seconds, **intervals)
    store = harness.stores.control
    await submit_comparisons(harness, trial := await start_trial(harness), 40, 40)
    await harness.publish()

    async def fail_log_group(method_name, _keywords, call):
        if outage == "log_group":
            raise StoreUnavailableError("the log group has no leader")
        return 0.8 if (outage, method_name) == ("quota", "get_usage_fraction") else await call()

    async def has_half_round_passed():
        await send_heartbeat(store, harness.config.name, is_ready=outage != "gateways")
        return await read_cluster_time(store) > start_time + round_seconds / 2

    await update_controls(store, is_training_enabled=outage != "pause")
    stores = intercept_stores(harness.stores, fail_log_group)
    config = replace(harness.config, time_scale=round_seconds)
    task = harness.start_task(run_publisher(config, stores.replace_control(store)))
    for _ in range(2):
        start_time = await read_cluster_time(store)
        await wait_until(has_half_round_passed)
    await cancel_task(task)
    await update_controls(store, is_training_enabled=True)
    for _ in range(3):
        model = (await harness.publish()).model
        assert (await audit_version(harness.stores, model.version)).is_match
    assert (model.weights == trial.weights) == bool(outage)
    if outage:
        await submit_comparisons(harness, model, 40, 40)
        assert (await end_round(harness)).weights != trial.weights


async def test_outage_during_a_fold_interrupts_the_round(start_harness, monkeypatch):
    round_seconds = 2000
    intervals = {f"{bound}_publish_interval_seconds": 1 for bound in ("min", "max")}
    harness = await start_harness(comparison_round_seconds=round_seconds, **intervals)
    store = harness.stores.control
    await submit_comparisons(harness, await start_trial(harness), 40, 40)
    parent = await read_parent(harness.config.aggregation, store)
    has_folded, has_next_tick = asyncio.Event(), asyncio.Event()

    async def fold_slowly(*arguments):
        await asyncio.sleep(0.5)
        has_folded.set()
        return await fold_logs(*arguments)

    async def stop_after_fold(*_arguments):
        if has_folded.is_set():
            has_next_tick.set()
            await asyncio.Future()

    async def fill_store(method_name, _keywords, call):
        return 0.8 if method_name == "get_usage_fraction" and has_folded.is_set() else await call()

    monkeypatch.setattr(publisher, "fold_logs", fold_slowly)
    monkeypatch.setattr(publisher, "yield_to_holder", stop_after_fold)
    config = replace(harness.config, time_scale=round_seconds)
    harness.start_task(run_publisher(config, intercept_stores(harness.stores, fill_store)))
    await has_next_tick.wait()
    assert await is_round_interrupted(store, parent.manifest.training.validation.round_version)
