"""Integer totals of uploads by base version."""

import asyncio
from collections import Counter, defaultdict
from collections.abc import Iterable
from operator import add

from msgspec.structs import replace

from splitrank.aggregation.encoding import decode_versioned
from splitrank.aggregation.log import BaseSum, ShardLog
from splitrank.aggregation.uploads import ERASED_KIND, ROW_STRUCT, UploadTable
from splitrank.aggregation.version_records import RecordCache
from splitrank.model.shapes import has_item_reports
from splitrank.privacy.randomizer import sum_payloads
from splitrank.protocol.messages import UploadKind
from splitrank.protocol.versions import BaseTally


def group_uploads(uploads: UploadTable) -> defaultdict[tuple[int, int], list[tuple[bytes, bytes]]]:
    """Return each (device_id, payload), by base version and kind."""
    groups: defaultdict[tuple[int, int], list[tuple[bytes, bytes]]] = defaultdict(list)
    rows = ROW_STRUCT.iter_unpack(uploads.packed_rows)
    for (device_id, _, base_version, kind), payload in zip(rows, uploads.payloads, strict=True):
        groups[base_version, kind].append((device_id, payload))
    return groups


async def sum_uploads(uploads: UploadTable, records: RecordCache) -> list[BaseSum]:
    """Decode `uploads`, which must have been accepted into a log. Erased rows have sums of their own."""
    groups, base_sums = group_uploads(uploads), []
    for base_version in sorted({base_version for base_version, _ in groups}):
        comparisons = groups[base_version, UploadKind.COMPARISON]
        training_deltas = groups[base_version, UploadKind.TRAINING_DELTA]
        deltas = groups[base_version, UploadKind.DELTA] + training_deltas
        record = await records.require_record(base_version)
        has_reports = has_item_reports(record.shape, record.privacy)
        # A segment takes 40 ms, and only a thread yields its core to a gateway worker.
        arguments = deltas, record.privacy, base_version, record.weight_count
        totals = await asyncio.to_thread(sum_payloads, *arguments, has_item_reports=has_reports)
        win_count = sum(payload[0] for _, payload in comparisons)
        counters = dict(Counter(payload for _, payload in groups[base_version, UploadKind.COUNTER]))
        counts = len(deltas), len(comparisons), win_count
        base_sums.append(BaseSum(base_version, *counts, totals.tolist(), len(training_deltas), counters))
        base_sums += [
            decode_versioned(total, BaseSum) for _, total in groups[base_version, ERASED_KIND] if total
        ]
    return base_sums


class Totals:
    """A running total for each base version. The order of additions does not affect it."""

    def __init__(self) -> None:
        self._base_sums: dict[int, BaseSum] = {}
        self._counters: defaultdict[int, Counter[bytes]] = defaultdict(Counter)

    def add_sums(self, base_sums: Iterable[BaseSum]) -> None:
        for addend in base_sums:
            self._counters[addend.base_version].update(addend.counters)
            total = self._base_sums.get(addend.base_version)
            self._base_sums[addend.base_version] = (
                addend
                if total is None
                else BaseSum(
                    total.base_version,
                    total.delta_count + addend.delta_count,
                    total.comparison_count + addend.comparison_count,
                    total.comparison_win_count + addend.comparison_win_count,
                    list(map(add, total.integer_sum, addend.integer_sum)),
                    total.training_delta_count + addend.training_delta_count,
                )
            )

    def list_sums(self) -> list[BaseSum]:
        return [
            replace(self._base_sums[version], counters=dict(self._counters[version]))
            for version in sorted(self._base_sums)
        ]

    def list_tallies(self) -> tuple[BaseTally, ...]:
        return tuple(
            BaseTally(
                total.base_version,
                total.delta_count,
                total.comparison_count,
                total.comparison_win_count,
                total.training_delta_count,
                sum(total.counters.values()),
            )
            for total in self.list_sums()
        )


async def sum_log_range(log: ShardLog, after: int, through: int, records: RecordCache) -> list[BaseSum]:
    """Total the batches in (after, through] from their seals, and decode those that no seal covers."""
    totals = Totals()

    async def decode_batches(after: int, through: int) -> None:
        async for segment in log.read_segments(after, through):
            totals.add_sums(await sum_uploads(segment.uploads, records))

    async for seal in log.read_seals(after, through):
        await decode_batches(after, seal.first_sequence - 1)
        totals.add_sums(seal.base_sums)
        after = seal.last_sequence
    await decode_batches(after, through)
    return totals.list_sums()
