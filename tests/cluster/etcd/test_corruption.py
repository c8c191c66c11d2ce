import sqlite3

import pytest
from hypothesis import given
from hypothesis import strategies as st

from fixtures.etcd import EtcdCluster
from fixtures.processes import suspend_process
from fixtures.waiting import wait_until
from splitrank.errors import SplitRankError
from splitrank.store import records
from splitrank.store.interface import CorruptRecordError
from splitrank.store.records import decode_record, encode_record
from splitrank.store.sqlite import SqliteStore

pytestmark = pytest.mark.slow

VALUE = b"a value that occurs once in the database"


@given(st.text(), st.binary(), st.data())
def test_any_flipped_bit_truncation_or_other_key_is_detected(key, value, data):
    record = encode_record(key, value)
    assert decode_record(key, record) == value
    bit = data.draw(st.integers(0, 8 * len(record) - 1))
    flipped = (int.from_bytes(record) ^ 1 << bit).to_bytes(len(record))
    for other_key, other_record in [(key, flipped), (key, record[: bit // 8]), (key + "x", record)]:
        with pytest.raises(CorruptRecordError):
            decode_record(other_key, other_record)


def test_unknown_format_is_named(monkeypatch):
    monkeypatch.setattr(records, "_FORMAT_BYTE", b"\x02")
    with pytest.raises(SplitRankError, match="store format 2"):
        decode_record("key", encode_record("key", b""))


async def test_sqlite_refuses_a_corrupt_record(tmp_path):
    async with SqliteStore(tmp_path / "store.sqlite3") as store:
        await store.commit(expected={}, puts={"key": VALUE})
        with sqlite3.connect(tmp_path / "store.sqlite3") as connection:
            connection.execute("UPDATE records SET record = ?", [encode_record("key", VALUE)[:-1] + b"!"])
        with pytest.raises(CorruptRecordError, match="'key'"):
            await store.get_value("key")


async def corrupt_first_member(cluster):
    """Flip a bit in the database file of the running member, which has that file mapped."""
    database_path = cluster.get_store_directory(0) / "group-0/member/snap/db"
    await wait_until(lambda: VALUE in database_path.read_bytes())
    await cluster.stores.control.commit(expected={}, puts={"zz": b"evicts the read buffer"})
    await wait_until(lambda: b"evicts the read buffer" in database_path.read_bytes())
    (process,) = cluster.list_processes(0)
    suspend_process(process)
    with database_path.open("r+b") as file:
        content = file.read().replace(VALUE, b"A" + VALUE[1:])
        file.seek(0)
        file.write(content)
    process.resume()


async def test_corrupt_record_is_read_from_another_member_and_commits_on_it_agree(tmp_path, caplog):
    async with EtcdCluster(tmp_path) as cluster:
        store = cluster.stores.control
        assert await store.commit(expected={"head": None}, puts={"head": VALUE, "other": VALUE})
        await corrupt_first_member(cluster)
        store.client.prefer_member(store.client.members[0])  # After a slow answer, it prefers another.
        assert await store.commit(expected={"head": VALUE}, puts={"head": b"next"})
        assert await store.get_value("head") == b"next"

        async def read_corrupt_record():
            store.client.prefer_member(store.client.members[0])
            assert await store.get_range("a", "z", 10) == [("head", b"next"), ("other", VALUE)]
            return "the record 'other' is corrupt" in caplog.text

        await wait_until(read_corrupt_record)


async def test_member_with_a_corrupt_copy_is_rebuilt(tmp_path):
    settings = {"store": {"integrity_check_interval_seconds": 1}}
    async with EtcdCluster(tmp_path, settings=settings) as cluster:
        await cluster.stores.control.commit(expected={}, puts={"key": VALUE})
        old_members = set((await cluster.wait_for_report(1)).members)
        await corrupt_first_member(cluster)

        async def list_new_voters():
            members = set((await cluster.wait_for_report(1)).members) - old_members
            return [member.name for member in members if member.is_voter]

        assert await wait_until(list_new_voters) == ["node-1"]
        database_path = cluster.get_store_directory(0) / "group-0/member/snap/db"
        await wait_until(lambda: VALUE in database_path.read_bytes())
