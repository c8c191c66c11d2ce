"""One seeded bit flips in the database of a running member."""

import asyncio
import contextlib
import os
import shutil
import struct
from random import Random
from unittest.mock import AsyncMock

import pytest

from fixtures.etcd import EtcdCluster, write_value
from fixtures.processes import suspend_process
from fixtures.waiting import wait_until
from splitrank.cluster.etcd.supervision import MemberSupervisor
from splitrank.membership.connections import open_stores
from splitrank.store.etcd_client import DivergedCopyError
from splitrank.store.interface import StoreUnavailableError
from splitrank.store.quota import UPLOAD_QUOTA_SHARE

pytestmark = pytest.mark.slow

KEY, VALUE = "target", b"the value of the target"
STORED_KEY = f"splitrank/{KEY}".encode()


async def flip_bit(cluster, index, field, rng):
    """A record is the key, three one-byte integers with their tags, and the value."""
    path = cluster.get_store_directory(index) / "group-0/member/snap/db"
    await write_value(cluster, "zz", b"evicts the read buffer")
    await wait_until(lambda: b"evicts the read buffer" in path.read_bytes())
    (process,) = cluster.list_processes(index)
    suspend_process(process)
    content = path.read_bytes()
    start = content.index(STORED_KEY)
    record = content[start : content.index(VALUE, start) + len(VALUE)]
    offsets = {
        "key": rng.randrange(len(STORED_KEY)),
        "revision": len(STORED_KEY) + 3,
        "version": len(STORED_KEY) + 5,
        "value": -rng.randrange(1, len(VALUE)),
    }
    flipped = bytearray(record)
    flipped[offsets[field]] ^= 1 << rng.randrange(7)
    with path.open("r+b") as file:
        file.write(content.replace(record, flipped))
    process.resume()


@pytest.mark.parametrize("is_leader", [True, False])
@pytest.mark.parametrize("field", ["key", "value", "revision"])
async def test_flipped_bit_changes_no_answer_and_its_member_is_rebuilt(tmp_path, field, is_leader):
    async with EtcdCluster(tmp_path) as cluster:
        index = (await cluster.find_leader() + (not is_leader)) % 3
        old_members = set((await cluster.wait_for_report(index)).members)
        async with await open_stores(cluster.configs[index]) as stores:
            assert await stores.control.commit(expected={}, puts={KEY: VALUE})
            await flip_bit(cluster, index, field, Random(f"{field} {is_leader}"))
            with contextlib.suppress(StoreUnavailableError):  # Its outcome may be unknown, but not refused.
                assert await stores.control.commit(expected={KEY: VALUE, "a": None}, puts={"a": b"applied"})
        for config in cluster.configs:
            async with await open_stores(config) as stores:  # Each prefers its own member.
                assert await stores.control.get_range("a", "z", 9) == [("a", b"applied"), (KEY, VALUE)]

        async def list_new_voters():
            members = set((await cluster.wait_for_report(index)).members) - old_members
            return [member.name for member in members if member.is_voter]

        assert await wait_until(list_new_voters) == [cluster.configs[index].name]


@pytest.mark.parametrize("field", ["value", "revision", "version"])
async def test_rebuild_does_not_copy_a_corrupt_leader(tmp_path, monkeypatch, field):
    async def check_after_decision(supervisor):
        """The leader's first check, 10 s after its start, would repair it before a slow follower returns."""
        await has_decision.wait()
        return await check_integrity(supervisor)

    async def is_follower_removed():
        return len((await cluster.wait_for_report(leader)).members) == 2

    has_decision, check_integrity = asyncio.Event(), MemberSupervisor._check_integrity
    monkeypatch.setattr(MemberSupervisor, "_check_integrity", check_after_decision)
    async with EtcdCluster(tmp_path, settings={"store": {"absent_member_timeout_seconds": 2}}) as cluster:
        await write_value(cluster, KEY, VALUE)
        leader = await cluster.find_leader()
        await flip_bit(cluster, leader, field, Random(0))
        await cluster.kill(follower := (leader + 1) % 3)
        await wait_until(is_follower_removed)
        cluster.start(follower)

        async def get_decision():
            report = (await cluster.fetch_reports())[follower]
            return report and (report.is_running or "differ" in report.state) and report.state

        assert ("differ" in await wait_until(get_decision)) == (field != "version")  # No client reads it.
        has_decision.set()
        await cluster.wait_until_healthy()
        assert await cluster.stores.control.get_value(KEY) == VALUE


async def wait_for_verified_copies(cluster):
    async def are_verified():
        return all(report.is_copy_verified for report in await cluster.fetch_reports() if report)

    await wait_until(are_verified)


async def test_copies_are_verified_while_a_removed_node_is_absent(tmp_path):
    async with EtcdCluster(tmp_path, settings={"store": {"integrity_check_interval_seconds": 2}}) as cluster:
        await cluster.kill(2)
        await cluster.stop(0)  # It first has the other node removed.
        path = cluster.get_store_directory(0) / "group-0/member/snap/db"
        shutil.copy(path, path.with_name("copy")).replace(path)  # As etcd defragments.
        cluster.start(0)
        await cluster.wait_until_healthy()
        await wait_for_verified_copies(cluster)


def replace_in_database(cluster, index, old, new):
    path = cluster.get_store_directory(index) / "group-0/member/snap/db"
    path.write_bytes(path.read_bytes().replace(old, new))


def drop_records(cluster, index):
    """Lower the element count of each leaf page, so that it ends before VALUE."""
    path = cluster.get_store_directory(index) / "group-0/member/snap/db"
    content, page_size = bytearray(path.read_bytes()), os.sysconf("SC_PAGE_SIZE")
    for start in range(0, len(content), page_size):
        page_index, flags, count = struct.unpack_from("<QHH", content, start)
        for element_index in range(count if (page_index, flags) == (start // page_size, 2) else 0):
            element = start + 16 * (element_index + 1)
            _, offset, key_size, value_size = struct.unpack_from("<IIII", content, element)
            if VALUE in content[element + offset : element + offset + key_size + value_size]:
                struct.pack_into("<H", content, start + 10, element_index)
    path.write_bytes(content)


@pytest.mark.parametrize("is_record_dropped", [True, False])
async def test_two_copies_of_one_corrupt_database_are_rebuilt_from_the_intact_one(
    tmp_path, is_record_dropped
):
    """A voter that is far behind gets the leader's database."""
    async with EtcdCluster(tmp_path) as cluster:
        old_members = set((await cluster.wait_for_report(0)).members)
        await write_value(cluster, KEY, VALUE)
        for index in range(20):
            await write_value(cluster, f"later/{index}", bytes(1000))
        await wait_for_verified_copies(cluster)
        await cluster.stop(0, 1, 2)
        path = cluster.get_store_directory(1) / "group-0/member/snap/db"
        shutil.copy(path, path.with_name("copy")).replace(path)  # As etcd installs a snapshot.
        for index in (0, 1):
            if is_record_dropped:
                drop_records(cluster, index)
            else:
                replace_in_database(cluster, index, VALUE, VALUE.upper())
        cluster.start(0, 1, 2)

        async def are_rebuilt():
            members = set((await cluster.wait_for_report(2)).members) - old_members
            return {member.name for member in members if member.is_voter} >= {"node-1", "node-2"}

        await cluster.wait_until_healthy()
        await wait_until(are_rebuilt)
        await cluster.wait_until_healthy()
        assert await cluster.stores.control.get_value(KEY) == VALUE


async def test_rebuild_does_not_copy_a_tree_whose_searches_miss_a_record(tmp_path):
    """The hash of such a database equals that of an intact one."""

    async def is_follower_removed():
        return len((await cluster.wait_for_report(leader)).members) == 2

    async with EtcdCluster(tmp_path, settings={"store": {"absent_member_timeout_seconds": 2}}) as cluster:
        for index in range(40):
            await write_value(cluster, f"record/{index}", bytes(500))
        leader = await cluster.find_leader()
        member_id = next(
            each.member_id
            for each in (await cluster.wait_for_report(leader)).members
            if each.name == cluster.configs[leader].name
        )
        await asyncio.sleep(12)  # Past the check that follows a start.
        await cluster.kill(follower := (leader + 1) % 3)
        await wait_until(is_follower_removed)
        (process,) = cluster.list_processes(leader)
        suspend_process(process)
        with (cluster.get_store_directory(leader) / "group-0/member/snap/db").open("r+b") as file:
            content, page_size = bytearray(file.read()), os.sysconf("SC_PAGE_SIZE")
            for start in range(0, len(content), page_size):
                if struct.unpack_from("<QH", content, start) == (start // page_size, 1):  # A branch page.
                    element = start + 16 * 3
                    content[element + struct.unpack_from("<I", content, element)[0] + 6] ^= 0x40
            file.seek(0)
            file.write(content)
        process.resume()
        cluster.start(follower)

        async def is_leader_rebuilt():
            report = await cluster.wait_for_report(leader)
            return report.has_leader and all(each.member_id != member_id for each in report.members)

        await wait_until(is_leader_rebuilt)
        await cluster.wait_until_healthy()
        assert len(await cluster.stores.control.get_range("record/", "record0", 99)) == 40


@pytest.mark.parametrize(("voter_count", "is_compacted"), [(3, True), (2, False), (2, True)])
async def test_copy_with_an_additional_record_is_outvoted(tmp_path, monkeypatch, voter_count, is_compacted):
    """A flipped bit in the key of a deletion brings the record back, with a valid checksum."""

    async def list_new_voters():
        members = set((await cluster.wait_for_report(0)).members) - old_members
        return [member.name for member in members if member.is_voter]

    async with EtcdCluster(tmp_path) as cluster:
        old_members = set((await cluster.wait_for_report(0)).members)
        await wait_for_verified_copies(cluster)
        await write_value(cluster, KEY, VALUE)
        await cluster.stores.control.commit(expected={}, puts={}, deleted_ranges=[(KEY, KEY + "\0")])
        if voter_count == 2:
            await cluster.kill(1)
            await cluster.stop(0)  # It first has the other node removed.
            await cluster.stop(2)
        else:
            await cluster.stop(0, 1, 2)
        deletion = b"t\n" + bytes([len(STORED_KEY)]) + STORED_KEY
        replace_in_database(cluster, 2, deletion, deletion[:-1] + b"u")
        cluster.start(*[0, 2, 1][:voter_count])
        await cluster.wait_until_healthy()
        if is_compacted:  # This races with the first integrity check.
            await write_value(cluster, "later")
            store = cluster.stores.control
            if voter_count == 3:  # A nearly full store compacts regardless, and a majority needs no history.
                monkeypatch.setattr(store, "get_usage_fraction", AsyncMock(return_value=UPLOAD_QUOTA_SHARE))
                await store.reclaim_space()
            else:  # The history breaks the tie, so the compaction is refused until then.
                with contextlib.suppress(DivergedCopyError):
                    await store.reclaim_space()
        assert await wait_until(list_new_voters) == ["node-3"]
        assert await cluster.stores.control.get_value(KEY) is None
