"""The items that last became unavailable or were repriced in a region, for tiles outside the library."""

from functools import lru_cache

import numpy as np
from numpy.typing import NDArray

from splitrank.candidates.fields import ResponseField
from splitrank.candidates.layout import Fragment, Library, Request, Workspace
from splitrank.candidates.rice_lists import write_short_slot_field
from splitrank.catalog.expired_offers import read_end_revisions, read_offer_ends
from splitrank.catalog.head import EPOCH_SHIFT
from splitrank.catalog.segments import TableChain
from splitrank.catalog.view import AVAILABILITIES, PRICES, REVISION_DTYPE, Availability, CatalogView
from splitrank.compilation import kernel
from splitrank.compilation.buffers import write_bytes, write_field_prefix, write_integer_field, write_slice
from splitrank.compilation.fragments import require_fragment
from splitrank.compilation.integers import bisect_right, get_integer
from splitrank.compilation.memory import INT64, SPAN, UINT32, Fields, Record, define_record, view_array
from splitrank.environment import get_unix_time
from splitrank.protocol.integers import encode_rice_list
from splitrank.protocol.messages import (
    FAILOVER_LEVEL,
    MAX_EARLIER_WITHDRAWAL_COUNT,
    MAX_WITHDRAWAL_COUNT,
    SyncResponse,
)
from splitrank.protocol.tables import compute_slot_gaps
from splitrank.protocol.wire import encode_fields

ITEM_NUMBER_SIZE = 4
_RICE_LIST_LEVEL = 2  # From this `protocol_level` on, a device reads `earlier_withdrawals`.
_STOCK_LIST_LEVEL = FAILOVER_LEVEL  # From this one on, it reads `stock_changes`.
_MIN_SALE_ITEM_COUNT = 1024  # With fewer repriced items, a complete list gets no `stock_changes`.
_MAX_STOCK_ROW_COUNT = 65_536  # Of one table, for a list without prices. A sync waits while they are read.
_NEAR_END_SECONDS = 86_400  # Feeds move later dates every night, which must not withdraw every tile.
_MINUTE_MODULUS = 2**16 - 1
_MAX_RECENT_MINUTES = 6  # A device that has not synced for longer has only expired tiles.
# The items from `latest_index` on fit `withdrawn_item_numbers`.
_WITHDRAWALS = define_record(
    "latest_index",
    revisions=SPAN,
    item_numbers=SPAN,
    latest_order=SPAN,  # Integers: the indexes of those items, by item number.
    values=(INT64, MAX_WITHDRAWAL_COUNT),  # The working memory of one call.
)
_MIN_RICE_COUNT = 4  # A shorter list would save nothing.


class WithdrawalList:
    """Every item that was repriced, got a near end or became unavailable after a start revision.

    Without `includes_prices`, it omits the repriced items, and so outlasts a shop-wide sale.
    """

    def __init__(
        self,
        region: str,
        followed_revision: int,
        revisions: NDArray[np.int64],
        item_numbers: NDArray[np.uint32],
        *,
        includes_prices: bool,
    ) -> None:
        """`revisions` are ascending: the start revision, and then that of each of `item_numbers`."""
        self._region, self._followed_revision = region, followed_revision
        self._includes_prices = includes_prices
        self._revisions, self._item_numbers = revisions, item_numbers
        latest_start_revision = revisions[max(len(item_numbers) - MAX_WITHDRAWAL_COUNT, 0)]
        self._latest_index = int(revisions.searchsorted(latest_start_revision, "right")) - 1
        self.record = Record(
            _WITHDRAWALS,
            latest_index=self._latest_index,
            revisions=revisions,
            item_numbers=item_numbers,
            latest_order=self._latest_index + np.argsort(item_numbers[self._latest_index :]),
        )

    @property
    def revisions(self) -> NDArray[np.int64]:
        return self._revisions

    def follow_view(self, view: CatalogView) -> "WithdrawalList":
        """Return the list as of `view`."""
        region, since_revision = self._region, self._followed_revision
        prefixes = (AVAILABILITIES, PRICES) if self._includes_prices else (AVAILABILITIES,)
        chains = [view.get_chain(prefix + suffix) for prefix in prefixes for suffix in ("", region)]
        if (last_revision := max(chain.max_revision for chain in chains)) <= since_revision:
            return self
        start_revision = int(self._revisions[0])
        if not since_revision:  # Every price has changed for a device before the oldest one.
            tables = (chain.tables[0] for chain in chains[2:] if chain.tables)
            oldest_revision = min((int(table.columns["revision"].min()) for table in tables), default=0)
            start_revision = max(start_revision, oldest_revision)
        if view.dropped_removal_revision > since_revision:
            start_revision = max(start_revision, view.dropped_removal_revision)
        skipped_chains, max_row_count = chains, _MAX_STOCK_ROW_COUNT
        if self._includes_prices:
            skipped_chains = [chains[3] if chains[3].tables else chains[2]]
            max_row_count = MAX_EARLIER_WITHDRAWAL_COUNT
        for chain in skipped_chains:
            skipped_revision = _skip_old_rows(chain, max(since_revision, start_revision), max_row_count)
            start_revision = skipped_revision or start_revision
        changed_numbers = [
            view.list_changed_items(each, region, max(since_revision, start_revision)) for each in prefixes
        ]
        numbers = np.unique(np.concatenate(changed_numbers), return_counts=True)[0]  # Sorting beats hashing.
        row_revisions = [chain.get_rows(numbers, REVISION_DTYPE)["revision"] for chain in chains]
        is_unavailable = view.get_availabilities(region, numbers) != Availability.AVAILABLE
        revisions = np.maximum.reduce([np.maximum(*row_revisions[:2]) * is_unavailable, *row_revisions[2:]])
        if (ends := read_offer_ends(view, region, numbers)) is not None:
            # An earlier tile lacks this date, and in an outage no later revision would report the expiration.
            is_near = (ends > 0) & (ends < get_unix_time() + _NEAR_END_SECONDS)
            revisions = np.maximum(revisions, read_end_revisions(view, region, numbers) * is_near)
        is_kept = ~np.isin(self._item_numbers, numbers)
        numbers = np.concatenate([self._item_numbers[is_kept], numbers])
        revisions = np.concatenate([self._revisions[1:][is_kept], revisions.astype(np.int64)])
        order = np.argsort(revisions, kind="stable")
        start_revision = int(revisions[order[:-MAX_EARLIER_WITHDRAWAL_COUNT]].max(initial=start_revision))
        order = order[revisions[order] > start_revision]
        revisions = np.append(start_revision, revisions[order])
        return WithdrawalList(
            region,
            last_revision,
            revisions,
            numbers[order].astype("<u4"),
            includes_prices=self._includes_prices,
        )

    def encode_earlier_fields(self, index: int, *, includes_latest: bool) -> bytes:
        """Return the fields for the items from `index` on. The latest may have a field of their own."""
        numbers = np.sort(self._item_numbers[index : None if includes_latest else self._latest_index])
        return _encode_earlier_fields(numbers.tobytes(), int(self._revisions[index]))

    def encode_stock_fields(self, index: int) -> bytes:
        """Return the fields for the items from `index` on, in a list without prices."""
        return encode_fields(
            SyncResponse,
            stock_changes=encode_rice_list(compute_slot_gaps(np.sort(self._item_numbers[index:]))),
            stock_start_revision=max(int(self._revisions[index]), 1),
        )


def create_empty_withdrawals(region: str, revision: int, *, includes_prices: bool = True) -> WithdrawalList:
    """Return a list that starts with the epoch of `revision`.

    A personal slate or a product page may be of a revision that was lost before this epoch, although its
    device has never synced to one. No list could name the offers of that revision.
    """
    start_revision = revision >> EPOCH_SHIFT << EPOCH_SHIFT
    return WithdrawalList(
        region, 0, np.array([start_revision], np.int64), np.zeros(0, "<u4"), includes_prices=includes_prices
    )


def _skip_old_rows(chain: TableChain, since_revision: int, max_row_count: int) -> int:
    """Return a later revision that over `max_row_count` rows follow, or 0. It saves reading those."""
    for table in reversed(chain.tables):
        if table.max_revision > since_revision and len(table.keys) > max_row_count:
            revisions = table.columns["revision"][table.columns["revision"] > since_revision]
            if len(revisions) > max_row_count:
                return int(np.sort(revisions, kind="stable")[-max_row_count - 1])
    return 0


@lru_cache(maxsize=64)  # Regions mostly have the same changes.
def _encode_earlier_fields(item_numbers: bytes, start_revision: int) -> bytes:
    gaps = compute_slot_gaps(np.frombuffer(item_numbers, "<u4"))
    return encode_fields(
        SyncResponse,
        earlier_withdrawals=encode_rice_list(gaps),
        earlier_withdrawal_start_revision=start_revision,
    )


@kernel
def get_sync_minute(work: Workspace) -> int:
    """Return the value of Cursor.SYNC_MINUTE for a response, which is never 0."""
    return int(work.unix_time // 60 % _MINUTE_MODULUS + 1)


@kernel
def is_recent_minute(work: Workspace, sync_minute: int) -> bool:
    """The gateway that wrote `sync_minute` may have a later clock."""
    distance = (get_sync_minute(work) - sync_minute + _MAX_RECENT_MINUTES) % _MINUTE_MODULUS
    return bool(sync_minute != 0 and distance <= 2 * _MAX_RECENT_MINUTES)


@kernel
def _write_latest_as_rice_list(writer: Fields, record: Fields, start_index: int) -> None:
    item_numbers, count = view_array(record.item_numbers, UINT32), 0
    for index in view_array(record.latest_order, INT64):
        if index >= start_index:
            record.values[count] = item_numbers[index]
            count += 1
    write_short_slot_field(writer, ResponseField.EARLIER_WITHDRAWALS, record.values, count)
    start_revision = get_integer(record.revisions, start_index)
    write_integer_field(writer, ResponseField.EARLIER_WITHDRAWAL_START_REVISION, start_revision)


@kernel
def _write_stock_changes(
    work: Workspace, library: Library, request: Request, max_bytes: int, max_count: int
) -> None:
    """Write the items that have become unavailable, if they all fit `max_bytes` and `max_count`."""
    if max_count < 0 or request.protocol_level < _STOCK_LIST_LEVEL:
        return
    revisions = require_fragment(work.miss, library.fragments, Fragment.STOCK_REVISIONS, 0, 0, 0)
    index = bisect_right(revisions, request.catalog_revision) - 1
    if index >= 0 and len(view_array(revisions, INT64)) - 1 - index <= max_count:
        fields = require_fragment(work.miss, library.fragments, Fragment.STOCK_CHANGES, index, 0, 0)
        if fields.length <= max_bytes:
            write_bytes(work.output, fields)


@kernel
def write_withdrawals(work: Workspace, library: Library, request: Request, max_earlier_bytes: int) -> None:
    """A current SDK gets all items in `earlier_withdrawals`, which takes half the bytes for each."""
    record, writer = view_array(library.withdrawals, _WITHDRAWALS)[0], work.output
    index = bisect_right(record.revisions, request.catalog_revision) - 1
    reads_rice_list = int(request.protocol_level >= _RICE_LIST_LEVEL)
    if index < record.latest_index and max_earlier_bytes > 0:
        if index >= 0:
            fields = require_fragment(
                work.miss, library.fragments, Fragment.EARLIER_WITHDRAWALS, index, reads_rice_list, 0
            )
            if fields.length <= max_earlier_bytes:
                write_bytes(writer, fields)
                if reads_rice_list:
                    max_count = record.item_numbers.length // ITEM_NUMBER_SIZE - index - _MIN_SALE_ITEM_COUNT
                    _write_stock_changes(work, library, request, max_earlier_bytes - fields.length, max_count)
                    return
        _write_stock_changes(work, library, request, max_earlier_bytes, MAX_EARLIER_WITHDRAWAL_COUNT)
    index = max(index, record.latest_index)
    start, end = ITEM_NUMBER_SIZE * index, record.item_numbers.length
    if reads_rice_list and end - start >= ITEM_NUMBER_SIZE * _MIN_RICE_COUNT:
        _write_latest_as_rice_list(writer, record, index)
        return
    write_field_prefix(writer, ResponseField.WITHDRAWN_ITEM_NUMBERS, end - start)
    write_slice(writer, record.item_numbers, start, end)
    write_integer_field(writer, ResponseField.WITHDRAWAL_START_REVISION, get_integer(record.revisions, index))
