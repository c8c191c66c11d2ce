"""Deduplication indexes compared: a dict, an SQLite table, sorted runs and the shipped hash tables.

python -m benchmarks.alternatives.upload_indexes dict|sqlite|runs|tables [UPLOAD_COUNT]

Each finds all uploads of a batch's devices, as the quota requires, and then adds the batch.
"""

import sqlite3
import sys
import time

import numpy as np
import psutil

from benchmarks.alternatives.upload_sorted_runs import SortedRunIndex
from benchmarks.upload_log import PEAK_BATCH_SIZE, UPLOADS_PER_DEVICE, create_uploads
from splitrank.aggregation.index.tail import TailIndex
from splitrank.aggregation.segments import Segment
from splitrank.aggregation.uploads import ROW_STRUCT, UploadTable

_SEGMENT_SIZE = 6300
_BATCH_COUNT = 2000


class DictIndex:
    def __init__(self) -> None:
        self._entries: dict[bytes, list[tuple[bytes, int, bytes, int]]] = {}

    def add_segment(self, segment: Segment) -> None:
        rows = ROW_STRUCT.iter_unpack(segment.uploads.packed_rows)
        for (device_id, upload_id, base_version, _), payload in zip(
            rows, segment.uploads.payloads, strict=True
        ):
            self._entries.setdefault(device_id, []).append(
                (upload_id, base_version, payload, segment.first_sequence)
            )

    def find_matches(self, uploads: UploadTable) -> list[object]:
        return [self._entries.get(row[0]) for row in ROW_STRUCT.iter_unpack(uploads.packed_rows)]


class SqliteIndex:
    def __init__(self) -> None:
        self._database = sqlite3.connect(":memory:")
        self._database.execute(
            "CREATE TABLE uploads (device_id, upload_id, base_version, payload, sequence,"
            " PRIMARY KEY (device_id, upload_id)) WITHOUT ROWID"
        )

    def add_segment(self, segment: Segment) -> None:
        rows = zip(ROW_STRUCT.iter_unpack(segment.uploads.packed_rows), segment.uploads.payloads, strict=True)
        self._database.executemany(
            "INSERT INTO uploads VALUES (?, ?, ?, ?, ?)",
            [(*row[:3], payload, segment.first_sequence) for row, payload in rows],
        )

    def find_matches(self, uploads: UploadTable) -> list[object]:
        device_ids = [row[0] for row in ROW_STRUCT.iter_unpack(uploads.packed_rows)]
        query = f"SELECT * FROM uploads WHERE device_id IN ({','.join('?' * len(device_ids))})"
        return self._database.execute(query, device_ids).fetchall()


def main() -> None:
    index = {"dict": DictIndex, "sqlite": SqliteIndex, "runs": SortedRunIndex, "tables": TailIndex}[
        sys.argv[1]
    ]()
    upload_count = int(sys.argv[2]) if len(sys.argv) > 2 else 5_000_000
    rng, device_count = np.random.default_rng(1), upload_count // UPLOADS_PER_DEVICE
    memory_bytes, started_at = psutil.Process().memory_info().rss, time.process_time()
    segment_count = upload_count // _SEGMENT_SIZE
    for sequence in range(segment_count):
        index.add_segment(
            Segment(sequence, [_SEGMENT_SIZE], create_uploads(rng, _SEGMENT_SIZE, device_count))
        )
    build_seconds = time.process_time() - started_at
    memory_bytes = psutil.Process().memory_info().rss - memory_bytes
    durations = []
    for sequence in range(segment_count, segment_count + _BATCH_COUNT):
        uploads = create_uploads(rng, PEAK_BATCH_SIZE, device_count)
        started_at = time.process_time()
        index.find_matches(uploads)
        index.add_segment(Segment(sequence, [PEAK_BATCH_SIZE], uploads))
        durations.append(time.process_time() - started_at)
    print(
        f"{sys.argv[1]}, {upload_count} uploads: {memory_bytes / upload_count:.0f} bytes and "
        f"{1e6 * build_seconds / upload_count:.2f} us to build each; "
        f"{1e6 * np.mean(durations) / PEAK_BATCH_SIZE:.2f} us for a new upload; "
        f"slowest batch {1e3 * max(durations):.0f} ms"
    )


if __name__ == "__main__":
    main()
