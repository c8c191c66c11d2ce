"""A simulated member's Raft log, in etcd's file format, so that the real supervisor can read and edit it."""

import struct
from pathlib import Path
from typing import Any

import msgspec

from splitrank.cluster.etcd import raft_log
from splitrank.cluster.etcd.raft_log import RecordType


class LogEntry(msgspec.Struct, frozen=True, array_like=True):
    term: int
    method: str = ""  # Of the gRPC API. Empty for an entry without an effect.
    request: bytes = b""
    proposal_id: int = 0


def _encode_leaf_page(key: bytes, value: bytes) -> bytes:
    """Return a bbolt page with one entry."""
    return struct.pack("<8xHH8xIII", 2, 1, 16, len(key), len(value)) + key + value


class MemberLog:
    """Every write is durable at once. As in etcd, the commit index is saved only with another write."""

    def __init__(self, directory: Path) -> None:
        self._path = directory / "member" / "wal" / "0.wal"
        self._checksum = 0
        self.metadata, self.state = raft_log.Metadata(), raft_log.HardState()
        self.entries: list[LogEntry] = []  # The first has the index 1.
        for record, _ in raft_log.read_records(self._path) if self._path.exists() else ():
            self._checksum = record.crc
            if record.type == RecordType.ENTRY:
                entry = raft_log.Entry.FromString(record.data)
                self.entries[entry.index - 1 :] = [msgspec.msgpack.decode(entry.data, type=LogEntry)]
            else:
                (self.state if record.type == RecordType.STATE else self.metadata).ParseFromString(
                    record.data
                )

    @property
    def position(self) -> tuple[int, int]:
        return self.entries[-1].term if self.entries else 0, len(self.entries)

    def create_file(self, cluster_id: int, member_id: int) -> None:
        self.metadata = raft_log.Metadata(cluster_id=cluster_id, member_id=member_id)
        self._path.parent.mkdir(parents=True, exist_ok=True)
        self._append_records([(RecordType.METADATA, self.metadata)])

    def save_state(self) -> None:
        self._append_records([])

    def save_applied_index(self, index: int) -> None:
        """Write the only part of etcd's database that the supervisor reads."""
        meta_page = struct.pack("<24xI4xQ32x", 72, 2)  # Its own size, and the number of the root page.
        bucket = bytes(16) + _encode_leaf_page(b"consistent_index", index.to_bytes(8, "big"))
        (directory := self._path.parents[1] / "snap").mkdir(exist_ok=True)
        (directory / "db").write_bytes(2 * meta_page + _encode_leaf_page(b"meta", bucket))

    def record_snapshot(self) -> None:
        """Write the file by which the supervisor recognizes an installed snapshot."""
        self.save_applied_index(self.state.commit)
        (self._path.parents[1] / "snap" / "0.snap").touch()

    def replace_suffix(self, kept_count: int, entries: list[LogEntry]) -> None:
        self.entries[kept_count:] = entries
        messages = (
            raft_log.Entry(term=entry.term, index=index, data=msgspec.msgpack.encode(entry))
            for index, entry in enumerate(entries, kept_count + 1)
        )
        self._append_records([(RecordType.ENTRY, message) for message in messages])

    def _append_records(self, records: list[tuple[RecordType, Any]]) -> None:
        with open(self._path, "ab") as file:
            for record_type, message in (*records, (RecordType.STATE, self.state)):
                frame, self._checksum = raft_log.encode_record(record_type, message, self._checksum)
                file.write(frame)
