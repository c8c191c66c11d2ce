"""Uploads as a table, so that no step after the gateway handles them one at a time."""

import struct
import zlib
from collections.abc import Collection, Sequence
from itertools import chain, compress

import numpy as np
from numpy.typing import NDArray

from splitrank.protocol.digests import compute_digest
from splitrank.protocol.framing import Message
from splitrank.protocol.messages import UploadKind

ROW_STRUCT = struct.Struct("<16s16sIB")
ROW_DTYPE = np.dtype(
    [("device_id", "<u8", (2,)), ("upload_id", "<u8", (2,)), ("base_version", "<u4"), ("kind", "u1")]
)
ROW_OVERHEAD_BYTES = ROW_DTYPE.itemsize + 3  # A row and the MessagePack header of its payload.
ERASED_KIND = 255  # Only in logs. The payload is empty, or the encoded BaseSum of some erased rows.
COMPARISON_CHECKSUMS = [zlib.crc32(payload, UploadKind.COMPARISON << 8) for payload in (b"\0", b"\1")]

RowArray = NDArray[np.void]


class UploadTable(Message, frozen=True):
    packed_rows: bytes  # One ROW_STRUCT for each payload.
    payloads: list[bytes]

    def __post_init__(self) -> None:
        if len(self.packed_rows) != len(self.payloads) * ROW_DTYPE.itemsize:
            raise ValueError(f"{len(self.packed_rows)} bytes of rows for {len(self.payloads)} payloads")

    def __len__(self) -> int:
        return len(self.payloads)

    @property
    def rows(self) -> RowArray:
        return np.frombuffer(self.packed_rows, ROW_DTYPE)

    def compute_byte_count(self) -> int:
        """Return an upper bound on the encoded size."""
        return len(self) * ROW_OVERHEAD_BYTES + sum(map(len, self.payloads))

    def compute_payload_checksums(self) -> NDArray[np.uint32]:
        """Return the CRC-32 of each payload, seeded with its kind. Distinct 1-byte payloads never collide."""
        seeds = self.rows["kind"].astype(np.uint32) << 8  # The seed's low byte would cancel the payload's.
        return np.fromiter(map(zlib.crc32, self.payloads, seeds.tolist()), np.uint32, len(self))

    def select_rows(self, mask: NDArray[np.bool_]) -> "UploadTable":
        if mask.all():
            return self
        return UploadTable(self.rows[mask].tobytes(), list(compress(self.payloads, mask.tolist())))

    def slice_rows(self, start: int, end: int) -> "UploadTable":
        row_size = ROW_DTYPE.itemsize
        return UploadTable(self.packed_rows[start * row_size : end * row_size], self.payloads[start:end])


def concatenate_tables(tables: Sequence[UploadTable]) -> UploadTable:
    return UploadTable(
        b"".join(table.packed_rows for table in tables),
        list(chain.from_iterable(table.payloads for table in tables)),
    )


def compute_device_keys(rows: RowArray) -> NDArray[np.uint64]:
    """Return 64 bits of each device identifier, which is a digest and so uniformly distributed."""
    return np.asarray(rows["device_id"][:, 0] ^ rows["device_id"][:, 1], np.uint64)


def convert_device_ids(device_ids: Collection[bytes]) -> NDArray[np.uint64]:
    """Return the key that `compute_device_keys` gives each device."""
    rows = np.zeros(len(device_ids), ROW_DTYPE)
    rows["device_id"] = np.frombuffer(b"".join(device_ids), "<u8").reshape(-1, 2)
    return compute_device_keys(rows)


def get_upload_prefixes(rows: RowArray) -> list[int]:
    """Return the 32 bits of each `upload_id` that `anonymize_row` keeps."""
    prefixes: list[int] = rows["upload_id"][:, 0].astype(np.uint32).tolist()
    return prefixes


def anonymize_row(uploads: UploadTable, index: int) -> bytes:
    """Return the row that replaces an erased one: a digest of its identity, and one of its whole content.

    Both depend on the discarded 96 random bits of `upload_id`, so only a retry can reproduce them.
    """
    row = uploads.packed_rows[index * ROW_STRUCT.size : (index + 1) * ROW_STRUCT.size]
    device_id, upload_id, base_version, _ = ROW_STRUCT.unpack(row)
    content_digest = compute_digest(row + uploads.payloads[index])
    return ROW_STRUCT.pack(
        compute_digest(device_id + upload_id), upload_id[:4] + content_digest[4:], base_version, ERASED_KIND
    )
