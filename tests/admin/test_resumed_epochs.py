"""The epoch of `store resume` expires no upload, and is safe even if a survivor's disk is old."""

import asyncio

import msgspec
import pytest

from fixtures.aggregation import DAY_SECONDS, InterceptedStore, create_upload, erase_stores, open_harness
from fixtures.cluster import create_items
from fixtures.filed_logs import LogWriter
from splitrank.access.revocations import record_erasures
from splitrank.admin.backup import create_backup, restore_backup
from splitrank.admin.epochs import finish_recovery, repeat_due_erasures
from splitrank.admin.operator import Operator
from splitrank.admin.status import summarize_recent_versions
from splitrank.aggregation.version_records import read_latest_record
from splitrank.catalog.head import read_head
from splitrank.cluster.etcd.resumption import describe_resume_losses
from splitrank.membership.heartbeats import Heartbeat, get_heartbeat_key
from splitrank.protocol.digests import compute_digest
from splitrank.protocol.messages import OutcomeStatus, UploadKind
from splitrank.protocol.refusals import RefusalCode
from splitrank.store.compatibility import ClusterFormat
from splitrank.store.fencing import require_recovery
from splitrank.store.interface import StoreUnavailableError, get_prefix_range
from splitrank.store.stores import Stores
from splitrank.versions.audit import audit_version
from splitrank.versions.gated_manifests import decode_training_weights
from splitrank.versions.manifests import count_versions_after, read_manifests
from splitrank.versions.quality import get_reports_key
from splitrank.versions.releases import publish_now
from tests.admin.test_epochs import register_node

pytestmark = pytest.mark.virtual_time

COUNTED, LOST = OutcomeStatus.COUNTED, OutcomeStatus.LOST
PHONE_ID = compute_digest(b"phone")


@pytest.fixture(params=[1, 2], ids=["one group", "log group"])
async def harness(request, tmp_path):
    async with open_harness(tmp_path, group_count=request.param, shard_count=1) as harness:
        await erase_stores(harness.stores)
        harness.operator = Operator(harness.config, harness.stores)
        await harness.operator.import_catalog(create_items())
        harness.start_aggregator()
        yield harness


async def read_images(stores):
    return [await store.get_range("", "~", 10_000) for store in stores]


async def load_images(stores, images):
    for store, image in zip(stores, images, strict=True):
        await store.commit(expected={}, puts={}, deleted_ranges=[("", "~")])
        for key, value in image:
            await store.commit(expected={}, puts={key: value})


async def resume_store(harness):
    """Return the new epoch."""
    for store in harness.stores.groups:
        await require_recovery(store, is_resume=True)
    await finish_recovery(harness.operator)
    return await harness.operator.get_latest_version()


async def fetch_statuses(harness, positions):
    await harness.publish()
    for manifest in await read_manifests(harness.stores.control, 1, 100):
        assert (await audit_version(harness.stores, manifest.model.version)).mismatches == []
    return [outcome.status for outcome in await harness.fetch_outcomes(positions)]


async def count_tallied_uploads(harness):
    manifests = await read_manifests(harness.stores.control, 1, 100)
    return sum(tally.delta_count for manifest in manifests for tally in manifest.tallies)


async def test_retries_keep_their_receipts_and_late_uploads_are_counted(harness):
    uploads, positions, catalog_id = [], [], (await read_head(harness.stores.control)).catalog_id
    for _ in range(3):
        for is_folded in (True, False):
            uploads += [create_upload(1), create_upload(await harness.operator.get_latest_version())]
            positions += await harness.submit_all(uploads[-2:])
            if is_folded:
                await harness.publish()
        await resume_store(harness)
        uploads.append(create_upload(1))
        *repeated_positions, position = await harness.submit_all(uploads)  # One reply has several epochs.
        assert repeated_positions == positions
        positions.append(position)
    assert await fetch_statuses(harness, positions) == [COUNTED] * len(positions)
    assert await count_tallied_uploads(harness) == len(positions)
    assert (await read_head(harness.stores.control)).catalog_id == catalog_id


async def test_skipped_numbers_do_not_count_as_lag(harness):
    epoch = await resume_store(harness)
    await harness.submit(create_upload(1))
    first, _, folded = [*await read_manifests(harness.stores.control, 1, 2), await harness.publish()]
    assert (
        await count_versions_after(harness.stores.control, 1, folded) == 2 and folded.parent_version == epoch
    )
    assert abs(decode_training_weights(folded) - decode_training_weights(first)).max() > 1e-5
    await harness.submit_all([create_upload(1), create_upload(folded.model.version)])
    await harness.publish()
    summaries = await summarize_recent_versions(harness.stores.control, 2)
    assert [summary.counted_by_lag for summary in summaries] == [{1: 1}, {0: 1, 2: 1}]


async def test_uploads_from_before_a_resume_expire_at_the_usual_age(harness):
    position = await harness.submit(upload := create_upload(1))
    await resume_store(harness)
    for expected in (position, position, RefusalCode.EXPIRED):
        await harness.restart_aggregator()
        assert await harness.submit(upload) == expected
        await harness.publish()
        await harness.advance_cluster_time(DAY_SECONDS + 1)
        await harness.publish()


@pytest.mark.parametrize("old_groups", [slice(None), slice(1)], ids=["all", "control"])
async def test_old_survivor_reports_every_missing_upload_as_lost(harness, old_groups):
    groups = harness.stores.groups[old_groups]
    kept_position = await harness.submit(kept_upload := create_upload(1))
    images = await read_images(groups)
    lost_version = (await harness.publish()).model.version
    lost_uploads = [create_upload(lost_version), create_upload(1)]
    lost_positions = [await harness.submit(upload) for upload in lost_uploads]
    await harness.publish()
    await load_images(groups, images)
    assert await resume_store(harness) > lost_version + 1
    assert await harness.submit_all([kept_upload, lost_uploads[0]]) == [kept_position, RefusalCode.STALE]
    new_positions = [await harness.submit(upload) for upload in (create_upload(1), lost_uploads[1])]
    assert not set(new_positions) & set(lost_positions)
    statuses = await fetch_statuses(harness, [kept_position, *new_positions, *lost_positions])
    assert statuses == [COUNTED] * 3 + [LOST] * 2 and await count_tallied_uploads(harness) == 3


@pytest.mark.parametrize("harness", [2], indirect=True)
@pytest.mark.parametrize("has_replaced_batch", [False, True])
async def test_log_group_that_lacks_a_folded_batch_counts_no_retry_again(harness, has_replaced_batch):
    log_groups = harness.stores.groups[1:]
    await harness.submit(create_upload(1))
    images = first_images = await read_images(log_groups)
    if has_replaced_batch:  # Only an isolated leader had it.
        await harness.submit(create_upload(1))
        images = await read_images(log_groups)
        await load_images(log_groups, first_images)
        await harness.restart_aggregator()
    await harness.submit(upload := create_upload(1))
    await harness.publish()
    await load_images(log_groups, images)
    epoch = await resume_store(harness)
    assert await harness.submit(upload) is RefusalCode.EXPIRED
    assert (await harness.submit(create_upload(epoch))).epoch == epoch


@pytest.mark.parametrize("harness", [2], indirect=True)
async def test_batches_of_a_lost_resume_are_not_folded_under_the_earlier_epoch(harness):
    groups = harness.stores.groups
    await harness.submit(create_upload(1))
    images = await read_images(groups)
    lost_position = await harness.submit(create_upload(1))
    await load_images(groups, images)
    await resume_store(harness)
    later_position = await harness.submit(create_upload(1))
    assert later_position.batch_sequence == lost_position.batch_sequence
    await load_images(groups[:1], images[:1])
    await resume_store(harness)
    assert await fetch_statuses(harness, [lost_position, later_position]) == [LOST, LOST]
    assert await count_tallied_uploads(harness) == 1


@pytest.mark.parametrize("harness", [2], indirect=True)
@pytest.mark.parametrize("is_resume", [True, False])
async def test_second_epoch_keeps_unfolded_uploads_whose_base_version_has_expired(harness, is_resume):
    async def refuse_call(*_):
        raise StoreUnavailableError("the log group has no quorum")

    epoch, control = await resume_store(harness), harness.stores.control
    positions = [await harness.submit(create_upload(version)) for version in (1, epoch)]
    stores = Stores((control, InterceptedStore(harness.stores.groups[1], refuse_call)))
    for _ in range(2):
        await harness.advance_cluster_time(DAY_SECONDS + 1)
        await publish_now(harness.config, stores)
    assert (await read_latest_record(control)).expiry_floor >= epoch
    await require_recovery(harness.stores.groups[1], is_resume=is_resume)
    await finish_recovery(harness.operator)
    assert await fetch_statuses(harness, positions) == [COUNTED] * 2


@pytest.mark.parametrize("harness", [2], indirect=True)
@pytest.mark.parametrize("has_earlier_digest", [False, True])
@pytest.mark.parametrize("is_batch_replaced", [False, True])
async def test_resume_checks_a_batch_that_an_earlier_release_has_folded(
    harness, has_earlier_digest, is_batch_replaced
):
    control, log_groups = harness.stores.control, harness.stores.groups[1:]
    for _ in range(2 * has_earlier_digest):
        await harness.submit(create_upload(1))
        await harness.publish()
    first_images = await read_images(log_groups)
    await LogWriter(harness.stores).append_batches([[create_upload(1), create_upload(1)]])
    replaced_images = await read_images(log_groups)
    await load_images(log_groups, first_images)
    await harness.restart_aggregator()
    position = await harness.submit(upload := create_upload(1))
    digests = await control.get_range(*(key_range := get_prefix_range("versions/latest/folded-batches")), 1)
    await harness.publish()
    await control.commit(expected={}, puts={}, deleted_ranges=[key_range])
    await control.commit(expected={}, puts=dict(digests))
    if is_batch_replaced:
        await load_images(log_groups, replaced_images)
    await resume_store(harness)
    assert await harness.submit(upload) == (RefusalCode.EXPIRED if is_batch_replaced else position)
    assert ("in shard 0" in await describe_resume_losses(harness.stores, 0)) == is_batch_replaced


async def test_heartbeat_from_before_the_upgrade_of_a_store_node_expires_nothing(harness):
    position = await harness.submit(upload := create_upload(1))
    heartbeat = msgspec.msgpack.encode(Heartbeat(0.0, True, protocol_version=ClusterFormat.RELEASE_0_4))
    await harness.stores.control.commit(expected={}, puts={get_heartbeat_key(harness.config.name): heartbeat})
    await resume_store(harness)
    assert await harness.submit(upload) == position
    assert not await describe_resume_losses(harness.stores, 0)


async def test_recovery_after_a_resume_keeps_the_uploads_on_earlier_versions(harness):
    await resume_store(harness)
    position = await harness.submit(create_upload(1))
    await require_recovery(harness.stores.control)
    await finish_recovery(harness.operator)
    assert await fetch_statuses(harness, [position]) == [COUNTED]


@pytest.mark.parametrize("cause", ["accepted loss", "earlier release"])
async def test_resume_that_coincides_with_a_recovery_or_an_upgrade_starts_an_ordinary_epoch(harness, cause):
    control = harness.stores.control
    catalog_id = (await read_head(control)).catalog_id
    if cause == "accepted loss":
        await require_recovery(harness.stores.groups[-1])
    else:
        await register_node(control, ClusterFormat.RELEASE_0_4)
    epoch = await resume_store(harness)
    assert (await read_latest_record(control)).expiry_floor == epoch
    assert (await read_head(control)).catalog_id != catalog_id
    assert "Libraries were reset" in await describe_resume_losses(harness.stores, 0)
    assert not await describe_resume_losses(harness.stores, epoch)


async def test_erasure_that_an_old_survivor_lacks_is_repeated_after_the_epoch_has_started(harness):
    async def is_device_in_log():
        return any(
            device_id in value
            for _, value in await harness.stores.groups[-1].get_range("shards/", "shards0", 1000)
        )

    await harness.submit(create_upload(1, device_id=(device_id := compute_digest(b"phone"))))
    images = await read_images(harness.stores.groups)
    await harness.operator.erase_devices(["phone"])
    assert not await is_device_in_log()
    await load_images(harness.stores.groups, images)
    await resume_store(harness)
    await repeat_due_erasures(harness.operator)
    assert not await is_device_in_log()


async def submit_phone_upload(harness, **fields):
    upload = create_upload(await harness.operator.get_latest_version(), device_id=PHONE_ID, **fields)
    assert not isinstance(await harness.submit(upload), RefusalCode)
    return upload


async def find_identified_uploads(harness, uploads):
    image = (await read_images(harness.stores.groups))[-1]
    return [each for each in uploads if any(each[1].upload_id in value for _, value in image)]


async def resume_and_repeat_erasures(harness):
    await resume_store(harness)
    await repeat_due_erasures(harness.operator)


@pytest.mark.parametrize("cause", ["resume", "recovery", "restore"])
@pytest.mark.parametrize("refusal_end", ["reinstatement", "expiry"])
async def test_epoch_keeps_the_uploads_that_follow_a_refusal(harness, tmp_path, cause, refusal_end):
    erased = await submit_phone_upload(harness)
    await harness.operator.erase_devices(["phone"], days=30 if refusal_end == "reinstatement" else 1e-4)
    if refusal_end == "reinstatement":
        await harness.operator.reinstate_devices(["phone"])
    await asyncio.sleep(20)
    later = await submit_phone_upload(harness)
    if cause == "resume":
        await resume_and_repeat_erasures(harness)
    elif cause == "recovery":
        await require_recovery(harness.stores.groups[-1])
        await finish_recovery(harness.operator)
    else:
        await create_backup(harness.operator, tmp_path / "backup", lambda *_: None)
        await erase_stores(harness.stores)
        await restore_backup(harness.operator, tmp_path / "backup", lambda *_: None)
    assert await find_identified_uploads(harness, [erased, later]) == [later]


async def test_resume_keeps_the_comparison_of_a_reinstated_device(harness, monkeypatch):
    monkeypatch.setattr("splitrank.aggregation.verdicts.is_in_cohort", lambda *_: True)
    comparison = {"kind": UploadKind.COMPARISON, "payload": b"\1"}
    await submit_phone_upload(harness, **comparison)
    await harness.operator.erase_devices(["phone"])
    await harness.operator.reinstate_devices(["phone"])
    later = await submit_phone_upload(harness, **comparison)
    reports_key = get_reports_key((await harness.publish()).model.version)
    reports = await harness.stores.control.get_value(reports_key)
    await resume_and_repeat_erasures(harness)
    assert await find_identified_uploads(harness, [later]) == [later]
    assert reports and await harness.stores.control.get_value(reports_key) == reports


async def test_resume_keeps_the_uploads_that_follow_a_failed_erasure_and_a_reinstatement(harness):
    earlier = await submit_phone_upload(harness)
    await record_erasures(harness.operator.get_access_records(harness.stores), [PHONE_ID], 30)
    await harness.operator.reinstate_devices(["phone"])
    later = await submit_phone_upload(harness)
    await resume_and_repeat_erasures(harness)
    assert await find_identified_uploads(harness, [earlier, later]) == [later]


@pytest.mark.parametrize("first_lost_group", [0, -1], ids=["all groups", "last group"])
async def test_lost_erasure_is_repeated_only_up_to_the_resume(harness, first_lost_group):
    await harness.operator.erase_devices(["phone"])  # Its bound survives, and must not limit the next one.
    await harness.operator.reinstate_devices(["phone"])
    erased = await submit_phone_upload(harness)
    images = await read_images(groups := harness.stores.groups[first_lost_group:])
    await harness.operator.erase_devices(["phone"])
    await harness.operator.reinstate_devices(["phone"])
    await load_images(groups, images)
    await resume_store(harness)
    later = await submit_phone_upload(harness)
    assert await find_identified_uploads(harness, [erased, later]) == [erased, later]
    await repeat_due_erasures(harness.operator)
    assert await find_identified_uploads(harness, [erased, later]) == [later]


async def test_bound_of_an_erasure_moves_back_with_the_cut_of_its_log(harness):
    images = await read_images([harness.stores.control])
    await harness.publish()
    for _ in range(3):
        await submit_phone_upload(harness)
    await harness.operator.erase_devices(["phone"])
    await harness.operator.reinstate_devices(["phone"])
    await load_images([harness.stores.control], images)
    await resume_store(harness)
    later = await submit_phone_upload(harness)
    await repeat_due_erasures(harness.operator)
    assert await find_identified_uploads(harness, [later]) == [later]
