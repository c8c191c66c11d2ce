"""Reading the timestamp column of an event log."""

import math
import re
from collections.abc import Mapping
from datetime import UTC, datetime

import dateutil.parser
import numpy as np
from numpy.typing import NDArray

from splitrank.catalog.readers.delimited import TableError

_NUMBER = re.compile(r"[0-9]+(?:[.,][0-9]+)?")
_DAY_AND_MONTH = re.compile(r"([0-9]{1,2})([-./])([0-9]{1,2})\2[0-9]{2}")
_YEAR = re.compile(r"\b[0-9]{4}\b|[A-Za-z]-[0-9]{2}\b")  # The second as in 03-Jan-26.
_MONTH_COUNT = 12
# The range of plausible values for each unit in seconds: spreadsheet days, and Unix time down to nanoseconds.
_RANGES_BY_UNIT = {86400.0: (36_000, 70_000)} | {1e-3**n: (1e9 * 1e3**n, 4e9 * 1e3**n) for n in range(4)}


def parse_timestamps(first_lines: Mapping[str, int], timestamp_format: str | None) -> dict[str, float]:
    """Return the time of each distinct text in `first_lines`, which maps it to its first line number."""
    is_day_first = timestamp_format is None and _detect_day_first(first_lines)
    times = {}
    is_numeric = None
    for text, line_number in first_lines.items():
        try:
            is_number = timestamp_format is None and bool(_NUMBER.fullmatch(text))
            is_numeric = is_number if is_numeric is None else is_numeric
            if is_number != is_numeric:
                raise ValueError("numbers and dates are mixed")
            if is_number:
                times[text] = float(text.replace(",", "."))
            else:
                moment = _parse_date(text, timestamp_format, is_day_first)
                times[text] = moment.replace(tzinfo=moment.tzinfo or UTC).timestamp()
            if not math.isfinite(times[text]):
                raise ValueError("the number is too large")
        except (ValueError, OverflowError, re.error) as error:
            raise TableError(
                f"line {line_number}: cannot read timestamp {text[:40]!r} ({str(error)[:80]});"
                " use ISO 8601 or Unix time throughout, or pass --timestamp-format"
            ) from error
    return times


def convert_to_seconds(times: NDArray[np.float64]) -> NDArray[np.float64]:
    """Return ascending `times` in seconds, with NaN if they give only an order."""
    known_times = times[np.isfinite(times)]
    for unit, (low, high) in _RANGES_BY_UNIT.items():
        if ((low <= known_times) & (known_times <= high)).all():
            return np.where(np.isfinite(times), unit * times, np.nan)
    return np.full(len(times), np.nan)


def _parse_date(text: str, timestamp_format: str | None, is_day_first: bool) -> datetime:
    if timestamp_format:
        return datetime.strptime(text, timestamp_format)
    try:
        return datetime.fromisoformat(text.removesuffix(" UTC"))  # As BigQuery exports it.
    except ValueError:
        has_day_and_month = bool(_DAY_AND_MONTH.match(text))
        if "E+" in text or not (has_day_and_month or _YEAR.search(text)):
            raise ValueError("not a date with a year") from None
        return dateutil.parser.parse(text, dayfirst=is_day_first and has_day_and_month)


def _detect_day_first(first_lines: Mapping[str, int]) -> bool:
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
    return is_day_first
