"""Choosing the columns that give the time of each order or event."""

import re
from datetime import UTC, tzinfo

from splitrank.tables.rows import clean_cell
from splitrank.tables.stored_table import StoredTable

_DATE_TEXT = re.compile(
    r"^(\d{4}|\d\d?)([-./])\d\d?\2\d\d?(\d\d)?(?![./\d])|^.{0,32}(?<![\w:])\d\d?:\d\d\b"
    r"|^[A-Za-z]{3,9} \d\d?, \d{4}|^\d\d?\W[A-Za-z]{3,9}\W\d\d"
    r"|^1[4-9]\d{8}(\d{3})*(\.\d+)?$|^20\d\d[01]\d[0-3]\d$"
)
_CLOCK_TEXT = re.compile(r"\d\d?:\d\d(:\d\d([.,]\d+)?)? ?([AP]M)? ?(Z|UTC|[-+]\d\d:?\d\d)?", re.IGNORECASE)
_TIME_OF_DAY = re.compile(r"(?<![-+\d])(?!00?:00(?::00)?(?![:\d]))(?<!:)\d\d?:\d\d|^\d{9}|^\d{5}[.,]\d*[1-9]")
_CLOCK_NAMES = ("time", "timeofday", "ordertime", "eventtime", "uhrzeit", "zeit", "heure", "hora")
_UTC_NAME = re.compile(r"^(gmt|utc)|(gmt|utc)$")
_ZONE_NAMES = ("timezone", "tz", "utcoffset", "zeitzone")
_UTC_TEXT = re.compile(r"utc|gmt|z|etc/utc|[-+0:]+", re.IGNORECASE)


def _is_clock_column(values: set[str]) -> bool:
    return 2 * sum(1 for value in values if _CLOCK_TEXT.fullmatch(value)) > len(values)


def has_time_of_day(values: set[str]) -> bool:
    """A spreadsheet writes a date as midnight, so midnight does not count."""
    return any(map(_TIME_OF_DAY.search, values))


def is_time_column(values: set[str]) -> bool:
    return 2 * sum(1 for value in values if _DATE_TEXT.search(value)) >= max(len(values), 1)


def select_time_column(table: StoredTable) -> tzinfo | None:
    """Prefer a `timestamp` column with times of day, or join a date and a time. Return its time zone."""
    if (first_index := table.indexes.pop("timestamp", None)) is None:
        return table.options.time_zone

    def rank_column(index: int) -> tuple[bool, bool]:
        values = table.read_values(index)
        return bool(values) and not _is_clock_column(values), has_time_of_day(values)

    candidates = list(dict.fromkeys([first_index, *table.list_alias_indexes("timestamp")]))
    index = table.indexes["timestamp"] = max(candidates, key=rank_column) if candidates[1:] else first_index
    date_name = table.normalized_header[index]
    names = [date_name]
    clock_names = {*_CLOCK_NAMES, date_name.replace("date", "time")}
    clock_names |= {name + suffix for name in clock_names for suffix in ("gmt", "utc")}
    clock_indexes = [
        each
        for each in table.list_unused_indexes()
        if table.normalized_header[each] in clock_names and _is_clock_column(table.read_values(each))
    ]
    time_format = table.options.timestamp_format
    has_date_format = time_format is not None and not re.search("%[HIX]", time_format)
    if clock_indexes and not has_date_format and not has_time_of_day(table.read_values(index)):
        dates, clocks = (map(clean_cell, table.read_cells(each)) for each in (index, clock_indexes[0]))
        cells = (
            date and f"{re.sub('[ T]00?:00.*', '', date)} {clock}".strip()
            for date, clock in zip(dates, clocks, strict=True)
        )
        table.indexes["timestamp"] = table.append_column(
            table.header[index], cells, (index, clock_indexes[0])
        )
        names.append(table.normalized_header[clock_indexes[0]])
    return UTC if any(map(_UTC_NAME.search, names)) else table.options.time_zone


def check_zone_columns(table: StoredTable) -> None:
    """Call this if times were read as UTC for lack of a time zone."""
    for index in table.list_unused_indexes():
        if table.normalized_header[index] in _ZONE_NAMES and not all(
            map(_UTC_TEXT.fullmatch, table.read_values(index))
        ):
            raise table.create_column_error(index, None, "the time zone, which --time-zone names")
