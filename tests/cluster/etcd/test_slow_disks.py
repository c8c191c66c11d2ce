"""The leadership leaves a disk whose stalls are too short for an election."""

import asyncio
import os
import threading
import time

import pytest

from fixtures.etcd import EtcdCluster, write_value
from fixtures.waiting import wait_until
from splitrank.cluster.etcd import slow_disks
from splitrank.cluster.etcd.slow_disks import StallMeter, select_next_leader
from splitrank.membership.placement import get_client_url
from splitrank.store.etcd_client import MemberConnection


@pytest.mark.parametrize(
    ("stall_fractions", "expected"),
    [
        ({"A": 0.9, "B": 0.1, "C": 0.0}, "C"),
        ({"A": 0.9, "B": 0.1}, "B"),
        ({"A": 0.9, "B": 0.8, "C": 0.4}, None),
        ({"A": 0.3, "B": 0.0, "C": 0.0}, None),
        ({"A": 0.9}, None),
        ({"B": 0.0, "C": 0.0}, None),
        ({}, None),
    ],
)
def test_leader_moves_only_to_a_clearly_better_disk(stall_fractions, expected):
    assert select_next_leader("A", stall_fractions) == expected


async def test_hung_disk_is_reported_and_blocks_one_thread(tmp_path, monkeypatch):
    resumption, descriptors = threading.Event(), []
    monkeypatch.setattr(os, "fsync", lambda descriptor: (descriptors.append(descriptor), resumption.wait()))
    meter = StallMeter(tmp_path)
    try:
        fractions = await asyncio.gather(*(meter.measure_stall_fraction() for _ in range(2)))
    finally:
        resumption.set()
    assert min(fractions) > 0.9 and len(descriptors) <= 1


@pytest.mark.slow
async def test_leader_with_a_stalling_disk_hands_over(tmp_path, monkeypatch):
    commit_probe = MemberConnection.commit_probe

    def time_write(directory):
        time.sleep(seconds := 0.5 if directory == cluster.get_store_directory(leader) else 0)
        return seconds

    async def delay_probe(member):
        await asyncio.sleep(0.5 if member.url == get_client_url(cluster.configs[leader].address, 0) else 0)
        await commit_probe(member)

    async def has_other_leader():
        return await cluster.find_leader() != leader

    async with EtcdCluster(tmp_path) as cluster:
        leader = await cluster.find_leader()
        monkeypatch.setattr(slow_disks, "_time_synchronized_write", time_write)
        monkeypatch.setattr(MemberConnection, "commit_probe", delay_probe)
        await wait_until(has_other_leader)
        await write_value(cluster, "key")
