"""Publication, the operator's actions, outcomes, retention, restore and the audit."""

import asyncio
import os

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from fixtures.aggregation import (
    DAY_SECONDS,
    FEATURE_SPACE,
    InterceptedStore,
    create_cohort_ids,
    create_comparison,
    create_device_id,
    create_upload,
    erase_stores,
)
from fixtures.kernels import get_outcome
from fixtures.waiting import wait_until
from splitrank.aggregation.encoding import decode_versioned, encode_versioned
from splitrank.aggregation.log import Seal, ShardLog
from splitrank.aggregation.segments import MissingBatchError
from splitrank.aggregation.status import get_shard_statuses
from splitrank.aggregation.version_records import LATEST_KEY, VersionError, VersionRecord, read_latest_record
from splitrank.membership.heartbeats import Heartbeat, get_heartbeat_key, send_heartbeat
from splitrank.model.shapes import ShapeError
from splitrank.model.update_rule import DeltaSum, fold_deltas
from splitrank.model.weights import (
    WEIGHT_COUNT,
    create_initial_weights,
    create_starting_weights,
    decode_weights,
)
from splitrank.privacy.randomizer import compute_delta_scale, sum_payloads
from splitrank.protocol.framing import ProtocolError
from splitrank.protocol.messages import Outcome, OutcomeStatus
from splitrank.protocol.refusals import RefusalCode
from splitrank.protocol.versions import BaseTally
from splitrank.store.fencing import start_incarnation
from splitrank.store.interface import StoreUnavailableError, get_prefix_range
from splitrank.store.stores import Stores
from splitrank.versions.audit import audit_version
from splitrank.versions.clock import ClockDriver
from splitrank.versions.folding import fold_logs
from splitrank.versions.follower import VersionFollower
from splitrank.versions.lineage import Version
from splitrank.versions.manifests import get_manifest_key, require_manifest
from splitrank.versions.publisher import publish_if_due, run_publisher
from splitrank.versions.releases import (
    publish_feature_space,
    publish_initial_version,
    publish_now,
    publish_restore,
    publish_weights,
    roll_back,
)


async def read_entries(store, prefix):
    return dict(await store.get_range(*get_prefix_range(prefix), 10_000))


async def fail_call(name, keywords, call):
    raise StoreUnavailableError("the group is down")


async def test_fold_applies_the_update_rule_to_each_base_version(start_harness):
    harness = await start_harness()
    parent = await harness.publish_override()
    deltas = {base: [create_upload(base) for _ in range(20 * base)] for base in (1, 2)}
    comparisons = [create_comparison(2, *create_cohort_ids(parent, 1), is_win) for is_win in (1, 0, 1)]
    await harness.submit_all([*deltas[1], *deltas[2], *comparisons])
    manifest = await harness.publish()

    privacy = parent.privacy
    delta_sums = [
        DeltaSum(
            2 - base,
            len(uploads),
            sum_payloads(
                [(device_id, request.payload) for device_id, request in uploads], privacy, base, WEIGHT_COUNT
            ),
            compute_delta_scale(privacy),
        )
        for base, uploads in deltas.items()
    ]
    expected = fold_deltas(2 * create_initial_weights(), b"", delta_sums, manifest.update_rule)
    assert manifest.training.weights == expected.weights.tobytes() != parent.weights == manifest.model.weights
    assert manifest.tallies == (BaseTally(1, 20, 0, 0), BaseTally(2, 40, 3, 2))
    assert (manifest.model.reference_version, manifest.model.reference_weights) == (
        1,
        parent.reference_weights,
    )


@pytest.mark.slow
async def test_seals_give_the_same_versions_as_decoding_and_the_audit_detects_a_wrong_one(start_harness):
    harness = await start_harness(shard_count=1)
    uploads, positions = [], []
    for wave in range(5):
        uploads += [create_upload() for _ in range(3000)]
        positions += await harness.submit_all(uploads[-3000:])
        if wave == 0:
            await harness.publish()  # The next range starts inside the first sealed segment.
    await wait_until(lambda: read_entries(harness.stores.control, "shards/0000/seals/"))
    await harness.restart_aggregator()
    assert await harness.submit_all(uploads[::50]) == positions[::50]
    await harness.assert_counted_once(positions)

    for _ in range(5):
        await harness.submit_all([create_upload() for _ in range(3000)])
    await harness.submit(create_upload())
    key, value = (await read_entries(harness.stores.control, "shards/0000/seals/")).popitem()
    seal = decode_versioned(value, Seal)
    seal.base_sums[0].integer_sum[0] += 1000
    await harness.stores.control.commit(expected={}, puts={key: encode_versioned(seal)})
    report = await audit_version(harness.stores, (await harness.publish()).model.version)
    assert not report.is_match
    assert "the weights differ" in report.mismatches


async def test_audit_detects_an_upload_that_is_in_the_log_twice(start_harness):
    harness = await start_harness(shard_count=1)
    await harness.submit(create_upload())
    log = ShardLog(harness.stores, 0)
    head = await log.read_head()
    await log.append_batch(head, head, (await anext(log.read_segments(0, 1))).uploads)
    await harness.publish()
    assert (await audit_version(harness.stores, 2)).mismatches == ["1 uploads appear more than once"]


@pytest.mark.parametrize(
    ("age_seconds", "upload_count", "is_due"),
    [
        (299, 9, False),
        (300, 2, False),
        (300, 3, True),
        (1800, 0, False),
        (1800, 1, True),
        (DAY_SECONDS, 0, True),
    ],
)
@pytest.mark.slow
async def test_cadence(start_harness, age_seconds, upload_count, is_due):
    harness = await start_harness(buffer_size=3)
    await harness.submit_all([create_upload() for _ in range(upload_count)])
    await publish_if_due(harness.config.aggregation, harness.stores, age_seconds)
    assert (await read_latest_record(harness.stores.control)).version == 1 + is_due


async def test_publishers_flush_a_buffer_that_holds_only_a_stale_upload(start_harness):
    harness = await start_harness(time_scale=6000)
    position = await harness.submit(create_upload())
    await roll_back(harness.config, harness.stores, 1)
    follower = VersionFollower(harness.stores)
    for coroutine in (follower.run(), *(run_publisher(harness.config, harness.stores) for _ in range(3))):
        harness.start_task(coroutine)
    assert (await follower.wait_for_version(3)).model.weights == create_starting_weights().tobytes()
    assert get_outcome(follower, position) == Outcome(OutcomeStatus.STALE, 3)


@pytest.mark.virtual_time
async def test_publisher_waits_while_a_node_runs_an_earlier_release(start_harness):
    harness = await start_harness(time_scale=6000)
    store = harness.stores.control
    await harness.submit(create_upload())
    for second in range(90):
        heartbeat = msgspec.msgpack.encode(Heartbeat(second, True, protocol_version=2))
        await store.commit(expected={}, puts={get_heartbeat_key("outdated"): heartbeat})
        if not second:
            harness.start_task(run_publisher(harness.config, harness.stores))
        await asyncio.sleep(1)
    assert (await read_latest_record(store)).version == 1
    await asyncio.sleep(70)  # The node is stopped, and can return with its release.
    assert (await read_latest_record(store)).version == 1
    await send_heartbeat(store, "outdated", is_ready=True)
    await asyncio.sleep(10)
    assert (await read_latest_record(store)).version > 1


async def test_cluster_time_never_outruns_monotonic_time_with_several_drivers(start_harness):
    harness = await start_harness(with_aggregator=False)
    get_time = asyncio.get_running_loop().time
    started_at = get_time()
    drivers = [ClockDriver(harness.stores.control, time_scale=10) for _ in range(4)]
    readings = []
    for _ in range(30):
        readings += filter(None, await asyncio.gather(*(driver.advance_clock() for driver in drivers)))
    assert readings == sorted(readings)
    assert 0 < readings[-1] <= 10 * (get_time() - started_at)


async def test_cluster_time_includes_the_duration_of_folds(start_harness, monkeypatch):
    async def fold_slowly(*arguments):
        await asyncio.sleep(2)
        return await fold_logs(*arguments)

    async def read_fold_record():
        return (record := await read_latest_record(harness.stores.control)).version == 2 and record

    monkeypatch.setattr("splitrank.versions.publisher.fold_logs", fold_slowly)
    harness = await start_harness(min_publish_interval_seconds=0.1, buffer_size=1)
    await harness.submit(create_upload())
    harness.start_task(run_publisher(harness.config, harness.stores))
    assert (await wait_until(read_fold_record)).cluster_time >= 2


async def test_unavailable_shard_delays_only_its_own_uploads_and_no_rollback(start_harness):
    harness = await start_harness(group_count=3, shard_count=2)
    positions = await harness.submit_all(
        [create_upload(device_id=create_device_id(shard)) for shard in (0, 1)]
    )
    control, first_group, second_group = harness.stores.groups
    degraded = Stores((control, first_group, InterceptedStore(second_group, fail_call)))
    await publish_now(harness.config, degraded)
    assert [outcome.version for outcome in await harness.fetch_outcomes(positions)] == [2, 0]
    assert [status.is_available for status in await get_shard_statuses(degraded)] == [True, False]
    assert [status.pending_upload_count for status in await get_shard_statuses(harness.stores)] == [0, 1]
    await harness.assert_counted_once(positions)
    assert (await roll_back(harness.config, degraded, 1)).model.version == 4


async def test_rollback_restores_content_and_keeps_outcomes_and_excludes_late_deltas(start_harness):
    harness = await start_harness()
    config, stores = harness.config, harness.stores
    counted = await harness.submit(create_upload(1))
    good = await harness.publish()
    defective = await publish_weights(config, stores, -create_starting_weights())
    assert defective.min_base_version == 1
    late = await harness.submit(create_upload(3))
    assert (await publish_feature_space(config, stores, b"other space tag.")).min_base_version == 4
    rollback = await roll_back(config, stores, 2)
    assert (rollback.model.version, rollback.source_version, rollback.min_base_version) == (5, 2, 5)
    assert (rollback.model.weights, rollback.model.feature_space) == (good.model.weights, FEATURE_SPACE)
    assert (await harness.publish()).model.weights == good.model.weights
    expected = [Outcome(OutcomeStatus.COUNTED, 2), Outcome(OutcomeStatus.STALE, 6)]
    assert await harness.fetch_outcomes([counted, late]) == expected
    assert all([(await audit_version(stores, version)).is_match for version in range(1, 7)])


async def test_invalid_actions_publish_nothing(start_harness):
    harness = await start_harness(with_aggregator=False)
    config, stores = harness.config, harness.stores
    with pytest.raises(ProtocolError, match="finite"):
        await publish_weights(config, stores, np.full(WEIGHT_COUNT, np.nan))
    for version in (-1, 0, 2, 2**70):
        with pytest.raises(VersionError, match="never published"):
            await roll_back(config, stores, version)
    with pytest.raises(VersionError, match="created with 4"):
        await publish_now(replace(config, aggregation=replace(config.aggregation, shard_count=2)), stores)
    latest = await publish_initial_version(config, stores, os.urandom(16))
    assert (latest.model.version, latest.model.feature_space) == (1, FEATURE_SPACE)


async def test_version_of_another_feature_schema_is_neither_continued_nor_audited(start_harness):
    harness = await start_harness(with_aggregator=False)
    manifest = await harness.publish()
    manifest = replace(manifest, model=replace(manifest.model, feature_schema=99))
    await harness.stores.control.commit(expected={}, puts={get_manifest_key(2): encode_versioned(manifest)})
    for action in (harness.publish(), audit_version(harness.stores, 2)):
        with pytest.raises(ShapeError, match="feature schema 99"):
            await action


@pytest.mark.slow
async def test_retention_keeps_the_log_flat_and_old_receipts_resolvable(start_harness):
    harness = await start_harness(shard_count=1)
    positions, row_counts = [], []
    for version in range(1, 21):
        positions.append((await harness.submit_all([create_upload(version) for _ in range(10)]))[0])
        row_counts.append(len(await harness.read_logged_ids()))
        await harness.advance_cluster_time(DAY_SECONDS / 4)
        await harness.publish()
    assert set(row_counts[10:]) == {90}
    assert [outcome.version for outcome in await harness.fetch_outcomes(positions)] == list(range(2, 22))
    with pytest.raises(MissingBatchError, match="cannot audit version 2"):
        await audit_version(harness.stores, 2)


async def test_outcome_of_an_uncached_version_is_pending_until_it_is_loaded(start_harness, monkeypatch):
    monkeypatch.setattr("splitrank.versions.follower._PRELOADED_VERSION_COUNT", 1)
    harness = await start_harness(shard_count=1)
    position = await harness.submit(create_upload())
    await harness.publish()
    await harness.stop_aggregator()
    await restore_backup(harness, await read_entries(harness.stores.control, "shards/"), 5000)
    follower = VersionFollower(harness.stores)
    await follower.refresh()
    assert get_outcome(follower, position).status == OutcomeStatus.PENDING
    await wait_until(lambda: get_outcome(follower, position) == Outcome(OutcomeStatus.COUNTED, 2))


async def restore_backup(harness, shard_entries, version_floor, version_entries=None):
    store = harness.stores.control
    entries = {**shard_entries, **(version_entries or await read_entries(store, "versions/"))}
    await erase_stores(harness.stores)
    stores = await start_incarnation(harness.stores, {})
    record = decode_versioned(entries.pop(LATEST_KEY), VersionRecord)
    await store.commit(expected={}, puts=entries)
    parent = Version(await require_manifest(store, record.version), record)
    head = await ShardLog(stores, 0).start_epoch(version_floor + 1, record)
    return await publish_restore(harness.config, stores, parent, [head])


@pytest.mark.slow
async def test_restore_counts_what_the_backup_holds_and_reports_the_rest_as_lost(start_harness):
    harness = await start_harness(shard_count=1)
    store = harness.stores.control
    folded = await harness.submit(create_upload(1))
    await harness.publish()
    unfolded = await harness.submit(create_upload(2))
    shard_entries, version_entries = (
        await read_entries(store, "shards/"),
        await read_entries(store, "versions/"),
    )
    lost_upload = create_upload(2)
    lost = [await harness.submit(lost_upload)]
    await harness.publish()
    lost.append(await harness.submit(create_upload(3)))

    for epoch in (100, 700):  # The same backup twice, so that the first new epoch is lost too.
        await harness.stop_aggregator()
        manifest = await restore_backup(harness, shard_entries, epoch - 1, version_entries)
        assert (manifest.model.version, manifest.epoch, manifest.parent_version) == (epoch, epoch, 2)
        assert {outcome.status for outcome in await harness.fetch_outcomes(lost)} == {OutcomeStatus.LOST}
        harness.start_aggregator()
        assert await harness.submit(lost_upload) is RefusalCode.EXPIRED
        fresh = [await harness.submit(create_upload(epoch)) for _ in range(2)]
        assert [position.batch_sequence for position in fresh] == [3, 4]  # Those of the lost uploads.
        await harness.assert_counted_once([folded, unfolded, *fresh])
        assert {outcome.status for outcome in await harness.fetch_outcomes(lost)} == {OutcomeStatus.LOST}
        lost += fresh


async def test_processes_that_outlive_a_restore_forget_the_lost_history(start_harness):
    harness = await start_harness(shard_count=1)
    version_entries = await read_entries(harness.stores.control, "versions/")
    lost = [await harness.submit(create_upload()) for _ in range(3)]
    await harness.publish()
    follower = VersionFollower(harness.stores)
    await follower.refresh()
    await restore_backup(harness, {}, 9, version_entries)
    uploads = [create_upload(10) for _ in range(4)]
    positions = [await harness.submit(upload) for upload in uploads]
    assert await harness.submit_all(uploads) == positions
    await harness.assert_counted_once(positions)
    await follower.refresh()
    assert {get_outcome(follower, position).status for position in lost} == {OutcomeStatus.LOST}
    assert {get_outcome(follower, position).version for position in positions} == {11}


async def test_restore_accepts_logs_that_are_older_than_the_versions(start_harness):
    harness = await start_harness(shard_count=1)
    counted = await harness.submit(create_upload())
    manifest = await harness.publish()
    await harness.stop_aggregator()
    restored = await restore_backup(harness, {}, 2)
    assert (decode_weights(restored.model.weights) == decode_weights(manifest.model.weights)).all()
    harness.start_aggregator()
    fresh = await harness.submit(create_upload(3))
    await harness.publish()
    assert [outcome.version for outcome in await harness.fetch_outcomes([counted, fresh])] == [2, 4]
