"""The search of a real member's files finds what a worker has saved, in the log and in the database alone."""

import shutil

import pytest
from msgspec.structs import replace

from fixtures.cluster import run_cluster
from fixtures.waiting import wait_until
from splitrank.catalog.head import read_head
from splitrank.cluster.etcd import stored_revisions
from splitrank.cluster.etcd.stored_revisions import read_stored_revisions
from splitrank.gateway.startup_snapshot import decode_snapshot, get_disk_path
from splitrank.membership.placement import get_group_directory


@pytest.mark.slow
async def test_log_and_database_each_show_the_latest_revisions(tmp_path, monkeypatch):
    monkeypatch.setattr(stored_revisions, "_BLOCK_BYTES", 1000)  # Records then cross the blocks.
    async with run_cluster(tmp_path / "cluster", node_count=3) as (cluster, operator):
        await operator.set_campaign("sale", item_ids=["item-1"])
        await operator.set_controls(is_training_enabled=False)
        await operator.revoke_devices(["phone", "tablet"])
        await operator.set_recalls(["item-0"], is_recalled=True)
        withdrawal_revision = (await read_head(operator.stores.control)).withdrawal_revision
        member_directory, path = get_group_directory(cluster.config, 0), get_disk_path(cluster.config)
        for name in ("log", "database"):
            (tmp_path / name / "member" / "snap").mkdir(parents=True)
        (tmp_path / "log" / "member" / "wal").symlink_to(member_directory / "member" / "wal")
        (tmp_path / "log" / "member" / "snap" / "db").touch()

        def has_equal_revisions():
            shutil.copy(
                member_directory / "member" / "snap" / "db", tmp_path / "database" / "member" / "snap"
            )
            saved = decode_snapshot(path.read_bytes()).revisions if path.exists() else None
            return (
                saved
                and saved.withdrawal == withdrawal_revision
                and replace(saved, withdrawal=0) == read_stored_revisions(tmp_path / "database")
            )

        await wait_until(has_equal_revisions)
        saved = decode_snapshot(path.read_bytes()).revisions
        monkeypatch.undo()
        logged = read_stored_revisions(tmp_path / "log")
    assert saved.settings and saved.switches > 1 and len(saved.revocations) == 2
    assert logged.catalog >= saved.catalog  # Maintenance may have added a revision.
    assert replace(logged, catalog=0) == replace(saved, catalog=0, withdrawal=0)
