"""Reading the taps and purchases of an event log."""

from array import array
from collections import Counter
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from enum import Enum, auto
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from splitrank.catalog.item import CatalogError
from splitrank.catalog.readers.delimited import (
    DEFAULT_ENCODING,
    Table,
    TableError,
    normalize_name,
    open_table,
)
from splitrank.catalog.readers.values import parse_item_id
from splitrank.errors import SplitRankError
from splitrank.evaluation.timestamps import parse_timestamps

COLUMN_NAMES = {
    "session_id": ("session_id", "session", "visit_id", "user_session"),
    "item_id": ("item_id", "item", "product_id", "product", "sku", "handle"),
    "timestamp": ("timestamp", "event_time", "event_timestamp", "datetime", "time", "date", "ts"),
    "event": ("event", "event_type", "event_name", "action", "type"),
    "user_id": ("user_id", "user", "customer_id", "visitor_id", "user_pseudo_id"),
}
_TAP_EVENTS = ("tap", "click")
_PURCHASE_EVENTS = ("purchase", "order", "transaction")
_OTHER_EVENTS = {"impression", "cart", "addtocart", "skip", "dwell", ""}
_MISSING_VALUES = {"", "null", "none", "nan", "na", "n/a", "#n/a", "\\n", "-"}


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


class _RowKind(Enum):
    TAP = auto()
    PURCHASE = auto()
    OTHER = auto()


def _classify_event(event: str, options: EventLogOptions) -> _RowKind:
    name = normalize_name(event)
    if name in map(normalize_name, options.tap_events or _TAP_EVENTS):
        return _RowKind.TAP
    if name in map(normalize_name, (*options.purchase_events, *_PURCHASE_EVENTS)):
        return _RowKind.PURCHASE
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


def _read_rows(
    table: Table, columns: list[int], item_ids: Sequence[str], options: EventLogOptions
) -> EventLog:
    session_column, item_column, timestamp_column, event_column, user_column = columns  # -1 if absent.
    index_by_item = {item_id: index for index, item_id in enumerate(item_ids)}
    first_session_lines: dict[str, int] = {}
    first_user_lines: dict[str, int] = {}
    first_timestamp_lines: dict[str, int] = {}
    kinds_by_event = {"": _RowKind.TAP if event_column < 0 else _RowKind.OTHER}
    ignored_counts: Counter[str] = Counter()
    values, timestamps = array("q"), []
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
        except (TableError, CatalogError) as error:
            raise TableError(f"line {line_number}: {error}") from error
        if kind is _RowKind.OTHER:
            ignored_counts["other_event"] += 1
        elif kind is _RowKind.TAP and not session_id:
            ignored_counts["no_session_id"] += 1
        elif item_id not in index_by_item:
            ignored_counts["item_not_in_catalog"] += 1
        else:
            if (text := cells[timestamp_column].strip()).lower() not in _MISSING_VALUES:
                timestamp = text
                first_timestamp_lines.setdefault(text, line_number)
            session = first_session_lines.setdefault(session_id, line_number) if session_id else line_number
            user = first_user_lines.setdefault(user_id, line_number) if user_id else -session
            values.extend((kind is _RowKind.PURCHASE, user, session, index_by_item[item_id]))
            timestamps.append(timestamp)
    times = parse_timestamps(first_timestamp_lines, options.timestamp_format)
    order = np.argsort([times.get(text, -np.inf) for text in timestamps], kind="stable")
    is_purchase, users, sessions, items = np.array(values, np.intp).reshape(-1, 4)[order].T
    if is_purchase.all():
        raise TableError(
            f"no tap has a session_id and an item of the catalog; ignored rows: {dict(ignored_counts)}"
        )
    return EventLog(
        is_purchase=is_purchase.astype(np.bool_),
        user_indexes=users,
        session_indexes=sessions,
        item_indexes=items,
        ignored_counts=dict(ignored_counts),
    )
