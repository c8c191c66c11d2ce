"""The same tests, on every store implementation. In virtual time, etcd is the simulated one."""

import asyncio
import random

import pytest
import pytest_asyncio

from fixtures.etcd import EtcdCluster
from fixtures.seeds import list_seeds
from fixtures.waiting import wait_until
from splitrank.environment import get_environment
from splitrank.environment.virtual.runner import get_current_process
from splitrank.membership.connections import open_stores
from splitrank.simulation.virtual.machines import VirtualFaults
from splitrank.store.interface import MAX_COMMIT_BYTES, MAX_COMMIT_OPERATIONS, get_prefix_range
from splitrank.store.leases import hold_lease
from splitrank.store.sqlite import SqliteStore

pytestmark = [pytest.mark.asyncio(loop_scope="module"), pytest.mark.virtual_time(also_real=True)]
ALL_KEYS = ("", "\U0010ffff")


@pytest_asyncio.fixture(scope="module", loop_scope="module", params=["sqlite", "etcd"])
async def shared_clients(request, tmp_path_factory):
    directory = tmp_path_factory.mktemp(request.param)
    if request.param == "sqlite":
        clients = [SqliteStore(directory / "store.sqlite3") for _ in range(2)]
        yield clients
        await asyncio.gather(*(client.close() for client in clients))
    elif get_environment().is_virtual:
        async with VirtualFaults(directory, node_count=3, kinds=()) as faults:
            await faults.procedures.wait_for_store()
            for process in get_current_process().table.processes[1:]:
                if not process.name.endswith("etcd"):  # The others would write to the store.
                    process.suspend()
            yield [(await open_stores(node.config)).control for node in faults.cluster.nodes]
    else:
        async with EtcdCluster(directory) as cluster:
            other_stores = await open_stores(cluster.configs[1])
            yield cluster.stores.control, other_stores.control
            await other_stores.close()


@pytest_asyncio.fixture(loop_scope="module")
async def store(shared_clients):
    await shared_clients[0].commit(expected={}, puts={}, deleted_ranges=[ALL_KEYS])
    return shared_clients[0]


@pytest.fixture
def other_client(shared_clients):
    return shared_clients[1]


@pytest.mark.slow
async def test_empty_value_differs_from_absent_key(store):
    assert await store.get_value("key") is None
    assert await store.commit(expected={"key": None}, puts={"key": b""})
    assert await store.get_value("key") == b""
    assert not await store.commit(expected={"key": None}, puts={"key": b"second"})
    assert not await store.commit(expected={"absent": b""}, puts={"key": b"second"})


async def test_failed_comparison_applies_no_write(store):
    await store.commit(expected={}, puts={"a": b"1", "b": b"2"})
    assert not await store.commit(
        expected={"a": b"1", "b": b"9"}, puts={"c": b"3"}, deleted_ranges=[("a", "b")]
    )
    assert await store.get_range(*ALL_KEYS, 10) == [("a", b"1"), ("b", b"2")]


async def test_commit_without_writes_sees_another_clients_write(store, other_client):
    assert await store.commit(expected={"head": None}, puts={"head": b"1"})
    assert await store.commit(expected={"head": b"1"}, puts={})
    assert await other_client.commit(expected={"head": b"1"}, puts={"head": b"2"})
    assert not await store.commit(expected={"head": b"1"}, puts={})


async def test_comparison_holds_after_the_same_value_is_rewritten(store, other_client):
    assert await store.commit(expected={"head": None}, puts={"head": b"1"})
    await other_client.commit(expected={}, puts={"head": b"1"})
    assert await store.commit(expected={"head": b"1"}, puts={"head": b"2"})


async def test_concurrent_increments_are_all_counted(store, other_client):
    async def increment_counter(client):
        while True:
            value = await client.get_value("counter")
            if await client.commit(
                expected={"counter": value}, puts={"counter": b"%d" % (int(value or 0) + 1)}
            ):
                return

    await asyncio.gather(*map(increment_counter, [store, other_client] * 10))
    assert await store.get_value("counter") == b"20"


@pytest.mark.parametrize("seed", list_seeds(3))
@pytest.mark.slow
async def test_random_operations_match_a_dictionary(store, other_client, seed):
    rng, model = random.Random(seed), {}
    keys = ["a", "a/", "a/1", "a/10", "a/2", "a0", "b", "é", "\U0001f600"]
    for _ in range(100):
        client = rng.choice([store, other_client])
        start_key, end_key = rng.choices(keys, k=2)
        expected = {key: rng.choice([model.get(key), model.get(key), b"0"]) for key in rng.sample(keys, 2)}
        deleted_ranges = [(start_key, end_key)] if rng.random() < 0.3 else []
        puts = {
            key: b"%d" % rng.randrange(3) for key in rng.sample(keys, 3) if not start_key <= key < end_key
        }
        is_match = all(model.get(key) == value for key, value in expected.items())
        assert await client.commit(expected=expected, puts=puts, deleted_ranges=deleted_ranges) == is_match
        if is_match:
            model = {
                key: value
                for key, value in model.items()
                if not (deleted_ranges and start_key <= key < end_key)
            }
            model |= puts
        start_key, end_key, limit = *rng.choices(keys, k=2), rng.randrange(5)
        expected_entries = sorted(entry for entry in model.items() if start_key <= entry[0] < end_key)[:limit]
        assert (
            await rng.choice([store, other_client]).get_range(start_key, end_key, limit) == expected_entries
        )


async def test_wait_for_change_returns_the_new_value_or_times_out(store, other_client):
    assert await store.wait_for_change("key", None, 0.05) is None
    waiter = asyncio.create_task(store.wait_for_change("key", None, 300))
    await asyncio.sleep(0.05)
    await other_client.commit(expected={}, puts={"key": b"1"})
    assert await waiter == b"1"
    assert await store.wait_for_change("key", b"0", 300) == b"1"


async def test_repeated_waits_on_several_keys_miss_no_change(store, other_client):
    keys, values = [f"key-{index}" for index in range(4)], {}

    async def follow_key(key):
        while True:
            values[key] = await store.wait_for_change(key, values.get(key), 300)

    async with asyncio.TaskGroup() as group:
        followers = [group.create_task(follow_key(key)) for key in keys]
        for index, key in enumerate(keys * 2):
            await other_client.commit(expected={}, puts={key: (value := b"%d" % index)})
            await wait_until(lambda key=key, value=value: values.get(key) == value)
        for follower in followers:
            follower.cancel()
    await other_client.commit(expected={}, puts={}, deleted_ranges=[("key-0", "key-1")])  # Between two waits.
    assert await store.wait_for_change("key-0", values["key-0"], 300) is None


async def test_largest_commits_are_stored_and_their_space_is_reclaimed(store):
    value = random.Random(0).randbytes(MAX_COMMIT_BYTES)
    for index in range(6):
        assert await store.commit(expected={}, puts={f"large/{index}": value})
    assert [entry[1] for entry in await store.get_range(*get_prefix_range("large/"), 10)] == [value] * 6

    async def get_used_mebibytes():
        return await store.get_usage_fraction() * 8192

    async def is_space_used():
        return await get_used_mebibytes() >= 6

    async def is_space_reclaimed():
        await store.commit(expected={}, puts={"other": b""})
        await store.reclaim_space()
        return await get_used_mebibytes() < 2

    await wait_until(is_space_used)
    await store.commit(expected={}, puts={}, deleted_ranges=[get_prefix_range("large/")])
    await wait_until(is_space_reclaimed)


@pytest.mark.parametrize(
    ("puts", "deleted_ranges", "message"),
    [
        ({"a": bytes(MAX_COMMIT_BYTES + 1)}, [], "bytes of values"),
        (dict.fromkeys(map(str, range(MAX_COMMIT_OPERATIONS + 1)), b""), [], "operations"),
        ({"a": b""}, [("a", "b")], "its own deleted range"),
    ],
)
async def test_invalid_commit_is_refused(store, puts, deleted_ranges, message):
    with pytest.raises(ValueError, match=message):
        await store.commit(expected={}, puts=puts, deleted_ranges=deleted_ranges)
    assert await store.get_range(*ALL_KEYS, 1) == []


async def test_snapshot_ignores_later_writes_and_compaction(store):
    expected_entries = [(f"{index:03}", b"old") for index in range(500)]
    for start in range(0, 500, 100):
        await store.commit(expected={}, puts=dict(expected_entries[start : start + 100]))
    entries = []
    async for page in store.read_snapshot():
        entries += page
        await store.commit(expected={}, puts={"499": b"new", "999": b"new"}, deleted_ranges=[("300", "400")])
        await store.reclaim_space()
    assert entries == expected_entries


@pytest.mark.slow
async def test_busy_holder_of_a_lease_does_not_starve_other_clients(store, other_client):
    holders, active_holders = [], set()

    async def acquire_repeatedly(name, client):
        for _ in range(8):
            async with hold_lease(client, "lease"):
                assert not active_holders
                holders.append(name)
                active_holders.add(name)
                await asyncio.sleep(0.1)
                active_holders.remove(name)

    await asyncio.gather(*map(acquire_repeatedly, "abc", (store, other_client, other_client)))
    assert min(map(holders[:15].count, "abc")) >= 3, holders
    assert await store.get_range(*ALL_KEYS, 10) == [("lease", b"")]


@pytest.mark.slow
async def test_cancelled_waiter_does_not_block_a_lease(store, other_client):
    async with hold_lease(store, "lease"):
        waiter = asyncio.create_task(hold_lease(other_client, "lease").__aenter__())
        await wait_until(lambda: store.get_value("lease/queue"))
        waiter.cancel()
        await asyncio.wait([waiter])
    async with asyncio.timeout(8), hold_lease(store, "lease"):
        assert await store.get_value("lease/queue") is None
