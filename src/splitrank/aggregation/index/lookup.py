"""The logged rows that decide a table's verdicts, found through runs and read from the log.

Fingerprints never decide a refusal or a receipt. They only prove that an upload is new, and bound the number
of its device's uploads. An entry is read unless the verdict is the same with it and without it.
"""

from collections.abc import Mapping, Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from splitrank.aggregation.index.fingerprints import COMPARISON_BIT, UPLOAD_BITS, TableProber
from splitrank.aggregation.index.reading import Candidate, CandidateReader
from splitrank.aggregation.index.runs import Run
from splitrank.aggregation.index.tail import Matches
from splitrank.aggregation.log_files import LogFiles, SegmentFile
from splitrank.aggregation.uploads import RowArray, UploadTable, compute_device_keys, get_upload_prefixes
from splitrank.aggregation.verdicts import Policy
from splitrank.files.disk_guard import DiskGuard
from splitrank.protocol.messages import UploadKind


class RunSet:
    """Consecutive runs. It never changes, so a lookup sees each batch once while runs are replaced."""

    def __init__(self, runs: Sequence[Run] = ()) -> None:
        self.runs = runs
        self.row_count = sum(run.row_count for run in runs)
        self._prober = TableProber([run.table for run in runs])
        self._last_sequences = np.array([run.last_sequence for run in runs], np.int64)
        self._comparison_versions = np.array([run.max_comparison_version for run in runs], np.int64)
        erased_rows = np.concatenate([np.empty(0, np.uint64), *(run.erased_rows for run in runs)])
        self._erased_prefixes = np.sort((erased_rows >> 32).astype(np.uint32))

    def _select_hits(self, rows: RowArray, hits: NDArray[Any], tail: Matches, policy: Policy) -> NDArray[Any]:
        row_indices, run_indices, differences = hits["row_index"], hits["run_index"], hits["difference"]
        is_needed = differences & UPLOAD_BITS == 0
        device_keys = compute_device_keys(rows)
        sorted_keys = np.sort(device_keys)
        table_counts = sorted_keys.searchsorted(device_keys, "right") - sorted_keys.searchsorted(device_keys)
        last_sequences = self._last_sequences[run_indices]
        for after_sequence, upload_count in policy.quotas:
            may_count = last_sequences > after_sequence
            counted = np.append(row_indices[may_count], tail.row_indices[tail.sequences > after_sequence])
            may_exceed = table_counts + np.bincount(counted, minlength=len(rows)) > upload_count
            is_needed |= may_count & may_exceed[row_indices]
        if versions := [
            each.round_version for each in policy.record_by_version.values() if each.round_version
        ]:
            is_needed |= (
                (differences & COMPARISON_BIT != 0)
                & (rows["kind"][row_indices] == UploadKind.COMPARISON)
                & (self._comparison_versions[run_indices] >= min(versions))
            )
        return hits[is_needed]  # type: ignore[no-any-return]

    def _list_erased_candidates(self, rows: RowArray) -> list[Candidate]:
        if not len(known := self._erased_prefixes):
            return []
        prefixes = rows["upload_id"][:, 0].astype(np.uint32)
        (indices,) = (known.take(known.searchsorted(prefixes), mode="clip") == prefixes).nonzero()
        return [
            Candidate(index, run, None, row_number, needs_payload=False)
            for index, prefix in zip(indices.tolist(), get_upload_prefixes(rows[indices]), strict=True)
            for run in self.runs
            for row_number in run.list_erased_rows(prefix)
        ]

    async def add_matches(
        self,
        uploads: UploadTable,
        tail: Matches,
        policy: Policy,
        log_files: LogFiles,
        files: Mapping[str, SegmentFile],
        guard: DiskGuard,
    ) -> Matches:
        """`tail` has the matches after the last run, and `files` the latest known entry of each key."""
        if not self.runs:
            return tail
        rows = uploads.rows
        hits = self._select_hits(rows, self._prober.find_hits(rows), tail, policy)
        candidates = [
            Candidate(
                index,
                self.runs[run],
                slot,
                None,
                not difference & UPLOAD_BITS or bool(difference & COMPARISON_BIT),
            )
            for index, run, slot, difference in hits.tolist()
        ]
        if not (candidates := candidates + self._list_erased_candidates(rows)):
            return tail
        reader = CandidateReader(candidates, log_files, files, policy.head.deleted_sequence)
        await reader.read_candidates(guard)
        return reader.add_matches(uploads, tail)
