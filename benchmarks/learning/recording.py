"""Recorded sessions of simulated shoppers, so that experiments on training need not scroll again.

Training sessions are replayed with fresh noise and the weights of the moment. Held-out ranking states give
the quality of any weights: the expected tap rate of the viewport that they would choose.
"""

import math
from collections.abc import Sequence
from dataclasses import dataclass, field

import numpy as np

from benchmarks.feed.sessions import SESSIONS_PER_USER, SYNC_INTERVAL_SECONDS, create_claims
from benchmarks.feed.shop import Shop
from splitrank.candidates.index import CandidateIndex
from splitrank.device.pool import MAX_SLATE_COUNT
from splitrank.model.examples import Examples, Session, build_examples
from splitrank.model.features import (
    CATEGORY_BIAS_SCALE,
    Candidates,
    compute_bias_indexes,
    compute_features,
    prepare_candidates,
)
from splitrank.model.history import History, join_events
from splitrank.model.ranking import score_candidates, select_tiles
from splitrank.model.weights import FEATURE_COUNT, Weights
from splitrank.protocol.groups import compute_server_scores, decode_groups
from splitrank.protocol.items import ITEM_DTYPE
from splitrank.simulation.fleet.reaction import create_reaction_event
from splitrank.simulation.sampling import create_random, draw_log_normal
from splitrank.simulation.shop.shoppers import VIEWPORT_TILE_COUNT, ShopperSession

STATE_PROBABILITY = 0.12  # That a viewport of a session becomes a ranking state.


@dataclass(frozen=True)
class RankingState:
    candidates: Candidates
    history: History
    is_available: np.ndarray
    displayed_categories: list[int]
    tap_probabilities: np.ndarray


@dataclass
class Recording:
    examples: list[Examples] = field(default_factory=list)
    states: list[RankingState] = field(default_factory=list)
    tap_probabilities: list[float] = field(default_factory=list)  # Of every displayed tile.


class QualityMeter:
    """Scores weights on fixed states."""

    def __init__(self, states: list[RankingState]) -> None:
        self._states = [
            (
                compute_features(state.candidates, state.history.interests, state.history.skips)[
                    :, state.is_available
                ],
                compute_bias_indexes(state.candidates)[state.is_available],
                state.tap_probabilities[state.is_available],
            )
            for state in states
        ]

    def measure_qualities(self, models: Sequence[Weights]) -> np.ndarray:
        weights, totals = np.array(models), np.zeros(len(models))
        for features, bias_indexes, tap_probabilities in self._states:
            scores = weights[:, :FEATURE_COUNT] @ features + CATEGORY_BIAS_SCALE * weights.take(
                bias_indexes, axis=1
            )
            best = np.argpartition(scores, -VIEWPORT_TILE_COUNT)[:, -VIEWPORT_TILE_COUNT:]
            totals += tap_probabilities[best].mean(axis=1)
        return totals / len(self._states)


def _fetch_pool(shop: Shop, index: CandidateIndex, user_index: int, slate_count: int) -> Candidates:
    claims = create_claims(shop, user_index)
    records, server_scores = [], []
    for slate_counter in reversed(range(slate_count)[-MAX_SLATE_COUNT:]):
        group_scores, encoded_groups = index.build_slate(claims, slate_counter)
        groups = decode_groups(shop.feature_space, b"".join(encoded_groups), len(group_scores))
        records.append(groups.items.tobytes())
        server_scores.append(compute_server_scores(groups, group_scores))
    items = np.frombuffer(b"".join(records), ITEM_DTYPE)
    distinct = np.sort(np.unique(items["item_number"], return_index=True)[1])
    return prepare_candidates(items.take(distinct), np.concatenate(server_scores)[distinct])


def record_users(
    shop: Shop, index: CandidateIndex, weights: Weights, user_indexes: range, *, is_late_cohort: bool = False
) -> Recording:
    """A synthetic catalog's item numbers equal its item indexes."""
    recording, behaviour = Recording(), shop.preferences.behaviour
    for user_index in user_indexes:
        random = create_random(shop.seed, "recording", user_index)
        history, slate_count = History(), 0
        for session_index in range(SESSIONS_PER_USER):
            shopper = ShopperSession(
                shop.preferences, user_index, session_index, is_late_cohort=is_late_cohort
            )
            step_rate = (
                draw_log_normal(random, behaviour.tiles_per_sim_s, behaviour.tile_rate_sigma)
                / VIEWPORT_TILE_COUNT
            )
            seconds = draw_log_normal(random, behaviour.session_median_sim_s, behaviour.session_sigma)
            first_history, events, displayed, categories = history, join_events(), [], []
            for step in range(math.ceil(seconds * step_rate)):
                if step % math.ceil(SYNC_INTERVAL_SECONDS * step_rate) == 0:
                    slate_count += 1
                    pool = _fetch_pool(shop, index, user_index, slate_count)
                    is_available = ~np.isin(pool.item_numbers, displayed)
                if random.random() < STATE_PROBABILITY and is_available.sum() > VIEWPORT_TILE_COUNT:
                    probabilities = shopper.compute_tap_probabilities(pool.item_numbers)
                    recording.states.append(
                        RankingState(pool, history, is_available.copy(), categories[-8:], probabilities)
                    )
                scores = score_candidates(weights, pool, history)
                tiles = select_tiles(scores, pool, is_available, categories, VIEWPORT_TILE_COUNT)
                is_available[tiles] = False
                displayed += pool.item_numbers[tiles].tolist()
                categories += pool.categories[tiles].tolist()
                reactions = shopper.view_tiles(pool.item_numbers[tiles])
                recording.tap_probabilities += [reaction.tap_probability for reaction in reactions]
                viewport = join_events(*(
                    create_reaction_event(pool.items[tile], int(pool.server_scores[tile]), position, reaction)
                    for position, (tile, reaction) in enumerate(zip(tiles, reactions, strict=True))
                ))  # fmt: skip
                history, events = history.add_events(viewport), join_events(events, viewport)
            recording.examples.append(
                build_examples(Session(history=first_history, events=events, slate=pool))
            )
    return recording
