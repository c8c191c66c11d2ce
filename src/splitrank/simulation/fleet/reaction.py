"""The replay of one ranking without a strong signal."""

from collections.abc import Sequence

import numpy as np

from splitrank.device.observer import Ranking
from splitrank.device.tiles import Tile
from splitrank.model.history import EventArray, EventKind, History, create_event, join_events
from splitrank.model.ranking import compute_diversity_penalties, score_candidates
from splitrank.simulation.shop.shoppers import LONG_DWELL_FACTOR, Reaction

_STRONG_SKIP_FACTOR = 0.6  # Of the median dwell.


def create_reaction_event(item: np.void, server_score: int, position: int, reaction: Reaction) -> EventArray:
    dwell_ms = 1000 * reaction.dwell_seconds if reaction.kind == "dwell" else 0.0
    return create_event(
        item,
        EventKind[reaction.kind.upper()],
        dwell_ms=dwell_ms,
        server_score=server_score,
        position=position,
    )


def _is_strong(reaction: Reaction, dwell_median_seconds: float) -> bool:
    dwell_factor = reaction.dwell_seconds / dwell_median_seconds
    if reaction.kind == "skip":
        return dwell_factor <= _STRONG_SKIP_FACTOR
    return reaction.kind == "dwell" and dwell_factor >= LONG_DWELL_FACTOR


def check_reaction(
    previous: Ranking,
    ranking: Ranking,
    viewport: Sequence[tuple[Tile, Reaction]],
    dwell_median_seconds: float,
) -> bool | None:
    """Return whether the last strong signal of `viewport` moved its category's undisplayed tiles its way.

    `previous` selected `viewport`, and `ranking` followed its events. Return None if there was no strong
    signal, or if the retrieved items permit no move: the category is absent, or already first or last.
    """
    weights = ranking.cache.weights
    signals = [
        index for index, (_, reaction) in enumerate(viewport) if _is_strong(reaction, dwell_median_seconds)
    ]
    if not signals or weights is None or previous.history_feature_space != ranking.history_feature_space:
        return None
    signal_tile, signal = viewport[signals[-1]]
    direction = -1 if signal.kind == "skip" else 1
    candidates = ranking.result.candidates
    is_related = candidates.categories == signal_tile.item["category"]
    penalties = compute_diversity_penalties(candidates, ranking.display_state.categories)

    def sum_related_ranks(history: History) -> int:
        scores = direction * (
            score_candidates(weights, candidates, history, ranking.pool.library) - penalties
        )
        return int(np.flatnonzero(is_related[np.argsort(-scores, kind="stable")]).sum())

    other_events = (
        create_reaction_event(tile.item, tile.server_score, tile.position, reaction)
        for tile, reaction in viewport
        if tile is not signal_tile
    )
    rank_sum_without_signal = sum_related_ranks(previous.history.add_events(join_events(*other_events)))
    if rank_sum_without_signal == sum(range(is_related.sum())):
        return None
    return ranking.is_reranked and sum_related_ranks(ranking.history) < rank_sum_without_signal
