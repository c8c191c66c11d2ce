"""Whatever may lose writes starts an epoch that was never used, and every receipt keeps a true outcome."""

import asyncio
import contextlib
import shutil
import zlib
from random import Random

import msgspec
import pytest

from fixtures.aggregation import (
    DAY_SECONDS,
    FEATURE_SPACE,
    Harness,
    advance_cluster_time,
    create_device_id,
    create_upload,
    erase_stores,
)
from fixtures.clocks import override_clock
from fixtures.cluster import create_items
from fixtures.kernels import ReceiptResolver
from fixtures.seeds import list_seeds
from fixtures.waiting import wait_until
from splitrank.admin.backup import create_backup, restore_backup
from splitrank.admin.epochs import finish_recovery
from splitrank.admin.operator import open_operator
from splitrank.aggregation.final_batches import (
    erase_device_digests,
    expire_device_digests,
    read_final_batches,
)
from splitrank.aggregation.version_records import HISTORY_ID_KEY, LATEST_KEY, read_latest_record
from splitrank.cluster.etcd.recovery import has_lost_log
from splitrank.cluster.launcher import LocalCluster
from splitrank.config.node import load_node_config
from splitrank.environment import get_environment, get_unix_time
from splitrank.errors import SplitRankError
from splitrank.membership.heartbeats import Heartbeat, MembershipFollower, get_heartbeat_key
from splitrank.protocol.messages import OutcomeStatus
from splitrank.protocol.receipts import LogPosition, parse_receipt, parse_upload_tag, sign_receipt
from splitrank.protocol.refusals import RefusalCode
from splitrank.runtime.secrets import SecretFiles
from splitrank.store.compatibility import OWN_FORMAT, ClusterFormat
from splitrank.store.fencing import require_recovery
from splitrank.store.interface import StoreUnavailableError, get_prefix_range
from splitrank.versions.erasure import erase_uploads
from splitrank.versions.follower import VersionFollower
from splitrank.versions.releases import publish_initial_version


def ignore_progress(stage, fraction):
    pass


def shift_clock(seconds):
    get_true_time = get_environment().clock.get_unix_time
    return override_clock(get_unix_time=lambda: get_true_time() + seconds)


@pytest.fixture
async def operator(tmp_path):
    async with open_operator(LocalCluster.create(tmp_path / "cluster").config) as operator:
        yield operator


async def create_image(operator, monkeypatch, age_days):
    """Publish a version `age_days` ago, and return the store's entries."""
    with monkeypatch.context() as patch:
        patch.setattr(
            "splitrank.versions.lineage.get_unix_time", lambda: get_unix_time() - age_days * DAY_SECONDS
        )
        if await operator.get_latest_version():
            await operator.publish()
        else:
            await operator.import_catalog(create_items())
    return await operator.stores.control.get_range("", "~", 10_000)


async def erase_machines(operator):
    await erase_stores(operator.stores)
    (operator.config.secrets_directory / "epoch").unlink(missing_ok=True)


async def recover_image(operator, image):
    await erase_machines(operator)
    for key, value in image:
        await operator.stores.control.commit(expected={}, puts={key: value})
    return await recover_store(operator)


async def fetch_statuses(operator, receipt_key, device_id, receipts):
    await (versions := VersionFollower(operator.stores)).refresh()
    resolver = ReceiptResolver(versions, receipt_key)
    return [resolver.resolve_receipt(device_id, receipt).status for receipt in receipts]


async def read_device_digests(store, epoch):
    return {key: batch.device_digests for key, batch in (await read_final_batches(store, epoch)).items()}


async def fetch_receipt(operator, upload):
    async with contextlib.AsyncExitStack() as exit_stack:
        harness = Harness([operator.config], operator.stores, exit_stack)
        harness.start_aggregator()
        await harness.submit(upload)
        return await harness.client.submit_upload(*upload)


async def register_node(store, protocol_version):
    heartbeat = msgspec.msgpack.encode(Heartbeat(0.0, True, protocol_version=protocol_version))
    await store.commit(expected={}, puts={get_heartbeat_key("other"): heartbeat})


async def recover_store(operator):
    await require_recovery(operator.stores.control)
    await finish_recovery(operator)
    return await operator.get_latest_version()


@pytest.mark.parametrize("ages", [(11, 11), (400, 400), (5, 0)])
@pytest.mark.virtual_time
async def test_each_recovery_from_a_machine_image_starts_a_higher_epoch(operator, monkeypatch, ages):
    first_image = await create_image(operator, monkeypatch, ages[0])
    second_image = first_image if ages[0] == ages[1] else await create_image(operator, monkeypatch, ages[1])
    first_epoch = await recover_image(operator, first_image)
    assert await recover_image(operator, second_image) > first_epoch


@pytest.mark.virtual_time
async def test_recovery_from_an_image_that_predates_two_recoveries(operator, monkeypatch):
    image = await create_image(operator, monkeypatch, 1)
    await recover_image(operator, image)
    second_epoch = await recover_image(operator, await create_image(operator, monkeypatch, 0))
    assert await recover_image(operator, image) > second_epoch


@pytest.mark.virtual_time
async def test_restore_passes_a_lost_recovery_of_an_old_cluster(operator, monkeypatch, tmp_path):
    image = await create_image(operator, monkeypatch, 400)
    await create_backup(operator, tmp_path / "backup", ignore_progress)
    lost_epoch = await recover_image(operator, image)
    await erase_machines(operator)
    assert (await restore_backup(operator, tmp_path / "backup", ignore_progress)).epoch > lost_epoch


async def read_device_numbers(operator):
    """Return each number that a device never lets decrease."""
    await (membership := MembershipFollower(operator.config, operator.stores.control)).poll_store()
    return (
        await operator.get_latest_version(),
        (await operator.catalog.get_summary()).revision,
        (await operator.feed.read_settings()).revision,
        membership.controls_revision,
    )


@pytest.mark.parametrize("seed", list_seeds(4))
@pytest.mark.virtual_time
async def test_epoch_passes_every_lost_number_whichever_records_survive(operator, tmp_path, seed):
    random, backups, images = Random(seed), [], []
    await operator.import_catalog(create_items())
    for round_index in range(5):
        await create_backup(operator, backup_path := tmp_path / f"{round_index}.backup", ignore_progress)
        backups.append(backup_path)
        images.append(await operator.stores.control.get_range("", "~", 10_000))
        for index in range(random.choice((0, 1, 12))):
            await operator.publish()
            await operator.set_campaign("campaign", item_ids=[f"item-{index}"])
            with shift_clock(3650 * DAY_SECONDS):
                await operator.set_controls(is_training_enabled=False)
        lost_numbers = await read_device_numbers(operator)
        await asyncio.sleep(random.choice((0, 0.5, 60, 30 * DAY_SECONDS)))
        if random.random() < 0.5:
            await recover_image(operator, random.choice(images))
        else:
            await (erase_machines(operator) if random.random() < 0.5 else erase_stores(operator.stores))
            await restore_backup(operator, random.choice(backups), ignore_progress)
        numbers = await read_device_numbers(operator)
        assert all(map(int.__gt__, numbers, lost_numbers)) and max(numbers) < 2**53


@pytest.mark.parametrize("has_backup_after_the_epoch", [False, True])
@pytest.mark.parametrize("offset_days", [-57 * 365, -365, -1, 1, 365, 80 * 365])
@pytest.mark.virtual_time
async def test_wrong_clock_at_one_epoch_reuses_no_number_if_a_record_of_the_last_epoch_survives(
    operator, tmp_path, offset_days, has_backup_after_the_epoch
):
    await operator.import_catalog(create_items())
    await create_backup(operator, backup_path := tmp_path / "first", ignore_progress)
    await recover_store(operator)
    for index, offset_seconds in enumerate((offset_days * DAY_SECONDS, 0, 0)):
        if has_backup_after_the_epoch:
            await create_backup(operator, backup_path := tmp_path / str(index), ignore_progress)
        await operator.publish()
        await operator.set_controls(is_reranking_enabled=False)
        await operator.set_campaign("campaign", item_ids=["item-1"])
        lost_numbers = await read_device_numbers(operator)
        await (erase_machines(operator) if has_backup_after_the_epoch else erase_stores(operator.stores))
        with shift_clock(offset_seconds):
            await restore_backup(operator, backup_path, ignore_progress)
        assert all(map(int.__gt__, await read_device_numbers(operator), lost_numbers))


async def test_interrupted_restore_exposes_no_revision_of_its_epoch(operator, monkeypatch, tmp_path):
    await operator.import_catalog(create_items())
    await create_backup(operator, tmp_path / "backup", ignore_progress)
    await erase_stores(operator.stores)
    with monkeypatch.context() as patch, pytest.raises(ZeroDivisionError):
        patch.setattr("splitrank.admin.epochs.publish_restore", lambda *_, **__: 1 / 0)
        await restore_backup(operator, tmp_path / "backup", ignore_progress)
    exposed_revision = (await operator.catalog.get_summary()).revision
    await restore_backup(operator, tmp_path / "backup", ignore_progress)
    assert (await operator.catalog.get_summary()).revision > exposed_revision


async def test_log_group_that_is_erased_before_its_first_fold_issues_no_receipt(start_harness):
    harness = await start_harness(shard_count=1, group_count=2)
    assert (await harness.submit(create_upload())).batch_sequence == 1
    assert not await has_lost_log(harness.stores)
    await harness.stores.groups[1].commit(expected={}, puts={}, deleted_ranges=[("", "~")])
    for _ in range(3):
        assert await harness.submit_once(create_upload()) is RefusalCode.UNAVAILABLE
    assert await has_lost_log(harness.stores)


@pytest.mark.parametrize("group_count", [1, 2])
async def test_lost_base_version_is_not_called_unknown_during_a_recovery(start_harness, group_count):
    harness = await start_harness(shard_count=1, group_count=group_count)
    assert await harness.submit(create_upload(2)) is RefusalCode.UNKNOWN_VERSION
    await require_recovery(harness.stores.control)
    assert await harness.submit_once(create_upload(2)) is RefusalCode.UNAVAILABLE


@pytest.mark.parametrize("has_other_keys", [False, True])
@pytest.mark.virtual_time
async def test_receipts_keep_their_outcome_after_a_move_to_other_keys(operator, tmp_path, has_other_keys):
    await operator.import_catalog(create_items())
    await create_backup(operator, tmp_path / "first", ignore_progress)
    await erase_stores(operator.stores)
    config = LocalCluster.create(tmp_path / "new").config if has_other_keys else operator.config
    async with open_operator(config) as new_operator:
        for name, next_name in (("first", "second"), ("second", "third")):
            new_epoch = (await restore_backup(new_operator, tmp_path / name, ignore_progress)).epoch
            receipts = [
                sign_receipt(b"other key", b"", LogPosition(epoch, 0, 1, epoch or 1))
                for epoch in (0, new_epoch)
            ]
            invalid = OutcomeStatus.INVALID_RECEIPT
            expected = [OutcomeStatus.LOST if has_other_keys else invalid, invalid]
            assert await fetch_statuses(new_operator, b"own key", b"", receipts) == expected
            await recover_store(new_operator)
            assert await fetch_statuses(new_operator, b"own key", b"", receipts) == expected
            await create_backup(new_operator, tmp_path / next_name, ignore_progress)
            await erase_stores(new_operator.stores)


@pytest.mark.slow
async def test_import_into_an_erased_store_is_refused(tmp_path):
    async with LocalCluster.create(tmp_path) as cluster:
        async with open_operator(cluster.config) as operator:
            await operator.import_catalog(create_items())
        await wait_until(cluster.secret_files.epoch.exists)
        await cluster.nodes[0].kill()
        shutil.rmtree(cluster.config.data_directory)
        async with open_operator(cluster.config) as operator:
            with pytest.raises(SplitRankError, match="store restore"):
                await operator.import_catalog(create_items())
            assert "mount its data volume" in (await operator.get_status()).warnings[0]
            cluster.secret_files.epoch.unlink()
            await operator.import_catalog(create_items())
            assert await operator.get_latest_version() == 1


@pytest.mark.parametrize("is_from_earlier_release", [False, True])
async def test_upload_to_a_store_that_began_anew_before_the_restore_is_lost(
    operator, tmp_path, is_from_earlier_release
):
    device_id = bytes(16)
    receipt_key = SecretFiles(operator.config.secrets_directory).receipt_key.read_bytes()

    async def count_upload():
        async with contextlib.AsyncExitStack() as exit_stack:
            harness = Harness([operator.config], operator.stores, exit_stack)
            harness.start_aggregator()
            await harness.submit(upload := create_upload(device_id=device_id))
            await operator.publish()
            return await harness.client.submit_upload(*upload)

    await operator.import_catalog(create_items())
    if is_from_earlier_release:
        ranges = [get_prefix_range(HISTORY_ID_KEY)]
        await operator.stores.control.commit(expected={}, puts={}, deleted_ranges=ranges)
    receipts = [await count_upload()]
    await create_backup(operator, tmp_path / "backup", ignore_progress)
    await erase_machines(operator)
    await operator.import_catalog(create_items())
    receipts.append(await count_upload())
    assert parse_receipt(receipts[0]) == parse_receipt(receipts[1])
    counted, lost = OutcomeStatus.COUNTED, OutcomeStatus.LOST
    assert await fetch_statuses(operator, receipt_key, device_id, receipts[:1]) == [OutcomeStatus.PENDING]
    await advance_cluster_time(operator.stores.control, DAY_SECONDS)
    await operator.publish()
    assert await fetch_statuses(operator, receipt_key, device_id, receipts) == [lost, counted]
    await erase_stores(operator.stores)
    await restore_backup(operator, tmp_path / "backup", ignore_progress)
    assert await fetch_statuses(operator, receipt_key, device_id, receipts) == [counted, lost]
    await recover_store(operator)
    assert await fetch_statuses(operator, receipt_key, device_id, receipts) == [counted, lost]
    # Release 0.3.0 reads only format 1, and would issue receipts without the history identifier or a tag.
    assert (await operator.stores.control.get_value(LATEST_KEY))[0] != 1
    async with open_operator(LocalCluster.create(tmp_path / "new").config) as new_operator:
        await restore_backup(new_operator, tmp_path / "backup", ignore_progress)
        assert await fetch_statuses(new_operator, b"other key", device_id, receipts) == [counted, lost]


@pytest.mark.parametrize("is_erased_first", [False, True])
async def test_upload_is_lost_if_a_recovery_keeps_the_batch_that_it_replaced(operator, is_erased_first):
    """The image is the log of a leader that was cut off while it appended the first upload."""
    receipt_key = SecretFiles(operator.config.secrets_directory).receipt_key.read_bytes()
    control, receipts, images = operator.stores.control, {}, []

    async def list_statuses():
        return [
            (await fetch_statuses(operator, receipt_key, device_id, [receipt]))[0]
            for device_id, receipt in receipts.items()
        ]

    await operator.import_catalog(create_items())
    for device_id in (kept_id := create_device_id(0), create_device_id(0)):
        await control.commit(expected={}, puts={}, deleted_ranges=[get_prefix_range("shards/")])
        receipts[device_id] = await fetch_receipt(operator, create_upload(device_id=device_id))
        if is_erased_first:
            await erase_uploads(operator.config, operator.stores, [kept_id])
        images.append(await control.get_range("", "~", 10_000))
    assert len(set(map(parse_receipt, receipts.values()))) == 1
    await recover_image(operator, images[0])
    assert await list_statuses() == [OutcomeStatus.COUNTED, OutcomeStatus.LOST]
    if is_erased_first:
        return
    await erase_uploads(operator.config, operator.stores, [kept_id])
    # An earlier build of 0.4.0 refuses a record with another field.
    ((_, value),) = await control.get_range(*get_prefix_range(f"{LATEST_KEY}/final-batches/"), 2)
    assert len(msgspec.msgpack.decode(value[9:])) == 3
    batches = await read_device_digests(control, await recover_store(operator))
    assert batches == {(0, 0, 1): {(1, zlib.crc32(kept_id) % 256)}}
    assert await list_statuses() == [OutcomeStatus.COUNTED, OutcomeStatus.LOST]


def install_saved_node(operator, directory):
    shutil.copytree(
        operator.config.secrets_directory.parent, directory, ignore=shutil.ignore_patterns("data")
    )
    return load_node_config(directory / "node.toml")


async def test_import_is_refused_after_the_loss_of_every_machine_on_the_first_day(operator, tmp_path):
    async with open_operator(install_saved_node(operator, tmp_path / "lost")) as first_operator:
        await first_operator.import_catalog(create_items())
    async with open_operator(install_saved_node(operator, tmp_path / "new")) as new_operator:
        with pytest.raises(SplitRankError, match="--new-cluster"):
            await new_operator.import_catalog(create_items(), may_start_cluster=False)
        assert await new_operator.catalog.get_summary() is None


async def test_device_digests_of_the_final_batches_expire_with_their_uploads(operator):
    control, device_id = operator.stores.control, bytes(16)
    await operator.import_catalog(create_items())
    async with contextlib.AsyncExitStack() as exit_stack:
        harness = Harness([operator.config], operator.stores, exit_stack)
        harness.start_aggregator()
        await harness.submit(create_upload(device_id=device_id))
    epoch = await recover_store(operator)
    await operator.publish()
    for bit_count in (32, 8):
        await advance_cluster_time(control, DAY_SECONDS + 1)
        await operator.publish()
        await expire_device_digests(control, await read_latest_record(control))
        expected = {(0, 0, 1): {(1, zlib.crc32(device_id) % 2**bit_count)}}
        assert await read_device_digests(control, epoch) == expected


@pytest.mark.parametrize("is_same_device", [False, True])
async def test_replaced_batch_is_recognized_after_its_digests_expired(operator, is_same_device):
    receipt_key = SecretFiles(operator.config.secrets_directory).receipt_key.read_bytes()
    control, receipts, images = operator.stores.control, [], []
    await operator.import_catalog(create_items())
    kept_id, device_ids = create_device_id(0), iter(lambda: create_device_id(0), None)
    similar_id = next(each for each in device_ids if zlib.crc32(each) % 256 == zlib.crc32(kept_id) % 256)
    lost_id = kept_id if is_same_device else similar_id
    for device_id in (kept_id, lost_id):
        await control.commit(expected={}, puts={}, deleted_ranges=[get_prefix_range("shards/")])
        receipts.append(await fetch_receipt(operator, create_upload(device_id=device_id)))
        images.append(await control.get_range("", "~", 10_000))
    await recover_image(operator, images[0])
    for _ in range(3):
        await operator.publish()
        await advance_cluster_time(control, DAY_SECONDS + 1)
    await expire_device_digests(control, latest := await read_latest_record(control))
    assert await read_device_digests(control, latest.epoch) == {(0, 0, 1): {(1, zlib.crc32(kept_id) % 256)}}
    assert await fetch_statuses(operator, receipt_key, kept_id, receipts[:1]) == [OutcomeStatus.COUNTED]
    assert await fetch_statuses(operator, receipt_key, lost_id, receipts[1:]) == [OutcomeStatus.LOST]


@pytest.mark.parametrize("is_erased_before_recovery", [False, True])
async def test_untagged_receipt_is_not_counted_by_a_guess(operator, monkeypatch, is_erased_before_recovery):
    monkeypatch.setattr("splitrank.aggregation.client.compute_upload_tag", lambda *_: b"")
    receipt_key = SecretFiles(operator.config.secrets_directory).receipt_key.read_bytes()
    control, receipts, images = operator.stores.control, [], []
    await operator.import_catalog(create_items())
    kept_id, device_ids = create_device_id(0), iter(lambda: create_device_id(0), None)
    lost_id = next(each for each in device_ids if zlib.crc32(each) % 256 == zlib.crc32(kept_id) % 256)
    for device_id in (kept_id, lost_id):
        await control.commit(expected={}, puts={}, deleted_ranges=[get_prefix_range("shards/")])
        receipts.append(await fetch_receipt(operator, create_upload(device_id=device_id)))
        images.append(await control.get_range("", "~", 10_000))
    await recover_image(operator, images[0])
    assert await fetch_statuses(operator, receipt_key, kept_id, receipts[:1]) == [OutcomeStatus.COUNTED]
    assert await fetch_statuses(operator, receipt_key, lost_id, receipts[1:]) == [OutcomeStatus.LOST]
    if is_erased_before_recovery:  # Such a batch gets no digests.
        digest_range = get_prefix_range(f"{LATEST_KEY}/final-batches/")
        await control.commit(expected={}, puts={}, deleted_ranges=[digest_range])
    else:
        await erase_device_digests(control, {0: {kept_id: 1}})  # As their expiry does.
    assert await fetch_statuses(operator, receipt_key, lost_id, receipts[1:]) == [OutcomeStatus.PENDING]


async def test_receipts_get_tags_after_the_upgrade_and_a_retry_keeps_its_receipt(operator):
    receipt_key = SecretFiles(operator.config.secrets_directory).receipt_key.read_bytes()
    control, device_id = operator.stores.control, create_device_id(0)
    await register_node(control, ClusterFormat.RELEASE_0_3)
    await publish_initial_version(operator.config, operator.stores, FEATURE_SPACE)
    # Release 0.3.0 reads only format 1.
    assert (await control.get_value(LATEST_KEY))[0] == 1
    receipts = [await fetch_receipt(operator, upload := create_upload(device_id=device_id))]
    outdated_format = (await control.get_value(LATEST_KEY))[0]
    await register_node(control, OWN_FORMAT)  # The outdated node may merely be cut off.
    await advance_cluster_time(control, DAY_SECONDS - 60)
    await operator.publish()
    assert (await control.get_value(LATEST_KEY))[0] == outdated_format
    await advance_cluster_time(control, 120)
    version = (await operator.publish()).model.version
    assert (await control.get_value(LATEST_KEY))[0] not in (1, outdated_format)
    assert await fetch_receipt(operator, upload) == receipts[0]
    for base_version in (version - 1, version):
        receipts.append(await fetch_receipt(operator, create_upload(base_version, device_id=device_id)))
    assert [bool(parse_upload_tag(receipt)) for receipt in receipts] == [False, False, True]
    await operator.publish()
    assert await fetch_statuses(operator, receipt_key, device_id, receipts) == [OutcomeStatus.COUNTED] * 3


@pytest.mark.parametrize("keeps_epoch_file", [True, False])
@pytest.mark.virtual_time
async def test_store_without_its_volume_refuses_a_switch_and_changes_none(operator, keeps_epoch_file):
    store = operator.stores.control
    await operator.import_catalog(create_items())
    await recover_store(operator)
    expected = await operator.set_controls(is_training_enabled=False)
    await (membership := MembershipFollower(operator.config, store)).poll_store()
    volume = await store.get_range("", "~", 10_000)
    await (erase_stores(operator.stores) if keeps_epoch_file else erase_machines(operator))
    with pytest.raises(SplitRankError, match="store restore"):
        await operator.set_controls(is_reranking_enabled=False)
    await membership.poll_store()
    await erase_stores(operator.stores)
    for key, value in volume:
        await store.commit(expected={}, puts={key: value})
    await (restarted := MembershipFollower(operator.config, store)).poll_store()
    assert membership.controls == restarted.controls == expected
    assert membership.controls_revision == restarted.controls_revision


@pytest.mark.virtual_time
async def test_restore_outranks_a_lost_switch_that_was_set_under_a_clock_ten_years_ahead(operator, tmp_path):
    membership = MembershipFollower(operator.config, operator.stores.control)
    await operator.import_catalog(create_items())
    await create_backup(operator, tmp_path / "backup", ignore_progress)
    with shift_clock(3650 * DAY_SECONDS):
        await operator.set_controls(is_training_enabled=False)
    await membership.poll_store()
    lost_revision = membership.controls_revision
    await erase_machines(operator)
    await restore_backup(operator, tmp_path / "backup", ignore_progress)
    await operator.set_controls(is_reranking_enabled=False)
    await membership.poll_store()
    assert membership.controls_revision > lost_revision


async def test_erased_store_calls_no_version_unpublished_before_the_restore(operator, tmp_path):
    await operator.import_catalog(create_items())
    await create_backup(operator, tmp_path / "backup", ignore_progress)
    await erase_machines(operator)
    follower = VersionFollower(operator.stores)
    with pytest.raises(StoreUnavailableError):
        await follower.get_manifest_frame(1)
    await restore_backup(operator, tmp_path / "backup", ignore_progress)
    assert await follower.get_manifest_frame(1) and await follower.get_manifest_frame(2) is None


@pytest.mark.parametrize("has_epoch", [False, True])
@pytest.mark.virtual_time
async def test_switch_on_an_old_disk_outranks_those_that_the_disk_lacks(operator, has_epoch):
    store = operator.stores.control
    await operator.import_catalog(create_items())
    if has_epoch:
        await recover_store(operator)
    entries = await store.get_range("", "~", 10_000)
    for is_enabled in (False, True, False):
        await operator.set_controls(is_reranking_enabled=is_enabled)
    *_, lost_revision = await read_device_numbers(operator)
    await erase_stores(operator.stores)
    for key, value in entries:
        await store.commit(expected={}, puts={key: value})
    await asyncio.sleep(3600)
    await operator.set_controls(is_training_enabled=False)
    assert (await read_device_numbers(operator))[-1] > lost_revision
