"""Reads the end of a member's Raft log from etcd's write-ahead log (WAL) files.

etcd reports its log position only while it has a quorum, and the supervisor needs it when there is none.
The format is that of etcd's `wal` package: length-prefixed protobuf records with a running CRC-32C.
"""

import os
import struct
from collections.abc import Iterator
from enum import IntEnum
from pathlib import Path
from typing import Any

import google_crc32c
import msgspec
from google.protobuf import descriptor_pb2, descriptor_pool, message_factory
from google.protobuf.message import DecodeError

VERIFIED_ETCD_SERIES = ("3.4", "3.5")  # Add one only when `make test-store` passes with it.
_RESEED_TERM_STEP = 1 << 20
_MAX_TERM = 1 << 44
_FRAME_HEADER = struct.Struct("<Q")  # The low 56 bits are the length; the next 3 are the padding.


class RecordType(IntEnum):
    METADATA = 1
    ENTRY = 2
    STATE = 3
    CRC = 4
    SNAPSHOT = 5


def _define_message(name: str, *field_names: str) -> Any:
    """Return a protobuf class with fields numbered from 1: `data` is bytes, and the others are integers."""
    field_types = descriptor_pb2.FieldDescriptorProto
    file = descriptor_pb2.FileDescriptorProto(name=f"{name}.proto")
    message = file.message_type.add(name=name)
    for number, field_name in enumerate(field_names, 1):
        field_type = field_types.TYPE_BYTES if field_name == "data" else field_types.TYPE_UINT64
        message.field.add(name=field_name, number=number, type=field_type, label=field_types.LABEL_OPTIONAL)
    pool = descriptor_pool.DescriptorPool()
    pool.Add(file)
    return message_factory.GetMessageClass(pool.FindMessageTypeByName(name))


_Record = _define_message("Record", "type", "crc", "data")
Metadata = _define_message("Metadata", "member_id", "cluster_id")
Entry = _define_message("Entry", "type", "term", "index", "data")
HardState = _define_message("HardState", "term", "vote", "commit")
_Snapshot = _define_message("Snapshot", "index", "term")
_SnapshotFile = _define_message("SnapshotFile", "crc", "data")


class RaftLog(msgspec.Struct, frozen=True):
    cluster_id: int
    member_id: int
    position: tuple[int, int]  # Term and index of the last entry. Raft orders logs by this pair.


def get_generation(term: int) -> int:
    """Return a number that each reseed of a group raises."""
    return term // _RESEED_TERM_STEP


def list_segments(member_directory: Path) -> list[Path]:
    return sorted((member_directory / "member" / "wal").glob("*.wal"))


def read_records(segment: Path) -> Iterator[tuple[Any, int]]:
    """Yield each record and its end offset, up to the preallocated zeros or the first torn record."""
    offset, checksum = 0, 0
    with segment.open("rb") as file:
        while len(header := file.read(_FRAME_HEADER.size)) == _FRAME_HEADER.size:
            padding_bits, length = divmod(_FRAME_HEADER.unpack(header)[0], 1 << 56)
            if not 0 < length < 1 << 26:
                return
            try:
                record = _Record.FromString(file.read(length))
            except DecodeError:
                return
            offset += _FRAME_HEADER.size + length + len(file.read(padding_bits & 7))
            checksum = (
                record.crc if record.type == RecordType.CRC else google_crc32c.extend(checksum, record.data)
            )
            if record.crc != checksum:
                return
            yield record, offset


def is_raft_file_valid(path: Path) -> bool:
    """Return whether a snapshot file, or a segment to which etcd may be appending, passes its checksums."""

    def find_end_offset() -> int:
        return max((offset for _, offset in read_records(path)), default=0)

    if path.suffix == ".wal":
        end_offset = find_end_offset()
        return not path.read_bytes()[end_offset:].strip(b"\0") or find_end_offset() > end_offset
    try:
        snapshot = _SnapshotFile.FromString(path.read_bytes())
    except DecodeError:
        return False
    return bool(snapshot.crc == google_crc32c.value(snapshot.data))


def encode_record(record_type: RecordType, message: Any, checksum: int) -> tuple[bytes, int]:
    """Return the framed record, and the running checksum after it."""
    data = message.SerializeToString()
    checksum = google_crc32c.extend(checksum, data)
    frame = _Record(type=record_type, crc=checksum, data=data).SerializeToString()
    padding = -len(frame) % 8
    padding_bits = 0x80 | padding if padding else 0
    return _FRAME_HEADER.pack(padding_bits << 56 | len(frame)) + frame + bytes(padding), checksum


def read_raft_log(member_directory: Path) -> RaftLog | None:
    """Return None if the directory holds no readable log."""
    metadata, entry, snapshot_position = None, None, (0, 0)
    for segment in reversed(list_segments(member_directory)):
        for record, _ in read_records(segment):
            if record.type == RecordType.ENTRY:
                entry = record.data  # A later entry replaces every earlier one from its index on.
            elif record.type == RecordType.METADATA:
                metadata = Metadata.FromString(record.data)
            elif record.type == RecordType.SNAPSHOT:
                snapshot = _Snapshot.FromString(record.data)
                snapshot_position = max(snapshot_position, (snapshot.term, snapshot.index))
        if entry is not None:
            break
    if metadata is None:
        return None
    last_entry = Entry.FromString(entry or b"")
    if last_entry.term > _MAX_TERM:  # The checksum omits a record's type, so this may be a state's vote.
        return None
    position = max((last_entry.term, last_entry.index), snapshot_position)
    return RaftLog(metadata.cluster_id, metadata.member_id, position)


def list_uncommitted_entries(member_directory: Path, applied_index: int) -> list[bytes]:
    """Return the data of the entries that the member does not know to be committed."""
    entries: dict[int, bytes] = {}  # By index.
    for record, _ in (each for segment in list_segments(member_directory) for each in read_records(segment)):
        if record.type == RecordType.ENTRY and (entry := Entry.FromString(record.data)).index > applied_index:
            entries[entry.index] = entry.data
        elif record.type == RecordType.STATE:
            commit_index = HardState.FromString(record.data).commit
            entries = {index: data for index, data in entries.items() if index > commit_index}
    return list(entries.values())


def read_snapshot_index(member_directory: Path) -> int:
    """Return the index of the latest Raft snapshot that the log records, or 0."""
    records = (record for segment in list_segments(member_directory) for record, _ in read_records(segment))
    snapshots = (_Snapshot.FromString(each.data) for each in records if each.type == RecordType.SNAPSHOT)
    return max((int(snapshot.index) for snapshot in snapshots), default=0)


def truncate_at_index_gap(member_directory: Path) -> None:
    """Drop the entries that do not continue the log, which etcd refuses to read.

    `--force-new-cluster` of etcd 3.5.22 to 3.5.35 writes them if the database is ahead of the log.
    """
    last_index, segments = None, list_segments(member_directory)
    for segment in segments:
        start_offset = 0
        for record, end_offset in read_records(segment):
            if record.type == RecordType.ENTRY:
                index = Entry.FromString(record.data).index
                if last_index is not None and index > last_index + 1 and segment == segments[-1]:
                    return os.truncate(segment, start_offset)
                last_index = index
            elif record.type == RecordType.SNAPSHOT and last_index is not None:
                last_index = max(last_index, _Snapshot.FromString(record.data).index)
            start_offset = end_offset
    return None


def raise_commit_index(member_directory: Path, min_commit_index: int) -> None:
    """Mark the entries up to `min_commit_index` as committed, on a copy of a stopped member.

    `--force-new-cluster` discards the entries after the member's own commit index. That index trails the
    group's, so those entries can include acknowledged writes. The term is raised, so that no member that was
    left behind has a more recent log than the new group's.
    """
    segment = list_segments(member_directory)[-1]
    state, checksum, end_offset = HardState(), 0, 0
    for record, offset in read_records(segment):
        checksum, end_offset = record.crc, offset
        if record.type == RecordType.STATE:
            state = HardState.FromString(record.data)
        elif record.type == RecordType.SNAPSHOT:
            min_commit_index = max(min_commit_index, _Snapshot.FromString(record.data).index)
    state.commit = max(state.commit, min_commit_index)
    state.term += _RESEED_TERM_STEP
    with segment.open("r+b") as file:
        file.truncate(file.seek(end_offset))
        file.write(encode_record(RecordType.STATE, state, checksum)[0])
