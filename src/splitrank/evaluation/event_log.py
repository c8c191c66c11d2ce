"""Reading the taps of an event log."""

from collections import Counter
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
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
}
_TAP_EVENTS = ("tap", "click")
_OTHER_EVENTS = {"impression", "cart", "addtocart", "purchase", "order", "transaction", "skip", "dwell", ""}
_MISSING_VALUES = {"", "null", "none", "nan", "na", "n/a", "#n/a", "\\n", "-"}


class EventLogError(SplitRankError):
    """An event log that cannot be evaluated."""


@dataclass(frozen=True, slots=True, kw_only=True)
class EventLogOptions:
    columns: Mapping[str, str] = field(default_factory=dict)  # Column name by field.
    tap_events: Sequence[str] = ()  # If given, every other event value is ignored.
    timestamp_format: str | None = None  # A strptime pattern.
    encoding: str = DEFAULT_ENCODING


@dataclass(frozen=True, slots=True, kw_only=True)
class TapLog:
    """Taps by time, then by row."""

    session_indexes: NDArray[np.intp]
    item_indexes: NDArray[np.intp]
    ignored_counts: dict[str, int]  # Rows that are not in the log, by reason.


def read_taps(path: Path, item_ids: Sequence[str], options: EventLogOptions) -> TapLog:
    """Return the taps that have a session and an item of `item_ids`."""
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


def _is_tap(event: str, options: EventLogOptions) -> bool:
    name = normalize_name(event)
    is_tap = name in map(normalize_name, options.tap_events or _TAP_EVENTS)
    if not (
        is_tap or options.tap_events or name in _OTHER_EVENTS or event.strip().lower() in _MISSING_VALUES
    ):
        raise TableError(
            f"event must be impression, tap, cart or purchase, got {event[:40]!r};"
            " name the values that mean a tap with --tap-event"
        )
    return is_tap


def _read_rows(table: Table, columns: list[int], item_ids: Sequence[str], options: EventLogOptions) -> TapLog:
    session_column, item_column, timestamp_column, event_column = columns  # -1 if absent.
    index_by_item = {item_id: index for index, item_id in enumerate(item_ids)}
    index_by_session: dict[str, int] = {}
    is_tap_by_event = {"": event_column < 0}
    first_lines: dict[str, int] = {}
    ignored_counts: Counter[str] = Counter()
    session_indexes, item_indexes, timestamps = [], [], []
    timestamp = ""  # A row without one follows the preceding tap.
    for line_number, cells in table:
        cells.append("")
        event, session_id, item_id = cells[event_column], cells[session_column].strip(), cells[item_column]
        try:
            if event not in is_tap_by_event:
                is_tap_by_event[event] = _is_tap(event, options)
            if item_id not in index_by_item and item_id.strip():
                item_id = parse_item_id(item_id)
            if "E+" in session_id:
                parse_item_id(session_id, "session_id")
        except (TableError, CatalogError) as error:
            raise TableError(f"line {line_number}: {error}") from error
        if not is_tap_by_event[event]:
            ignored_counts["not_a_tap"] += 1
        elif session_id.lower() in _MISSING_VALUES:
            ignored_counts["no_session_id"] += 1
        elif item_id not in index_by_item:
            ignored_counts["item_not_in_catalog"] += 1
        else:
            if (text := cells[timestamp_column].strip()).lower() not in _MISSING_VALUES:
                timestamp = text
                first_lines.setdefault(text, line_number)
            session_indexes.append(index_by_session.setdefault(session_id, len(index_by_session)))
            item_indexes.append(index_by_item[item_id])
            timestamps.append(timestamp)
    if not item_indexes:
        raise TableError(
            f"no tap has a session_id and an item of the catalog; ignored rows: {dict(ignored_counts)}"
        )
    times = parse_timestamps(first_lines, options.timestamp_format) | {"": -np.inf}
    order = np.argsort([times[text] for text in timestamps], kind="stable")
    return TapLog(
        session_indexes=np.array(session_indexes)[order],
        item_indexes=np.array(item_indexes)[order],
        ignored_counts=dict(ignored_counts),
    )
