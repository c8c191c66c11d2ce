"""The items that responses have reported as unavailable or repriced, for tiles that no sync updates."""

import numpy as np

from splitrank.protocol.framing import Message, UInt32, UInt53
from splitrank.protocol.messages import SyncResponse

_MAX_ITEM_COUNT = 1024


class Withdrawals(Message, frozen=True):
    start_revision: UInt53 = 0  # An item that changed at or before it may be missing.
    # By item number, the revision of the last response that listed it. The oldest is first.
    revisions: dict[UInt32, UInt53] = {}  # noqa: RUF012

    def add_response(self, response: SyncResponse, previous_revision: int) -> "Withdrawals":
        """Return the list after `response`, which follows the catalog revision `previous_revision`."""
        start_revision = response.withdrawal_start_revision
        if start_revision <= previous_revision:
            start_revision = min(start_revision, self.start_revision)
        revisions = self.revisions.copy()
        for item_number in np.frombuffer(response.withdrawn_item_numbers, "<u4").tolist():
            revisions.pop(item_number, None)
            revisions[item_number] = response.catalog_revision
        while len(revisions) > _MAX_ITEM_COUNT:
            start_revision = max(start_revision, revisions.pop(next(iter(revisions))))
        return Withdrawals(start_revision, revisions)

    def may_be_withdrawn(self, item_number: int, revision: int) -> bool:
        """Return whether an item's offer at `revision` may no longer apply."""
        return revision < max(self.start_revision, self.revisions.get(item_number, 0))
