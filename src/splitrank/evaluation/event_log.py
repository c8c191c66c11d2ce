"""Reading the taps, impressions and purchases of an event log."""

from array import array
from collections import Counter
from collections.abc import Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from enum import IntEnum, auto
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from splitrank.catalog.item import CatalogError
from splitrank.catalog.readers.values import parse_item_id
from splitrank.errors import SplitRankError
from splitrank.tables.delimited import (
    DEFAULT_ENCODING,
    Table,
    TableError,
    normalize_name,
    open_table,
)
from splitrank.tables.timestamps import TimeParser

COLUMN_NAMES = {
    "session_id": ("session_id", "session", "visit_id", "user_session"),
    "item_id": ("item_id", "item", "product_id", "product", "sku", "handle"),
    "timestamp": ("timestamp", "event_time", "event_timestamp", "datetime", "time", "date", "ts"),
    "event": ("event", "event_type", "event_name", "action", "type"),
    "user_id": ("user_id", "user", "customer_id", "visitor_id", "user_pseudo_id"),
    "dwell_ms": ("dwell_ms",),
}
_TAP_EVENTS = ("tap", "click")
_PURCHASE_EVENTS = ("purchase", "order", "transaction")
_OTHER_EVENTS = {"cart", "addtocart", ""}
_IMPRESSION_EVENTS = {"impression", "skip", "dwell"}
_MISSING_VALUES = {"", "null", "none", "nan", "na", "n/a", "#n/a", "\\n", "-"}
ACTIVITY_DTYPE = np.dtype(
    [
        *[("user", "<i4"), ("session", "<i4"), ("item", "<i4"), ("dwell_ms", "<i4"), ("is_tap", "?")],
        ("time", "<f8"),  # Seconds; NaN if unknown.
        ("event_count", "<i4"),  # The taps and purchases before it.
    ]
)


class EventLogError(SplitRankError):
    """An event log that cannot be evaluated."""


@dataclass(frozen=True, slots=True, kw_only=True)
class EventLogOptions:
    columns: Mapping[str, str] = field(default_factory=dict)  # Column name by field.
    tap_events: Sequence[str] = ()  # If given, every unknown event value is ignored.
    purchase_events: Sequence[str] = ()
    timestamp_format: str | None = None  # A strptime pattern.
    encoding: str = DEFAULT_ENCODING


@dataclass(frozen=True, slots=True, kw_only=True)
class EventLog:
    """Taps and purchases by time, then by row."""

    is_purchase: NDArray[np.bool_]
    user_indexes: NDArray[np.intp]  # Each session without a `user_id` is a user of its own.
    session_indexes: NDArray[np.intp]
    item_indexes: NDArray[np.intp]
    activity: NDArray[np.void]  # The taps and impressions in the same order, as ACTIVITY_DTYPE.
    ignored_counts: dict[str, int]  # Rows that are not in the log, by reason.


def read_events(path: Path, item_ids: Sequence[str], options: EventLogOptions) -> EventLog:
    """Return the purchases, and the taps with a session, of the items in `item_ids`."""
    if unknown_fields := options.columns.keys() - COLUMN_NAMES.keys():
        raise EventLogError(
            f"--event-column takes the fields {', '.join(COLUMN_NAMES)}, got {unknown_fields}"
        )
    column_names = COLUMN_NAMES | {name: (column,) for name, column in options.columns.items()}
    required_names = [set(map(normalize_name, column_names[name])) for name in ("session_id", "item_id")]
    try:
        with open_table(
            path,
            lambda names: all(not alternatives.isdisjoint(names) for alternatives in required_names),
            header_description="session_id and item_id columns (name them with --event-column FIELD=NAME)",
            encoding=options.encoding,
        ) as table:
            indexes = [table.find_column(*names) for names in column_names.values()]
            for name, index in zip(column_names, indexes, strict=True):
                if index is None and name in options.columns:
                    raise TableError(f"the header has no column {options.columns[name]!r}")
            return _read_rows(table, [-1 if index is None else index for index in indexes], item_ids, options)
    except TableError as error:
        raise EventLogError(f"{path}: {error}") from error


class _RowKind(IntEnum):
    TAP = auto()
    PURCHASE = auto()
    IMPRESSION = auto()
    OTHER = auto()


def _classify_event(event: str, options: EventLogOptions) -> _RowKind:
    name = normalize_name(event)
    if name in map(normalize_name, options.tap_events or _TAP_EVENTS):
        return _RowKind.TAP
    if name in map(normalize_name, (*options.purchase_events, *_PURCHASE_EVENTS)):
        return _RowKind.PURCHASE
    if name in _IMPRESSION_EVENTS:
        return _RowKind.IMPRESSION
    if options.tap_events or name in _OTHER_EVENTS or event.strip().lower() in _MISSING_VALUES:
        return _RowKind.OTHER
    raise TableError(
        f"event must be impression, tap, cart or purchase, got {event[:40]!r};"
        " name the values that mean a tap with --tap-event, and a purchase with --purchase-event"
    )


def parse_identifier(text: str, field_name: str) -> str:
    if "E+" in text:
        parse_item_id(text, field_name)  # Refuses a number that a spreadsheet has rounded.
    text = text.strip()
    return "" if text.lower() in _MISSING_VALUES else text


def _parse_dwell(text: str) -> int:
    if text.strip().lower() in _MISSING_VALUES:
        return 0
    with suppress(ValueError):
        if (dwell_ms := float(text)) >= 0:
            return round(min(dwell_ms, 2**31 - 1))
    raise TableError(f"dwell_ms must be a number of milliseconds such as 1500, got {text[:40]!r}")


def _read_rows(
    table: Table, columns: list[int], item_ids: Sequence[str], options: EventLogOptions
) -> EventLog:
    session_column, item_column, timestamp_column, event_column, user_column, dwell_column = (
        columns  # -1 if absent.
    )
    index_by_item = {item_id: index for index, item_id in enumerate(item_ids)}
    first_session_lines: dict[str, int] = {}
    first_user_lines: dict[str, int] = {}
    first_timestamp_lines: dict[str, int] = {}
    kinds_by_event = {"": _RowKind.TAP if event_column < 0 else _RowKind.OTHER}
    ignored_counts: Counter[str] = Counter()
    values, timestamps = array("i"), []
    timestamp = ""  # A row without one follows the preceding event.
    for line_number, cells in table:
        cells.append("")
        event, item_id = cells[event_column], cells[item_column]
        try:
            if (kind := kinds_by_event.get(event)) is None:
                kind = kinds_by_event[event] = _classify_event(event, options)
            if item_id not in index_by_item and item_id.strip():
                item_id = parse_item_id(item_id)
                if (
                    item_id not in index_by_item
                ):  # A data frame writes an integer column with blanks as floats.
                    item_id = item_id.removesuffix(".0")
            session_id = parse_identifier(cells[session_column], "session_id")
            user_id = parse_identifier(cells[user_column], "user_id")
            dwell_ms = _parse_dwell(cells[dwell_column]) if kind is _RowKind.IMPRESSION else 0
        except (TableError, CatalogError) as error:
            raise TableError(f"line {line_number}: {error}") from error
        if kind is _RowKind.OTHER:
            ignored_counts["other_event"] += 1
        elif kind is not _RowKind.PURCHASE and not session_id:
            ignored_counts["no_session_id"] += 1
        elif item_id not in index_by_item:
            ignored_counts["item_not_in_catalog"] += 1
        else:
            if (text := cells[timestamp_column].strip()).lower() not in _MISSING_VALUES:
                timestamp = text
                first_timestamp_lines.setdefault(text, line_number)
            session = first_session_lines.setdefault(session_id, line_number) if session_id else line_number
            user = first_user_lines.setdefault(user_id, line_number) if user_id else -session
            values.extend((kind, user, session, index_by_item[item_id], dwell_ms))
            timestamps.append(timestamp)
    parser = TimeParser(timestamp_format=options.timestamp_format)
    ordinals = parser.parse_ordinals(first_timestamp_lines)
    times = ordinals or parser.parse_column(first_timestamp_lines)
    row_times = np.array([times.get(text, -np.inf) for text in timestamps])
    order = row_times.argsort(kind="stable")
    kinds, users, sessions, items, dwells = np.array(values).reshape(-1, 5)[order].T
    is_tap, is_event = kinds == _RowKind.TAP, kinds != _RowKind.IMPRESSION
    if not is_tap.any():
        raise TableError(
            f"no tap has a session_id and an item of the catalog; ignored rows: {dict(ignored_counts)}"
        )
    fields = [
        users,
        sessions,
        items,
        dwells,
        is_tap,
        np.where(np.isfinite(row_times) & (not ordinals), row_times, np.nan)[order],
        is_event.cumsum() - is_event,
    ]
    return EventLog(
        is_purchase=~is_tap[is_event],
        user_indexes=users[is_event].astype(np.intp),
        session_indexes=sessions[is_event].astype(np.intp),
        item_indexes=items[is_event].astype(np.intp),
        activity=np.asarray(np.rec.fromarrays(fields, ACTIVITY_DTYPE), ACTIVITY_DTYPE)[
            kinds != _RowKind.PURCHASE
        ],
        ignored_counts=dict(ignored_counts),
    )
