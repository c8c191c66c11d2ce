"""The items that last became unavailable or were repriced in a region, for tiles outside the library."""

from bisect import bisect_right

import numpy as np

from splitrank.catalog.view import AVAILABILITIES, PRICES, REVISION_DTYPE, Availability, CatalogView
from splitrank.protocol.messages import MAX_WITHDRAWAL_COUNT, SyncResponse
from splitrank.protocol.wire import encode_fields


class WithdrawalList:
    """Every item whose price changed after a start revision, or that is unavailable after such a change."""

    def __init__(self, region: str) -> None:
        self._region = region
        self._followed_revision = 0
        self._revisions = [0]  # The start revision, and then each item's, ascending.
        self._item_numbers = np.zeros(0, "<u4")
        self._fields: dict[int, bytes] = {}  # By the number of items that a device has received.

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
        start_revision = int(revisions[order[:-MAX_WITHDRAWAL_COUNT]].max(initial=self._revisions[0]))
        order = order[revisions[order] > start_revision]
        self._item_numbers = numbers[order].astype("<u4")
        self._revisions = [start_revision, *revisions[order].tolist()]
        self._followed_revision = last_revision
        self._fields.clear()

    def get_fields(self, since_revision: int) -> bytes:
        """Return the response's fields for a device whose `catalog_revision` is `since_revision`."""
        index = bisect_right(self._revisions, since_revision, 1) - 1
        if index not in self._fields:
            self._fields[index] = encode_fields(
                SyncResponse,
                withdrawn_item_numbers=self._item_numbers[index:].tobytes(),
                withdrawal_start_revision=self._revisions[index],
            )
        return self._fields[index]
