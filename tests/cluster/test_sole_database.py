"""Corruption of a database that has no other copy. tests/files/test_real_disks.py has the repair."""

import asyncio
import contextlib
import os
import random
import sqlite3

import google_crc32c
import pytest

from fixtures.virtual_shop import open_shop
from fixtures.waiting import wait_until
from splitrank.admin.operator import open_operator
from splitrank.catalog.item import CatalogItem
from splitrank.cluster.etcd.database import get_database_path
from splitrank.cluster.etcd.raft_log import (
    Entry,
    RecordType,
    _SnapshotFile,
    encode_record,
    is_raft_file_valid,
    list_segments,
)
from splitrank.cluster.sole_database import _find_corrupt_record, list_database_problems
from splitrank.membership.connections import get_sqlite_path
from splitrank.membership.placement import get_group_directory
from splitrank.simulation.scenarios.file_faults import damage_sector
from splitrank.simulation.virtual.machines import VirtualFaults, get_node_host
from splitrank.store.sqlite import SqliteStore


@pytest.mark.slow
@pytest.mark.virtual_time
@pytest.mark.parametrize("backend", ["sqlite", "etcd"])
async def test_corrupt_sector_of_the_only_database_is_repaired_or_reported(tmp_path, backend):
    """The page cache has the only valid copy, which the machine's next restart loses."""
    store_settings = {"backend": backend, "integrity_check_interval_seconds": 2}
    settings = {"gateway": {"worker_count": 1}, "store": store_settings}
    async with (
        VirtualFaults(tmp_path, node_count=1, kinds=(), settings=settings) as faults,
        open_operator(config := faults.cluster.config) as operator,
    ):
        await operator.import_catalog([CatalogItem("item")])
        await asyncio.sleep(10)
        earlier_warnings = set((await operator.get_status()).warnings)
        disk, path = get_node_host(faults.machines[0].node).disk, get_sqlite_path(config)
        if backend == "etcd":
            path = get_database_path(get_group_directory(config, 0))
        damage_sector(random.Random(0), disk, path)
        await asyncio.sleep(20)
        new_warnings = set((await operator.get_status()).warnings) - earlier_warnings
        is_repaired = path not in disk.device_contents
    assert is_repaired or any("corrupt sector" in warning for warning in new_warnings)


@pytest.mark.slow
@pytest.mark.virtual_time
async def test_corrupt_record_that_no_process_reads_is_reported(tmp_path):
    async def is_damage_reported():
        return any("restore a backup" in each for each in (await shop.operator.get_status()).warnings)

    async with open_shop(tmp_path, 1, store_settings={"integrity_check_interval_seconds": 2}) as shop:
        await shop.operator.stores.control.commit(expected={}, puts={"unread": b"value"})
        await asyncio.sleep(5)
        assert not await is_damage_reported()
        with contextlib.closing(sqlite3.connect(get_sqlite_path(shop.operator.config))) as database, database:
            database.execute("UPDATE records SET record = zeroblob(length(record)) WHERE key = 'unread'")
        await wait_until(is_damage_reported, 20)
        await shop.operator.stores.control.commit(expected={}, puts={"unread": b"value"})
        await asyncio.sleep(10)
        assert not await is_damage_reported()


@pytest.mark.parametrize(
    "assignment", ["key = CAST(key AS BLOB)", "key = CAST(x'6bff' AS TEXT)", "record = 'text'", "record = 1"]
)
async def test_row_with_another_type_or_encoding_is_reported_as_corrupt(tmp_path, assignment):
    """One flipped bit in a row's header or key has these effects."""
    async with SqliteStore(path := tmp_path / "store.sqlite3") as store:
        await store.commit(expected={}, puts={"key": b"value"})
    with contextlib.closing(sqlite3.connect(path)) as database, database:
        database.execute(f"UPDATE records SET {assignment}")
    assert "restore a backup" in await _find_corrupt_record(path)


@pytest.mark.slow
@pytest.mark.virtual_time
async def test_node_outlives_an_inaccessible_database(tmp_path):
    """A failed XFS volume also fails `stat`."""
    async with open_shop(tmp_path, 1, store_settings={"integrity_check_interval_seconds": 2}) as shop:
        directory = get_sqlite_path(shop.operator.config).parent
        moved_directory = directory.rename(directory.with_name("moved"))
        directory.touch()
        await asyncio.sleep(5)
        assert "cannot be read" in list_database_problems(shop.nodes[0].config)[0]
        directory.unlink()
        moved_directory.rename(directory)
        await asyncio.sleep(5)
        assert not list_database_problems(shop.nodes[0].config)
        assert isinstance(await shop.sync(shop.nodes[0]), int)


@pytest.mark.parametrize("seed", range(10))
def test_one_flipped_bit_in_a_record_makes_a_segment_or_snapshot_invalid(tmp_path, seed):
    rng, checksum, frames = random.Random(seed), 0, b""
    contents = [rng.randbytes(100) for _ in range(5)]
    for index, content in enumerate(contents):
        frame, checksum = encode_record(RecordType.ENTRY, Entry(index=index, data=content), checksum)
        frames += frame
    data = b"".join(contents)
    files = {
        "0.wal": frames + bytes(1000),
        "0.snap": _SnapshotFile(crc=google_crc32c.value(data), data=data).SerializeToString(),
    }
    for name, valid in files.items():
        (path := tmp_path / name).write_bytes(valid)
        assert is_raft_file_valid(path)
        corrupt = bytearray(valid)
        corrupt[valid.index(rng.choice(contents)) + rng.randrange(100)] ^= 1 << rng.randrange(8)
        path.write_bytes(corrupt)
        assert not is_raft_file_valid(path)


@pytest.mark.slow
@pytest.mark.virtual_time
@pytest.mark.parametrize("backend", ["sqlite", "etcd"])
async def test_corrupt_page_cache_is_not_written_over_a_valid_disk(tmp_path, monkeypatch, backend):
    rewritten_paths = []
    monkeypatch.setattr(
        "splitrank.cluster.sectors._rewrite_part", lambda path, _: rewritten_paths.append(path)
    )
    store_settings = {"backend": backend, "integrity_check_interval_seconds": 2}
    async with open_shop(tmp_path, 1, store_settings=store_settings) as shop:
        config = shop.nodes[0].config
        await shop.operator.stores.control.commit(expected={}, puts={"unread": b"value"})
        if backend == "etcd":
            path = list_segments(get_group_directory(config, 0))[0]
            get_node_host(shop.nodes[0]).disk.device_contents[path] = path.read_bytes()
            with path.open("r+b") as file:
                os.pwrite(file.fileno(), bytes(100), 100)
        else:
            path = get_sqlite_path(config)
            with contextlib.closing(sqlite3.connect(path, isolation_level=None)) as database:
                database.execute("UPDATE records SET record = zeroblob(length(record)) WHERE key = 'unread'")
            get_node_host(shop.nodes[0]).disk.device_contents[path] = b"another content"
        await asyncio.sleep(20)
        assert not rewritten_paths
        assert "restart this machine" in list_database_problems(config)[0]
