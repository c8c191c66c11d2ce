"""A scan returns every key once, and etcd's walks of its index stay linear."""

from bisect import bisect_left
from random import Random

import pytest

from fixtures.etcd import EtcdCluster
from fixtures.seeds import list_seeds
from splitrank.cluster.etcd.integrity import have_equal_records
from splitrank.store.etcd import has_corrupt_record
from splitrank.store.interface import MAX_COMMIT_OPERATIONS
from splitrank.store.paging import RangeScan
from splitrank.store.records import SNAPSHOT_PAGE_SIZE


@pytest.mark.parametrize("seed", list_seeds(10))
def test_scan_returns_each_key_once(seed):
    rng = Random(seed)
    keys = {b"a" + bytes(rng.choices(b"\0\1ab\xfe\xff", k=rng.randrange(9))) for _ in range(10_000)}
    keys |= {b"%d/%010d" % (family, index) for family in range(3) for index in range(rng.randrange(5000))}
    keys, scanned_keys, scan = sorted(keys), [], RangeScan(b"\0", b"\xff")
    while not scan.is_finished:
        assert scan.start_key < scan.end_key
        start, end = (bisect_left(keys, key) for key in (scan.start_key, scan.end_key))
        scan.skip_page(page := keys[start : min(end, start + SNAPSHOT_PAGE_SIZE)])
        scanned_keys += page
    assert scanned_keys == keys


@pytest.mark.slow
async def test_scans_of_a_large_store_do_not_walk_its_whole_index_for_each_page(tmp_path, monkeypatch):
    async def count_walked_keys(request, **options):
        response = await read_range(request, **options)
        walked_counts.append(response.count)
        return response

    keys, walked_counts = [f"versions/records/{index:010}" for index in range(10_000)], []
    async with EtcdCluster(tmp_path, node_count=1) as cluster:
        store = cluster.stores.control
        for start in range(0, len(keys), MAX_COMMIT_OPERATIONS):
            await store.commit(
                expected={}, puts=dict.fromkeys(keys[start : start + MAX_COMMIT_OPERATIONS], b"")
            )
        (member,) = store.client.members
        read_range = member.kv.Range
        monkeypatch.setattr(member.kv, "Range", count_walked_keys)
        assert not await has_corrupt_record(member)
        assert await have_equal_records(member, member)
        assert [key async for page in store.read_snapshot() for key, _ in page if "records" in key] == keys
        scan_count = 4  # Unbounded pages walk 78 keys for each that they return.
        assert sum(walked_counts) < scan_count * 40 * len(keys)
