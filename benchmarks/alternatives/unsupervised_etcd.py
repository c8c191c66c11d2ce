"""What etcd loses without each of the store's safeguards. journal/store-supervision.md has the results.

Run: python benchmarks/alternatives/unsupervised_etcd.py
"""

import asyncio
import contextlib
import functools
import shutil
import tempfile
from pathlib import Path
from unittest import mock

from aetcd import rpc

from splitrank.cluster.etcd.process import EtcdProcess
from splitrank.cluster.launcher import LocalCluster
from splitrank.membership.connections import create_group_client
from splitrank.membership.placement import get_peer_url
from splitrank.store.etcd import EtcdStore
from splitrank.store.interface import StoreUnavailableError

RUN_COUNT = 5
VALUE = b"an acknowledged value"


class PlainGroup:
    """Three members with the product's flags, each started whenever it is asked to."""

    def __init__(self, directory):
        self.files = LocalCluster.create(directory, node_count=3)
        self.configs = [node.config for node in self.files.nodes]
        self.members = [EtcdProcess(config, 0) for config in self.configs]
        self.client = create_group_client(self.configs[0], 0)
        self.store = EtcdStore(self.client)

    async def start(self, *indexes):
        peer_urls = {node.name: get_peer_url(node, 0) for node in self.configs[0].nodes}
        for index in indexes:
            await self.members[index].start(peer_urls, "token")

    async def kill(self, *indexes):
        for index in indexes:
            with contextlib.suppress(ProcessLookupError):
                self.members[index]._process.kill()
        for index in indexes:
            await self.members[index].wait_for_exit()

    async def write_value(self, key):
        while True:
            with contextlib.suppress(StoreUnavailableError):
                return await self.store.commit(expected={}, puts={key: VALUE})


async def lose_disk(group, *, is_old, starts_together):
    """A and B acknowledge while C is stopped. B then returns without the write."""
    directory = group.members[1].directory
    await group.kill(1)
    shutil.copytree(directory, directory.with_name("copy"))
    await group.start(1)
    await group.kill(2)
    await group.write_value("key")
    await group.kill(0, 1)
    shutil.rmtree(directory)
    if is_old:
        directory.with_name("copy").rename(directory)
    await group.start(*([0, 1, 2] if starts_together else [1, 2]))
    await group.write_value("later")
    return await group.store.get_value("key") is None


async def reseed_follower(group, *, commits_whole_log):
    """With C stopped, every write is on both A and B. The leader's disk is lost, and the other reseeds."""
    await group.kill(2)
    await group.write_value("earlier")
    status = await group.client.members[0].get_status()
    follower = int(status.leader == status.header.member_id)
    await group.write_value("key")
    await group.kill(0, 1)
    member = group.members[follower]
    with (
        contextlib.nullcontext()
        if commits_whole_log
        else mock.patch.object(member, "read_log", return_value=None)
    ):
        await member.reseed_group(may_lose_writes=False)
    await group.start(follower)
    return await group.store.get_value("key") is None


async def compare_corrupt_value(group):
    """A's copy of the head has a flipped bit, and a transaction sent to A compares the head by value."""
    member = group.client.members[0]
    await member.kv.Put(rpc.PutRequest(key=b"head", value=VALUE))
    for _ in range(2):  # Later writes move the head from etcd's read buffer to its file.
        await asyncio.sleep(0.5)
        await group.write_value("later")
    with (group.members[0].directory / "member/snap/db").open("r+b") as file:
        content = file.read().replace(VALUE, b"A" + VALUE[1:])
        file.seek(0)
        file.write(content)
    comparison = rpc.Compare(key=b"head", target=rpc.Compare.VALUE, value=VALUE)
    await member.kv.Txn(rpc.TxnRequest(compare=[comparison], success=[{"request_put": {"key": b"batch"}}]))
    counts = [
        (await member.kv.Range(rpc.RangeRequest(key=b"batch"))).count for member in group.client.members
    ]
    return len(set(counts)) > 1


SCENARIOS = {
    "empty disk, A stays down": functools.partial(lose_disk, is_old=False, starts_together=False),
    "old disk, A stays down": functools.partial(lose_disk, is_old=True, starts_together=False),
    "old disk, all start together": functools.partial(lose_disk, is_old=True, starts_together=True),
    "--force-new-cluster": functools.partial(reseed_follower, commits_whole_log=False),
    "--force-new-cluster after committing the log": functools.partial(
        reseed_follower, commits_whole_log=True
    ),
    "comparison by value with a corrupt copy": compare_corrupt_value,
}


async def run_scenario(scenario):
    with tempfile.TemporaryDirectory() as directory:
        group = PlainGroup(Path(directory))
        try:
            await group.start(0, 1, 2)
            await group.write_value("first")
            await asyncio.sleep(1)
            return await asyncio.wait_for(scenario(group), 30)
        except TimeoutError:
            return "unavailable"
        finally:
            await group.kill(0, 1, 2)
            await group.client.close()


async def main():
    for name, scenario in SCENARIOS.items():
        results = await asyncio.gather(*(run_scenario(scenario) for _ in range(RUN_COUNT)))
        print(
            f"{name}: {results.count(True)} of {RUN_COUNT} wrong, {results.count('unavailable')} unavailable"
        )


if __name__ == "__main__":
    asyncio.run(main())
