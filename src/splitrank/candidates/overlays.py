"""A cache of overlays, which devices at nearby revisions share.

Rows are states, so an overlay may start before a device's revision, and one that ends before the current
revision stays usable if the overlay since then follows it. A new revision therefore invalidates nothing.
"""

import asyncio
from collections.abc import Callable, Hashable
from typing import TypeVar

from splitrank.candidates.encoding_budget import EncodingBudget, EncodingPendingError
from splitrank.candidates.frames import FrameEncoder
from splitrank.compilation.fragments import FragmentKey, FragmentTable
from splitrank.compilation.memory import Record
from splitrank.model.arrays import IndexArray

_MAX_SHARED_COUNT, _MAX_SHARED_ROW_COUNT = 128, 8192
ENTRY_BYTES = 512  # The memory of an empty entry.
_MAX_INLINE_TABLE_COUNT = 2  # About 1 ms. More tables of prices are encoded outside the event loop.

_Result = TypeVar("_Result")


def share_encoding(
    encoder: FrameEncoder, slots: IndexArray, description: Hashable, encode: Callable[[], _Result]
) -> Callable[[], _Result]:
    """Return `encode`, or a function that calls it once for all regions that override none of `slots`."""
    is_shareable = encoder.region and len(slots) <= _MAX_SHARED_ROW_COUNT
    if not is_shareable or encoder.has_overrides(encoder.plan.item_numbers[slots]):
        return encode
    shared, key = encoder.plan.shared_overlays, (encoder.revision, slots.tobytes(), description)
    if key not in shared and len(shared) >= _MAX_SHARED_COUNT:
        del shared[next(iter(shared))]
    results: list[_Result] = shared.setdefault(key, [])

    def encode_once() -> _Result:
        if not results:
            results.append(encode())
        return results[0]

    return encode_once


class OverlayCache:
    def __init__(self, budget: EncodingBudget) -> None:
        self.table = FragmentTable()
        self._budget = budget
        self._pending: dict[FragmentKey, asyncio.Future[Record]] = {}

    def require_idle(self, key: FragmentKey) -> None:
        if key in self._pending:
            raise EncodingPendingError(self._pending[key])

    def add_overlay(self, key: FragmentKey, table_count: int, encode: Callable[[], Record]) -> None:
        budget = self._budget
        if not budget.executor or table_count <= _MAX_INLINE_TABLE_COUNT:
            self.table.add_fragment(key, budget.run_encoding(encode))
            return
        future = self._pending[key] = budget.start_encoding(encode)
        future.add_done_callback(lambda _: self.table.add_fragment(key, self._pending.pop(key).result()))
        raise EncodingPendingError(future)
