"""The outcomes of a session's tiles, and the counter that reports one of them.

The comment on CounterRules in splitrank.proto is the specification.
"""

import zlib
from collections.abc import Iterable
from dataclasses import dataclass

from splitrank.device.cache import SyncState
from splitrank.device.tiles import Tile
from splitrank.privacy.counters import MAX_ARM_CODES_SIZE, CounterSubject, TileOutcome
from splitrank.protocol.digests import compute_item_key
from splitrank.protocol.rules import RuleAction

MAX_COUNTED_TILE_COUNT = 20_000

Source = str | int  # Of tiles: the name of a surface, which is empty for the home feed, or a `campaign_id`.


def get_arm_codes(state: SyncState) -> bytes:
    return state.rules.counters.arm_codes[:MAX_ARM_CODES_SIZE] if state.rules.counters else b""


def select_source(state: SyncState, server_time: float, uniform_value: float) -> Source:
    """Return the source of a counter for `uniform_value` in [0, 1). No argument depends on behaviour."""
    sources: list[Source] = [*(state.rules.counters.surfaces if state.rules.counters else ())]
    sources += [
        rule.campaign_id
        for rule in state.rules.campaigns
        if rule.action in (RuleAction.BOOST, RuleAction.PIN) and rule.is_running(server_time)
    ]
    index = int(2 * len(sources) * uniform_value)
    return sources[index] if index < len(sources) else ""


def create_subject(state: SyncState, source: Source) -> CounterSubject:
    return CounterSubject(
        is_campaign=isinstance(source, int),
        code=source if isinstance(source, int) else zlib.crc32(source.encode()),
        is_ranked_by_base=state.is_reranking_enabled and not state.rules.frozen_model,
        arm_codes=get_arm_codes(state),
    )


@dataclass(slots=True)
class _CountedTile:
    outcome: TileOutcome = TileOutcome.SHOWN


class SessionTiles:
    """The tiles that a session has returned under `arm_codes`. They are never stored."""

    def __init__(self, arm_codes: bytes = b"") -> None:
        self.arm_codes = arm_codes
        self._tiles: dict[tuple[str, str], _CountedTile] = {}  # By surface and `item_id`.
        self._tiles_by_source: dict[Source, list[_CountedTile]] = {}
        self._last_taps: dict[bytes, _CountedTile] = {}  # By the item's key.

    def add_tiles(self, tiles: Iterable[Tile], campaign_id: int | None = None) -> None:
        for tile in tiles:
            key = tile.surface, tile.item_id
            if key not in self._tiles and len(self._tiles) < MAX_COUNTED_TILE_COUNT:
                counted = self._tiles[key] = _CountedTile()
                self._tiles_by_source.setdefault(tile.surface, []).append(counted)
                if campaign_id is not None:
                    self._tiles_by_source.setdefault(campaign_id, []).append(counted)

    def record_tap(self, tile: Tile) -> None:
        if counted := self._tiles.get((tile.surface, tile.item_id)):
            counted.outcome = max(counted.outcome, TileOutcome.TAPPED)
            self._last_taps[compute_item_key(tile.item_id)] = counted

    def record_cart_addition(self, item_key: bytes) -> None:
        if counted := self._last_taps.get(item_key):
            counted.outcome = TileOutcome.CARTED

    def sample_outcome(self, source: Source, arm_codes: bytes, uniform_value: float) -> TileOutcome:
        """Return the outcome of one tile of `source`, in constant time. `uniform_value` is in [0, 1)."""
        tiles = self._tiles_by_source.get(source) if arm_codes == self.arm_codes else None
        return tiles[int(len(tiles) * uniform_value)].outcome if tiles else TileOutcome.ABSENT
