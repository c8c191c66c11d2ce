"""Simulated shoppers on the device's real pool, re-ranker and trainer, fed by any source of slates."""

import math
from collections import Counter
from collections.abc import Callable, Iterator
from dataclasses import dataclass, replace
from typing import Protocol

import numpy as np

from benchmarks.feed.shop import Shop
from splitrank.candidates.index import Slate
from splitrank.device.cache import Cache, apply_sync_response
from splitrank.device.feed import Feed, SessionExamples
from splitrank.device.observer import Observer
from splitrank.device.pool import decode_sync_response
from splitrank.model.history import EventKind, History
from splitrank.model.weights import FEATURE_SCHEMA, Weights, encode_weights
from splitrank.privacy.randomizer import DEFAULT_PRIVACY
from splitrank.protocol.digests import compute_digest, compute_item_key
from splitrank.protocol.framing import encode_frame
from splitrank.protocol.messages import NO_CATALOG_CHANGES, SyncResponse
from splitrank.protocol.tokens import TokenClaims
from splitrank.protocol.versions import Model
from splitrank.simulation.sampling import create_random, draw_log_normal
from splitrank.simulation.shop.shoppers import VIEWPORT_TILE_COUNT, ShopperSession

SESSIONS_PER_USER = 3  # The first starts with an empty cache.
SYNC_INTERVAL_SECONDS = 60


class SlateSource(Protocol):
    display_dictionary: bytes

    def build_slate(self, claims: TokenClaims, slate_counter: int) -> Slate: ...


def create_claims(shop: Shop, user_index: int) -> TokenClaims:
    profile = shop.preferences.create_profile(user_index)
    order_keys = (compute_item_key(shop.catalog.inventory.get_item_id(i)) for i in profile.order_indexes)
    return TokenClaims(compute_digest(b"%d" % user_index), profile.region.encode(), b"".join(order_keys))


def encode_response(feature_space: bytes, source: SlateSource, slate: Slate, model: Model | None) -> bytes:
    response = SyncResponse(
        feature_space=feature_space,
        catalog_revision=1,
        model_version=1,
        model=model,
        changes=NO_CATALOG_CHANGES,
        group_scores=slate[0],
        display_dictionary=source.display_dictionary,
        outcomes=(),
        gateways=(),
        next_sync_ms=SYNC_INTERVAL_SECONDS * 1000,
        is_training_enabled=True,
        is_reranking_enabled=True,
        server_time=0,
    )
    return b"".join([encode_frame(response), *slate[1]])


@dataclass
class Experiment:
    shop: Shop
    source: SlateSource
    weights: Weights
    is_reranking_enabled: bool = True

    def run_user(self, user_index: int, totals: Counter[str]) -> Iterator[SessionExamples]:
        """Yield the training examples of each session of the user, and add measurements to `totals`."""
        shop, behaviour = self.shop, self.shop.preferences.behaviour
        claims = create_claims(shop, user_index)
        weights = encode_weights(self.weights)
        model = Model(
            1,
            shop.feature_space,
            FEATURE_SCHEMA,
            weights,
            compute_digest(weights),
            DEFAULT_PRIVACY,
            0,
            b"",
            0.0,
        )
        feed, cache = Feed(History(), b"", Observer()), Cache()
        rng = create_random(shop.seed, "sessions", user_index)

        def sync() -> None:
            nonlocal cache
            slate = self.source.build_slate(claims, cache.slate_counter)
            body = encode_response(shop.feature_space, self.source, slate, None if cache.model else model)
            response, groups = decode_sync_response(body)
            cache = apply_sync_response(cache, response, groups, body)
            feed.install_cache(replace(cache, is_reranking_enabled=self.is_reranking_enabled))
            totals.update(slates=1, bytes=len(body))

        for session_index in range(SESSIONS_PER_USER):
            seconds = draw_log_normal(rng, behaviour.session_median_sim_s, behaviour.session_sigma)
            steps_per_second = (
                draw_log_normal(rng, behaviour.tiles_per_sim_s, behaviour.tile_rate_sigma)
                / VIEWPORT_TILE_COUNT
            )
            feed.clear_displayed()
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
                pooled = np.setdiff1d(feed.pool.candidates.items["item_number"], displayed)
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
            "slate_bytes": totals["bytes"] / totals["slates"],
        }
