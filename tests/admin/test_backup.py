"""Backup and restore through the command line, between real clusters."""

import asyncio
import json
import os
import shutil
import sqlite3
import sys
import time

import aiohttp
import pytest

from fixtures.aggregation import erase_stores
from fixtures.clocks import override_clock
from fixtures.cluster import create_items
from fixtures.kernels import fetch_outcome, get_outcome
from fixtures.waiting import wait_until
from splitrank.access.change_log import read_entries
from splitrank.admin.backup import create_backup, restore_backup
from splitrank.admin.epochs import finish_recovery
from splitrank.admin.operator import open_operator
from splitrank.aggregation.client import UploadClient
from splitrank.cluster.launcher import LocalCluster
from splitrank.device import BackgroundRunner, Device, MemoryStorage
from splitrank.errors import SplitRankError
from splitrank.gateway.variants import SettingsFollower
from splitrank.membership.heartbeats import MembershipFollower
from splitrank.protocol.messages import Outcome, OutcomeStatus, UploadKind, UploadRequest
from splitrank.protocol.receipts import LogPosition, verify_receipt
from splitrank.protocol.refusals import RefusalError
from splitrank.simulation.shop.synthetic import SyntheticCatalog
from splitrank.simulation.workload import CatalogConfig
from splitrank.store.fencing import require_recovery
from splitrank.store.interface import MAX_COMMIT_BYTES, get_prefix_range
from splitrank.versions.audit import audit_version
from splitrank.versions.follower import VersionFollower

ITEMS = SyntheticCatalog(CatalogConfig(item_count=500, category_count=10), 1).create_items()


def ignore_progress(stage, fraction):
    pass


async def run_store_command(cluster, *arguments):
    process = await asyncio.create_subprocess_exec(
        *(sys.executable, "-c", "from splitrank.cli.main import main; main()", "store", *map(str, arguments)),
        *("--config", cluster.nodes[0].config_path, "--json"),
        stdout=asyncio.subprocess.PIPE,
    )
    output, _ = await process.communicate()
    return process.returncode, json.loads(output)


async def send_uploads(cluster, base_version):
    """Return the positions of one acknowledged upload in each shard."""
    client = UploadClient(cluster.config, MembershipFollower(cluster.config, store=None))  # Never polled.
    receipt_key = cluster.secret_files.receipt_key.read_bytes()

    async def send_upload(shard):
        device_id = shard.to_bytes(4, "little") + os.urandom(12)
        request = UploadRequest(b"", os.urandom(16), base_version, UploadKind.DELTA, b"\x01")

        async def submit_once():
            try:
                return await client.submit_upload(device_id, request)
            except RefusalError:
                return None

        return verify_receipt(receipt_key, device_id, await wait_until(submit_once))

    positions = await asyncio.gather(*map(send_upload, range(4)))
    await client.close()
    return positions


@pytest.mark.slow
async def test_restore_after_losing_every_disk_starts_a_new_epoch(tmp_path):
    backup_path = tmp_path / "monday.backup"
    settings = {"store": {"log_group_count": 1}}
    async with LocalCluster.create(tmp_path, node_count=3, settings=settings) as cluster:
        async with open_operator(cluster.config) as operator:
            await operator.import_catalog(ITEMS)
            folded = await send_uploads(cluster, 1)
            await operator.publish()
            unfolded = await send_uploads(cluster, 2)
            exit_code, summary = await run_store_command(cluster, "backup", backup_path)
            assert (exit_code, summary["version"]) == (0, 2)
            after_backup = await send_uploads(cluster, 2)
            await operator.publish()
            last_revision = (await operator.apply_catalog_changes([], [ITEMS[0].item_id])).revision
        for node in cluster.nodes:
            await node.kill()
            shutil.rmtree(node.config.data_directory)
        exit_code, statuses = await run_store_command(cluster, "status")
        assert (exit_code, [status["state"] for status in statuses]) == (1, ["unreachable"] * 6)

        await cluster.start()
        exit_code, version = await run_store_command(cluster, "restore", backup_path)
        epoch = version["version"]
        assert exit_code == 0 and 3 < epoch <= time.time()
        await cluster.wait_until_ready()
        after_restore = await send_uploads(cluster, epoch)
        async with open_operator(cluster.config) as operator:
            await operator.publish()
            versions = VersionFollower(operator.stores)
            await versions.refresh()
            for positions, expected in [
                (folded, Outcome(OutcomeStatus.COUNTED, 2)),
                (unfolded, Outcome(OutcomeStatus.COUNTED, epoch)),
                (after_backup, Outcome(OutcomeStatus.LOST, 0)),
                (after_restore, Outcome(OutcomeStatus.COUNTED, epoch + 1)),
            ]:
                assert [await fetch_outcome(versions, position) for position in positions] == [expected] * 4
            assert (await audit_version(operator.stores, epoch + 1)).is_match
            catalog = await operator.catalog.get_summary()
            assert catalog.item_count == len(ITEMS)
            assert catalog.revision > last_revision


async def test_records_that_exactly_fill_a_commit_are_restored(tmp_path):
    backup_path = tmp_path / "large.backup"
    entries = [(f"a/{index}", os.urandom(MAX_COMMIT_BYTES // 4)) for index in range(9)]
    async with open_operator(LocalCluster.create(tmp_path / "old").config) as operator:
        await operator.import_catalog(ITEMS)
        for key, value in entries:
            await operator.stores.control.commit(expected={}, puts={key: value})
        await create_backup(operator, backup_path, ignore_progress)
    async with open_operator(LocalCluster.create(tmp_path / "new").config) as operator:
        await restore_backup(operator, backup_path, ignore_progress)
        assert await operator.stores.control.get_range("a/", "a0", 10) == entries


async def test_backup_above_the_quota_is_refused_before_any_write(tmp_path):
    async with open_operator(LocalCluster.create(tmp_path / "cluster").config) as operator:
        await operator.import_catalog(ITEMS)
        summary = await create_backup(operator, tmp_path / "backup", ignore_progress)
        await erase_stores(operator.stores)
        operator.stores.control.quota_bytes = summary.byte_count // 2
        with pytest.raises(SplitRankError, match=r"store\.quota_bytes"):
            await restore_backup(operator, tmp_path / "backup", ignore_progress)
        assert await operator.stores.control.get_range("", "~", 1) == []


async def test_bad_backup_changes_nothing(tmp_path):
    backup_path = tmp_path / "good.backup"
    async with open_operator(LocalCluster.create(tmp_path / "old").config) as operator:
        await operator.import_catalog(ITEMS)
        await create_backup(operator, backup_path, ignore_progress)
        with pytest.raises(SplitRankError, match="exists"):
            await create_backup(operator, backup_path, ignore_progress)
        with pytest.raises(SplitRankError, match="already has versions"):
            await restore_backup(operator, backup_path, ignore_progress)
    content = backup_path.read_bytes()
    (tmp_path / "truncated").write_bytes(content[: len(content) // 2])
    (tmp_path / "text").write_text("not a backup\n" * 100)
    for name, statement in [
        ("incomplete", "DELETE FROM records"),
        ("corrupt", "UPDATE records SET record = x'00'"),
    ]:
        connection = sqlite3.connect(shutil.copy(backup_path, tmp_path / name), isolation_level=None)
        connection.execute(f"{statement} WHERE key = 'catalog/head'")
        connection.close()
    async with open_operator(LocalCluster.create(tmp_path / "new").config) as operator:
        for name, message in [
            ("absent", "unable to open"),
            ("text", "not a database"),
            ("truncated", "malformed"),
            ("incomplete", "records; use another backup"),
            ("corrupt", "checksum"),
        ]:
            with pytest.raises(SplitRankError, match=message):
                await restore_backup(operator, tmp_path / name, ignore_progress)
            assert await operator.stores.control.get_range("", "~", 1) == []
        assert (await restore_backup(operator, backup_path, ignore_progress)).parent_version == 1


@pytest.mark.slow
async def test_backup_after_the_highest_floor_of_release_0_4_can_be_restored_and_devices_sync(tmp_path):
    backup_path, version = tmp_path / "first.backup", 2**31 + 10_000_000
    async with open_operator(LocalCluster.create(tmp_path / "old").config) as operator:
        await operator.import_catalog(ITEMS)
        await create_backup(operator, backup_path, ignore_progress)
    for name, trial_epoch in (("second", version), ("third", 0), ("fourth", 0)):
        async with open_operator(LocalCluster.create(tmp_path / name).config) as operator:
            await restore_backup(operator, backup_path, ignore_progress, trial_epoch=trial_epoch)
            backup_path = tmp_path / f"{name}.backup"
            lost_version = (await operator.publish()).model.version
            assert lost_version > version
            version = (await create_backup(operator, backup_path, ignore_progress)).version
    async with LocalCluster.create(tmp_path / "new") as cluster, open_operator(cluster.config) as operator:
        version = (await restore_backup(operator, backup_path, ignore_progress)).model.version
        assert version > lost_version
        await cluster.wait_until_ready()
        device = Device(gateways=cluster.gateways, token=operator.issue_token("a"), storage=MemoryStorage())
        with BackgroundRunner(device):
            device.start_session()
            await wait_until(lambda: device.model_version == version)
        async with aiohttp.request("GET", f"{cluster.gateway_urls[0]}/v1/models/{version}") as response:
            assert response.status == 200


@pytest.mark.parametrize("lost_prefix", ["catalog/chunks/", "catalog/head"])
async def test_backup_that_cannot_be_restored_is_not_written(tmp_path, lost_prefix):
    async with open_operator(LocalCluster.create(tmp_path / "cluster").config) as operator:
        await operator.import_catalog(ITEMS)
        await operator.stores.control.commit(
            expected={}, puts={}, deleted_ranges=[get_prefix_range(lost_prefix)]
        )
        with pytest.raises(SplitRankError, match="trial restore failed"):
            await create_backup(operator, tmp_path / "backup", ignore_progress)
    assert [path.name for path in tmp_path.iterdir()] == ["cluster"]


async def test_backup_after_a_recovery_restores_above_every_later_version(tmp_path):
    async with open_operator(LocalCluster.create(tmp_path / "old").config) as operator:
        await operator.import_catalog(ITEMS)
        await require_recovery(operator.stores.control)
        await finish_recovery(operator)
        await create_backup(operator, tmp_path / "backup", ignore_progress)
        lost_version = (await operator.publish()).model.version
    async with open_operator(LocalCluster.create(tmp_path / "new").config) as operator:
        manifest = await restore_backup(operator, tmp_path / "backup", ignore_progress)
        await (versions := VersionFollower(operator.stores)).refresh()
        assert get_outcome(versions, LogPosition(0, 0, 1, 1)).status == OutcomeStatus.LOST
    assert manifest.model.version > lost_version > 100_000


async def test_restore_keeps_everything_that_the_empty_store_acknowledged(tmp_path, monkeypatch):
    async with open_operator(LocalCluster.create(tmp_path / "lost").config) as operator:
        await operator.import_catalog(create_items())
        await operator.set_controls(is_training_enabled=False, is_reranking_enabled=False)
        for name in ("old", "both"):
            await operator.feed.set_arm(name, "arm", fraction=0.1)
            await operator.set_campaign(name, item_ids=["item-1"])
        await create_backup(operator, tmp_path / "backup", ignore_progress)
        await operator.set_campaign("abandoned", item_ids=["item-1"])
        await create_backup(operator, tmp_path / "other", ignore_progress)
    async with open_operator(LocalCluster.create(tmp_path / "new").config) as operator:
        for name in ("both", "new"):
            await operator.feed.set_arm(name, "arm", fraction=0.2)
            await operator.set_campaign(name, item_ids=["item-2"])
        await operator.revoke_devices(["stolen"])
        for change in (
            operator.set_controls(is_reranking_enabled=True),
            operator.set_recalls(["a"], is_recalled=True),
            operator.apply_catalog_changes([], ["a"]),
        ):
            with pytest.raises(SplitRankError, match="import"):
                await change
        with monkeypatch.context() as patch, pytest.raises(ZeroDivisionError):
            patch.setattr("splitrank.admin.backup.start_epoch", lambda *_: 1 / 0)
            await restore_backup(operator, tmp_path / "other", ignore_progress)
        await restore_backup(operator, tmp_path / "backup", ignore_progress)
        settings, controls = await operator.feed.read_settings(), (await operator.get_status()).controls
        actions = [entry.action for entry in await read_entries(operator.stores.control, 100)]
    assert (controls.is_training_enabled, controls.is_reranking_enabled) == (False, False)
    assert {
        name: (settings.experiments[name].arms[1].fraction, *each.item_ids)
        for name, each in settings.campaigns.items()
    } == {"old": (0.1, "item-1"), "both": (0.2, "item-2"), "new": (0.2, "item-2")}
    assert actions.count("catalog import") == actions.count("device revoke") == 1


async def test_restore_is_refused_until_its_experiments_fit_beside_the_empty_stores(tmp_path):
    async with open_operator(LocalCluster.create(tmp_path / "lost").config) as operator:
        await operator.import_catalog(create_items())
        for name in "abcd":
            await operator.feed.set_arm(name, "arm", fraction=0.1)
        await create_backup(operator, tmp_path / "backup", ignore_progress)
    async with open_operator(LocalCluster.create(tmp_path / "new").config) as operator:
        await operator.feed.set_arm("e", "arm", fraction=0.1)
        with pytest.raises(SplitRankError, match="stop one first"):
            await restore_backup(operator, tmp_path / "backup", ignore_progress)
        await operator.feed.stop_experiment("e")
        await restore_backup(operator, tmp_path / "backup", ignore_progress)


async def test_surviving_gateway_keeps_its_settings_and_switches_until_the_restore(tmp_path):
    async with open_operator(LocalCluster.create(tmp_path / "cluster").config) as operator:
        await operator.import_catalog(create_items())
        await create_backup(operator, tmp_path / "backup", ignore_progress)
        with override_clock(get_unix_time=lambda: time.time() + 86400):
            await operator.set_controls(is_reranking_enabled=False)
        await operator.set_campaign("campaign", item_ids=["item-1"])
        follower = SettingsFollower(operator.stores.control)
        membership = MembershipFollower(operator.config, operator.stores.control)

        async def read_served_state():
            await follower.refresh()
            await membership.poll_store()
            return follower.get_settings(0).settings, membership.controls.is_reranking_enabled

        lost_settings, _ = await read_served_state()
        lost_revision = membership.controls_revision
        await erase_stores(operator.stores)
        assert await read_served_state() == (lost_settings, False)
        await restore_backup(operator, tmp_path / "backup", ignore_progress)
        settings, is_reranking_enabled = await read_served_state()
        restored_revision = membership.controls_revision
        await operator.set_controls(is_reranking_enabled=False)
        await membership.poll_store()
    assert is_reranking_enabled and not settings.campaigns and settings.revision > lost_settings.revision
    assert membership.controls_revision > restored_revision > lost_revision


@pytest.mark.parametrize("sees_empty_store", [False, True])
async def test_surviving_gateway_applies_changes_on_top_of_its_settings(tmp_path, sees_empty_store):
    async with open_operator(LocalCluster.create(tmp_path / "cluster").config) as operator:
        follower = SettingsFollower(operator.stores.control)

        async def read_served_settings():
            await follower.refresh()
            return follower.get_settings(0).settings

        await operator.set_campaign("deleted", item_ids=["item-1"])
        await follower.refresh()
        await operator.feed.delete_campaign("deleted")
        assert not (await read_served_settings()).campaigns
        await operator.import_catalog(create_items())
        await operator.set_campaign("saved", item_ids=["item-1"])
        await create_backup(operator, tmp_path / "backup", ignore_progress)
        await operator.set_campaign("lost", item_ids=["item-2"])
        await operator.feed.set_arm("experiment", "frozen", fraction=0.5, frozen_version=1)
        lost_revision = (await read_served_settings()).revision
        await erase_stores(operator.stores)
        if sees_empty_store:
            await follower.refresh()
        for name in ("deleted", "new"):
            await operator.set_campaign(name, item_ids=["item-3"])
            await follower.refresh()
        await operator.feed.delete_campaign("deleted")
        settings = await read_served_settings()
        assert (list(settings.campaigns), list(settings.experiments)) == (
            ["lost", "new", "saved"],
            ["experiment"],
        )
        assert (
            settings.revision == lost_revision
        )  # With a lower or a higher one, some gateway refuses devices.
        await restore_backup(operator, tmp_path / "backup", ignore_progress)
        settings = await read_served_settings()
        assert (list(settings.campaigns), settings.experiments) == (["new", "saved"], {})


async def test_first_campaigns_in_an_empty_store_end_when_the_volume_returns(tmp_path):
    async with open_operator(LocalCluster.create(tmp_path / "cluster").config) as operator:
        store = operator.stores.control
        await operator.import_catalog(create_items())
        await (follower := SettingsFollower(store)).refresh()
        expected, volume = follower.get_settings(0).settings, await store.get_range("", "~", 10_000)
        await erase_stores(operator.stores)
        await operator.set_campaign("new", item_ids=["item-1"])
        await follower.refresh()
        settings = follower.get_settings(0).settings
        assert (list(settings.campaigns), settings.revision) == (["new"], expected.revision)
        await erase_stores(operator.stores)
        for key, value in volume:
            await store.commit(expected={}, puts={key: value})
        await follower.refresh()
    assert follower.get_settings(0).settings == expected


async def test_gateway_serves_the_stored_settings_once_the_store_has_a_version(tmp_path, monkeypatch):
    """Otherwise gateways that started at different times disagree, and refuse each other's devices."""
    monkeypatch.setattr("splitrank.store.follower.CONFIRMATION_INTERVAL_SECONDS", 0.1)
    async with open_operator(LocalCluster.create(tmp_path / "cluster").config) as operator:
        await operator.import_catalog(create_items())
        await operator.set_campaign("lost", item_ids=["item-1"])
        await (follower := SettingsFollower(operator.stores.control)).refresh()
        await erase_stores(operator.stores)
        for name in ("first", "second"):
            await operator.set_campaign(name, item_ids=["item-1"])
        task = asyncio.create_task(follower.run())
        try:
            await wait_until(lambda: len(follower.get_settings(0).settings.campaigns) == 3)
            await operator.import_catalog(create_items())
            expected = await operator.feed.read_settings()
            await wait_until(lambda: follower.get_settings(0).settings == expected)
        finally:
            task.cancel()
