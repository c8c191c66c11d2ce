"""`store resume` on whole nodes, in virtual time."""

import asyncio
import contextlib

import pytest
from aiohttp import web

from fixtures.waiting import wait_until
from splitrank.access.change_log import read_entries
from splitrank.admin.operator import open_operator
from splitrank.aggregation.version_records import read_latest_record
from splitrank.catalog.head import read_head
from splitrank.catalog.item import CatalogItem
from splitrank.cluster import store_node
from splitrank.cluster.etcd.decision_table import OVERRIDE_COMMAND, RESUME_COMMAND
from splitrank.cluster.etcd.resumption import resume_groups
from splitrank.cluster.etcd.status import fetch_member_statuses
from splitrank.environment import get_monotonic_time
from splitrank.errors import SplitRankError
from splitrank.files.client import FileStore
from splitrank.files.entries import get_entry_range
from splitrank.membership.lost_nodes import get_lost_names
from splitrank.membership.topology import get_topology
from splitrank.simulation.scenarios.file_invariants import get_copy_path
from splitrank.simulation.server_faults.procedures import retry_while_unavailable
from splitrank.simulation.virtual.machines import VirtualFaults, get_node_host
from splitrank.simulation.workload import TimelineEvent

pytestmark = [pytest.mark.slow, pytest.mark.virtual_time]


@contextlib.asynccontextmanager
async def start_cluster(directory, node_count=3, **store_settings):
    settings = {"gateway": {"worker_count": 1}, "store": store_settings}
    async with (
        VirtualFaults(directory, node_count=node_count, kinds=(), settings=settings) as faults,
        open_operator(faults.cluster.config) as operator,
    ):
        await operator.import_catalog([CatalogItem("item")])
        await operator.set_controls(is_training_enabled=False)
        await faults.procedures.wait_for_store()
        faults.catalog_id = (await read_head(operator.stores.control)).catalog_id
        yield faults, operator


async def crash_machines(machines):
    async with contextlib.AsyncExitStack() as stack:
        for machine in machines:
            await stack.enter_async_context(machine.keep_stopped(is_silent=True))


async def lose_machines(faults, count=1):
    """Crash every node, and return the names of the last `count`, which do not return."""
    for machine in faults.machines[-count:]:
        await machine.destroy()
    await crash_machines(faults.machines[:-count])
    return [machine.node.config.name for machine in faults.machines[-count:]]


async def assert_resumed(faults, operator):
    assert not (await retry_while_unavailable(operator.set_controls)).is_training_enabled
    record = await read_latest_record(operator.stores.control)
    assert record.expiry_floor < 1000 < record.epoch
    assert (await read_head(operator.stores.control)).catalog_id == faults.catalog_id


@pytest.mark.parametrize(
    ("node_count", "lost_count", "store_settings"),
    [
        (3, 1, {}),
        (5, 1, {}),
        (5, 2, {}),
        (3, 1, {"log_group_count": 1}),
        (4, 1, {"member_count": 3, "log_group_count": 1}),
    ],
)
async def test_resume_removes_the_lost_nodes_and_resets_nothing(
    tmp_path, node_count, lost_count, store_settings
):
    async with start_cluster(tmp_path, node_count, **store_settings) as (faults, operator):
        names = await lose_machines(faults, lost_count)
        await asyncio.sleep(8)
        states = [status.state for status in await fetch_member_statuses(operator.config)]
        assert any(f"`{RESUME_COMMAND} {' '.join(names)}`" in state for state in states)
        start_time = get_monotonic_time()
        assert await resume_groups(operator.config, names, 120)
        assert get_monotonic_time() - start_time < 15
        await assert_resumed(faults, operator)
        await resume_groups(operator.config, names, 120)  # A repetition starts no other epoch.
        await faults.procedures.wait_for_store()
        assert not {node.name for node in get_topology(operator.config).nodes} & set(names)
        warnings = " ".join((await operator.get_status()).warnings)
        assert ("two nodes" in warnings) == (node_count == 3)
        entries = await read_entries(operator.stores.control, 100)
        assert [entry.action for entry in entries].count("store resume") == 1


@pytest.mark.covers("declared_loss", "declared_loss_with_old_disks")
@pytest.mark.parametrize("kind", ["declared_loss", "declared_loss_with_old_disks"])
async def test_procedure_resumes_and_replaces(tmp_path, kind):
    async with start_cluster(tmp_path) as (faults, operator):
        await faults.inject(TimelineEvent(0, kind, duration_s=1))
        assert [record.kind for record in faults.records] == [kind]
        assert sum(each.is_voting for each in await fetch_member_statuses(operator.config)) == 3
        await assert_resumed(faults, operator)
        assert all(credential.is_suspended for credential in await operator.list_credentials())


@pytest.mark.parametrize("delay_seconds", [0, 0.3, 0.7, 1.5, 3, 5])
async def test_nodes_finish_a_resume_after_the_command_and_every_survivor_crashed(tmp_path, delay_seconds):
    async with start_cluster(tmp_path) as (faults, operator):
        command = asyncio.create_task(resume_groups(operator.config, await lose_machines(faults), 120))
        await wait_until(lambda: get_lost_names(faults.machines[1].node.config))
        await asyncio.sleep(delay_seconds)
        command.cancel()
        await crash_machines(faults.machines[:2])
        await faults.procedures.wait_for_store()
        await assert_resumed(faults, operator)
        assert not faults.records


@pytest.mark.parametrize("delay_seconds", [0, 0.3, 1, 3, 10])
async def test_declared_node_that_returns_loses_no_write_and_exits(tmp_path, delay_seconds):
    """It was only cut off, and its etcd could form a quorum with that of a survivor that never stopped."""
    async with start_cluster(tmp_path) as (faults, operator):
        first, second, declared = faults.machines
        async with faults._block_links([declared], is_symmetric=True):
            await crash_machines([first])
            command = asyncio.create_task(faults.procedures.resume_store([declared.node.config.name]))
            await wait_until(lambda: get_lost_names(second.node.config))
            await asyncio.sleep(delay_seconds)
        acknowledged_keys = []
        async with open_operator(second.node.config) as writer:
            for index in range(30):
                with contextlib.suppress(SplitRankError):
                    await writer.stores.control.commit(expected={}, puts={f"test/{index}": b""})
                    acknowledged_keys.append(f"test/{index}")
                await asyncio.sleep(0.3)
        await command
        await wait_until(lambda: not declared.node.is_running, 600)
        declared.is_lost = True
        await faults.procedures.wait_for_store()
        stored_keys = {key for key, _ in await operator.stores.control.get_range("test/", "test0", 100)}
        assert acknowledged_keys and stored_keys >= set(acknowledged_keys)


async def test_refused_command_declares_nothing(tmp_path):
    async with start_cluster(tmp_path) as (faults, operator):
        first, second, _ = faults.machines
        assert not await resume_groups(operator.config, ["node-3"], 120)  # The store has a leader.
        await lose_machines(faults)
        await asyncio.sleep(3)
        for names, message in [
            (["node-9"], "'node-9' is not a store node"),
            (["node-2", "node-3"], f"no minority.*{OVERRIDE_COMMAND}"),
            (["node-2"], "node-2 answers"),
        ]:
            with pytest.raises(SplitRankError, match=message):
                await resume_groups(operator.config, names, 120)
        async with second.keep_stopped():
            with pytest.raises(SplitRankError, match="no answer from node-2"):
                await resume_groups(operator.config, ["node-3"], 120)
            second.erase_disk()
        with pytest.raises(SplitRankError, match=f"disk of node-2 is empty.*{OVERRIDE_COMMAND}"):
            await resume_groups(operator.config, ["node-3"], 120)
        assert not any(get_lost_names(machine.node.config) for machine in (first, second))


async def lose_named_machines(faults, names):
    for machine in faults.machines:
        if machine.node.config.name in names:
            await machine.destroy()
    await crash_machines([machine for machine in faults.machines if not machine.is_lost])


@pytest.mark.parametrize(
    ("node_count", "names", "log_group_count"),
    [(5, ["node-3", "node-4"], 0), (5, ["node-3", "node-5"], 0), (7, ["node-3", "node-6", "node-7"], 1)],
)
async def test_resume_removes_lost_nodes_that_are_in_no_group(tmp_path, node_count, names, log_group_count):
    settings = {"member_count": 3, "log_group_count": log_group_count}
    async with start_cluster(tmp_path, node_count, **settings) as (faults, operator):
        await lose_named_machines(faults, names)
        assert await resume_groups(operator.config, names, 120)
        await assert_resumed(faults, operator)
        await faults.procedures.wait_for_store()
        assert not {node.name for node in get_topology(operator.config).nodes} & set(names)


async def test_command_checks_the_nodes_that_are_in_no_group(tmp_path, monkeypatch):
    def create_route(config):
        route = create_stall_route(config)
        return web.get("/other" if config.name == "node-4" else route.path, route.handler)

    async with start_cluster(tmp_path, 4, member_count=3) as (faults, operator):
        await lose_named_machines(faults, ["node-3"])
        await asyncio.sleep(8)
        with pytest.raises(SplitRankError, match="node-4 answers"):
            await resume_groups(operator.config, ["node-3", "node-4"], 120)
        async with faults.machines[3].keep_stopped():
            with pytest.raises(SplitRankError, match="no answer from node-4"):
                await resume_groups(operator.config, ["node-3"], 120)
            create_stall_route = store_node.create_stall_route
            monkeypatch.setattr(store_node, "create_stall_route", create_route)  # As in release 0.4.0.
        with pytest.raises(SplitRankError, match="the release on node-4 cannot resume"):
            await resume_groups(operator.config, ["node-3"], 120)
        assert not any(get_lost_names(machine.node.config) for machine in faults.machines[:2])


@pytest.mark.parametrize("second_copy", ["valid", "damaged", "absent", "deleted with its entry"])
async def test_resume_requires_a_valid_copy_of_each_file_on_some_survivor(tmp_path, second_copy):
    async with start_cluster(tmp_path) as (faults, operator):
        first, second, lost = faults.machines
        files = FileStore(operator.stores.control)
        entry = await files.put_file("test/file", b"content", requires_all_holders=True)
        await asyncio.sleep(3)
        async with first.keep_stopped():
            get_copy_path(first, 0, entry).write_bytes(b"damage")
            if second_copy == "deleted with its entry":
                ranges = [get_entry_range("test/", "test0")]
                await retry_while_unavailable(
                    lambda: operator.stores.control.commit(expected={}, puts={}, deleted_ranges=ranges)
                )
                assert await files.purge_files()
            await lost.destroy()
            async with second.keep_stopped():
                if second_copy == "damaged":
                    get_copy_path(second, 0, entry).write_bytes(b"damage")
                elif second_copy == "absent":
                    get_copy_path(second, 0, entry).unlink()
        if second_copy in ("damaged", "absent"):
            with pytest.raises(SplitRankError, match=f"valid copy of the file test/file.*{OVERRIDE_COMMAND}"):
                await resume_groups(operator.config, ["node-3"], 120)
            assert not any(get_lost_names(machine.node.config) for machine in (first, second))
        else:
            assert await resume_groups(operator.config, ["node-3"], 120)
            await faults.procedures.wait_for_store()


async def test_resume_waits_for_the_inventory_of_a_slow_survivor(tmp_path):
    async with start_cluster(tmp_path) as (faults, operator):
        survivors = faults.machines[:2]
        entry = await FileStore(operator.stores.control).put_file(
            "test/file", b"content", requires_all_holders=True
        )
        await asyncio.sleep(3)
        names = await lose_machines(faults)
        for machine in survivors:
            get_copy_path(machine, 0, entry).write_bytes(b"damage")
            get_node_host(machine.node).disk.read_seconds = 3
        with pytest.raises(SplitRankError, match="node-1, node-2 did not list its files"):
            await resume_groups(operator.config, names, 120)
        assert not any(get_lost_names(machine.node.config) for machine in survivors)
