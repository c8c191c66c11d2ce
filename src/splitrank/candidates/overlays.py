"""A cache of overlays, which devices at nearby revisions share.

Rows are states, so an overlay may start before a device's revision, and one that ends before the current
revision stays usable if the overlay since then follows it. A new revision therefore invalidates nothing.
"""

import asyncio
from collections.abc import Callable, Hashable
from typing import Any, Generic, Protocol, TypeVar

from splitrank.candidates.encoding_budget import EncodingBudget, EncodingPendingError
from splitrank.candidates.frames import FrameEncoder
from splitrank.model.arrays import IndexArray

_MAX_SHARED_COUNT, _MAX_SHARED_ROW_COUNT = 128, 8192
ENTRY_BYTES = 512  # The memory of an empty entry.
_MAX_INLINE_ROW_COUNT = 1500  # About 1 ms. A larger overlay is encoded outside the event loop.


class _Overlay(Protocol):
    @property
    def content(self) -> bytes: ...


_OverlayT = TypeVar("_OverlayT", bound=_Overlay)
OverlayKey = tuple[int, int]  # The starting revision, and a block count.


def share_encoding(
    encoder: FrameEncoder, slots: IndexArray, description: Hashable, encode: Callable[[], _OverlayT]
) -> Callable[[], _OverlayT]:
    """Return `encode`, or a function that calls it once for all regions that override none of `slots`."""
    is_shareable = encoder.region and len(slots) <= _MAX_SHARED_ROW_COUNT
    if not is_shareable or encoder.has_overrides(encoder.plan.item_numbers[slots]):
        return encode
    shared, key = encoder.plan.shared_overlays, (encoder.revision, slots.tobytes(), description)
    if key not in shared and len(shared) >= _MAX_SHARED_COUNT:
        del shared[next(iter(shared))]
    results: list[_OverlayT] = shared.setdefault(key, [])

    def encode_once() -> _OverlayT:
        if not results:
            results.append(encode())
        return results[0]

    return encode_once


class OverlayCache(Generic[_OverlayT]):
    def __init__(self, budget: EncodingBudget) -> None:
        self.entries: dict[OverlayKey, _OverlayT] = {}
        self.max_bytes = 0
        self._budget = budget
        self._byte_count = 0
        self._pending: dict[OverlayKey, asyncio.Future[Any]] = {}

    def require_idle(self, key: OverlayKey) -> None:
        if key in self._pending:
            raise EncodingPendingError(self._pending[key])

    def encode_overlay(self, key: OverlayKey, row_count: int, encode: Callable[[], _OverlayT]) -> _OverlayT:
        budget = self._budget
        if not budget.executor or row_count <= _MAX_INLINE_ROW_COUNT:
            return self.add_overlay(key, budget.run_encoding(encode))
        future = self._pending[key] = budget.start_encoding(encode)
        future.add_done_callback(lambda _: self.add_overlay(key, self._pending.pop(key).result()))
        raise EncodingPendingError(future)

    def add_overlay(self, key: OverlayKey, overlay: _OverlayT) -> _OverlayT:
        entries = self.entries
        while entries and (key in entries or self._byte_count > self.max_bytes):
            evicted = entries.pop(key if key in entries else next(iter(entries)))
            self._byte_count -= len(evicted.content) + ENTRY_BYTES
        entries[key] = overlay
        self._byte_count += len(overlay.content) + ENTRY_BYTES
        return overlay
