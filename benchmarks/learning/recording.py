"""Recorded sessions of simulated shoppers, so that experiments on training need not scroll again.

Training sessions are replayed with fresh noise and the weights of the moment. Held-out ranking states give
the quality of any weights: the expected tap rate of the viewport that they would choose.
"""

import math
from collections.abc import Sequence
from dataclasses import dataclass, field
from functools import cached_property
from typing import NamedTuple

import numpy as np

from benchmarks.feed.sessions import SESSIONS_PER_USER, SYNC_INTERVAL_SECONDS
from benchmarks.feed.shop import Shop
from splitrank.evaluation.replay import Fleet, Server
from splitrank.model.examples import Examples, Session, build_examples
from splitrank.model.features import CATEGORY_BIAS_SCALE, compute_bias_indexes, compute_features
from splitrank.model.history import History, join_events
from splitrank.model.ranking import DisplayState, rank_pool
from splitrank.model.weights import FEATURE_COUNT, Weights
from splitrank.simulation.fleet.reaction import create_reaction_event
from splitrank.simulation.sampling import create_random, draw_log_normal
from splitrank.simulation.shop.shoppers import VIEWPORT_TILE_COUNT, ShopperSession

STATE_PROBABILITY = 0.12  # That a viewport of a session becomes a ranking state.


class RankingState(NamedTuple):
    features: np.ndarray
    bias_indexes: np.ndarray
    tap_probabilities: np.ndarray


@dataclass
class Recording:
    sessions: list[Session] = field(default_factory=list)
    states: list[RankingState] = field(default_factory=list)
    tap_probabilities: list[float] = field(default_factory=list)  # Of every displayed tile.

    @cached_property
    def examples(self) -> list[Examples]:
        return list(map(build_examples, self.sessions))


class QualityMeter:
    """Scores weights on fixed states."""

    def __init__(self, states: list[RankingState]) -> None:
        self._states = states

    def measure_qualities(self, models: Sequence[Weights]) -> np.ndarray:
        weights, totals = np.array(models), np.zeros(len(models))
        for features, bias_indexes, tap_probabilities in self._states:
            scores = weights[:, :FEATURE_COUNT] @ features + CATEGORY_BIAS_SCALE * weights.take(
                bias_indexes, axis=1
            )
            best = np.argpartition(scores, -VIEWPORT_TILE_COUNT)[:, -VIEWPORT_TILE_COUNT:]
            totals += tap_probabilities[best].mean(axis=1)
        return totals / len(self._states)


def create_fleet(shop: Shop) -> Fleet:
    return Fleet(Server(shop.catalog.create_items()))


def record_users(shop: Shop, fleet: Fleet, weights: Weights, user_indexes: range) -> Recording:
    """A synthetic catalog's item numbers equal its item indexes."""
    recording, behaviour = Recording(), shop.preferences.behaviour
    for user_index in user_indexes:
        random = create_random(shop.seed, "recording", user_index)
        history = History()
        for session_index in range(SESSIONS_PER_USER):
            shopper = ShopperSession(shop.preferences, user_index, session_index)
            step_rate = (
                draw_log_normal(random, behaviour.tiles_per_sim_s, behaviour.tile_rate_sigma)
                / VIEWPORT_TILE_COUNT
            )
            seconds = draw_log_normal(random, behaviour.session_median_sim_s, behaviour.session_sigma)
            first_history, events, displayed, state = history, join_events(), [], DisplayState()
            for step in range(math.ceil(seconds * step_rate)):
                if step % math.ceil(SYNC_INTERVAL_SECONDS * step_rate) == 0:
                    device = fleet.get_device(random.getrandbits(32), shopper.profile.order_indexes)
                    pool = device.candidates.pool
                    is_available = pool.is_listed.copy()
                    is_available[device.find_rows(displayed)] = False
                rows, retrieved, tiles, state = rank_pool(
                    weights, pool, history, is_available, state, VIEWPORT_TILE_COUNT
                )
                if random.random() < STATE_PROBABILITY:
                    features = compute_features(retrieved, history.interests, history.skips, pool.library)
                    probabilities = shopper.compute_tap_probabilities(retrieved.item_numbers)
                    recording.states.append(
                        RankingState(features, compute_bias_indexes(retrieved), probabilities)
                    )
                is_available[rows[tiles]] = False
                displayed += retrieved.item_numbers[tiles].tolist()
                reactions = shopper.view_tiles(retrieved.item_numbers[tiles])
                recording.tap_probabilities += [reaction.tap_probability for reaction in reactions]
                viewport = join_events(
                    *(
                        create_reaction_event(
                            retrieved.items[tile], int(retrieved.server_scores[tile]), position, reaction
                        )
                        for position, (tile, reaction) in enumerate(zip(tiles, reactions, strict=True))
                    )
                )
                history, events = history.add_events(viewport), join_events(events, viewport)
                state = state.add_events(viewport)
            recording.sessions.append(Session(history=first_history, events=events, pool=pool))
    return recording
