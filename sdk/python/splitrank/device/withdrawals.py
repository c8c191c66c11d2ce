"""The items that responses have reported as unavailable, for tiles whose item the device does not hold."""

from collections.abc import Mapping
from dataclasses import dataclass, field

import numpy as np

from splitrank.device.cache import Cache

_MAX_ITEM_COUNT = 1024


@dataclass(frozen=True, slots=True, kw_only=True)
class Withdrawals:
    library_id: bytes = b""
    start_revision: int = 0  # An item that became unavailable at or before it may be missing.
    end_revision: int = 0
    # By item number, the revision of the last response that listed it. The oldest is first.
    revisions: Mapping[int, int] = field(default_factory=dict)

    def follow_cache(self, cache: Cache) -> "Withdrawals":
        state, start_revision = cache.state, cache.withdrawal_start_revision
        is_same_library = state.library_id == self.library_id
        if is_same_library and state.catalog_revision == self.end_revision and start_revision is None:
            return self
        if start_revision is None or (self.library_id and not is_same_library):
            start_revision = state.catalog_revision
        elif is_same_library and start_revision <= self.end_revision:
            start_revision = min(start_revision, self.start_revision)
        added = dict.fromkeys(
            np.frombuffer(cache.withdrawn_item_numbers, "<u4").tolist(), state.catalog_revision
        )
        entries = [*(each for each in self.revisions.items() if each[0] not in added), *added.items()]
        return Withdrawals(
            library_id=state.library_id,
            start_revision=max([start_revision, *(revision for _, revision in entries[:-_MAX_ITEM_COUNT])]),
            end_revision=state.catalog_revision,
            revisions=dict(entries[-_MAX_ITEM_COUNT:]),
        )

    def may_be_withdrawn(self, item_number: int, revision: int) -> bool:
        """Return whether an item that was available at `revision` may have become unavailable."""
        return revision < max(self.start_revision, self.revisions.get(item_number, 0))
