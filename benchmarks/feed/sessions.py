"""Simulated shoppers on the device's real library, re-ranker and trainer."""

import math
from collections import Counter
from collections.abc import Callable, Iterator
from dataclasses import dataclass, replace

import numpy as np

from benchmarks.feed.shop import Shop
from splitrank.device.behaviour import Behaviour
from splitrank.device.cache import Cache
from splitrank.device.clock import Clock
from splitrank.device.feed import Feed
from splitrank.device.images import ImagePlanner, ImageSpending
from splitrank.device.observer import Observer
from splitrank.device.options import ImagePolicy
from splitrank.device.trainers import SessionExamples
from splitrank.model.history import EventKind
from splitrank.model.weights import Weights
from splitrank.simulation.sampling import create_random, draw_log_normal
from splitrank.simulation.shop.shoppers import VIEWPORT_TILE_COUNT, ShopperSession

SESSIONS_PER_USER = 3
SYNC_INTERVAL_SECONDS = 60


@dataclass
class Experiment:
    shop: Shop
    weights: Weights | None  # The device's. None gives server order.
    is_new_installation: bool = False  # Otherwise, the first session starts with a full library.

    def run_user(self, user_index: int, totals: Counter[str]) -> Iterator[SessionExamples]:
        """Yield the training examples of each session of the user, and add measurements to `totals`."""
        shop, behaviour = self.shop, self.shop.preferences.behaviour
        claims, cache = (
            shop.create_claims(user_index),
            Cache() if self.is_new_installation else shop.full_cache,
        )
        feed = Feed(Behaviour(), ImagePlanner(ImagePolicy(), ImageSpending(), Clock()), Observer(), Clock())
        rng = create_random(shop.seed, "sessions", user_index)

        def sync() -> None:
            nonlocal cache
            cache = shop.sync_cache(cache, claims)
            feed.install_cache(replace(cache, weights=self.weights))

        for session_index in range(SESSIONS_PER_USER):
            seconds = draw_log_normal(rng, behaviour.session_median_sim_s, behaviour.session_sigma)
            steps_per_second = (
                draw_log_normal(rng, behaviour.tiles_per_sim_s, behaviour.tile_rate_sigma)
                / VIEWPORT_TILE_COUNT
            )
            feed.start_session()
            self._scroll(
                feed,
                lambda: ShopperSession(shop.preferences, user_index, session_index),  # noqa: B023
                sync,
                math.ceil(seconds * steps_per_second),
                math.ceil(SYNC_INTERVAL_SECONDS * steps_per_second),
                totals,
            )
            yield feed.take_examples()

    def _scroll(
        self,
        feed: Feed,
        create_session: Callable[[], ShopperSession],
        sync: Callable[[], None],
        step_count: int,
        steps_per_sync: int,
        totals: Counter[str],
    ) -> None:
        """A twin session with the same intents sees the global popularity order."""
        preferences, inventory = self.shop.preferences, self.shop.catalog.inventory
        session, twin = create_session(), create_session()
        displayed: list[int] = []
        for step in range(step_count):
            if step % steps_per_sync == 0:
                sync()
            tiles = feed.get_next_tiles(VIEWPORT_TILE_COUNT)
            indexes = [inventory.get_item_index(tile.item_id) for tile in tiles]
            displayed += indexes
            old_intent = session.intent
            for tile, reaction in zip(tiles, session.view_tiles(indexes), strict=True):
                totals["quality"] += reaction.tap_probability
                kind = EventKind[reaction.kind.upper()]
                feed.record_event(
                    tile, kind, reaction.dwell_seconds * 1000 if kind == EventKind.DWELL else 0.0
                )
            popular_tiles = preferences.get_popular_tiles(step * VIEWPORT_TILE_COUNT, VIEWPORT_TILE_COUNT)
            totals["popular_quality"] += sum(each.tap_probability for each in twin.view_tiles(popular_tiles))
            categories = inventory.categories[displayed[-8:]]
            totals.update(
                tiles=VIEWPORT_TILE_COUNT, steps=1, distinct_categories=len(set(categories.tolist()))
            )
            if session.intent != old_intent:
                # A synthetic catalog's item numbers equal its item indexes.
                pooled = np.setdiff1d(feed.candidates.sorted_numbers, displayed)
                is_covered = session.intent in inventory.categories[pooled]
                totals.update(intent_changes=1, covered_intents=int(is_covered))

    def measure_feed(self, user_count: int) -> dict[str, float]:
        totals: Counter[str] = Counter()
        for user_index in range(user_count):
            for _ in self.run_user(user_index, totals):
                pass
        return {
            "tap_rate": totals["quality"] / totals["tiles"],
            "feed_lift": totals["quality"] / totals["popular_quality"],
            "intent_coverage": totals["covered_intents"] / totals["intent_changes"],
            "categories_in_8_tiles": totals["distinct_categories"] / totals["steps"],
        }
