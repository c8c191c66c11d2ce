"""The totals of counters in the store. A fold writes them in the commit that publishes its version.

They are kept apart from the manifests, which are public. See journal/private-metrics.md.
"""

import asyncio
import zlib
from collections import Counter, defaultdict
from collections.abc import Iterable, Mapping, Sequence
from operator import add
from typing import NamedTuple

import msgspec

from splitrank.aggregation.encoding import decode_versioned, encode_versioned
from splitrank.aggregation.log import BaseSum
from splitrank.aggregation.version_records import COUNTER_NAMES_KEY, RecordCache
from splitrank.privacy.counters import TileOutcome, decode_counter
from splitrank.protocol.digests import compute_digest, compute_name_code
from splitrank.protocol.framing import Message
from splitrank.protocol.versions import Manifest
from splitrank.store.interface import StoreReader
from splitrank.versions.manifests import require_manifest

DAY_SECONDS = 86400
RETAINED_DAY_COUNT = 100
# Of a day. The settings allow 9,537 for sources and arms. Compressed, all take about a third of a commit.
MAX_CELL_COUNT = 12_288
_MAX_NAME_COUNTS = 64, 512, 128  # By field of CounterNames: at least twice what the settings can hold.
_MAX_DAY = 10**7 - 1


class CounterNames(Message, frozen=True):
    """What counters may be about, oldest first. A name outlasts its setting, because uploads arrive late."""

    surfaces: tuple[str, ...] = ()
    campaigns: tuple[str, ...] = ()
    arms: tuple[str, ...] = ()  # Each is EXPERIMENT/ARM.


class Cell(NamedTuple):
    """With neither `surface` nor `campaign`, it is of the home feed. It has at most one of the next two."""

    surface: str
    campaign: str
    arm: str
    version: int  # The version that introduced the weights that ranked, or 0 for all.
    epsilon: float


Cells = dict[Cell, list[int]]  # The number of counters with each randomized outcome.


class FoldedCounters(NamedTuple):
    digest: bytes  # From `compute_counter_digest`.
    cells: Cells
    ignored_count: int  # Their surface or campaign is not in CounterNames.


class DailyTotals(NamedTuple):
    day: int  # Since 1970, in UTC, by the `published_at` of the versions that counted them.
    last_version: int
    ignored_count: int
    cells: list[tuple[Cell, list[int]]]


class _CompressedTotals(Message, frozen=True):
    last_version: int
    ignored_count: int
    cells: bytes


def _get_day_key(day: int) -> str:
    return f"versions/counters/days/{min(max(day, 0), _MAX_DAY):07}"


def get_digest_key(version: int) -> str:
    return f"versions/counters/digests/{version:010}"


def encode_arm_code(arm_path: str) -> bytes:
    return compute_name_code(arm_path).to_bytes(4, "little")


async def _read_names(store: StoreReader) -> CounterNames:
    value = await store.get_value(COUNTER_NAMES_KEY)
    return decode_versioned(value, CounterNames) if value else CounterNames()


async def encode_added_names(store: StoreReader, current: CounterNames) -> dict[str, bytes]:
    """Return the write that adds `current`. From the first one on, aggregators accept counters."""
    lists = map(msgspec.structs.astuple, (await _read_names(store), current))
    merged = [
        (*(name for name in earlier if name not in names), *names)[-max_count:]
        for earlier, names, max_count in zip(*lists, _MAX_NAME_COUNTS, strict=True)
    ]
    return {COUNTER_NAMES_KEY: encode_versioned(CounterNames(*merged))}


def compute_counter_digest(base_sums: Iterable[BaseSum]) -> bytes | None:
    """Return None if there is no counter."""
    counts = [(each.base_version, sorted(each.counters.items())) for each in base_sums if each.counters]
    return compute_digest(msgspec.msgpack.encode(counts)) if counts else None


def add_cells(totals: Cells, addends: Iterable[tuple[Cell, list[int]]]) -> None:
    for cell, counts in addends:
        totals[cell] = list(map(add, totals[cell], counts)) if cell in totals else counts


def fill_cells(groups: Mapping[tuple[int, float], Counter[bytes]], names: CounterNames) -> tuple[Cells, int]:
    """Return the cells and the ignored count. `groups` has the payloads by `Cell.version` and epsilon."""
    sources = {(False, zlib.crc32(name.encode())): (name, "") for name in (*names.surfaces, "")}
    sources |= {(True, compute_name_code(name)): ("", name) for name in names.campaigns}
    arms = {encode_arm_code(path): path for path in names.arms}
    cells: Cells = defaultdict(lambda: [0] * len(TileOutcome))
    ignored_count = 0
    for (version, epsilon), payloads in groups.items():
        for payload, count in payloads.items():
            outcome, (is_campaign, code, is_ranked_by_base, arm_codes) = decode_counter(payload)
            if (source := sources.get((is_campaign, code))) is None:
                ignored_count += count
                continue
            paths = (arms.get(arm_codes[start : start + 4]) for start in range(0, len(arm_codes), 4))
            # One counter counts for at most one arm of an experiment.
            for arm in ("", *{path.partition("/")[0]: path for path in paths if path}.values()):
                cells[Cell(*source, arm, 0, epsilon)][outcome] += count
            if is_ranked_by_base and source == ("", ""):
                cells[Cell("", "", "", version, epsilon)][outcome] += count
    return dict(cells), ignored_count


async def fold_counters(
    base_sums: Sequence[BaseSum], min_base_version: int, records: RecordCache
) -> FoldedCounters | None:
    """Return None without counters. `base_sums` are in ascending order. Stale counters enter no cell."""
    if (digest := compute_counter_digest(base_sums)) is None:
        return None
    groups: defaultdict[tuple[int, float], Counter[bytes]] = defaultdict(Counter)
    weights_version = None
    for total in reversed(base_sums):
        if total.counters and total.base_version >= min_base_version:
            if weights_version is None or total.base_version < weights_version:
                base = await require_manifest(records.store, total.base_version)
                # A re-encoding changes the served weights without a validation.
                weights_version = max(base.training.validation.validated_version, base.min_base_version)
            epsilon = (await records.require_record(total.base_version)).privacy.epsilon
            groups[weights_version, epsilon].update(total.counters)
    names = await _read_names(records.store)
    return FoldedCounters(digest, *await asyncio.to_thread(fill_cells, groups, names))


async def read_daily_totals(store: StoreReader, first_day: int, last_day: int) -> list[DailyTotals]:
    entries = await store.get_range(_get_day_key(first_day), _get_day_key(last_day + 1), RETAINED_DAY_COUNT)
    days = []
    for key, value in entries:
        record = decode_versioned(value, _CompressedTotals)
        cells = msgspec.msgpack.decode(zlib.decompress(record.cells), type=list[tuple[Cell, list[int]]])
        days.append(
            DailyTotals(int(key.rpartition("/")[2]), record.last_version, record.ignored_count, cells)
        )
    return days


async def _list_expired_days(store: StoreReader) -> list[tuple[str, str]]:
    """Return the key ranges to delete for one more day. Their age is in versions, as a clock may be wrong."""
    entries = await store.get_range(_get_day_key(0), _get_day_key(_MAX_DAY), 2 * RETAINED_DAY_COUNT)
    entries = sorted(entries, key=lambda entry: -decode_versioned(entry[1], _CompressedTotals).last_version)
    return [(key, key + "0") for key, _ in entries[RETAINED_DAY_COUNT - 1 :]]


async def encode_counter_changes(
    store: StoreReader, manifest: Manifest, counters: FoldedCounters
) -> tuple[dict[str, bytes], list[tuple[str, str]]]:
    """Return the puts and the deleted ranges for the commit of `manifest`, which compares its parent."""
    day, version = int(manifest.published_at // DAY_SECONDS), manifest.model.version
    cells, ignored_count = dict(counters.cells), counters.ignored_count
    for earlier in (stored := await read_daily_totals(store, day, day)):
        add_cells(cells, earlier.cells)
        ignored_count += earlier.ignored_count
    # The smallest cells of arms and versions give way. Every counter is also in a cell that has neither.
    kept = sorted(cells.items(), key=lambda entry: (bool(entry[0].arm or entry[0].version), -sum(entry[1])))
    compressed_cells = zlib.compress(msgspec.msgpack.encode(sorted(kept[:MAX_CELL_COUNT])))
    puts = {
        _get_day_key(day): encode_versioned(_CompressedTotals(version, ignored_count, compressed_cells)),
        get_digest_key(version): counters.digest,
    }
    return puts, [] if stored else await _list_expired_days(store)
