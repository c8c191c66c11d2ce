import asyncio
import random

import pytest

from fixtures.etcd import EtcdCluster
from splitrank.cluster.etcd.raft_log import (
    HardState,
    Metadata,
    RecordType,
    encode_record,
    list_segments,
    read_raft_log,
)
from splitrank.membership.connections import create_group_client
from splitrank.store.etcd_client import MemberConnection

pytestmark = pytest.mark.slow


async def test_position_equals_etcds_and_stops_before_a_torn_or_corrupt_record(tmp_path, monkeypatch):
    async with EtcdCluster(tmp_path, node_count=1) as cluster:
        for _ in range(70):  # Fills the first segment of 64 MB.
            await cluster.stores.control.commit(expected={}, puts={"filler": bytes(1 << 20)})
        monkeypatch.setattr(MemberConnection, "commit_probe", lambda _: asyncio.sleep(0))
        client = create_group_client(cluster.configs[0], 0)
        for attempt in range(10):  # The supervisor's probes are entries too, and hide the index of a write.
            value = f"last value {attempt}".encode()
            previous_index = (await client.members[0].get_status()).raftIndex
            await cluster.stores.control.commit(expected={}, puts={"last": value})
            status = await client.members[0].get_status()
            if status.raftIndex == previous_index + 1:
                break
        await client.close()
        await cluster.kill(0)
        directory = cluster.get_store_directory(0) / "group-0"
        log = read_raft_log(directory)
        assert (log.cluster_id, log.member_id) == (status.header.cluster_id, status.header.member_id)
        assert log.position == (status.raftTerm, status.raftIndex)

        segment = list_segments(directory)[-1]
        content = segment.read_bytes().rstrip(b"\0")
        segment.write_bytes(content.replace(value, bytes(len(value))))
        assert read_raft_log(directory).position == (status.raftTerm, status.raftIndex - 1)
        rng = random.Random(0)
        for index in (0, 8, 40, *rng.sample(range(len(content)), 3)):
            segment.write_bytes(content[:index] + rng.randbytes(64))
            assert (status.raftTerm, 60) < read_raft_log(directory).position <= log.position
    assert read_raft_log(directory) is None


def test_state_that_a_flipped_bit_turned_into_an_entry_is_not_the_most_recent_log(tmp_path):
    metadata, checksum = encode_record(RecordType.METADATA, Metadata(member_id=1, cluster_id=1), 0)
    state, _ = encode_record(RecordType.ENTRY, HardState(term=2, vote=2**63, commit=9), checksum)
    (directory := tmp_path / "member" / "wal").mkdir(parents=True)
    (directory / "0.wal").write_bytes(metadata + state)
    assert read_raft_log(tmp_path) is None
