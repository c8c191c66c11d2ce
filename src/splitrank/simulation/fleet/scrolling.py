"""A full client's scrolling, and the tile and quality measurements made on it."""

import itertools
from collections.abc import Iterator

import numpy as np

from splitrank.device.cache import Cache
from splitrank.device.device import Device
from splitrank.device.observer import Ranking
from splitrank.device.tiles import Tile
from splitrank.environment import get_unix_time
from splitrank.protocol.items import compute_bucket
from splitrank.simulation.fleet.app import App
from splitrank.simulation.fleet.device_clock import get_device_time
from splitrank.simulation.fleet.network import AccessLink
from splitrank.simulation.fleet.reaction import check_reaction
from splitrank.simulation.fleet.traits import DeviceTraits
from splitrank.simulation.sampling import create_random, draw_log_normal
from splitrank.simulation.shop.shoppers import VIEWPORT_TILE_COUNT, Reaction, ShopperSession

DEFAULT_SLATE_AGE_BOUND_SECONDS = 120.0
_REACTION_SAMPLE_FRACTION = 0.1
_PAIR_SPEED_FACTOR = 2.0


def record_reaction(device: Device, tile: Tile, reaction: Reaction) -> None:
    if reaction.kind == "tap":
        device.record_tap(tile)
    elif reaction.kind == "skip":
        device.record_skip(tile)
    else:
        device.record_dwell(tile, 1000 * reaction.dwell_seconds)


class Scroller:
    """Shows one viewport after another at a fixed rate, whatever the server does.

    Two counterfactual shoppers with the same intents view the same pool in server order, and the catalog in
    popularity order.
    """

    def __init__(
        self, link: AccessLink, traits: DeviceTraits, session_index: int, app: App, start_time: float
    ) -> None:
        self._context = context = link.context
        self._link, self._traits = link, traits
        context.usage_counts["full_client_count"] += 1
        index, behaviour = link.device_index, context.workload.behaviour
        self._rng = create_random(context.workload.run.seed, "scrolling", index, session_index)
        self._shopper, self._server_order_shopper, self._popularity_shopper = (
            ShopperSession(context.preferences, index, session_index, is_late_cohort=traits.is_late)
            for _ in range(3)
        )
        tile_rate = draw_log_normal(self._rng, behaviour.tiles_per_sim_s, behaviour.tile_rate_sigma)
        self._is_accelerated = (traits.pair_member or 0) % 2 == 1
        if self._is_accelerated:  # Faster than the workload's shoppers, so it gives no tile samples.
            tile_rate *= _PAIR_SPEED_FACTOR
        self._step_seconds = VIEWPORT_TILE_COUNT / tile_rate / context.time_scale
        self._age_bound_seconds = context.workload.bounds.get(
            "max_slate_age_p99_sim_s", DEFAULT_SLATE_AGE_BOUND_SECONDS
        )
        self._intent = self._shopper.intent
        self._popularity_position = 0
        self._pool_ranking: Ranking | None = None
        self._server_order: Iterator[int] = iter(())  # Of inventory indexes.
        self._server_order_seen: set[int] = set()
        self.attach_app(app)
        self._timer = context.call_at(start_time, self._show_viewport, start_time)

    def attach_app(self, app: App) -> None:
        """Continue on `app`, for which a new session begins."""
        assert app.device is not None
        self._app, self._device = app, app.device
        self._seen: set[int] = set()
        self._visible: list[tuple[Tile, Reaction]] = []

    def stop(self) -> None:
        self._timer.cancel()
        for tile, reaction in self._visible:
            record_reaction(self._device, tile, reaction)

    def shift_intent(self, category: int, probability: float) -> None:
        if self._rng.random() < probability:
            for shopper in (self._shopper, self._server_order_shopper, self._popularity_shopper):
                shopper.intent = category

    def count_new_items(self, cache: Cache) -> None:
        context, catalog = self._context, self._context.catalog
        if catalog.inserted_share and context.is_measured(get_unix_time()):
            new_count, item_count = catalog.count_new_items(cache)
            context.statistics.add_total("new_items", new_count)
            context.statistics.add_total("expected_new_items", item_count * catalog.inserted_share)

    def _show_viewport(self, intended_time: float) -> None:
        context, app, statistics = self._context, self._app, self._context.statistics
        next_time = intended_time + self._step_seconds
        self._timer = context.call_at(next_time, self._show_viewport, next_time)
        is_measured = context.is_measured(intended_time) and not self._is_accelerated
        previous_ranking, previous_visible = app.last_ranking, self._visible
        start_counter = get_device_time()
        for tile, reaction in previous_visible:
            start_counter = get_device_time()  # The order follows the last event.
            record_reaction(self._device, tile, reaction)
        tiles = self._device.get_next_tiles(VIEWPORT_TILE_COUNT)
        rerank_seconds = get_device_time() - start_counter
        app.record_tiles(tiles)
        ranking = app.last_ranking if tiles else None
        if ranking is not None:
            self._follow_pool(ranking)
        indexes = [context.catalog.inventory.get_item_index(tile.item_id) for tile in tiles]
        if is_measured:
            self._measure_tiles(tiles, indexes)
        self._seen.update(indexes)

        reactions = self._shopper.view_tiles(indexes)
        self._visible = list(zip(tiles, reactions, strict=True))
        server_order_reactions = self._server_order_shopper.view_tiles(self._take_server_order(len(tiles)))
        popular_tiles, self._popularity_position = context.catalog.list_popular_items(
            self._popularity_position, len(tiles)
        )
        popularity_reactions = self._popularity_shopper.view_tiles(popular_tiles)
        previous_intent, self._intent = self._intent, self._shopper.intent
        if not is_measured or self._traits.is_old_app:
            return
        for name, shown in (
            ("displayed_quality", reactions[: len(popularity_reactions)]),
            ("compared_quality", reactions[: len(server_order_reactions)]),
            ("server_order_quality", server_order_reactions),
            ("popularity_quality", popularity_reactions),
        ):
            statistics.add_total(name, sum(reaction.tap_probability for reaction in shown))
        if self._shopper.intent != previous_intent:
            statistics.add_total("intent_changes")
            statistics.add_total("covered_intents", self._holds_unseen_item(self._shopper.intent))
        if ranking is not None and previous_ranking is not None and previous_visible:
            self._measure_rerank(intended_time, rerank_seconds)
            if self._rng.random() < _REACTION_SAMPLE_FRACTION:
                dwell_median = context.workload.behaviour.dwell_median_sim_s
                has_moved = check_reaction(previous_ranking, ranking, previous_visible, dwell_median)
                if has_moved is not None:
                    statistics.add_total("strong_signals")
                    statistics.add_total("reactions", has_moved)

    def _follow_pool(self, ranking: Ranking) -> None:
        pool, cache, catalog = ranking.pool, ranking.cache, self._context.catalog
        if self._pool_ranking is None or pool is not self._pool_ranking.pool:
            self._pool_ranking = ranking
            rows = itertools.chain(pool.slate_rows.tolist(), range(cache.library.slot_count))
            self._server_order = (catalog.get_item_index(cache, row) for row in rows if pool.is_listed[row])

    def _holds_unseen_item(self, category: int) -> bool:
        if (ranking := self._pool_ranking) is None:
            return False
        pool, catalog = ranking.pool, self._context.catalog
        bucket = compute_bucket(catalog.inventory.category_names[category])  # Two categories may share it.
        rows = np.append(
            pool.slate_rows[pool.get_items(pool.slate_rows)["category"] == bucket],
            pool.library.categories.get_slots(bucket),
        )
        indexes = (catalog.get_item_index(ranking.cache, row) for row in rows.tolist() if pool.is_listed[row])
        return any(
            catalog.inventory.categories[index] == category and index not in self._seen for index in indexes
        )

    def _take_server_order(self, count: int) -> list[int]:
        indexes: list[int] = []
        while len(indexes) < count and (index := next(self._server_order, None)) is not None:
            if index not in self._server_order_seen:
                self._server_order_seen.add(index)
                indexes.append(index)
        return indexes

    def _measure_rerank(self, intended_time: float, rerank_seconds: float) -> None:
        """An event that arrives during an install is assumed to wait for all of it."""
        cpu_factor = self._context.workload.population.slow_device_factor if self._traits.is_slow else 1.0
        self._context.usage_counts["slow_device_fraction"] += cpu_factor != 1
        install_time, install_seconds = self._app.install_interval
        # CPU time is not scaled, so the gap must be in simulated time, or `time_scale` would add overlaps.
        gap_seconds = (intended_time - install_time) * self._context.time_scale
        wait_seconds = cpu_factor * install_seconds - gap_seconds
        wait_seconds = max(wait_seconds, 0.0) if intended_time >= install_time else 0.0
        self._context.statistics.add_sample("rerank_seconds", cpu_factor * rerank_seconds + wait_seconds)

    def _measure_tiles(self, tiles: list[Tile], indexes: list[int]) -> None:
        context, statistics, transport = self._context, self._context.statistics, self._app.transport
        is_online, now = self._link.is_online, get_unix_time()
        reranked_count = sum(tile.is_reranked for tile in tiles)
        # The workload decides that an old app falls back, so its tiles are no evidence about re-ranking.
        can_rerank = not self._traits.is_old_app
        statistics.add_total("displayed_tiles", len(tiles))
        statistics.add_total("current_app_tiles", len(tiles) * can_rerank)
        statistics.add_total("fallback_tiles" if can_rerank else "old_app_tiles", len(tiles) - reranked_count)
        context.usage_counts["old_app_fraction"] += bool(tiles) and not can_rerank
        if can_rerank and (not is_online or transport.is_failing):
            unseen_count = (
                int(self._pool_ranking.pool.is_listed.sum()) - len(self._seen) if self._pool_ranking else 0
            )
            statistics.add_total("offline_tiles", max(min(unseen_count, VIEWPORT_TILE_COUNT), len(tiles)))
            statistics.add_total("offline_reranked_tiles", reranked_count)
        if not is_online:
            return
        is_fresh = True
        if tiles and transport.sync_attempt_count:  # Otherwise the session's first request is in flight.
            superseded_time = context.catalog.get_superseded_time(
                self._app.client.cache.state.catalog_revision
            )
            validation_time = min(self._link.validation_time, superseded_time)
            age_seconds = (now - validation_time) * context.time_scale
            statistics.add_sample("slate_age_sim_seconds", age_seconds)
            is_fresh = age_seconds <= self._age_bound_seconds
            for index in context.catalog.removal_times.keys() & indexes:
                statistics.removal_delays[index] = now - context.catalog.removal_times[index]
        repeats = [index in self._seen for index in indexes]
        valid_count = sum(
            tile.is_reranked and not is_repeat for tile, is_repeat in zip(tiles, repeats, strict=True)
        )
        statistics.add_total("online_demanded_tiles", VIEWPORT_TILE_COUNT)
        statistics.add_total("current_app_demanded_tiles", VIEWPORT_TILE_COUNT * can_rerank)
        statistics.add_total("online_displayed_tiles", len(tiles))
        statistics.add_total("empty_tiles", VIEWPORT_TILE_COUNT - len(tiles))
        if self._app.client.cache.slate is not None:
            statistics.add_total("exhausted_tiles", VIEWPORT_TILE_COUNT - len(tiles))
        statistics.add_total("repeated_tiles", sum(repeats))
        statistics.add_total("valid_tiles", valid_count * is_fresh)
