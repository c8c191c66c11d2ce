"""The names of events, and the refusal to ignore a column that tells one kind of event from another."""

import re
from collections.abc import Sequence

from splitrank.tables.delimited import normalize_name
from splitrank.tables.stored_table import StoredTable

TAP_EVENTS = ("tap", "click")
# fmt: off
VIEW_EVENTS = (*TAP_EVENTS, "view", "view_item", "item_view", "view_product", "product_view",
               "product_viewed", "viewed_product", "view_content", "page_view", "detail")
# fmt: on
PURCHASE_EVENTS = ("purchase", "purchased", "buy", "order", "ordered", "transaction")
IMPRESSION_EVENTS = ("impression", "skip", "dwell")
CART_EVENTS = ("cart", "addtocart")
_EVENT_GROUPS = [
    frozenset(map(normalize_name, names))
    for names in (
        TAP_EVENTS,
        (*VIEW_EVENTS[len(TAP_EVENTS) :], "pv"),
        PURCHASE_EVENTS,
        (*IMPRESSION_EVENTS, "view_item_list"),
        CART_EVENTS,
    )
]
_MAX_EVENT_NAME_COUNT = 500  # A column with more values holds text or identifiers.
_SESSION_NAME = re.compile(
    r"(?!.*(checkout|payment|stripe|paypal|cart|chat|replay)).*(session|visit)(id|uuid|guid|key|token|hash)"
)
_CONTEXT_NAME = re.compile(
    r"attribution|source|medium|channel|referr|page|screen|placement|previous|last|next"
)
_TAP_FLAG_NAME = re.compile(r"(is|was|has)?(click(ed|s)?|tap(ped|s)?)(flag|count)?")
FALSE_VALUE = re.compile(r"0(\.0)?|false|f|no|n", re.IGNORECASE)


def check_event_columns(table: StoredTable, *, is_order_file: bool = False) -> None:
    """Without an `event` column, every row would be taken for the same kind of event."""
    for index in table.list_unused_indexes() if table.is_field_free("event") else ():
        values = table.read_values(index)
        names = set(map(normalize_name, values)) if len(values) <= _MAX_EVENT_NAME_COUNT else set()
        if _CONTEXT_NAME.search(table.normalized_header[index]) or (
            is_order_file and names.isdisjoint(PURCHASE_EVENTS)
        ):
            continue  # It describes what led to the row.
        if sum(not names.isdisjoint(group) for group in _EVENT_GROUPS) > 1:
            raise table.create_column_error(index, "event", "the kind of each event")


def check_session_columns(table: StoredTable) -> None:
    for index in table.list_unused_indexes() if table.is_field_free("session_id") else ():
        if _SESSION_NAME.fullmatch(table.normalized_header[index]) and table.read_values(index):
            raise table.create_column_error(index, "session_id", "the session of each event")


def check_reaction_columns(table: StoredTable, impression_lines: Sequence[int]) -> None:
    """Refuse an unused flag that contradicts a row's kind, and the unused dwell time of an impression."""
    for index in table.list_unused_indexes():
        name = table.normalized_header[index]
        if _TAP_FLAG_NAME.fullmatch(name):
            values = table.read_values(index)
            true_values = {each for each in values if not FALSE_VALUE.fullmatch(each)}
            has_untapped_row = table.is_field_free("event") and true_values != values
            if has_untapped_row or table.find_cell(index, set(impression_lines), true_values):
                raise table.create_column_error(index, None, "a flag for the rows that are taps")
        elif (
            "dwell" in name
            and table.is_field_free("dwell_ms")
            and table.find_cell(index, set(impression_lines), table.read_values(index))
        ):
            raise table.create_column_error(index, "dwell_ms", "dwell times, which must be in milliseconds")
