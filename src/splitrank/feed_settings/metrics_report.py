"""The tap and cart rates of a period, from the stored totals of counters."""

import asyncio
from collections import defaultdict
from collections.abc import Sequence
from datetime import date, timedelta

import msgspec

from splitrank.environment import get_unix_time
from splitrank.errors import SplitRankError
from splitrank.feed_settings.rate_estimates import Rate, estimate_rate
from splitrank.feed_settings.records import MetricsSettings, read_settings
from splitrank.privacy.counters import TileOutcome
from splitrank.store.interface import Store
from splitrank.versions.counters import DAY_SECONDS, Cells, DailyTotals, add_cells, read_daily_totals

DEFAULT_DAY_COUNT = 7
MAX_VERSION_COUNT = 100  # The served weights can change 288 times a day, and each row takes 0.3 ms.
_FIRST_DATE = date(1970, 1, 1)


class MetricsRow(msgspec.Struct, frozen=True):
    """With neither `surface` nor `campaign`, it is of the home feed. `arm` or `version` restricts it.

    `version` introduced the weights that ranked. `reach` is the share of the sessions that had such tiles.
    The two rates are the means of those sessions' own rates, and null while the reach may be 0.
    """

    surface: str
    campaign: str
    arm: str
    version: int
    counter_count: int
    reach: Rate | None
    tap_rate: Rate | None
    cart_rate: Rate | None


class MetricsReport(msgspec.Struct, frozen=True):
    """Intervals are at 95%. The ignored counters named a surface or campaign that is not in the settings."""

    settings: MetricsSettings
    start: date
    end: date
    counter_count: int
    ignored_count: int
    rows: list[MetricsRow]


def create_rows(days: Sequence[DailyTotals]) -> list[MetricsRow]:
    """Return the rows of whole sources, then those of arms, and then those of the latest versions."""
    cells: Cells = {}
    for totals in days:
        add_cells(cells, totals.cells)
    groups: defaultdict[tuple[str, str, str, int], dict[float, list[int]]] = defaultdict(dict)
    versions = {0, *sorted({cell.version for cell in cells})[-MAX_VERSION_COUNT:]}
    for cell, counts in cells.items():
        if cell.version in versions:
            groups[cell[:4]][cell.epsilon] = counts
    rows = [
        MetricsRow(
            *key,
            counter_count=sum(map(sum, group.values())),
            reach=estimate_rate(group, TileOutcome.SHOWN, TileOutcome.ABSENT),
            tap_rate=estimate_rate(group, TileOutcome.TAPPED, TileOutcome.SHOWN),
            cart_rate=estimate_rate(group, TileOutcome.CARTED, TileOutcome.SHOWN),
        )
        for key, group in groups.items()
    ]
    return sorted(
        rows,
        key=lambda row: (bool(row.version), -row.version, bool(row.arm), row.campaign, row.surface, row.arm),
    )


async def read_metrics_report(
    store: Store, start: date | None = None, end: date | None = None
) -> MetricsReport:
    """Report the counters that versions counted from `start` through `end`, in UTC."""
    end = end or _FIRST_DATE + timedelta(get_unix_time() // DAY_SECONDS)
    start = start or max(end, _FIRST_DATE) - timedelta(DEFAULT_DAY_COUNT - 1)
    if start > end:
        raise SplitRankError(f"start must not be after end, got {start} and {end}")
    days = await read_daily_totals(store, (start - _FIRST_DATE).days, (end - _FIRST_DATE).days)
    rows = await asyncio.to_thread(create_rows, days)
    return MetricsReport(
        settings=(await read_settings(store)).metrics or MetricsSettings(),
        start=start,
        end=end,
        counter_count=sum(row.counter_count for row in rows if not (row.arm or row.version)),
        ignored_count=sum(totals.ignored_count for totals in days),
        rows=rows,
    )
