"""Interleavings that lose data without fencing. By default, tests/admin/interleavings runs only a sample."""

import asyncio
import contextlib

import pytest

from fixtures.aggregation import (
    cancel_task,
    create_upload,
    erase_stores,
    intercept_stores,
    is_writing,
    open_harness,
)
from fixtures.catalog import create_items
from fixtures.waiting import wait_until
from splitrank.admin.backup import create_backup, restore_backup
from splitrank.admin.epochs import finish_recovery
from splitrank.admin.operator import Operator
from splitrank.catalog import maintenance
from splitrank.cluster import key_rotation
from splitrank.cluster.launcher import LocalCluster
from splitrank.errors import SplitRankError
from splitrank.model.weights import create_initial_weights
from splitrank.protocol.refusals import RefusalCode
from splitrank.store.fencing import FencedError, require_recovery
from splitrank.versions.manifests import read_manifests

pytestmark = pytest.mark.slow


def ignore_progress(stage, fraction):
    pass


@pytest.fixture
async def harness(tmp_path):
    async with open_harness(tmp_path, group_count=2, shard_count=1) as harness:
        await erase_stores(harness.stores)
        harness.operator, harness.backup_path = Operator(harness.config, harness.stores), tmp_path / "backup"
        await harness.operator.import_catalog(create_items(20))
        await create_backup(harness.operator, harness.backup_path, ignore_progress)
        yield harness


def suspend_once(harness, is_suspension_point, interrupt):
    """Return an operator that runs `interrupt()` before its first store call that matches."""
    interrupts = [interrupt]

    async def intercept(name, keywords, call):
        if interrupts and is_suspension_point(name, keywords):
            await interrupts.pop()()
        return await call()

    return Operator(harness.config, intercept_stores(harness.stores, intercept))


def is_publication(name, keywords):
    """The first of a version's two commits decides whether it is published."""
    return is_writing(keywords, "versions/prepared")


async def erase_and_restore(harness):
    await erase_stores(harness.stores)
    await restore_backup(harness.operator, harness.backup_path, ignore_progress)


@pytest.mark.parametrize("key_fragment", [None, "versions/", "shards/0000/head"])
async def test_suspended_restore_leaves_the_restored_cluster_alone(harness, key_fragment):
    positions = []

    async def restore_and_serve():
        epoch = (await restore_backup(harness.operator, harness.backup_path, ignore_progress)).epoch
        harness.start_aggregator()
        positions.append(await harness.submit(create_upload(epoch)))
        await harness.publish()
        positions.append(await harness.submit(create_upload(epoch + 1)))

    def is_suspension_point(name, keywords):
        return is_writing(keywords, key_fragment) if key_fragment else name == "commit"

    await erase_stores(harness.stores)
    operator = suspend_once(harness, is_suspension_point, restore_and_serve)
    with pytest.raises(SplitRankError):
        await restore_backup(operator, harness.backup_path, ignore_progress)
    await harness.assert_counted_once(positions)


@pytest.mark.parametrize("is_rollback", [True, False])
async def test_suspended_publication_of_a_dropped_space_is_refused(harness, is_rollback):
    async def reencode_repeatedly():
        for _ in range(4):
            await harness.operator.reencode_catalog()

    source = await harness.operator.reencode_catalog()
    operator = suspend_once(harness, is_publication, reencode_repeatedly)
    with pytest.raises(SplitRankError, match="feature space"):
        await (operator.roll_back(source.model.version) if is_rollback else operator.reencode_catalog())


async def test_rollback_that_is_suspended_between_its_commits_precedes_a_later_release(harness):
    await harness.operator.reencode_catalog()
    operator = suspend_once(
        harness,
        lambda _, keywords: is_writing(keywords, "versions/latest"),
        harness.operator.reencode_catalog,
    )
    rollback = await operator.roll_back(1)
    first, *_, published, _, release = await read_manifests(harness.stores.control, 1, 10)
    assert published == rollback and rollback.model.feature_space == first.model.feature_space
    assert release.model.feature_space != first.model.feature_space


async def test_weights_are_not_published_in_a_later_feature_space(harness):
    operator = suspend_once(harness, is_publication, harness.operator.reencode_catalog)
    with pytest.raises(SplitRankError, match="another feature space"):
        await operator.publish_weights(create_initial_weights())


async def test_suspended_switch_does_not_apply_to_a_restored_cluster(harness):
    operator = suspend_once(harness, lambda name, _: name == "commit", lambda: erase_and_restore(harness))
    with pytest.raises(SplitRankError, match="erased or restored"):
        await operator.set_controls(is_training_enabled=True)
    assert not (await operator.set_controls(is_training_enabled=False)).is_training_enabled


async def test_aggregator_acknowledges_nothing_into_an_erased_store(harness):
    operator = suspend_once(
        harness, lambda _, keywords: is_writing(keywords, "/segments/"), lambda: erase_stores(harness.stores)
    )
    harness.start_aggregator(stores=operator.stores)
    while await harness.operator.get_latest_version():
        assert await harness.submit_once(create_upload()) is RefusalCode.UNAVAILABLE
    epoch = (await restore_backup(harness.operator, harness.backup_path, ignore_progress)).epoch
    await harness.assert_counted_once([await harness.submit(create_upload(epoch))])


async def test_maintenance_collects_no_restored_blob_and_continues(harness, monkeypatch):
    collection_count = 0

    class ImmediateCollector(maintenance.GarbageCollector):
        def __init__(self, store):
            super().__init__(store, 0, 0)

        async def collect_while_urgent(self):
            nonlocal collection_count
            await super().collect_garbage()
            collection_count += 1

    monkeypatch.setattr(maintenance, "GarbageCollector", ImmediateCollector)
    await harness.operator.apply_catalog_changes(removed_item_ids=["item-0"])
    await harness.operator.catalog.compact()  # The backup's blobs are now garbage.
    operator = suspend_once(
        harness, lambda _, keywords: keywords.get("deleted_ranges"), lambda: erase_and_restore(harness)
    )
    task = asyncio.create_task(
        maintenance.run_catalog_maintenance(harness.config, operator.stores, lambda: None)
    )
    await wait_until(lambda: collection_count or task.done())
    await cancel_task(task)
    assert (await Operator(harness.config, harness.stores).reencode_catalog()).model.version > 101


async def test_backup_does_not_replace_one_that_finished_first(harness, tmp_path):
    path = tmp_path / "daily.backup"
    operator = suspend_once(
        harness, lambda *_: True, lambda: create_backup(harness.operator, path, ignore_progress)
    )
    with pytest.raises(SplitRankError, match="exists"):
        await create_backup(operator, path, ignore_progress)


async def test_backup_that_spans_a_restore_is_not_written(harness, tmp_path):
    operator = suspend_once(
        harness, lambda name, _: name == "read_snapshot", lambda: erase_and_restore(harness)
    )
    with pytest.raises(SplitRankError, match="erased or restored"):
        await create_backup(operator, tmp_path / "mixed.backup", ignore_progress)
    assert not (tmp_path / "mixed.backup").exists()


def test_suspended_key_rotation_does_not_replace_an_activated_key(tmp_path):
    LocalCluster.create(tmp_path, node_count=3)
    activated_keys = {}

    def add_key_after_another_rotation(token_keys):
        with contextlib.suppress(SplitRankError):
            key_rotation.update_key_files(tmp_path, key_rotation.add_key)
            activated_keys.update(key_rotation.update_key_files(tmp_path, key_rotation.activate_key)[0].keys)
        return key_rotation.add_key(token_keys)

    token_keys, _ = key_rotation.update_key_files(tmp_path, add_key_after_another_rotation)
    assert activated_keys.items() <= token_keys.keys.items()
    assert key_rotation.update_key_files(tmp_path, key_rotation.activate_key)[0].keys == token_keys.keys


@pytest.mark.parametrize(
    "key_fragment", ["restoring/plan", "catalog/head", "shards/0000/head", "versions/latest"]
)
async def test_another_node_finishes_a_suspended_recovery_in_one_epoch(harness, key_fragment, monkeypatch):
    monkeypatch.setattr("splitrank.store.leases.LEASE_TIMEOUT_SECONDS", 0)
    positions = []

    async def finish_and_serve():
        await finish_recovery(harness.operator)
        harness.start_aggregator()
        positions.append(await harness.submit(create_upload(await harness.operator.get_latest_version())))

    await require_recovery(harness.stores.control)
    operator = suspend_once(harness, lambda _, keywords: is_writing(keywords, key_fragment), finish_and_serve)
    with contextlib.suppress(FencedError):
        await finish_recovery(operator)
    await harness.assert_counted_once(positions)
    assert (await harness.operator.publish()).epoch == positions[0].epoch
    manifests = await read_manifests(harness.stores.control, 1, 100)
    assert {manifest.epoch for manifest in manifests} == {0, positions[0].epoch}
