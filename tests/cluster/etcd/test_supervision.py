"""Real members under their supervisors, including each case in which etcd alone loses acknowledged writes."""

import asyncio
import contextlib
import os
import shutil

import pytest
from aetcd import rpc
from msgspec.structs import replace

from fixtures.etcd import EtcdCluster, back_up_first_version, write_value
from fixtures.processes import suspend_process
from fixtures.waiting import wait_until
from splitrank.cluster.etcd import raft_log
from splitrank.cluster.etcd.database import read_applied_index
from splitrank.cluster.etcd.decision_table import OVERRIDE_COMMAND
from splitrank.cluster.etcd.group import EtcdGroup
from splitrank.cluster.etcd.process import EtcdProcess
from splitrank.cluster.etcd.raft_log import RecordType
from splitrank.cluster.etcd.recovery import override_waiting_members
from splitrank.cluster.etcd.reports import ReportClient
from splitrank.membership.connections import open_stores
from splitrank.membership.placement import get_client_url
from splitrank.runtime.secrets import SecretFiles
from splitrank.store import etcd_client
from splitrank.store.etcd import EtcdStore
from splitrank.store.etcd_client import EtcdClient
from splitrank.store.fencing import INCARNATION_KEY, FencedError, fence_store
from splitrank.store.interface import StoreUnavailableError
from splitrank.store.records import encode_record

pytestmark = pytest.mark.slow

A, B, C = range(3)
KEEP_ABSENT_MEMBERS = {"store": {"absent_member_timeout_seconds": 3600}}
REMOVE_ABSENT_MEMBERS = {"store": {"absent_member_timeout_seconds": 2}}


@pytest.fixture(autouse=True)
def keep_suspended_members(request, monkeypatch):
    """However slow a test is, a member that it has suspended is not restarted."""
    if "hung_etcd" not in request.node.name:
        monkeypatch.setattr(EtcdProcess, "kill_when_stalled", lambda *_: asyncio.Future())


@pytest.fixture
async def cluster(tmp_path):
    async with EtcdCluster(tmp_path, settings=KEEP_ABSENT_MEMBERS) as cluster:
        yield cluster


async def assert_on_every_member(cluster, key, value=b"acknowledged"):
    await cluster.wait_until_healthy()
    await write_value(cluster, "later")
    for config in cluster.configs:
        stores = await open_stores(config)  # Each prefers its own member.
        assert await stores.control.get_value(key) == value
        await stores.close()


async def wait_for_state(cluster, index, text):
    async def has_state():
        report = (await cluster.fetch_reports())[index]
        return report and text in report.state

    await wait_until(has_state)


async def wait_for_voter_count(cluster, expected_count):
    async def has_voter_count():
        reports = filter(None, await cluster.fetch_reports())
        return all(sum(member.is_voter for member in report.members) == expected_count for report in reports)

    await wait_until(has_voter_count)


def copy_disk(cluster, index):
    """Return a function that puts the member's present disk back."""
    directory = cluster.get_store_directory(index)
    copy = directory.with_name("old-store")
    processes = cluster.list_processes(index)
    for process in processes:
        suspend_process(process)
    shutil.copytree(directory, copy, ignore=shutil.ignore_patterns("*.tmp"))
    for process in processes:
        process.resume()

    def restore_disk():
        shutil.rmtree(directory)
        copy.rename(directory)

    return restore_disk


async def suspend_member(cluster, process):
    """Write more than the sockets buffer, so that the member misses what follows."""
    suspend_process(process)
    for index in range(20):
        await write_value(cluster, f"filler/{index}", bytes(1 << 19))


def damage_disk(cluster, index):
    """Make etcd exit at every start, and leave the log readable."""
    (cluster.get_store_directory(index) / "group-0/member/snap/db").write_bytes(b"damaged!" * 4096)


def read_log_entries(directory):
    records = raft_log.read_records(raft_log.list_segments(directory)[-1])
    return [raft_log.Entry.FromString(each.data) for each, _ in records if each.type == RecordType.ENTRY]


def append_uncommitted_write(directory, key, commit_index):
    segment, last_entry = raft_log.list_segments(directory)[-1], read_log_entries(directory)[-1]
    *_, (last_record, end_offset) = raft_log.read_records(segment)
    put = rpc.PutRequest(key=b"splitrank/" + key, value=encode_record(key.decode(), b"")).SerializeToString()
    request = b"\x08\x01\x22" + bytes([len(put)]) + put  # etcd's InternalRaftRequest, with `ID` and `put`.
    entry = raft_log.Entry(term=last_entry.term, index=last_entry.index + 1, data=request)
    entry_frame, checksum = raft_log.encode_record(RecordType.ENTRY, entry, last_record.crc)
    state = raft_log.HardState(term=last_entry.term, commit=commit_index)
    with segment.open("r+b") as file:
        file.truncate(file.seek(end_offset))
        file.write(entry_frame + raft_log.encode_record(RecordType.STATE, state, checksum)[0])


def prepare_disk_loss(cluster, index, disk):
    return copy_disk(cluster, index) if disk == "old" else lambda: cluster.erase_disk(index)


async def get_member_id(cluster, index):
    report = await cluster.wait_for_report(index)
    return next(member.member_id for member in report.members if member.name == cluster.configs[index].name)


async def test_member_with_intact_disk_rejoins_without_a_rebuild(cluster):
    leader = await cluster.find_leader()
    member_id = await get_member_id(cluster, leader)
    await cluster.kill(leader)
    await write_value(cluster, "key")
    cluster.start(leader)
    await assert_on_every_member(cluster, "key")
    assert await get_member_id(cluster, leader) == member_id


@pytest.mark.parametrize("disk", ["empty", "old"])
async def test_member_that_lost_its_disk_is_rebuilt_from_the_others(cluster, disk):
    follower = (await cluster.find_leader() + 1) % 3
    lose_disk = prepare_disk_loss(cluster, follower, disk)
    await write_value(cluster, "key")
    await cluster.kill(follower)
    lose_disk()
    cluster.start(follower)
    await assert_on_every_member(cluster, "key")


@pytest.mark.parametrize("disk", ["empty", "old"])
async def test_group_waits_for_the_only_member_that_holds_a_write(cluster, disk):
    """A and B acknowledge, A stops, and B returns without the write. With etcd alone, B and C lose it."""
    lose_disk = prepare_disk_loss(cluster, B, disk)
    await cluster.kill(C)
    await write_value(cluster, "key")
    await cluster.kill(A, B)
    lose_disk()
    cluster.start(B, C)
    for index in (B, C):
        await wait_for_state(cluster, index, "no answer from node-1")
        await wait_for_state(cluster, index, OVERRIDE_COMMAND)
        assert not cluster.list_processes(index)
    cluster.start(A)
    await assert_on_every_member(cluster, "key")


async def test_old_disk_does_not_form_a_quorum_with_a_running_member_that_is_behind(cluster):
    restore_disk = copy_disk(cluster, B)
    (paused_process,) = cluster.list_processes(C)
    await suspend_member(cluster, paused_process)
    await write_value(cluster, "key")
    await cluster.kill(A, B)
    restore_disk()
    paused_process.resume()
    cluster.start(B)
    await wait_for_state(cluster, B, "no answer from node-1")
    cluster.start(A)
    await assert_on_every_member(cluster, "key")


@pytest.mark.parametrize("holder", [A, C])
async def test_all_members_start_together_and_one_has_an_old_disk(cluster, holder):
    restore_disk = copy_disk(cluster, B)
    await cluster.kill(A + C - holder)
    await write_value(cluster, "key")
    await cluster.kill(holder, B)
    restore_disk()
    cluster.start(A, B, C)
    await assert_on_every_member(cluster, "key")


async def stop_with_one_old_disk_among_three_holders(cluster):
    restore_disk = copy_disk(cluster, 0)
    await cluster.kill(3, 4)
    await write_value(cluster, "key")
    await cluster.kill(0, 1, 2)
    restore_disk()


async def test_five_members_survive_two_lost_disks_while_all_are_stopped(tmp_path):
    async with EtcdCluster(tmp_path, node_count=5, settings=KEEP_ABSENT_MEMBERS) as cluster:
        await stop_with_one_old_disk_among_three_holders(cluster)
        cluster.erase_disk(1)
        cluster.start(*range(5))
        await assert_on_every_member(cluster, "key")


async def test_four_of_five_wait_for_a_silent_holder_because_the_others_may_have_old_disks(tmp_path):
    async with EtcdCluster(tmp_path, node_count=5, settings=KEEP_ABSENT_MEMBERS) as cluster:
        restore_disk = copy_disk(cluster, 2)
        await stop_with_one_old_disk_among_three_holders(cluster)
        restore_disk()
        store_settings = replace(cluster.configs[0].store, **REMOVE_ABSENT_MEMBERS["store"])
        cluster.configs = [replace(config, store=store_settings) for config in cluster.configs]
        cluster.start(0, 2, 3, 4)
        for _ in range(2):  # Each attempt outlasts absent_member_timeout_seconds.
            with pytest.raises(StoreUnavailableError):
                await cluster.stores.control.get_value("key")
        cluster.start(1)
        await assert_on_every_member(cluster, "key")


async def test_hung_etcd_is_reported_and_restarted_from_its_disk(cluster):
    await write_value(cluster, "key")
    member_id = await get_member_id(cluster, B)
    (process,) = cluster.list_processes(B)
    suspend_process(process)
    await wait_for_state(cluster, B, "etcd does not answer")
    await assert_on_every_member(cluster, "key")
    assert not process.is_running()
    assert await get_member_id(cluster, B) == member_id


async def test_read_is_not_stale_although_etcd_skips_its_quorum_check(cluster, monkeypatch):
    """A serializable read has the effect of etcd issue 20418, whose own trigger is too rare for a test."""
    monkeypatch.setattr(etcd_client, "has_read_defect", lambda _: True, raising=False)
    config = cluster.configs[C]
    client = EtcdClient([get_client_url(config.address, 0)], SecretFiles(config.secrets_directory))
    read_range = client.members[0].kv.Range

    def read_local_copy(request, metadata):
        request.serializable = True
        return read_range(request)

    client.members[0].kv.Range = read_local_copy
    async with EtcdStore(client) as store:
        assert await store.get_value("key") is None
        (process,) = cluster.list_processes(C)
        await suspend_member(cluster, process)
        await write_value(cluster, "key")
        await cluster.kill(A, B)
        process.resume()
        with pytest.raises(StoreUnavailableError):
            await store.get_value("key")


@pytest.mark.parametrize("is_disk_replaced", [False, True])
async def test_etcd_that_dies_under_its_supervisor_resumes_only_on_the_same_disk(cluster, is_disk_replaced):
    restore_disk = copy_disk(cluster, B)
    await cluster.kill(C)
    await write_value(cluster, "key")
    cluster.list_processes(B)[0].kill()
    if is_disk_replaced:
        restore_disk()
        await wait_for_state(cluster, B, "no answer from node-3")
    else:
        await write_value(cluster, "other")
    cluster.start(C)
    await assert_on_every_member(cluster, "key")


async def test_survivors_of_a_lost_machine_restart_without_it_and_accept_its_replacement(tmp_path):
    async with EtcdCluster(tmp_path, settings=REMOVE_ABSENT_MEMBERS) as cluster:
        await cluster.kill(C)
        cluster.erase_disk(C)
        await wait_for_voter_count(cluster, 2)
        await write_value(cluster, "key")
        await cluster.kill(A, B)
        cluster.start(A, B)
        await write_value(cluster, "other")
        cluster.start(C)
        await assert_on_every_member(cluster, "key")


async def test_last_copy_reseeds_the_group_with_writes_past_its_commit_index(tmp_path):
    async with EtcdCluster(tmp_path, settings=REMOVE_ABSENT_MEMBERS) as cluster:
        await cluster.kill(C)
        await wait_for_voter_count(cluster, 2)
        leader = await cluster.find_leader()
        await write_value(cluster, "key")
        await cluster.kill(A, B)
        cluster.erase_disk(leader)
        cluster.start(A, B, C)
        await assert_on_every_member(cluster, "key")


async def test_damaged_one_of_two_voters_is_rebuilt_without_the_override(tmp_path):
    async with EtcdCluster(tmp_path, settings=REMOVE_ABSENT_MEMBERS) as cluster:
        await cluster.kill(C)
        await wait_for_voter_count(cluster, 2)
        follower = A + B - await cluster.find_leader()
        await write_value(cluster, "key")
        await cluster.kill(follower)
        damage_disk(cluster, follower)
        cluster.start(follower)
        await write_value(cluster, "other")
        cluster.start(C)
        await assert_on_every_member(cluster, "key")


async def test_one_empty_and_one_damaged_disk_of_three_need_the_override(cluster):
    leader = await cluster.find_leader()
    damaged, erased = (leader + 1) % 3, (leader + 2) % 3
    await write_value(cluster, "key")
    await cluster.kill(damaged, erased)
    damage_disk(cluster, damaged)
    cluster.erase_disk(erased)
    cluster.start(damaged, erased)
    await wait_for_state(cluster, erased, f"{cluster.configs[damaged].name} cannot start")
    await override_waiting_members(cluster.configs[leader])
    await assert_on_every_member(cluster, "key")


async def test_interrupted_rebuild_does_not_let_an_old_disk_reseed_the_group(tmp_path, monkeypatch):
    """A's old disk lists only A and B. B erased its own disk to rejoin, and C alone holds the write."""
    async with EtcdCluster(tmp_path, settings=REMOVE_ABSENT_MEMBERS) as cluster:
        await cluster.kill(C)
        await wait_for_voter_count(cluster, 2)
        restore_disk = copy_disk(cluster, A)
        cluster.start(C)
        await cluster.wait_until_healthy()
        await cluster.kill(B)
        await wait_for_voter_count(cluster, 2)
        await write_value(cluster, "key")
        erased = asyncio.Event()

        async def block_after_erase(group, name):
            erased.set()
            await asyncio.Future()

        with monkeypatch.context() as patch:
            patch.setattr(EtcdGroup, "add_learner", block_after_erase)
            cluster.start(B)
            await erased.wait()
            await cluster.kill(A, B, C)
        restore_disk()
        cluster.start(A, B)
        await wait_for_state(cluster, A, "no answer from node-3")
        cluster.start(C)
        await assert_on_every_member(cluster, "key")


async def test_old_disk_does_not_form_a_quorum_with_a_running_member_that_was_removed(tmp_path, monkeypatch):
    """C was removed while paused. With B's old disk, which lists it, it could elect a leader before A."""
    fetch_reports = ReportClient.fetch_reports

    async def fetch_reports_without_c(client, group_index, **options):
        return {**await fetch_reports(client, group_index, **options), "node-3": None}

    async with EtcdCluster(tmp_path, settings=REMOVE_ABSENT_MEMBERS) as cluster:
        restore_disk = copy_disk(cluster, B)
        (removed_process,) = cluster.list_processes(C)
        await suspend_member(cluster, removed_process)
        with monkeypatch.context() as patch:
            patch.setattr(ReportClient, "fetch_reports", fetch_reports_without_c)
            await wait_for_voter_count(cluster, 2)
            await write_value(cluster, "key")
            await cluster.kill(A, B)
        restore_disk()
        cluster.start(A, B)
        await wait_until(lambda: cluster.list_processes(B))
        assert not removed_process.is_running()
        await assert_on_every_member(cluster, "key")


async def test_group_restarts_after_a_promotion_that_no_node_has_recorded(tmp_path, monkeypatch):
    promote_learner, promoted = EtcdGroup.promote_learner, asyncio.Event()

    async def block_after_promotion(group, member_id):
        patch.setattr(EtcdProcess, "save_members", lambda *_, **__: None)
        await promote_learner(group, member_id)
        promoted.set()
        await asyncio.Future()

    async with EtcdCluster(tmp_path, settings=REMOVE_ABSENT_MEMBERS) as cluster:
        await cluster.kill(C)
        await wait_for_voter_count(cluster, 2)
        await write_value(cluster, "key")
        await cluster.kill(A, B)
        cluster.erase_disk(B)
        with monkeypatch.context() as patch:
            patch.setattr(EtcdGroup, "promote_learner", block_after_promotion)
            cluster.start(A, B)
            await promoted.wait()
            await cluster.kill(A, B)
        cluster.start(A, B, C)
        await assert_on_every_member(cluster, "key")


async def test_voter_restarts_while_a_learner_still_names_it_as_the_leader(cluster, monkeypatch):
    async def skip_promotion(group, member_id):
        await asyncio.sleep(0.1)

    await cluster.kill(C)
    cluster.erase_disk(C)
    with monkeypatch.context() as patch:
        patch.setattr(EtcdGroup, "promote_learner", skip_promotion)
        cluster.start(C)
        await wait_for_state(cluster, C, "learner")
        await write_value(cluster, "key")
        await cluster.kill(leader := await cluster.find_leader())
    cluster.start(leader)
    await assert_on_every_member(cluster, "key")


async def test_override_recovers_from_one_running_node_and_acknowledges_nothing_on_one_copy(cluster):
    await write_value(cluster, "key")
    assert await cluster.stores.control.get_value("key")  # Node A's member has applied it.
    await cluster.kill(B, C)
    cluster.erase_disk(B)
    cluster.erase_disk(C)
    cluster.start(B)
    await wait_for_state(cluster, B, OVERRIDE_COMMAND)
    await cluster.kill(B)
    await override_waiting_members(cluster.configs[A])
    with pytest.raises(StoreUnavailableError):
        await cluster.stores.control.commit(expected={}, puts={"refused": b""})
    cluster.start(B, C)
    await assert_on_every_member(cluster, "key")
    assert await cluster.stores.control.get_value("refused") is None


async def test_override_keeps_what_a_restarted_leader_has_applied_and_nothing_else(cluster):
    """The last applied write is after the saved commit index, as it is if etcd dies between two writes."""
    leader = await cluster.find_leader()
    others = {A, B, C} - {leader}
    directory = cluster.get_store_directory(leader) / "group-0"
    await write_value(cluster, "key")
    await assert_on_every_member(cluster, "key")
    write_index = next(entry.index for entry in read_log_entries(directory) if b"/key" in entry.data)
    await wait_until(lambda: read_applied_index(directory) >= write_index)
    await cluster.kill(A, B, C)
    append_uncommitted_write(directory, b"uncommitted", commit_index=write_index - 1)
    for index in others:
        cluster.erase_disk(index)
    cluster.start(A, B, C)
    await wait_for_state(cluster, leader, OVERRIDE_COMMAND)  # A slow first poll would count as a suspension.
    await override_waiting_members(cluster.configs[leader])
    await assert_on_every_member(cluster, "key")
    await assert_on_every_member(cluster, "uncommitted", None)


@pytest.mark.parametrize("is_installed", [False, True], ids=["before the barrier", "before the members"])
async def test_crash_during_a_reseed_does_not_let_one_copy_acknowledge(tmp_path, monkeypatch, is_installed):
    call_any_member, reseeded = EtcdClient.call_any_member, asyncio.Event()

    async def block_before_barrier(client, send_request, **options):
        if not client.members[0].url.startswith("unix:"):
            return await call_any_member(client, send_request, **options)
        await call_any_member(client, lambda member: member.kv.Range(rpc.RangeRequest(key=b"key")))
        reseeded.set()
        return await asyncio.Future()

    def stop_before_members(*_, **__):
        reseeded.set()
        raise asyncio.CancelledError

    async with EtcdCluster(tmp_path, settings=REMOVE_ABSENT_MEMBERS) as cluster:
        await cluster.kill(C)
        await wait_for_voter_count(cluster, 2)
        await write_value(cluster, "key")
        await cluster.kill(A, B)
        restore_disk = copy_disk(cluster, B)  # As if the disk had only been left unmounted.
        cluster.erase_disk(B)
        cluster.get_store_directory(B).mkdir()
        with monkeypatch.context() as patch:
            if is_installed:
                patch.setattr(EtcdProcess, "save_members", stop_before_members)
            else:
                patch.setattr(EtcdClient, "call_any_member", block_before_barrier)
            cluster.start(A, B)
            await reseeded.wait()
            await cluster.kill(A, B)
        restore_disk()
        with monkeypatch.context() as patch:
            patch.setattr(EtcdGroup, "add_learner", lambda *_: asyncio.Future())
            cluster.start(A, B)
            leader = await cluster.find_leader()
            assert leader == A or not is_installed
            if not is_installed:  # A's files are unchanged, so B is still a voter.
                await cluster.kill(B)
            with pytest.raises(StoreUnavailableError):
                await cluster.stores.control.commit(expected={}, puts={"one copy": b""})
            if is_installed:
                await cluster.kill(B)
        cluster.start(B, C)
        await assert_on_every_member(cluster, "key")


@pytest.mark.skipif("OLDER_ETCD" not in os.environ, reason="needs two etcd releases; run `make test-store`")
async def test_members_are_upgraded_one_at_a_time(tmp_path, monkeypatch):
    monkeypatch.setattr("splitrank.cluster.etcd.process.find_etcd", lambda: os.environ["OLDER_ETCD"])
    async with EtcdCluster(tmp_path, settings=KEEP_ABSENT_MEMBERS) as cluster:
        await write_value(cluster, "key")
        member_ids = [await get_member_id(cluster, index) for index in (A, B, C)]
        monkeypatch.undo()
        for indexes in ([A], [B], [C], [A, B, C]):
            await cluster.kill(*indexes)
            cluster.start(*indexes)
            await assert_on_every_member(cluster, "key")
        assert [await get_member_id(cluster, index) for index in (A, B, C)] == member_ids
        statuses = await cluster.stores.control.client.fetch_statuses()
        assert {status.version[:4] for status in statuses.values()} == {"3.5."}


async def test_disk_of_an_earlier_cluster_does_not_replace_a_new_one(cluster, tmp_path):
    restore_backup = await back_up_first_version(cluster, tmp_path / "backup")
    await write_value(cluster, "key", b"earlier cluster")
    await cluster.kill(A, B, C)
    restore_disk = copy_disk(cluster, C)
    for index in (A, B, C):
        cluster.erase_disk(index)
    cluster.start(A, B, C)
    await cluster.wait_until_healthy()
    await restore_backup()
    await write_value(cluster, "key")
    await cluster.kill(C)
    restore_disk()
    cluster.start(C)
    await assert_on_every_member(cluster, "key")


@pytest.mark.parametrize("has_versions", [False, True])
async def test_disk_of_an_earlier_cluster_does_not_replace_one_without_a_restore(
    cluster, tmp_path, has_versions
):
    """A disk with versions may hold the real store, so it waits until the operator erases one side."""

    async def get_decision():
        report = (await cluster.fetch_reports())[C]
        return report and (report.has_leader or "lacks writes" in report.state) and report.state

    if has_versions:
        await back_up_first_version(cluster, tmp_path / "backup")
    await write_value(cluster, "key", b"earlier cluster")
    await cluster.kill(A, B, C)
    restore_disk = copy_disk(cluster, C)
    for index in (A, B, C):
        cluster.erase_disk(index)
    cluster.start(A, B, C)
    await cluster.wait_until_healthy()
    await write_value(cluster, "key")
    await cluster.kill(C)
    restore_disk()
    cluster.start(C)
    decision = await wait_until(get_decision)
    assert "lacks writes" in decision or not has_versions
    await write_value(cluster, "meanwhile")
    async with await open_stores(cluster.configs[C]) as stores:
        assert await stores.control.get_value("key") == b"acknowledged"
    if "lacks writes" in decision:
        await cluster.kill(C)
        cluster.erase_disk(C)
        cluster.start(C)
    await assert_on_every_member(cluster, "key")


async def test_commits_through_leader_kills_are_applied_at_most_once_and_never_falsely_refused(cluster):
    store, outcomes = cluster.stores.control, {}

    async def append_forever(writer_name):
        for attempt in range(10**9):
            key = f"log/{writer_name}/{attempt}"
            with contextlib.suppress(StoreUnavailableError):
                head = await store.get_value("head")
                puts = {"head": b"%d" % (int(head or 0) + 1), key: b""}
                outcomes[key] = await store.commit(expected={"head": head}, puts=puts)
            await asyncio.sleep(0.01)

    writers = [asyncio.create_task(append_forever(name)) for name in "xyz"]
    for _ in range(2):
        leader, outcome_count = await cluster.find_leader(), len(outcomes)
        await cluster.kill(leader)
        await wait_until(lambda outcome_count=outcome_count: len(outcomes) > outcome_count + 30)
        cluster.start(leader)
        await cluster.wait_until_healthy()
    for writer in writers:
        writer.cancel()
    stored = dict([entry async for page in store.read_snapshot() for entry in page])
    assert int(stored.pop("head")) == len(stored)
    assert {key: key in stored for key in outcomes} == outcomes


@pytest.mark.parametrize("survivors", [(A,), (A, B)], ids=["minority", "majority"])
async def test_override_fences_paused_writers_before_the_group_has_a_leader(cluster, survivors):
    paused_writer = await fence_store(cluster.stores.control)
    await assert_on_every_member(cluster, INCARNATION_KEY, paused_writer.incarnation)
    await cluster.kill(A, B, C)
    cluster.start(*survivors)
    await override_waiting_members(cluster.configs[A])
    with pytest.raises(FencedError):
        await paused_writer.check_incarnation()
    with pytest.raises(FencedError, match="a recovery is unfinished"):
        await fence_store(cluster.stores.control)
    for index in {A, B, C} - set(survivors):
        cluster.erase_disk(index)
        cluster.start(index)
    await assert_on_every_member(cluster, "key", None)
    with pytest.raises(FencedError):
        await paused_writer.commit(expected={}, puts={"key": b"outdated"})
