"""The items that last became unavailable or were repriced in a region, for tiles outside the library."""

import numpy as np

from splitrank.candidates.fields import ResponseField
from splitrank.catalog.view import AVAILABILITIES, PRICES, REVISION_DTYPE, Availability, CatalogView
from splitrank.compilation import kernel
from splitrank.compilation.buffers import write_field_prefix, write_integer_field, write_slice
from splitrank.compilation.integers import bisect_right, get_integer
from splitrank.compilation.memory import SPAN, Fields, Record, Span, define_record, view_array
from splitrank.protocol.messages import MAX_WITHDRAWAL_COUNT

ITEM_NUMBER_SIZE = 4
_WITHDRAWALS = define_record(revisions=SPAN, item_numbers=SPAN)


class WithdrawalList:
    """Every item whose price changed after a start revision, or that is unavailable after such a change."""

    def __init__(self, region: str) -> None:
        self._region = region
        self._followed_revision = 0
        self._revisions = np.zeros(1, np.int64)  # The start revision, and then each item's, ascending.
        self._item_numbers = np.zeros(0, "<u4")
        self.record = Record(_WITHDRAWALS, revisions=self._revisions, item_numbers=self._item_numbers)

    def follow_view(self, view: CatalogView) -> None:
        region = self._region
        prefixes = (AVAILABILITIES, PRICES)
        chains = [view.get_chain(prefix + suffix) for prefix in prefixes for suffix in ("", region)]
        if (last_revision := max(chain.max_revision for chain in chains)) <= self._followed_revision:
            return
        changed_numbers = [
            view.list_changed_items(each, region, self._followed_revision) for each in prefixes
        ]
        numbers = np.unique(np.concatenate([self._item_numbers, *changed_numbers]))
        row_revisions = [chain.get_rows(numbers, REVISION_DTYPE)["revision"] for chain in chains]
        is_unavailable = view.get_availabilities(region, numbers) != Availability.AVAILABLE
        revisions = np.maximum(
            np.maximum(*row_revisions[:2]) * is_unavailable, np.maximum(*row_revisions[2:])
        )
        order = np.argsort(revisions, kind="stable")
        start_revision = int(revisions[order[:-MAX_WITHDRAWAL_COUNT]].max(initial=int(self._revisions[0])))
        order = order[revisions[order] > start_revision]
        self._item_numbers = numbers[order].astype("<u4")
        self._revisions = np.array([start_revision, *revisions[order].tolist()], np.int64)
        self._followed_revision = last_revision
        self.record.set_fields(revisions=self._revisions, item_numbers=self._item_numbers)


@kernel
def write_withdrawals(writer: Fields, withdrawals: Span, since_revision: int) -> None:
    """Write the response's fields for a device whose `catalog_revision` is `since_revision`."""
    record = view_array(withdrawals, _WITHDRAWALS)[0]
    index = max(bisect_right(record.revisions, since_revision) - 1, 0)
    start, end = ITEM_NUMBER_SIZE * index, record.item_numbers.length
    write_field_prefix(writer, ResponseField.WITHDRAWN_ITEM_NUMBERS, end - start)
    write_slice(writer, record.item_numbers, start, end)
    write_integer_field(writer, ResponseField.WITHDRAWAL_START_REVISION, get_integer(record.revisions, index))
