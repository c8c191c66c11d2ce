"""The store alone: cost of a commit, and the longest gap between commits after a machine falls silent.

Run: python benchmarks/store_failover.py
"""

import asyncio
import contextlib
import functools
import statistics
import tempfile
import time
from pathlib import Path
from unittest import mock

import psutil

from splitrank.cluster.etcd.status import fetch_member_statuses
from splitrank.cluster.launcher import LocalCluster
from splitrank.cluster.store_node import run_store_services
from splitrank.membership.connections import open_stores
from splitrank.store.etcd_client import REQUIRE_LEADER, EtcdClient, RpcError
from splitrank.store.interface import StoreUnavailableError

COMMIT_COUNT = 1000
BATCH = bytes(16 << 10)
RUN_COUNT = 5


async def append_batch(store, head):
    next_head = b"%d" % (int(head or 0) + 1)
    is_committed = await store.commit(
        expected={"head": head}, puts={"head": next_head, f"log/{next_head}": BATCH}
    )
    return next_head if is_committed else await store.get_value("head")


async def find_leader(config):
    while True:
        statuses = await fetch_member_statuses(config)
        states = [status.state for status in statuses]
        if sorted(states) == ["follower", "follower", "leader"]:
            return states.index("leader")
        await asyncio.sleep(0.2)


def find_process(config):
    return next(child for child in psutil.Process().children() if f"--name={config.name}" in child.cmdline())


async def measure_commits(configs, client_index):
    stores = await open_stores(configs[client_index])
    head, latencies = await stores.control.get_value("head"), []
    processes = [psutil.Process(), *map(find_process, configs)]
    start_seconds = [sum(process.cpu_times()[:2]) for process in processes]
    for _ in range(COMMIT_COUNT):
        start_time = time.perf_counter()
        head = await append_batch(stores.control, head)
        latencies.append(time.perf_counter() - start_time)
    client_seconds, *member_seconds = (
        sum(process.cpu_times()[:2]) - start for process, start in zip(processes, start_seconds, strict=True)
    )
    await stores.close()
    client_ms, members_ms = (
        1000 * seconds / COMMIT_COUNT for seconds in (client_seconds, sum(member_seconds))
    )
    median_ms = 1000 * statistics.median(latencies)
    return f"median {median_ms:.1f} ms; CPU: client {client_ms:.2f} ms, members {members_ms:.2f} ms"


async def measure_gap(configs, *, client_offset):
    """Suspend the leader. The client prefers the member `client_offset` after it."""
    leader = await find_leader(configs[0])
    stores = await open_stores(configs[(leader + client_offset) % 3])
    head = await append_batch(stores.control, await stores.control.get_value("head"))
    process = find_process(configs[leader])
    process.suspend()
    start_time, first_head = time.perf_counter(), head
    while head == first_head:
        with contextlib.suppress(StoreUnavailableError):
            head = await append_batch(stores.control, head)
    gap_seconds = time.perf_counter() - start_time
    process.resume()
    await stores.close()
    await asyncio.sleep(2)
    return round(gap_seconds, 1)


async def call_with_fixed_timeout(client, member, request, raft_term, *, timeout):
    """The alternative to watching the Raft term during a commit."""
    try:
        return await member.kv.Txn(request, timeout=timeout, metadata=REQUIRE_LEADER)
    except RpcError as error:
        client._responsive_member = None
        raise StoreUnavailableError from error


async def main():
    with tempfile.TemporaryDirectory() as directory:
        cluster = LocalCluster.create(Path(directory), node_count=3)
        configs = [node.config for node in cluster.nodes]
        async with asyncio.TaskGroup() as tasks:
            supervisors = [tasks.create_task(run_store_services(config)) for config in configs]
            leader = await find_leader(configs[0])
            for name, offset in [("leader", 0), ("follower", 1)] * 3:
                result = await measure_commits(configs, (leader + offset) % 3)
                print(f"16 KB commit through the {name}: {result}")
            for name, call_once in [
                ("term check", EtcdClient.call_once),
                ("5 s timeout", functools.partialmethod(call_with_fixed_timeout, timeout=5)),
            ]:
                with mock.patch.object(EtcdClient, "call_once", call_once):
                    for role, offset in [("the silent leader", 0), ("a follower", 1)]:
                        gaps = [await measure_gap(configs, client_offset=offset) for _ in range(RUN_COUNT)]
                        print(f"{name}, client on {role}: gaps of {sorted(gaps)} s")
            for supervisor in supervisors:
                supervisor.cancel()


if __name__ == "__main__":
    asyncio.run(main())
