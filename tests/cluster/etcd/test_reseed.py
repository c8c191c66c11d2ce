"""A reseed never damages the files that it starts from, which may be the group's last copy."""

import asyncio
import hashlib
import os
import shutil
from pathlib import Path

import pytest

from fixtures.etcd import EtcdCluster, write_value
from fixtures.waiting import wait_until
from splitrank.cluster.etcd import member_copies, raft_log
from splitrank.cluster.etcd.database import get_database_path, read_applied_index
from splitrank.cluster.etcd.group import EtcdGroup
from splitrank.cluster.etcd.process import MIN_FREE_BYTES, EtcdProcess
from splitrank.cluster.etcd.raft_log import RecordType
from splitrank.cluster.etcd.recovery import override_waiting_members
from splitrank.membership.connections import create_group_client
from splitrank.store.etcd import has_corrupt_record
from splitrank.store.interface import StoreUnavailableError, get_prefix_range

pytestmark = pytest.mark.slow

EXPECTED_ENTRIES = [(f"key/{index}", b"acknowledged value") for index in range(8)]


def get_directory(cluster, index):
    return cluster.get_store_directory(index) / "group-0"


def list_entry_ends(directory):
    """Return each entry of the last segment, and its end offset."""
    records = raft_log.read_records(raft_log.list_segments(directory)[-1])
    return [
        (raft_log.Entry.FromString(each.data), end) for each, end in records if each.type == RecordType.ENTRY
    ]


def find_entry(directory, key):
    return next(
        ((entry, end) for entry, end in list_entry_ends(directory) if key.encode() in entry.data), None
    )


def hash_files(directory):
    paths = [path for path in directory.rglob("*") if path.is_file()]
    return {path: hashlib.sha1(path.read_bytes()).digest() for path in paths}


@pytest.fixture
async def cluster(tmp_path):
    """Three stopped members, whose databases hold EXPECTED_ENTRIES."""

    def is_applied(directory):
        found = find_entry(directory, EXPECTED_ENTRIES[-1][0])
        return found and read_applied_index(directory) >= found[0].index

    async with EtcdCluster(tmp_path, settings={"store": {"absent_member_timeout_seconds": 3600}}) as cluster:
        for key, value in EXPECTED_ENTRIES:
            await write_value(cluster, key, value)
        await wait_until(lambda: all(is_applied(get_directory(cluster, index)) for index in range(3)))
        await cluster.kill(0, 1, 2)
        yield cluster


async def recover_from(cluster, *survivors, expected_source=None):
    """Recover, replace the other disks by empty ones, and check each member's own copy."""
    cluster.start(*survivors)
    await override_waiting_members(cluster.configs[survivors[0]])
    assert expected_source in (None, await cluster.find_leader())
    for index in {0, 1, 2} - set(survivors):
        cluster.erase_disk(index)
        cluster.start(index)
    await cluster.wait_until_healthy()
    await write_value(cluster, "later")
    assert await cluster.stores.control.get_range(*get_prefix_range("key/"), 100) == EXPECTED_ENTRIES
    group, client = EtcdGroup(cluster.configs[0], 0), create_group_client(cluster.configs[0], 0)
    await wait_until(group.does_local_copy_equal_all)
    assert not await has_corrupt_record(client.members[0])
    await group.store.close()
    await client.close()
    for index in range(3):
        await wait_until(lambda index=index: not EtcdProcess(cluster.configs[index], 0).has_retained_copy)
        assert not member_copies.list_staging_directories(get_directory(cluster, index))


def truncate_log(directory, last_key):
    os.truncate(raft_log.list_segments(directory)[-1], find_entry(directory, last_key)[1])


async def test_database_that_is_ahead_of_its_log_reaches_every_new_member(cluster):
    truncate_log(get_directory(cluster, 0), "key/2")
    await recover_from(cluster, 0)


async def test_database_that_is_ahead_of_a_longer_log_is_preferred(cluster):
    truncate_log(get_directory(cluster, 1), "key/2")
    truncate_log(get_directory(cluster, 0), "key/4")
    get_database_path(get_directory(cluster, 0)).unlink()  # etcd rebuilds it from the log.
    await recover_from(cluster, 0, 1)


async def test_log_that_an_in_place_reseed_left_with_an_index_gap_recovers(cluster):
    truncate_log(directory := get_directory(cluster, 0), "key/2")
    *_, (last_record, _) = raft_log.read_records(segment := raft_log.list_segments(directory)[-1])
    entry = raft_log.Entry(term=1 << 20, index=read_applied_index(directory) + 1)
    with segment.open("ab") as file:
        file.write(raft_log.encode_record(RecordType.ENTRY, entry, last_record.crc)[0])
    (directory / "member" / "reseeding").write_bytes(b"lossy")
    await recover_from(cluster, 0)


async def test_failed_reseeds_leave_the_files_unchanged(cluster, monkeypatch):
    process, rename = EtcdProcess(cluster.configs[0], 0), Path.rename
    expected_hashes = hash_files(process.directory)

    def raise_full_disk(*_, **__):
        raise OSError(28, "No space left on device")

    def refuse_installation(path, target):
        return (
            raise_full_disk()
            if path.name == "member" != path.parent.name != "group-0"
            else rename(path, target)
        )

    async def kill_etcd(*_, **__):
        for each in cluster.list_processes(0):
            each.kill()
        await process.wait_for_exit()
        raise StoreUnavailableError("etcd was killed")

    for target, replacement, expected_message in [
        (
            "splitrank.cluster.etcd.process.EtcdProcess.get_free_bytes",
            lambda _: MIN_FREE_BYTES,
            r"free \d+ MiB",
        ),
        ("shutil.copyfile", raise_full_disk, "No space left"),
        ("splitrank.cluster.etcd.process.require_recovery", kill_etcd, "etcd was killed"),
        ("pathlib.Path.rename", refuse_installation, "No space left"),
    ]:
        with (
            monkeypatch.context() as patch,
            pytest.raises((OSError, StoreUnavailableError), match=expected_message),
        ):
            patch.setattr(target, replacement)
            await process.reseed_group(may_lose_writes=True)
        assert hash_files(process.directory) == expected_hashes
    await recover_from(cluster, 0)


async def test_crash_between_the_renames_of_a_reseed_restores_the_original_files(cluster):
    staging_directory = member_copies.create_staging_directory(directory := get_directory(cluster, 0))
    (staging_directory / "member").mkdir()
    (directory / "member").rename(staging_directory / "original")
    await recover_from(cluster, 0)


@pytest.mark.parametrize("damage", ["record", "database"])
async def test_recovery_prefers_an_intact_copy_to_a_damaged_one_with_a_later_log(cluster, damage):
    truncate_log(get_directory(cluster, 1), "key/7")
    get_database_path(get_directory(cluster, 1)).unlink()
    content = (path := get_database_path(get_directory(cluster, 0))).read_bytes()
    path.write_bytes(
        content.replace(b"acknowledged", b"Acknowledged") if damage == "record" else b"damaged!" * 4096
    )
    await recover_from(cluster, 0, 1, expected_source=1)


async def test_source_that_is_lost_during_the_first_rebuild_leaves_the_other_survivors_copy(
    cluster, monkeypatch
):
    erased = asyncio.Event()

    async def block_after_erasure(*_):
        erased.set()
        await asyncio.Future()

    with monkeypatch.context() as patch:
        patch.setattr(EtcdGroup, "add_learner", block_after_erasure)
        cluster.start(0, 1)
        await override_waiting_members(cluster.configs[0])
        await erased.wait()
        source_index = await cluster.find_leader()
        await cluster.kill(0, 1)
    shutil.rmtree(get_directory(cluster, source_index))
    await recover_from(cluster, 1 - source_index)
