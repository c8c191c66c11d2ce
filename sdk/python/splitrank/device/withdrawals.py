"""The items that responses have reported as unavailable or repriced, for tiles that no sync updates."""

import numpy as np

from splitrank.protocol.framing import Message, ProtocolError, UInt32, UInt53
from splitrank.protocol.integers import decode_rice_list
from splitrank.protocol.messages import MAX_EARLIER_WITHDRAWAL_COUNT, SyncResponse

_MIN_ITEM_COUNT, _MAX_ITEM_COUNT = 1024, 16_384
_RETENTION_SECONDS = 360  # Of the items beyond _MIN_ITEM_COUNT. Any older tile has expired.


def _decode_item_numbers(response: SyncResponse) -> list[int]:
    """Return the items of both lists, or raise ProtocolError."""
    earlier = np.cumsum(decode_rice_list(response.earlier_withdrawals) + 1) - 1
    if len(earlier) > MAX_EARLIER_WITHDRAWAL_COUNT or earlier.max(initial=0) >= 2**32:
        raise ProtocolError(
            f"earlier_withdrawals must have at most {MAX_EARLIER_WITHDRAWAL_COUNT} numbers below 2**32"
        )
    return [*earlier.tolist(), *np.frombuffer(response.withdrawn_item_numbers, "<u4").tolist()]


class Withdrawals(Message, frozen=True):
    start_revision: UInt53 = 0  # An item that changed at or before it may be missing.
    # By item number, the revision of the last response that listed it. The oldest is first.
    revisions: dict[UInt32, UInt53] = {}  # noqa: RUF012
    response_times: dict[UInt53, UInt53] = {}  # noqa: RUF012  # By revision: the recent `unix_time` values.
    stock_lag: UInt53 = 0  # By this much, the list of unavailable items precedes `start_revision`.

    @property
    def stock_start_revision(self) -> int:
        return self.start_revision - self.stock_lag

    def add_response(self, response: SyncResponse, previous_revision: int) -> "Withdrawals":
        """Return the list after `response`, which follows the catalog revision `previous_revision`."""
        start_revision = response.withdrawal_start_revision
        if response.earlier_withdrawals:
            start_revision = response.earlier_withdrawal_start_revision
        stock_revision = max(start_revision - response.stock_lag, 0)
        if stock_revision <= previous_revision:
            stock_revision = min(stock_revision, self.stock_start_revision)
        if start_revision <= previous_revision:
            start_revision = min(start_revision, self.start_revision)
        revisions = self.revisions.copy()
        for item_number in _decode_item_numbers(response):
            revisions.pop(item_number, None)
            revisions[item_number] = response.catalog_revision
        response_times = {
            revision: unix_time
            for revision, unix_time in self.response_times.items()
            if abs(response.unix_time - unix_time) <= _RETENTION_SECONDS
        }
        response_times.setdefault(response.catalog_revision, response.unix_time)
        for item_number in list(revisions)[:-_MIN_ITEM_COUNT]:
            if len(revisions) <= _MAX_ITEM_COUNT and revisions[item_number] in response_times:
                break
            stock_revision = max(stock_revision, revisions.pop(item_number))
        start_revision = max(start_revision, stock_revision)
        return Withdrawals(start_revision, revisions, response_times, start_revision - stock_revision)

    def may_be_unavailable(self, item_number: int, revision: int) -> bool:
        """Like `may_be_withdrawn`, but it ignores a gap that has only changes of prices."""
        return revision < max(self.stock_start_revision, self.revisions.get(item_number, 0))

    def may_be_withdrawn(self, item_number: int, revision: int) -> bool:
        """Return whether an item's offer at `revision` may no longer apply."""
        return revision < max(self.start_revision, self.revisions.get(item_number, 0))
