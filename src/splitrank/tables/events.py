"""Event logs: the taps or product views, the impressions and the purchases of sessions."""

import re
from array import array
from collections import Counter
from collections.abc import Collection, Iterator, Sequence
from contextlib import suppress
from dataclasses import dataclass, replace
from enum import IntEnum, auto
from functools import cache, partial
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from splitrank.protocol.digests import compute_digest
from splitrank.tables.columns import ColumnNames, Row
from splitrank.tables.delimited import TableError, normalize_name
from splitrank.tables.event_columns import (
    CART_EVENTS,
    IMPRESSION_EVENTS,
    PURCHASE_EVENTS,
    TAP_EVENTS,
    check_event_columns,
    check_reaction_columns,
    check_session_columns,
)
from splitrank.tables.event_columns import VIEW_EVENTS as VIEW_EVENTS
from splitrank.tables.order_columns import ITEM_ID_NAMES
from splitrank.tables.rows import (
    ItemRows,
    TableOptions,
    clean_cell,
    compute_names_digest,
    open_fields,
    parse_identifier,
    parse_session_id,
    parse_user_id,
    report_ignored_rows,
)
from splitrank.tables.stored_table import StoredTable
from splitrank.tables.time_columns import is_time_column, select_time_column
from splitrank.tables.timestamps import TimeParser

SESSION_TIMEOUT_SECONDS = 1800
_COLUMNS: ColumnNames = {
    "session_id": ("session", "visit_id", "user_session", "ga_session_id"),
    "item_id": ("item", *ITEM_ID_NAMES, "product"),
    "timestamp": (
        "event_time",
        "event_timestamp",
        "viewed_at",
        "created_at",
        "datetime",
        "time",
        "date",
        "ts",
    ),
    "event": ("event_type", "event_name", "action", "type"),
    "user_id": ("user", "customer_id"),
    "visitor_id": (
        *("visitor", "user_pseudo_id", "full_visitor_id", "client_id", "anonymous_id"),
        *("distinct_id", "device_id", "domain_userid", "cookie_id"),
    ),
    "dwell_ms": (),
}
_POINT_GROUPING, _COMMA_GROUPING = (re.compile(rf"(?<!\d{{4}})[{mark}\s](?=\d{{3}}\b)") for mark in ".,")
_SERIAL_NUMBER = re.compile(r"[0-9]{1,7}")
_NO_TIME = re.compile(r"0([.,]0{1,9})?|-1|0000-00-00.{0,16}|NaT")


class EventKind(IntEnum):
    TAP = auto()
    PURCHASE = auto()
    IMPRESSION = auto()
    OTHER = auto()


@dataclass(frozen=True, kw_only=True)
class EventOptions(TableOptions):
    tap_events: Sequence[str] = ()  # If given, every unknown event value is ignored.
    purchase_events: Sequence[str] = ()


@dataclass(frozen=True, slots=True, kw_only=True)
class Events:
    """Events by time, then by row. Users and sessions are arbitrary numbers."""

    kinds: NDArray[np.intp]
    users: NDArray[np.intp]  # Each session of a guest is a user of its own.
    sessions: NDArray[np.intp]
    item_indexes: NDArray[np.intp]  # In `item_ids`.
    dwells_ms: NDArray[np.intp]
    times: NDArray[np.float64]  # Unix time; NaN if unknown.
    item_ids: list[str]
    names_skus: bool  # As in ItemRows.
    session_ids: Collection[str]  # In no order.
    ignored_counts: Counter[str]  # Rows that are not among the events, by reason.


def read_events(path: Path, options: EventOptions, option_name: str = "--column") -> Events:
    """Without a session column, a session ends after SESSION_TIMEOUT_SECONDS without an event."""
    item_indexes: dict[str, int] = {}
    # An identifier or a timestamp is represented by the number of its first line, and a blank one by 0.
    session_lines, user_lines, timestamp_lines = {"": 0}, {"": 0}, {"": 0}
    ignored_counts: Counter[str] = Counter()
    impression_lines = array("i")
    classify_event = cache(partial(_classify_event, options))

    def convert_row(line_number: int, row: Row) -> tuple[int, ...] | None:
        session_id, item_id, timestamp, event, user_id, visitor_id, dwell = row
        kind = classify_event(event) if "event" in fields.indexes else EventKind.TAP
        user_id = user_id and parse_user_id("user_id", user_id)
        visitor_id = (visitor_id and parse_user_id("visitor_id", visitor_id)) or user_id
        session_id = parse_session_id(session_id) if has_sessions else visitor_id
        if kind is EventKind.OTHER or not (session_id or kind is EventKind.PURCHASE):
            ignored_counts["other_event" if kind is EventKind.OTHER else "no_session_id"] += 1
            return None
        if kind is EventKind.IMPRESSION:
            impression_lines.append(line_number)
        return (
            kind,
            user_lines.setdefault(user_id or visitor_id, line_number),
            user_lines.setdefault(visitor_id, -line_number),
            session_lines.setdefault(session_id, line_number) or line_number,
            item_indexes.setdefault(parse_identifier("item_id", item_id), len(item_indexes)),
            _parse_dwell(dwell, fields.table.separator) if kind is EventKind.IMPRESSION else 0,
            timestamp_lines.setdefault(clean_cell(timestamp), line_number),
        )

    required_fields = [["item_id"], ["session_id", "user_id", "visitor_id"]]
    with open_fields(path, _COLUMNS, required_fields, options, option_name) as fields:
        has_sessions = "session_id" in fields.indexes
        table = StoredTable(fields, options, option_name)
        parser = TimeParser(select_time_column(table), options.timestamp_format)
        for index in table.list_unused_indexes() if table.is_field_free("timestamp") else ():
            if is_time_column(table.read_values(index)):
                raise table.create_column_error(index, "timestamp", "the time of each event")
        check_event_columns(table)
        check_session_columns(table)
        values = array("i")
        for row_values in table.convert_rows(convert_row):
            values.extend(row_values)
        check_reaction_columns(table, impression_lines)
        columns = np.array(values, np.intp).reshape(-1, 7).T
        del timestamp_lines[""]
        order, times = _order_events(columns[-1], timestamp_lines, parser)
        table.report_unread_columns()
    kinds, users, visitors, sessions, items, dwells, _ = columns[:, order]
    sessions = _split_by_visitor(sessions, visitors) if has_sessions else _split_by_timeout(sessions, times)
    return Events(
        kinds=kinds,
        users=np.where(users, 2 * users, 2 * sessions + 1),
        sessions=sessions,
        item_indexes=items,
        dwells_ms=dwells,
        times=times,
        item_ids=list(item_indexes),
        names_skus=fields.has_skus("item_id"),
        session_ids=session_lines.keys(),
        ignored_counts=ignored_counts,
    )


def read_views(path: Path, options: EventOptions) -> ItemRows:
    """Return the session and the item identifier of each view, in time order."""
    events = read_events(path, replace(options, columns={"dwell_ms": "", **options.columns}))
    is_view = (events.kinds == EventKind.TAP) & np.array(list(map(bool, events.item_ids)), bool)[
        events.item_indexes
    ]
    if not is_view.any():
        raise TableError(
            f"{path}: no row is a view with a session and an item; name the event values that mean a view"
            f" with --view-event. Ignored rows: {dict(events.ignored_counts)}"
        )
    tap_count = int(np.sum(events.kinds == EventKind.TAP))
    ignored_counts = {
        "are other events": events.ignored_counts["other_event"] + len(is_view) - tap_count,
        "have no session": events.ignored_counts["no_session_id"],
        "have no item_id": tap_count - int(is_view.sum()),
    }
    report_ignored_rows(path, options, ignored_counts)
    sessions, item_indexes, item_ids = events.sessions[is_view], events.item_indexes[is_view], events.item_ids

    def read_rows() -> Iterator[tuple[int, str]]:
        return zip(sessions.data, map(item_ids.__getitem__, item_indexes.data), strict=True)

    times = np.unique(np.floor(events.times[is_view & ~np.isnan(events.times)]))
    # A repeated export may number its sessions anew. Without times, even such numbers must count.
    names = (each for each in events.session_ids if not (len(times) and _SERIAL_NUMBER.fullmatch(each)))
    digest = compute_digest(times.tobytes() + compute_names_digest(names))
    return ItemRows(read_rows=read_rows, occasion_digest=digest, names_skus=events.names_skus)


def _classify_event(options: EventOptions, event: str) -> EventKind:
    name = normalize_name(clean_cell(event))
    if name in map(normalize_name, options.tap_events or TAP_EVENTS):
        return EventKind.TAP
    if name in map(normalize_name, (*options.purchase_events, *PURCHASE_EVENTS)):
        return EventKind.PURCHASE
    if name in IMPRESSION_EVENTS:
        return EventKind.IMPRESSION
    if options.tap_events or name in ("", *CART_EVENTS):
        return EventKind.OTHER
    raise TableError(
        f"event must be impression, tap, cart or purchase, got {event[:40]!r};"
        " name the values that mean a tap with --tap-event, and a purchase with --purchase-event"
    )


def _parse_dwell(text: str, separator: str) -> int:
    """Spreadsheets separate cells with semicolons where they group digits with points."""
    number = (_POINT_GROUPING if separator == ";" else _COMMA_GROUPING).sub("", clean_cell(text))
    with suppress(ValueError):
        if (dwell_ms := float(number.replace(",", ".") or 0)) >= 0:
            return round(min(dwell_ms, 2**31 - 1))
    raise TableError(f"dwell_ms must be a number of milliseconds such as 1500, got {text[:40]!r}")


def _order_events(
    lines: NDArray[np.intp], first_lines: dict[str, int], parser: TimeParser
) -> tuple[NDArray[np.intp], NDArray[np.float64]]:
    """Return the order of the rows, and their times in it. A row without a time follows the preceding one."""
    placeholders = set(filter(_NO_TIME.fullmatch, first_lines))
    timed_lines = {text: line for text, line in first_lines.items() if text not in placeholders}
    if parser.parse_ordinals(timed_lines) is None:  # Among times, and only there, 0 is a missing value.
        lines = np.where(np.isin(lines, [first_lines[text] for text in placeholders]), 0, lines)
        first_lines = timed_lines
    ordinals = parser.parse_ordinals(first_lines)
    distinct_times = np.array([-np.inf, *(ordinals or parser.parse_column(first_lines)).values()])
    lines = lines[np.maximum.accumulate(np.arange(len(lines)) * (lines > 0))]
    times = distinct_times[np.searchsorted([0, *first_lines.values()], lines)]
    order = times.argsort(kind="stable")
    return order, np.where(np.isfinite(times) & (not ordinals), times, np.nan)[order]


def _split_by_visitor(sessions: NDArray[np.intp], visitors: NDArray[np.intp]) -> NDArray[np.intp]:
    """Visitors may share a session number, as in GA4. Rows before a sign-in belong to the first visitor."""
    named_sessions, first_indexes = np.unique(sessions[visitors != 0], return_index=True)
    first_visitors = np.zeros(sessions.max(initial=0) + 1, np.intp)
    first_visitors[named_sessions] = visitors[visitors != 0][first_indexes]
    keys = (sessions << 32) + np.where(visitors, visitors, first_visitors[sessions])
    return np.unique(keys, return_inverse=True)[1]


def _split_by_timeout(visitors: NDArray[np.intp], times: NDArray[np.float64]) -> NDArray[np.intp]:
    order = visitors.argsort(kind="stable")
    is_start = (np.diff(visitors[order]) != 0) | (np.diff(times[order]) > SESSION_TIMEOUT_SECONDS)
    sessions = np.zeros_like(visitors)
    sessions[order[1:]] = is_start.cumsum()
    return sessions
