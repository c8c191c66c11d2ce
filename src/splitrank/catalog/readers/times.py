"""The dates of sales, expiry and disclosure, as exporters write them and spreadsheets respell them."""

import re
import time
from datetime import UTC, datetime, timedelta, tzinfo
from functools import lru_cache

import dateutil.parser

from splitrank.catalog.item import CatalogError

_MAX_DATE_CHARACTERS = 48
_NO_DATE = re.compile(r"|-|n/a|null|none|0|0000-00-00.*", re.IGNORECASE)
_UNIX_TIME = re.compile(r"[0-9]{9,10}")
_TIME_OF_DAY = re.compile(r":|[0-9]T[0-9]|[0-9] ?[AP]M", re.IGNORECASE)
_OFFSET_PREFIX = re.compile(r"(UTC|GMT)(?=[-+])")  # dateutil would invert the offset's sign, as POSIX does.


class TimeParser:
    def __init__(self, time_zone: tzinfo | None) -> None:
        self._time_zone = time_zone
        self.current_time = time.time()
        self.has_assumed_utc = False  # For a time that has not passed in every time zone.
        self.parse_time = lru_cache(maxsize=1 << 14)(self._parse_time)

    def _parse_time(self, field: str, text: str, is_end: bool = False) -> int | None:
        """Return Unix time, or None for a blank cell. With `is_end`, a date includes its whole day."""
        text = text.strip()
        if _NO_DATE.fullmatch(text):
            return None
        if _UNIX_TIME.fullmatch(text):
            return int(text)
        try:
            moment = _parse_date(text)
            if is_end and not _TIME_OF_DAY.search(text) and moment.year < datetime.max.year:
                moment += timedelta(days=1)
            time_zone = moment.tzinfo or self._time_zone
            unix_time = int(moment.replace(tzinfo=time_zone or UTC).timestamp())
        except (ValueError, ArithmeticError):
            raise CatalogError(
                f"{field} {text[:40]!r} is ambiguous or not a date; write it in ISO 8601 form,"
                " such as 2026-11-27 or 2026-11-27T09:00+01:00"
            ) from None
        self.has_assumed_utc |= time_zone is None and unix_time > self.current_time - 12 * 3600
        return unix_time


def _get_zone_offset(name: str | None, offset_seconds: int | None) -> int | None:
    if name and offset_seconds is None:
        raise ValueError(f"time zone abbreviation {name!r} is ambiguous")
    return offset_seconds


def _parse_date(text: str) -> datetime:
    if len(text) > _MAX_DATE_CHARACTERS:
        raise ValueError("too many characters")
    try:
        return datetime.fromisoformat(text)
    except ValueError:
        is_year_first, has_dots = text[:4].isdigit(), "." in text[:3]
    # The results differ if `text` lacks a part of the date, or if its day and month can be exchanged.
    first, second = (
        dateutil.parser.parse(
            _OFFSET_PREFIX.sub("", text), default=default, dayfirst=is_day_first, tzinfos=_get_zone_offset
        )
        for default, is_day_first in (
            (datetime(2000, 1, 1), has_dots),
            (datetime(2004, 3, 2), not is_year_first),
        )
    )
    if first != second:
        raise ValueError("ambiguous date")
    return first
