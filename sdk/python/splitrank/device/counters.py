"""The outcomes of a session's tiles, and the counter that reports one of them.

The comment on CounterRules in splitrank.proto is the specification.
"""

import zlib
from collections.abc import Iterable
from dataclasses import dataclass
from typing import NamedTuple

from splitrank.device.cache import Cache, SyncState
from splitrank.device.tiles import Tile
from splitrank.privacy.counters import MAX_ARM_CODES_SIZE, CounterSubject, TileOutcome
from splitrank.protocol.digests import compute_item_key
from splitrank.protocol.rules import ArmAssignment, RuleAction

MAX_COUNTED_TILE_COUNT = 20_000
_ARM_CODE_SIZE = 4

Source = str | int  # Of tiles: the name of a surface, which is empty for the home feed, or a `campaign_id`.
_TileKey = tuple[str, str]  # The surface and the `item_id`.


class _RankingContext(NamedTuple):
    weights_id: tuple[bytes, bytes, int] | None  # None with a frozen model, or in server order.
    arm_codes: tuple[bytes, ...]
    uncounted_arms: tuple[ArmAssignment, ...] | None  # Only while counters are off, when arms have no codes.


def _get_ranking_context(cache: Cache) -> _RankingContext:
    model, rules = cache.model, cache.state.rules
    codes = rules.counters.arm_codes[:MAX_ARM_CODES_SIZE] if rules.counters else b""
    is_ranked_by_base = cache.state.is_reranking_enabled and not rules.frozen_model
    return _RankingContext(
        (model.weights, model.feature_space, model.reset_version) if model and is_ranked_by_base else None,
        tuple(codes[start : start + _ARM_CODE_SIZE] for start in range(0, len(codes), _ARM_CODE_SIZE)),
        None if rules.counters else rules.arms,
    )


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


@dataclass(slots=True)
class _CountedTile:
    outcome: TileOutcome = TileOutcome.SHOWN


@dataclass(slots=True)
class _TileOrigin:
    campaign_id: int | None
    batch_keys: list[_TileKey]  # Of the latest call that returned the tile.


class SessionTiles:
    """The tiles that a session has returned, and what may have ranked them. They are never stored."""

    def __init__(self, *, is_complete: bool = True) -> None:
        self.is_complete = (
            is_complete  # False after a change of consent or shopper, which precludes a counter.
        )
        self._contexts: set[_RankingContext] = set()
        self._tiles: dict[_TileKey, _CountedTile] = {}
        self._tiles_by_source: dict[Source, list[_CountedTile]] = {}
        self._last_taps: dict[bytes, _CountedTile] = {}  # By the item's key.
        self._latest_context: _RankingContext | None = None
        self._origins: dict[_TileKey, _TileOrigin] = {}  # Also of earlier sessions, under `_latest_context`.

    def create_successor(self) -> "SessionTiles":
        """Return the next session's tiles. An app that returns from the background still displays these."""
        successor = SessionTiles()
        successor._latest_context, successor._origins = self._latest_context, self._origins
        return successor

    def add_cache(self, cache: Cache) -> None:
        """Pass every cache of the session, from any thread. Which of them gave tiles depends on behaviour."""
        if cache.slate or cache.library.block_count:
            self._contexts.add(context := _get_ranking_context(cache))
            if context != self._latest_context:
                self._latest_context, self._origins = context, {}

    def create_subject(self, cache: Cache, source: Source) -> CounterSubject:
        """Name only the weights and the arms of `cache` that applied during the whole session."""
        (weights_id, arm_codes, _), contexts = _get_ranking_context(cache), self._contexts.copy()
        held_codes = [each.arm_codes for each in contexts if each.uncounted_arms != cache.state.rules.arms]
        return CounterSubject(
            is_campaign=isinstance(source, int),
            code=source if isinstance(source, int) else zlib.crc32(source.encode()),
            is_ranked_by_base=bool(weights_id) and all(each.weights_id == weights_id for each in contexts),
            arm_codes=b"".join(code for code in arm_codes if all(code in each for each in held_codes)),
        )

    def add_tiles(self, tiles: Iterable[Tile], campaign_id: int | None = None) -> None:
        if len(self._origins) > MAX_COUNTED_TILE_COUNT:
            self._origins = {}
        self._add_keys([(tile.surface, tile.item_id) for tile in tiles], campaign_id)

    def _add_keys(self, keys: list[_TileKey], campaign_id: int | None = None) -> None:
        for key in keys:
            if key not in self._tiles and len(self._tiles) < MAX_COUNTED_TILE_COUNT:
                counted = self._tiles[key] = _CountedTile()
                self._origins[key] = _TileOrigin(campaign_id, keys)
                self._tiles_by_source.setdefault(key[0], []).append(counted)
                if campaign_id is not None:
                    self._tiles_by_source.setdefault(campaign_id, []).append(counted)
            elif origin := self._origins.get(key):
                origin.batch_keys = keys

    def record_tap(self, tile: Tile) -> None:
        key = tile.surface, tile.item_id
        if key not in self._tiles and (origin := self._origins.get(key)):
            self._add_keys([key], origin.campaign_id)
            self._add_keys(origin.batch_keys)  # One tile would give this session a tap rate of 100%.
        if counted := self._tiles.get(key):
            counted.outcome = max(counted.outcome, TileOutcome.TAPPED)
            self._last_taps[compute_item_key(tile.item_id)] = counted

    def record_cart_addition(self, item_key: bytes) -> None:
        if counted := self._last_taps.get(item_key):
            counted.outcome = TileOutcome.CARTED

    def sample_outcome(self, source: Source, uniform_value: float) -> TileOutcome:
        """Return the outcome of one tile of `source`, in constant time. `uniform_value` is in [0, 1)."""
        tiles = self._tiles_by_source.get(source)
        return tiles[int(len(tiles) * uniform_value)].outcome if tiles else TileOutcome.ABSENT
