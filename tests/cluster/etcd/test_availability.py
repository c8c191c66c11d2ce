"""The store resumes by itself whenever the nodes can know that it holds every acknowledged write."""

import asyncio
import itertools
import signal
import time
from collections import Counter
from collections.abc import AsyncIterator
from pathlib import Path

import psutil
import pytest

from fixtures.etcd import EtcdCluster, write_value
from fixtures.waiting import wait_until
from splitrank.cluster.etcd import supervision
from splitrank.cluster.etcd.decision_table import OVERRIDE_COMMAND, GroupMember
from splitrank.cluster.etcd.group import EtcdGroup
from splitrank.cluster.etcd.process import EtcdProcess, find_etcd
from splitrank.cluster.etcd.recovery import recover_groups
from splitrank.cluster.launcher import LocalCluster
from splitrank.cluster.peers import PEER_TIMEOUT_SECONDS
from splitrank.runtime import progress
from splitrank.store.interface import StoreUnavailableError

pytestmark = pytest.mark.slow

KEEP_ABSENT_MEMBERS = {"store": {"absent_member_timeout_seconds": 3600}}


async def assert_commits_resume(cluster: EtcdCluster) -> None:
    """Use this alone if several nodes start, because each names the override until the others answer."""
    await write_value(cluster, "later")
    assert await cluster.stores.control.get_value("key") == b"acknowledged"


async def assert_resumes_unaided(cluster: EtcdCluster) -> None:
    async def get_outcome() -> str | None:
        states = [report.state for report in await cluster.fetch_reports() if report]
        return next((state for state in states if state == "leader" or OVERRIDE_COMMAND in state), None)

    assert await wait_until(get_outcome) == "leader"
    await assert_commits_resume(cluster)


@pytest.mark.parametrize(("lost_offset", "restarted_offset"), [(0, 1), (1, 0), (1, 2)])
async def test_graceful_restart_after_a_lost_machine(
    tmp_path: Path, lost_offset: int, restarted_offset: int
) -> None:
    async with EtcdCluster(tmp_path, settings=KEEP_ABSENT_MEMBERS) as cluster:
        await write_value(cluster, "key")
        leader_index = await cluster.find_leader()
        await cluster.kill((leader_index + lost_offset) % 3)
        await cluster.stop(restarted_index := (leader_index + restarted_offset) % 3)
        cluster.start(restarted_index)
        await wait_until(lambda: cluster.list_processes(restarted_index))
        await assert_resumes_unaided(cluster)


async def test_graceful_shutdown_of_four_nodes_after_a_lost_fifth(tmp_path: Path) -> None:
    async with EtcdCluster(tmp_path, node_count=5, settings=KEEP_ABSENT_MEMBERS) as cluster:
        await write_value(cluster, "key")
        await cluster.kill(4)
        await cluster.stop(0, 1, 2, 3)
        cluster.start(0, 1, 2, 3)
        await assert_commits_resume(cluster)


async def test_graceful_shutdown_of_every_node_keeps_every_copy(tmp_path: Path) -> None:
    async with EtcdCluster(tmp_path, settings=KEEP_ABSENT_MEMBERS) as cluster:
        members = (await cluster.wait_for_report(0)).members
        for index in range(3):
            await cluster.stop(index)
        cluster.start(0, 1, 2)
        await cluster.wait_until_healthy()
        assert (await cluster.wait_for_report(0)).members == members


async def test_restart_during_a_growth_that_follows_a_lost_machine(tmp_path: Path) -> None:
    async def is_removed() -> bool:
        return all(len(report.members) == 2 for report in await cluster.fetch_reports() if report)

    async with EtcdCluster(tmp_path, settings=KEEP_ABSENT_MEMBERS) as cluster:
        await cluster.kill(2)
        await write_value(cluster, "key")
        new_indexes = [await cluster.add_node(replaced_index=2)]
        await wait_until(is_removed)  # With five active nodes, the leader would keep it until new ones vote.
        new_indexes += [await cluster.add_node(), await cluster.add_node()]
        await cluster.kill(1)
        cluster.start(1, *new_indexes)
        await assert_commits_resume(cluster)


async def test_one_empty_node_forms_a_group_that_refuses_writes_until_others_join(tmp_path: Path) -> None:
    async with EtcdCluster(tmp_path) as cluster:
        await cluster.kill(0, 1, 2)
        cluster.erase_disk(0)
        cluster.start(0)
        assert not await recover_groups(cluster.configs[0], timeout=60)
        with pytest.raises(StoreUnavailableError):
            await cluster.stores.control.commit(expected={}, puts={"key": b""})
        cluster.start(await cluster.add_node(replaced_index=1), await cluster.add_node(replaced_index=2))
        await write_value(cluster, "key")


async def test_silent_etcd_is_killed_only_once_its_database_stops_growing(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(progress, "_POLL_INTERVAL_SECONDS", 0.01)
    process = EtcdProcess(LocalCluster.create(tmp_path, node_count=3).config, 0)
    process._process = await asyncio.create_subprocess_exec("sleep", "60")
    (directory := process.directory / "member" / "snap").mkdir(parents=True)
    watchdog = asyncio.create_task(process.kill_when_stalled(lambda: 0))
    for size in range(100):
        (directory / "tmp1").write_bytes(bytes(size))
        await asyncio.sleep(0.01)
    assert not watchdog.done()
    assert await process.wait_for_exit() == -signal.SIGKILL


@pytest.fixture
async def cluster_with_silent_learner(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> AsyncIterator[EtcdCluster]:
    """The third node's etcd answers nothing and appends to its log, as it does until it has caught up."""

    async def start_silent_etcd(process: EtcdProcess, *_: object) -> None:
        (directory := process.directory / "member" / "wal").mkdir(parents=True, exist_ok=True)
        process._process = await asyncio.create_subprocess_exec(
            "sh", "-c", "while echo >> 0.wal; do sleep 0.1; done", cwd=directory
        )

    async def has_learner() -> bool:
        reports = await cluster.fetch_reports()
        return all(report and not all(each.is_voter for each in report.members) for report in reports[:2])

    async with EtcdCluster(tmp_path, settings={"store": {"absent_member_timeout_seconds": 4}}) as cluster:
        await cluster.kill(2)
        cluster.erase_disk(2)
        monkeypatch.setattr(EtcdProcess, "start", start_silent_etcd)
        monkeypatch.setattr(progress, "_MAX_BUSY_POLL_COUNT", 4)
        monkeypatch.setattr(supervision, "_RECENT_CHANGE_SECONDS", 0.0)
        monkeypatch.setattr(supervision, "_JOIN_SECONDS", 0.0)
        cluster.start(2)
        await wait_until(has_learner)
        yield cluster


async def test_supervisors_leave_the_link_to_a_slow_learner_free(
    cluster_with_silent_learner: EtcdCluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def count_listing(group: EtcdGroup) -> tuple[GroupMember, ...]:
        listing_counts[group] += 1
        return await list_members(group)

    list_members, listing_counts = EtcdGroup.list_members, Counter[EtcdGroup]()
    monkeypatch.setattr(EtcdGroup, "list_members", count_listing)
    start_time = time.monotonic()
    await asyncio.sleep(2)
    await wait_until(lambda: len(listing_counts) == 3)
    assert max(listing_counts.values()) <= 4 * (time.monotonic() - start_time)


async def test_learner_that_replays_a_long_log_is_neither_removed_nor_killed(
    cluster_with_silent_learner: EtcdCluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    def read_log_slowly(directory: Path) -> None:
        scan_times.append(time.monotonic())
        time.sleep(scan_seconds)

    cluster, scan_seconds, scan_times = cluster_with_silent_learner, PEER_TIMEOUT_SECONDS + 0.5, list[float]()
    members = EtcdProcess(cluster.configs[0], 0).load_members()
    learner_process = await wait_until(
        lambda: next((each for each in psutil.Process().children() if each.name() == "sh"), None)
    )
    monkeypatch.setattr("splitrank.cluster.etcd.process.read_raft_log", read_log_slowly)
    for _ in range(4):
        await asyncio.gather(cluster.fetch_reports(), cluster.fetch_reports(), asyncio.sleep(2))
    assert EtcdProcess(cluster.configs[0], 0).load_members() == members
    assert learner_process.is_running()
    assert (await cluster.fetch_reports(includes_log=False))[2].state == "rebuild: the disk is empty"
    assert min(later - earlier for earlier, later in itertools.pairwise(scan_times)) >= scan_seconds


async def test_joining_etcd_may_idle_while_it_looks_for_a_lost_member(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, caplog: pytest.LogCaptureFixture
) -> None:
    async with EtcdCluster(tmp_path / "cluster") as cluster:
        await cluster.kill(2)
        cluster.erase_disk(2)
        (script := tmp_path / "etcd").write_text(
            f'#!/bin/sh\n[ $1 = --version ] || sleep 6\nexec {find_etcd()} "$@"\n'
        )
        script.chmod(0o700)
        monkeypatch.setattr("splitrank.cluster.etcd.process.find_etcd", lambda: str(script))
        monkeypatch.setattr(progress, "_MAX_IDLE_POLL_COUNT", 4)
        cluster.start(2)

        async def get_outcome() -> bool:
            report = (await cluster.fetch_reports())[2]
            return "etcd was killed" in caplog.text or bool(report and report.has_leader)

        await wait_until(get_outcome)
        assert "etcd was killed" not in caplog.text


async def test_node_with_an_outdated_etcd_waits_instead_of_joining(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def get_decision() -> str | None:
        report = (await cluster.fetch_reports())[2]
        return report.state if report and (report.is_running or "install" in report.state) else None

    async with EtcdCluster(tmp_path) as cluster:
        await cluster.kill(2)
        cluster.erase_disk(2)
        with monkeypatch.context() as patch:
            patch.setattr("splitrank.cluster.etcd.process.VERIFIED_ETCD_SERIES", ("3.3",))
            patch.setattr("splitrank.cluster.etcd.process._read_etcd_version", lambda *_: "3.3.27")
            cluster.start(2)
            assert "install etcd 3." in await wait_until(get_decision)
        await cluster.wait_until_healthy()
