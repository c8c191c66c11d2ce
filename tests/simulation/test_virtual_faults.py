"""Faults and the operator's procedures on whole nodes, in virtual time."""

import asyncio
import contextlib
import signal

import pytest
from msgspec.structs import replace

from fixtures.waiting import wait_until
from splitrank.admin.epoch_numbers import has_saved_epoch
from splitrank.admin.operator import open_operator
from splitrank.catalog.item import CatalogItem
from splitrank.cluster.etcd.decision_table import OVERRIDE_COMMAND
from splitrank.cluster.etcd.process import EtcdProcess
from splitrank.cluster.etcd.raft_log import list_segments
from splitrank.cluster.etcd.recovery import recover_groups
from splitrank.cluster.etcd.reports import ReportClient
from splitrank.cluster.etcd.status import fetch_member_statuses
from splitrank.environment.virtual.runner import get_current_process
from splitrank.errors import SplitRankError
from splitrank.membership.connections import open_stores
from splitrank.membership.placement import get_peer_url
from splitrank.membership.probes import is_gateway_ready
from splitrank.simulation.server_faults.injector import FaultNotExercisedError
from splitrank.simulation.server_faults.procedures import retry_while_unavailable
from splitrank.simulation.virtual.machines import VirtualFaults, list_node_processes
from splitrank.simulation.workload import TimelineEvent
from splitrank.store.interface import StoreUnavailableError

pytestmark = [pytest.mark.slow, pytest.mark.virtual_time]


@pytest.fixture
async def faults(tmp_path):
    settings = {"gateway": {"worker_count": 1}, "store": {"absent_member_timeout_seconds": 3600}}
    async with VirtualFaults(tmp_path, node_count=3, kinds=(), settings=settings) as faults:
        yield faults


@pytest.fixture
async def operator(faults):
    async with open_operator(faults.cluster.config) as operator:
        await operator.import_catalog([CatalogItem("item")])
        await operator.set_controls(is_training_enabled=False)
        await faults.procedures.wait_for_store()
        await faults.cluster.wait_until_ready()
        yield operator


async def is_training_enabled(operator):
    return (await retry_while_unavailable(operator.set_controls)).is_training_enabled


@pytest.mark.covers("machine_replacement", "majority_loss", "cluster_loss")
@pytest.mark.parametrize(
    ("kind", "new_node_count", "has_new_epoch"),
    [("machine_replacement", 1, False), ("majority_loss", 2, True), ("cluster_loss", 0, True)],
)
async def test_procedure_repairs_the_store(faults, operator, kind, new_node_count, has_new_epoch):
    await faults.inject(TimelineEvent(0, kind, duration_s=1))
    voter_names = {each.node_name for each in await fetch_member_statuses(operator.config) if each.is_voting}
    assert (len(voter_names), len(voter_names - {"node-1", "node-2", "node-3"})) == (3, new_node_count)
    assert (await operator.get_latest_version() > 1000) == has_new_epoch
    assert not await is_training_enabled(operator)


@pytest.mark.parametrize("is_topology_outdated", [False, True])
async def test_restore_after_a_lost_majority_needs_the_override_only_with_an_outdated_topology(
    faults, operator, monkeypatch, is_topology_outdated
):
    faults.outdated_topology_fraction = float(is_topology_outdated)
    await faults.inject(TimelineEvent(0, "majority_loss", duration_s=1))
    recovered_version = await operator.get_latest_version()
    monkeypatch.setattr(faults._rng, "choice", lambda _: "secrets_loss")
    await faults.inject(TimelineEvent(0, "cluster_loss", duration_s=1))
    expected_kinds = ["majority_loss", "secrets_loss", *["store_override"] * is_topology_outdated]
    assert [each.kind for each in faults.records] == expected_kinds
    assert faults.records[1].is_topology_outdated == is_topology_outdated
    async with open_operator(operator.config) as restored:
        assert await restored.get_latest_version() > recovered_version
        assert not await is_training_enabled(restored)


@pytest.mark.parametrize("loses_secrets", [False, True])
async def test_import_before_the_restore_does_not_reuse_version_1(faults, operator, loses_secrets):
    await wait_until(lambda: has_saved_epoch(operator.config))
    await faults.procedures.erase_cluster(loses_secrets=loses_secrets)
    await faults.procedures.wait_for_store()
    async with open_operator(operator.config) as importer:
        with contextlib.suppress(SplitRankError):
            await importer.import_catalog([CatalogItem("other")], may_start_cluster=False)
        assert await importer.get_latest_version() != 1


async def test_member_that_was_recorded_before_its_name_was_known_does_not_block_a_restart(faults, operator):
    config = faults.machines[0].node.config
    async with contextlib.AsyncExitStack() as stack:
        for machine in faults.machines:
            await stack.enter_async_context(machine.keep_stopped(is_silent=True))
        process, urls = EtcdProcess(config, 0), {"node-3": get_peer_url(config.nodes[2], 0)}
        members = process.load_members()
        process.save_members(tuple(replace(each, name=urls.get(each.name, each.name)) for each in members))
        assert process.load_members() != members
    await faults.procedures.wait_for_store()
    assert not faults.records, "the store asked for the override"


async def test_leaving_node_is_not_evicted_while_the_quorum_needs_it(faults, operator, monkeypatch):
    async def lose_report(client, *arguments, **keywords):
        return await fetch_reports(client, *arguments, **keywords) | {leaving.node.config.name: None}

    followers = [
        each.node_name for each in await fetch_member_statuses(operator.config) if each.state != "leader"
    ]
    stopped, leaving = (each for each in faults.machines if each.node.config.name in followers)
    await faults.procedures.add_store_machine(leaving, is_replacement=True)
    async with stopped.keep_stopped(is_silent=True):
        fetch_reports = ReportClient.fetch_reports
        monkeypatch.setattr(ReportClient, "fetch_reports", lose_report)
        await asyncio.sleep(15)
        assert not await is_training_enabled(operator)


async def test_member_whose_etcd_is_killed_repeatedly_keeps_its_disk(faults, operator):
    process = EtcdProcess(faults.machines[1].node.config, 0)
    expected_members = process.load_members()
    for _ in range(3):
        find_etcd_process(faults.machines[1]).send_signal(signal.SIGKILL)
        await asyncio.sleep(3)
    await faults.procedures.wait_for_store()
    assert process.load_members() == expected_members


def find_etcd_process(machine):
    return next(each for each in list_node_processes(machine.node) if "etcd" in each.name)


async def is_waiting_for_override(operator):
    return any(OVERRIDE_COMMAND in each.state for each in await fetch_member_statuses(operator.config))


@pytest.mark.parametrize(
    "fault", ["hang", "second kill", "rollback during a hang", "hang of the supervisor too"]
)
async def test_watched_etcd_restarts_without_a_lost_machine_only_on_the_same_log(faults, operator, fault):
    machine, process = faults.machines[1], EtcdProcess(faults.machines[1].node.config, 0)
    async with faults.machines[2].keep_stopped(is_silent=True):
        assert not await is_training_enabled(operator)
        await asyncio.sleep(1)
        old_log = (segment := list_segments(process.directory)[-1]).read_bytes()
        await operator.set_controls(is_reranking_enabled=False)
        (etcd := find_etcd_process(machine)).send_signal(signal.SIGSTOP)
        await asyncio.sleep(4)
        if fault == "second kill":  # Before the restarted etcd has a quorum, and therefore answers.
            (other_etcd := find_etcd_process(faults.machines[0])).send_signal(signal.SIGSTOP)
            etcd.send_signal(signal.SIGKILL)
            await asyncio.sleep(4)
            find_etcd_process(machine).send_signal(signal.SIGKILL)
            other_etcd.send_signal(signal.SIGCONT)
        elif fault == "rollback during a hang":
            segment.write_bytes(old_log)
            etcd.send_signal(signal.SIGKILL)
        elif fault == "hang of the supervisor too":
            async with machine.keep_paused():
                await asyncio.sleep(4)
                etcd.send_signal(signal.SIGKILL)
        await asyncio.sleep(20)
        assert etcd.exit_code is not None
        is_provably_safe = fault in ("hang", "second kill")
        assert await is_waiting_for_override(operator) is not is_provably_safe
    assert not (await retry_while_unavailable(operator.set_controls)).is_reranking_enabled


async def test_store_that_waits_for_a_lost_machine_is_recovered_by_the_override(faults, operator):
    await faults.machines[2].destroy()
    await faults.inject(TimelineEvent(0, "process_kill", duration_s=0, fraction=1))
    await wait_until(lambda: faults.records[-1].kind == "store_override" and faults.records[-1].end_time)
    assert [len(record.node_names) for record in faults.records] == [2, 2]
    assert not await is_training_enabled(operator)


@pytest.mark.parametrize("is_survivor_restarted", [False, True])
@pytest.mark.parametrize("has_majority_returned", [False, True])
async def test_recovery_does_not_commit_a_write_that_the_lost_majority_has_replaced(
    faults, operator, is_survivor_restarted, has_majority_returned
):
    states = [status.state for status in await fetch_member_statuses(operator.config)]
    others = list(faults.machines)
    leader = others.pop(states.index("leader"))
    store, other_store = [(await open_stores(each.node.config)).control for each in (leader, others[0])]
    assert await store.commit(expected={}, puts={"key": b"shared"})
    for machine in others:
        hosts = leader.node.config.address.host, machine.node.config.address.host
        get_current_process().network.block_counts.update([hosts, hosts[::-1]])
    with pytest.raises(StoreUnavailableError):
        await store.commit(expected={}, puts={"key": b"unacknowledged"})
    await retry_while_unavailable(lambda: other_store.commit(expected={}, puts={"key": b"acknowledged"}))
    for machine in others:
        await machine.destroy()
    get_current_process().network.block_counts.clear()
    if is_survivor_restarted:
        await leader.node.kill()
        await leader.node.start()
    for machine in others if has_majority_returned else ():
        machine.erase_disk()
        machine.is_lost = False
        await machine.start_if_due()
    await asyncio.sleep(10)
    states = [status.state for status in await fetch_member_statuses(leader.node.config)]
    assert ("unreachable" not in states) == has_majority_returned
    await recover_groups(leader.node.config, 120)
    assert await store.get_value("key") == b"shared"


async def test_permanent_loss_of_a_minority_needs_no_override_and_that_of_a_majority_is_refused(
    faults, operator
):
    await faults.inject(TimelineEvent(0, "machine_loss"))
    with pytest.raises(FaultNotExercisedError, match="majority of 3 store members"):
        await faults.inject(TimelineEvent(0, "machine_loss"))
    await asyncio.sleep(60)
    assert [record.kind for record in faults.records] == ["machine_loss"]


@pytest.mark.covers("child_kill", "child_pause", "packet_loss")
async def test_faults_of_single_processes_and_packets(faults, operator):
    def list_processes():
        return [process for node in faults.cluster.nodes for process in list_node_processes(node)]

    processes = list_processes()
    await faults.inject(TimelineEvent(0, "child_kill", duration_s=2))
    assert len(set(processes) - set(list_processes())) == 1 and len(list_processes()) == len(processes)

    pause = asyncio.create_task(faults.inject(TimelineEvent(0, "child_pause", duration_s=5, target="all")))
    await wait_until(lambda: any(process.suspension_count for process in list_processes()))
    await pause
    await wait_until(lambda: not any(process.suspension_count for process in list_processes()))

    loss = asyncio.create_task(faults.inject(TimelineEvent(0, "packet_loss", duration_s=5, factor=1)))
    await asyncio.sleep(1)
    assert not await is_gateway_ready(operator.config)
    await loss
    await faults.cluster.wait_until_ready()
