"""The interleavings of journal/store-at-scale-review.md, on whole nodes in virtual time."""

import asyncio
import shutil
from unittest.mock import Mock

import msgspec
import pytest
from aetcd import rpc

from fixtures.waiting import wait_until
from splitrank.admin.operator import open_operator
from splitrank.catalog.item import CatalogItem
from splitrank.cluster.etcd.group import EtcdGroup
from splitrank.cluster.etcd.status import fetch_member_statuses
from splitrank.files import client, maintenance
from splitrank.files.client import FileStore
from splitrank.files.entries import FILES_PREFIX, HOLD_PREFIX, PENDING_PREFIX, get_entry_range
from splitrank.files.holders import SpacePriority
from splitrank.files.keeper import RESERVED_BYTES
from splitrank.membership.connections import open_stores
from splitrank.membership.heartbeats import get_heartbeat_key
from splitrank.membership.placement import get_files_directory
from splitrank.membership.topology import get_topology
from splitrank.simulation.scenarios.file_invariants import get_copy_path
from splitrank.simulation.server_faults.procedures import retry_while_unavailable
from splitrank.simulation.virtual.machines import VirtualFaults, get_node_host, list_node_processes
from splitrank.store.compatibility import ClusterFormat
from splitrank.store.etcd import WRITE_BARRIER_KEY, EtcdStore
from splitrank.store.interface import StoreUnavailableError, get_prefix_range
from splitrank.store.quota import StoreFullError

pytestmark = [pytest.mark.slow, pytest.mark.virtual_time]


@pytest.fixture
async def faults(tmp_path):
    settings = {"gateway": {"worker_count": 1}}
    async with VirtualFaults(tmp_path, node_count=3, kinds=(), settings=settings) as faults:
        await faults.procedures.wait_for_store()
        yield faults


@pytest.fixture
async def store(faults):
    async with await open_stores(faults.cluster.config) as stores:
        yield stores.control


def get_disk(machine):
    return get_node_host(machine.node).disk


def list_copies(machine):
    return sorted(path.name for path in get_files_directory(machine.node.config, 0).glob("*"))


def pause_before_listing(monkeypatch, run_while_paused):
    """Return a list that gets the names of the holders of each attempt."""
    send_copies, attempts = client._send_copies, []

    async def send_and_pause(holders, *arguments):
        await send_copies(holders, *arguments)
        attempts.append(sorted(holder.name for holder in holders))
        if len(attempts) == 1:
            await run_while_paused()

    monkeypatch.setattr(client, "_send_copies", send_and_pause)
    return attempts


async def test_copy_on_a_disk_that_was_lost_before_the_listing_does_not_count(faults, store, monkeypatch):
    _, lost, full = faults.machines
    get_disk(full).free_bytes = 0

    async def lose_disk():
        async with lost.keep_stopped():
            lost.erase_disk()
        await faults.procedures.wait_for_store()
        get_disk(lost).free_bytes = 0

    pause_before_listing(monkeypatch, lose_disk)
    with pytest.raises(StoreFullError, match="2 of 3"):
        await FileStore(store).put_file("a", b"content")
    assert await FileStore(store).get_entry("a") is None


async def test_copy_on_a_node_that_departed_before_the_listing_does_not_count(faults, store, monkeypatch):
    async def replace_node():
        await (
            await faults.procedures.add_store_machine(faults.machines[2], is_replacement=True)
        ).start_if_due()
        await faults.procedures.remove_machine(faults.machines[2])

    attempts = pause_before_listing(monkeypatch, replace_node)
    entry = await FileStore(store).put_file("a", b"content")
    assert attempts == [["node-1", "node-2", "node-3"], ["node-1", "node-2", "node-4"]]
    assert list_copies(faults.machines[3]) == [entry.name]


async def test_leaving_node_departs_only_when_the_others_have_its_files(faults, store):
    entry = await FileStore(store).put_file("a", b"content")
    new_machine = await faults.procedures.add_store_machine(faults.machines[2], is_replacement=True)
    get_disk(new_machine).free_bytes = 0
    await new_machine.start_if_due()
    await asyncio.sleep(20)
    states = {each.node_name: each.state for each in await fetch_member_statuses(faults.cluster.config)}
    assert "lacks valid copies of 1 of 1 files" in states["node-4"] and "free bytes" in states["node-4"]
    assert "node-3" in get_topology(faults.cluster.config).groups[0]
    for machine in faults.machines[:2]:  # The leaving node has the last copy.
        get_copy_path(machine, 0, entry).unlink()
    get_disk(new_machine).end_faults()
    await faults.procedures.remove_machine(faults.machines[2])
    assert await FileStore(store).read_file(entry) == b"content"


async def test_store_that_started_without_its_volumes_deletes_no_file(faults, store, tmp_path):
    entry = await FileStore(store).put_file("a", b"content")
    shutil.copy(path := get_copy_path(faults.machines[1], 0, entry), tmp_path / "copy")
    await faults.procedures.erase_cluster(loses_secrets=False)
    await faults.procedures.wait_for_store()
    async with await open_stores(faults.cluster.config) as stores:
        assert await FileStore(stores.control).put_file("b", b"of the empty store")
        shutil.copy(tmp_path / "copy", path)
        assert await FileStore(stores.control).purge_files()
    await faults.procedures.wait_for_store()
    assert path.exists()


async def test_disk_of_an_earlier_store_loses_its_files_when_it_is_rebuilt(faults, store):
    await FileStore(store).put_file("a", b"content")
    async with faults.machines[1].roll_back_disk():
        await faults.procedures.erase_cluster(loses_secrets=False)
        await faults.procedures.wait_for_store()
        async with open_operator(faults.cluster.config) as operator:
            await operator.import_catalog([CatalogItem("item")])
            entry = await FileStore(operator.stores.control).put_file("b", b"content")
    await faults.procedures.wait_for_store()
    assert [name for name in list_copies(faults.machines[1]) if not name.startswith("catalog")] == [
        entry.name
    ]


@pytest.mark.parametrize("obstacle", ["own member", "write barrier"])
async def test_deletion_needs_the_own_member_and_no_barrier(faults, store, monkeypatch, obstacle):
    files = FileStore(store)
    entry = await files.put_file("a", b"content")

    async def get_outdated_value(self, key):
        return entry.encode() if key == entry.store_key else await self.get_value(key)

    await asyncio.sleep(1)  # Each holder has then read the list, and waits for another file.
    await store.commit(expected={}, puts={}, deleted_ranges=[get_entry_range()])
    with monkeypatch.context() as context:
        if obstacle == "own member":
            context.setattr(EtcdStore, "get_local_value", get_outdated_value)
        else:
            context.setattr(EtcdGroup, "remove_write_barrier", lambda _: asyncio.sleep(0))
            await store.client.members[0].kv.Put(rpc.PutRequest(key=WRITE_BARRIER_KEY))
        with pytest.raises(StoreUnavailableError, match="could not delete"):
            await files.purge_files()
        assert all(map(list_copies, faults.machines))
        assert not any(each.is_voting for each in await fetch_member_statuses(faults.cluster.config))
    await faults.procedures.wait_for_store()
    assert not any(map(list_copies, faults.machines))


async def test_absent_node_deletes_its_copies_before_it_is_complete(faults, store):
    files = FileStore(store)
    entry = await files.put_file("a", b"an erased device")
    async with faults.machines[2].keep_stopped(is_silent=True):
        await retry_while_unavailable(
            lambda: store.commit(expected={}, puts={}, deleted_ranges=[get_entry_range()])
        )
        assert await files.purge_files()
        assert list(map(list_copies, faults.machines)) == [[], [], [entry.name]]
    await faults.procedures.wait_for_store()
    assert list_copies(faults.machines[2]) == []


async def test_holder_uses_its_reserve_only_for_the_catalog(faults, store):
    get_disk(faults.machines[2]).free_bytes = RESERVED_BYTES[SpacePriority.NORMAL]
    entries = [await FileStore(store).put_file(key, b"content") for key in ("catalog/a", "test/a")]
    await asyncio.sleep(3)
    assert list_copies(faults.machines[2]) == [entries[0].name]


async def test_idle_holders_do_not_read_the_list(faults, store, monkeypatch):
    await FileStore(store).put_file("a", b"content")
    await asyncio.sleep(2)
    monkeypatch.setattr(maintenance, "read_file_list", read_list := Mock(wraps=maintenance.read_file_list))
    await asyncio.sleep(20)
    assert not read_list.called


async def test_recovery_from_one_node_copies_its_files_and_names_those_that_it_lacks(faults, store):
    async with open_operator(faults.cluster.config) as operator:
        await operator.import_catalog([CatalogItem("item")])
    entry = await FileStore(store).put_file("a", b"content")
    get_disk(faults.machines[0]).free_bytes = 0
    await FileStore(store).put_file("b", b"content")
    for machine in faults.machines[1:]:
        await machine.destroy()
    get_disk(faults.machines[0]).end_faults()
    await faults.procedures.recover_store()
    for machine in faults.machines[1:3]:
        await (await faults.procedures.add_store_machine(machine, is_replacement=True)).start_if_due()

    async def is_loss_reported():
        statuses = await fetch_member_statuses(faults.cluster.config)
        return (
            sum("1 of 2 files: no node has a valid copy of the file b" in each.state for each in statuses)
            == 3
        )

    await wait_until(is_loss_reported)
    # Each repeated fetch of the lost file briefly has a temporary file.
    await wait_until(lambda: list(map(list_copies, faults.machines[3:])) == [[entry.name]] * 2)


async def test_single_node_deletes_garbage_and_reports_a_damaged_copy(tmp_path, monkeypatch):
    monkeypatch.setattr(maintenance, "REFRESH_INTERVAL_SECONDS", 1)
    settings = {"gateway": {"worker_count": 1}, "store": {"integrity_check_interval_seconds": 1}}
    async with (
        VirtualFaults(tmp_path, node_count=1, kinds=(), settings=settings) as faults,
        open_operator(faults.cluster.config) as operator,
    ):
        await operator.import_catalog([CatalogItem("item")])
        files = FileStore(operator.stores.control)
        entry = await files.put_file("a", b"later", replaces=await files.put_file("a", b"earlier"))
        await wait_until(lambda: list_copies(faults.machines[0]) == [entry.name])
        get_copy_path(faults.machines[0], 0, entry).write_bytes(b"damaged")

        async def is_damage_reported():
            return "it lacks valid copies of 1 of 1 files" in str(await operator.get_status())

        await wait_until(is_damage_reported)


async def test_silent_holder_delays_one_write_and_one_read(faults, store):
    files, loop = FileStore(store), asyncio.get_running_loop()
    await files.put_file("a", b"content")
    [supervisor] = [
        each for each in list_node_processes(faults.machines[0].node) if "supervisor" in each.name
    ]
    supervisor.suspend()
    durations = []
    for key in "bc":
        start_time = loop.time()
        assert await files.read_file(await files.put_file(key, b"content")) == b"content"
        durations.append(loop.time() - start_time)
    supervisor.resume()
    assert 1 < durations[0] < 1.5 and durations[1] < 0.25
    await wait_until(lambda: len(list_copies(faults.machines[0])) == 3)


async def test_records_of_a_killed_writer_and_backup_expire(faults, store, monkeypatch):
    monkeypatch.setattr(maintenance, "PENDING_TIMEOUT_SECONDS", 10)
    monkeypatch.setattr(maintenance, "HOLD_TIMEOUT_SECONDS", 10)
    monkeypatch.setattr(maintenance, "REFRESH_INTERVAL_SECONDS", 5)
    await FileStore(store).put_file("b", b"content")
    await store.commit(expected={}, puts={f"{HOLD_PREFIX}1": b""}, deleted_ranges=[get_entry_range()])

    async def wait_for_expiry():
        assert all(len(list_copies(machine)) == 2 for machine in faults.machines)
        await wait_until(lambda: not any(map(list_copies, faults.machines)))

    pause_before_listing(monkeypatch, wait_for_expiry)
    assert await FileStore(store).put_file("a", b"content") is None
    for prefix in (PENDING_PREFIX, HOLD_PREFIX):
        assert await store.get_range(*get_prefix_range(prefix), 1) == []


async def test_nothing_is_written_while_an_earlier_release_is_registered(faults, store):
    heartbeat = msgspec.msgpack.encode((0.0, False, None, None, ClusterFormat.RELEASE_0_4))
    assert await FileStore(store).is_writable()
    await store.commit(expected={}, puts={get_heartbeat_key("earlier"): heartbeat})
    assert not await FileStore(store).is_writable()
    assert await store.get_range(*get_prefix_range(FILES_PREFIX), 1) == []
