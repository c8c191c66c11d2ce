"""Dates and times, as exporters write them and spreadsheets respell them."""

import math
import re
from collections.abc import Mapping
from datetime import UTC, datetime, timedelta, tzinfo
from functools import lru_cache

import dateutil.parser

from splitrank.environment import get_unix_time
from splitrank.tables.delimited import TableError

_MAX_DATE_CHARACTERS = 96
_NO_DATE = re.compile(r"|-|n/a|null|none|0|0000-00-00.*", re.IGNORECASE)
_NUMBER = re.compile(r"[0-9]{1,32}(?:[.,][0-9]+)?")
_UNIX_TIME_OR_DATE = re.compile(r"1[0-9]{9}([0-9]{3}){0,3}([.,][0-9]+)?|20[0-9]{2}[01][0-9][0-3][0-9]")
_DAY_AND_MONTH = re.compile(r"([0-9]{1,2})([-./])([0-9]{1,2})\2[0-9]{2}")
_TIME_OF_DAY = re.compile(r":|[0-9]T[0-9]|[0-9] ?[AP]M|^[0-9]{9}|^[0-9]{5}[.,]", re.IGNORECASE)
# dateutil would invert the sign of `GMT+0900`, as POSIX does. JavaScript appends the zone's name.
_NAMED_OFFSET = re.compile(
    r"(?:UTC|GMT|(?<=:[0-9]{2} )(?![AP]M)[A-Z]{1,5}) ?([-+][0-9:]+)(?: \(.*\))?", re.IGNORECASE
)
_DATE_WITH_OFFSET = re.compile(r"([0-9]{4}-[0-9]{2}-[0-9]{2})(Z|[-+][0-9]{2}:?[0-9]{2})")  # As in XML Schema.
_TWO_DATES = re.compile(r"[0-9]{4}-[0-9]{2}-[0-9]{2}.*[0-9]{4}-[0-9]{2}-[0-9]{2}")
_SHORT_DATE = re.compile(r"[0-3][0-9]-[0-9]{2}-[0-3][0-9](?![0-9])")  # Its year may be first or last.
_MONTH_COUNT = 12
_SPREADSHEET_EPOCH = datetime(1899, 12, 30)
_DAY_SECONDS = 86400.0
# The plausible numbers for each unit in seconds: spreadsheet days, and Unix time down to nanoseconds.
_RANGES_BY_UNIT = {_DAY_SECONDS: (36e3, 70e3)} | {1e-3**n: (9e8 * 1e3**n, 1e10 * 1e3**n) for n in range(4)}


class TimeParser:
    """`time_zone` applies to times without an offset, and is UTC by default."""

    def __init__(self, time_zone: tzinfo | None = None, timestamp_format: str | None = None) -> None:
        self._time_zone = time_zone
        self._timestamp_format = timestamp_format  # A strptime pattern.
        self.current_time = get_unix_time()
        self.latest_assumed_time = -math.inf  # Of those that were read as UTC for lack of a time zone.
        self.parse_time = lru_cache(maxsize=1 << 14)(self._parse_time)

    def _parse_time(self, field: str, text: str, is_end: bool = False) -> int | None:
        """Return Unix time, or None for a blank cell. With `is_end`, a date includes its whole day."""
        text = text.strip()
        if _NO_DATE.fullmatch(text):
            return None
        try:
            if _TWO_DATES.search(text) or _SHORT_DATE.match(text):
                raise ValueError(text)
            if match := _DATE_WITH_OFFSET.fullmatch(text):
                return int(
                    datetime.fromisoformat(f"{match[1]}T00:00{match[2]}").timestamp() + is_end * _DAY_SECONDS
                )
            moment = self._parse_date(text, is_day_first=True if "." in text[:3] else None)
            if is_end and not _TIME_OF_DAY.search(text) and moment.year < datetime.max.year:
                moment += timedelta(days=1)
            return int(self._convert_to_unix_time(moment))
        except (ValueError, ArithmeticError):
            raise TableError(
                f"{field} {text[:40]!r} is ambiguous or not a date; write it in ISO 8601 form,"
                " such as 2026-11-27 or 2026-11-27T09:00+01:00"
            ) from None

    def parse_column(self, first_lines: Mapping[str, int]) -> dict[str, float]:
        """Return the Unix time of each text in `first_lines`, which maps it to its first line number."""
        is_day_first = None if self._timestamp_format else _detect_day_first(first_lines)
        times = {}
        for text, line_number in first_lines.items():
            try:
                times[text] = self._convert_to_unix_time(self._parse_date(text, is_day_first=is_day_first))
            except (ValueError, ArithmeticError, re.error) as error:
                raise TableError(
                    f"line {line_number}: cannot read timestamp {text[:40]!r} ({str(error)[:100]});"
                    " use ISO 8601 or Unix time throughout, or pass --timestamp-format"
                ) from error
        return times

    def parse_ordinals(self, first_lines: Mapping[str, int]) -> dict[str, float] | None:
        """Return the numbers of a column that gives only an order, or None if it holds times."""
        if self._timestamp_format or not all(map(_NUMBER.fullmatch, first_lines)):
            return None
        numbers = {text: float(text.replace(",", ".")) for text in first_lines}
        first_unit, last_unit = (_find_unit(extreme(numbers.values(), default=0)) for extreme in (min, max))
        # Among mostly Unix times or dates such as 20261127, any other number is an error.
        time_count = sum(1 for text in numbers if _UNIX_TIME_OR_DATE.fullmatch(text))
        is_timed = (first_unit and first_unit == last_unit) or 2 * time_count > len(numbers)
        return None if is_timed else numbers

    def _convert_to_unix_time(self, moment: datetime) -> float:
        if moment.tzinfo:
            return moment.timestamp()
        unix_time = moment.replace(tzinfo=self._time_zone or UTC).timestamp()
        if self._time_zone is None:
            self.latest_assumed_time = max(self.latest_assumed_time, unix_time)
        return unix_time

    def _parse_date(self, text: str, *, is_day_first: bool | None) -> datetime:
        """If `is_day_first` is None, refuse a date whose day and month can be exchanged."""
        if len(text) > _MAX_DATE_CHARACTERS:
            raise ValueError("too many characters")
        if self._timestamp_format:
            return datetime.strptime(text, self._timestamp_format)
        if _NUMBER.fullmatch(text):
            unit = _find_unit(number := float(text.replace(",", ".")))
            if unit == _DAY_SECONDS:
                return _SPREADSHEET_EPOCH + timedelta(seconds=round(number * unit, 3))
            return datetime.fromtimestamp(number * unit, UTC) if unit else datetime.fromisoformat(text)
        try:
            return datetime.fromisoformat(text[:-4] + "Z" if text.endswith(" UTC") else text)  # BigQuery
        except ValueError:
            return self._parse_spelled_date(text, False if text[:4].isdigit() else is_day_first)

    def _parse_spelled_date(self, text: str, is_day_first: bool | None) -> datetime:
        abbreviations = set()

        def find_time_zone(name: str | None, offset_seconds: int | None) -> tzinfo | int | None:
            if name and offset_seconds is None:
                abbreviations.add(name)
                return self._time_zone
            return offset_seconds

        # The results differ if `text` lacks a part of the date, or if its day and month can be exchanged.
        first, second = (
            dateutil.parser.parse(
                _NAMED_OFFSET.sub(r"\1", text),
                default=default,
                dayfirst=has_day_first,
                tzinfos=find_time_zone,
            )
            for default, has_day_first in (
                (datetime(2000, 1, 1), is_day_first is True),
                (datetime(2004, 3, 2), is_day_first is not False),
            )
        )
        if abbreviations - {first.tzname()}:
            raise ValueError(f"{abbreviations.pop()} is ambiguous without a --time-zone that uses it")
        if first != second:
            raise ValueError("the year, the month or the day is missing or ambiguous")
        return first


def _find_unit(number: float) -> float | None:
    return next((unit for unit, (low, high) in _RANGES_BY_UNIT.items() if low <= number < high), None)


def _detect_day_first(first_lines: Mapping[str, int]) -> bool | None:
    """Decide from the whole column how to read dates such as 01/02/2024; refuse if it does not tell."""
    matches = [match for text in first_lines if (match := _DAY_AND_MONTH.match(text))]
    is_day_first = any(int(match[1]) > _MONTH_COUNT or match[2] == "." for match in matches)
    is_month_first = any(int(match[3]) > _MONTH_COUNT for match in matches)
    if matches and is_day_first == is_month_first:
        text = matches[0].string
        raise TableError(
            f"line {first_lines[text]}: timestamp {text[:40]!r} may have the day or the month first;"
            " pass --timestamp-format, such as '%d/%m/%Y %H:%M'"
        )
    return is_day_first if matches else None
