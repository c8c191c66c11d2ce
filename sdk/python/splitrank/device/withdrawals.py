"""The items that responses have reported as unavailable or repriced, for tiles that no sync updates."""

import numpy as np

from splitrank.protocol.framing import Message, ProtocolError, UInt32, UInt53
from splitrank.protocol.integers import decode_rice_list
from splitrank.protocol.messages import MAX_EARLIER_WITHDRAWAL_COUNT, SyncResponse

_MIN_ITEM_COUNT, _MAX_ITEM_COUNT = 1024, 16_384
_RETENTION_SECONDS = 360  # Of the items beyond _MIN_ITEM_COUNT. Any older tile has expired.


def _decode_item_numbers(content: bytes, field_name: str) -> list[int]:
    """Return the items of a Rice list, or raise ProtocolError."""
    numbers = np.cumsum(decode_rice_list(content) + 1) - 1
    if len(numbers) > MAX_EARLIER_WITHDRAWAL_COUNT or numbers.max(initial=0) >= 2**32:
        raise ProtocolError(
            f"{field_name} must have at most {MAX_EARLIER_WITHDRAWAL_COUNT} numbers below 2**32"
        )
    return list(numbers.tolist())


class Withdrawals(Message, frozen=True):
    start_revision: UInt53 = 0  # An item that changed at or before it may be missing.
    # By item number, the revision of the last response that listed it. The oldest is first.
    revisions: dict[UInt32, UInt53] = {}  # noqa: RUF012
    response_times: dict[UInt53, UInt53] = {}  # noqa: RUF012  # By revision: the recent `unix_time` values.
    stock_lag: UInt53 = 0  # By this much, the list of unavailable items precedes `start_revision`.
    # For the items that were last only repriced: what `revisions` would have without such listings.
    stock_revisions: dict[UInt32, UInt53] = {}  # noqa: RUF012

    @property
    def stock_start_revision(self) -> int:
        return self.start_revision - self.stock_lag

    def add_response(self, response: SyncResponse, previous_revision: int) -> "Withdrawals":
        """Return the list after `response`, which follows the catalog revision `previous_revision`."""
        start_revision = response.withdrawal_start_revision
        if response.earlier_withdrawals:
            start_revision = response.earlier_withdrawal_start_revision
        stock_revision = response.stock_start_revision or start_revision
        if stock_revision <= previous_revision:
            stock_revision = min(stock_revision, self.stock_start_revision)
        if start_revision <= previous_revision:
            start_revision = min(start_revision, self.start_revision)
        revisions, stock_revisions = self.revisions.copy(), self.stock_revisions.copy()
        listed_numbers = [
            *_decode_item_numbers(response.earlier_withdrawals, "earlier_withdrawals"),
            *np.frombuffer(response.withdrawn_item_numbers, "<u4").tolist(),
        ]
        stock_numbers = _decode_item_numbers(response.stock_changes, "stock_changes")
        for numbers, is_repriced in ((listed_numbers, response.stock_start_revision), (stock_numbers, False)):
            for item_number in numbers:
                previous_stock_revision = stock_revisions.pop(item_number, revisions.pop(item_number, 0))
                revisions[item_number] = response.catalog_revision
                if is_repriced:
                    stock_revisions[item_number] = previous_stock_revision
        response_times = {
            revision: unix_time
            for revision, unix_time in self.response_times.items()
            if abs(response.unix_time - unix_time) <= _RETENTION_SECONDS
        }
        response_times.setdefault(response.catalog_revision, response.unix_time)
        for item_number in list(revisions)[:-_MIN_ITEM_COUNT]:
            if len(revisions) <= _MAX_ITEM_COUNT and revisions[item_number] in response_times:
                break
            start_revision = max(start_revision, revisions[item_number])
            stock_revision = max(stock_revision, stock_revisions.pop(item_number, revisions.pop(item_number)))
        start_revision = max(start_revision, stock_revision)
        stock_lag = start_revision - stock_revision
        return Withdrawals(start_revision, revisions, response_times, stock_lag, stock_revisions)

    def may_be_unavailable(self, item_number: int, revision: int) -> bool:
        """Like `may_be_withdrawn`, but it ignores what is known to be only a change of prices."""
        listed_revision = self.stock_revisions.get(item_number, self.revisions.get(item_number, 0))
        return revision < max(self.stock_start_revision, listed_revision)

    def may_be_withdrawn(self, item_number: int, revision: int) -> bool:
        """Return whether an item's offer at `revision` may no longer apply."""
        return revision < max(self.start_revision, self.revisions.get(item_number, 0))
