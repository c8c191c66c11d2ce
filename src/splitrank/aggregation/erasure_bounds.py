"""How far each erasure reaches in a shard's log, so that its repetition leaves later uploads alone.

A bound is a batch sequence with revisions of buckets of the list of erased devices. It states that the
aggregator refused the devices that those revisions list from the next batch on. Bounds are stored with the
log, so an old disk or a backup that predates an erasure also lacks its bound. See journal/erasure-bounds.md.
"""

import math
from collections import defaultdict
from collections.abc import Iterable, Mapping

from splitrank.access.revocations import read_erased_revisions, select_bucket_revisions
from splitrank.aggregation.encoding import decode_versioned, encode_versioned
from splitrank.aggregation.log import ShardLog
from splitrank.aggregation.segments import SEQUENCE_END
from splitrank.environment import get_monotonic_time, get_random
from splitrank.protocol.framing import Message

_PAGE_LENGTH = 128
_CHECK_INTERVAL_SECONDS = 8.0
_MIN_WRITE_INTERVAL_SECONDS = 600.0  # Limits the number of bounds. A refusal lasts for days.


class _Bound(Message, frozen=True):
    sequence: int
    revisions: dict[str, int]  # By the name of a bucket's access record.


class ErasureBounds:
    def __init__(self, log: ShardLog) -> None:
        self._log = log

    def _get_key_range(self, first_sequence: int, last_sequence: int) -> tuple[str, str]:
        prefix = f"{self._log.key_prefix}erasure-bounds/"
        return f"{prefix}{first_sequence:016}", f"{prefix}{last_sequence + 1:016}"

    async def _read_bounds(self, first_sequence: int, last_sequence: int) -> list[_Bound]:
        (start_key, end_key), bounds = self._get_key_range(first_sequence, last_sequence), []
        while entries := await self._log.store.get_range(start_key, end_key, _PAGE_LENGTH):
            bounds += [decode_versioned(value, _Bound) for _, value in entries]
            start_key = entries[-1][0] + "\0"
        return bounds

    async def _write_bound(self, bound: _Bound, *deleted_ranges: tuple[str, str]) -> None:
        start_key, _ = self._get_key_range(bound.sequence, bound.sequence)
        puts = {f"{start_key}/{get_random().randbytes(8).hex()}": encode_versioned(bound)}
        await self._log.store.commit(expected={}, puts=puts, deleted_ranges=deleted_ranges)

    async def _merge_bounds(self, first_sequence: int, last_sequence: int, merged_sequence: int) -> None:
        """Replace the bounds in [first_sequence, last_sequence] by one at `merged_sequence`, outside it."""
        if revisions := await self.read_bounded_revisions(first_sequence, last_sequence):
            key_range = self._get_key_range(first_sequence, last_sequence)
            await self._write_bound(_Bound(merged_sequence, revisions), key_range)

    async def record_bound(self, revisions: Mapping[str, int]) -> int:
        """Make the aggregator follow `revisions`, which are committed, and return the last batch before."""
        await self._log.replace_barrier()
        head = await self._log.read_head()
        if revisions:
            await self._write_bound(_Bound(head.sequence, dict(revisions)))
        return head.sequence

    async def record_device_bound(self, device_ids: Iterable[bytes]) -> None:
        """Record a bound for the buckets of `device_ids`, at their current revisions."""
        revisions = await read_erased_revisions(self._log.control_store)
        await self.record_bound(select_bucket_revisions(revisions, device_ids))

    async def read_bounded_revisions(self, first_sequence: int, last_sequence: int) -> dict[str, int]:
        """Return the highest revision of each bucket among the bounds in [first_sequence, last_sequence]."""
        revisions: dict[str, int] = {}
        for bound in await self._read_bounds(first_sequence, last_sequence):
            revisions |= {name: max(each, revisions.get(name, 0)) for name, each in bound.revisions.items()}
        return revisions

    async def merge_expired_bounds(self) -> None:
        """Limit the number of bounds. Expired batches serve no retry or quota, so they may be erased."""
        if deleted_sequence := (await self._log.read_head()).deleted_sequence:
            await self._merge_bounds(0, deleted_sequence - 1, deleted_sequence)

    async def cut_bounds(self, last_sequence: int) -> None:
        """Call this after an epoch has cut the log at `last_sequence`, and before its first append."""
        await self._merge_bounds(last_sequence + 1, SEQUENCE_END - 1, last_sequence)

    async def find_sequences(self, listings: Mapping[bytes, tuple[str, int]]) -> dict[bytes, int]:
        """Return the earliest bound of each device that has one, given its bucket and `listed_at`."""
        bounds_by_name = defaultdict(list)
        for bound in await self._read_bounds(0, SEQUENCE_END - 1):
            for name, revision in bound.revisions.items():
                bounds_by_name[name].append((revision, bound.sequence))
        sequences = {
            device_id: next((each for revision, each in bounds_by_name[name] if revision >= listed_at), None)
            for device_id, (name, listed_at) in listings.items()
        }
        return {device_id: sequence for device_id, sequence in sequences.items() if sequence is not None}


class MissingBoundWriter:
    """Bounds the erasures that failed before they reached this log, or that an earlier release made."""

    def __init__(self, log: ShardLog) -> None:
        self._log, self._bounds = log, ErasureBounds(log)
        self._bounded_revisions: dict[str, int] = {}
        self._due_time = -math.inf

    async def write_missing_bound(self) -> None:
        if (now := get_monotonic_time()) < self._due_time:
            return
        self._due_time = now + _CHECK_INTERVAL_SECONDS
        revisions = await read_erased_revisions(self._log.control_store)
        if revisions == self._bounded_revisions:
            return
        bounded = await self._bounds.read_bounded_revisions(0, SEQUENCE_END - 1)
        if missing := {name: each for name, each in revisions.items() if each > bounded.get(name, 0)}:
            await self._bounds.record_bound(missing)
            await self._bounds.merge_expired_bounds()
        self._bounded_revisions, self._due_time = revisions, now + _MIN_WRITE_INTERVAL_SECONDS
