"""Model quality on held-out users, who never upload."""

import asyncio
import contextlib
import math
from collections.abc import Iterator, Mapping, Sequence

import numpy as np
from numpy.typing import NDArray

from splitrank.device.cache import Cache
from splitrank.device.candidates import build_candidate_list
from splitrank.device.client import ProtocolClient
from splitrank.device.runner import ClientRunner
from splitrank.device.storage import MemoryStorage
from splitrank.device.transport import Transport
from splitrank.errors import SplitRankError
from splitrank.model.features import Candidates, compute_bias_indexes, compute_features, compute_scores
from splitrank.model.history import History, join_events
from splitrank.model.ranking import score_candidates, select_tiles
from splitrank.model.weights import Weights
from splitrank.simulation.fleet.context import PartContext
from splitrank.simulation.fleet.reaction import create_reaction_event
from splitrank.simulation.shop.shoppers import VIEWPORT_TILE_COUNT, ShopperSession

FIRST_HELD_OUT_USER = 1 << 50
_VIEWPORT_COUNT = 30
_MAX_DISPLAYED_FRACTION = 0.25
_SLATE_COUNT = 2
_FETCH_TIMEOUT_SECONDS = 60.0
_MIN_SITUATION_STRIDE = 5


async def fetch_cache(context: PartContext, user_index: int, *, is_late_cohort: bool = False) -> Cache:
    """Return the pool that the cluster gives to a user outside the population."""
    profile = context.preferences.create_profile(user_index, is_late_cohort=is_late_cohort)
    token = context.issue_token(f"{user_index}-{is_late_cohort}", profile)
    client = ProtocolClient(gateways=context.plan.gateways, token=token, storage=MemoryStorage())
    try:
        with contextlib.closing(ClientRunner(client, Transport(context.tls_context))) as runner:
            async with asyncio.timeout(_FETCH_TIMEOUT_SECONDS):
                while client.cache.slate_counter < _SLATE_COUNT:
                    client.request_sync()
                    await runner.wait_until_idle()
    except TimeoutError:
        urls = ", ".join(gateway.url for gateway in context.plan.gateways)
        raise SplitRankError(f"no slate from {urls} within {_FETCH_TIMEOUT_SECONDS:g} s") from None
    return client.cache


def _scroll_session(
    shopper: ShopperSession, weights: Weights, candidates: Candidates, item_indexes: NDArray[np.intp]
) -> Iterator[tuple[float, History, NDArray[np.bool_]]]:
    """Yield each viewport's summed tap probability, and the history and the availability after it."""
    history, is_available = History(), np.ones(len(item_indexes), np.bool_)
    categories: list[int] = []
    # A session that displays its whole pool collects the same taps in any order.
    tile_limit = _MAX_DISPLAYED_FRACTION * len(item_indexes)
    for _ in range(min(_VIEWPORT_COUNT, math.ceil(tile_limit / VIEWPORT_TILE_COUNT))):
        scores = score_candidates(weights, candidates, history)
        selected = select_tiles(scores, candidates, is_available, categories, VIEWPORT_TILE_COUNT)
        is_available[selected] = False
        categories += candidates.categories[selected].tolist()
        reactions = shopper.view_tiles(item_indexes[selected])
        events = (
            create_reaction_event(
                candidates.items[index], int(candidates.server_scores[index]), position, reaction
            )
            for position, (index, reaction) in enumerate(zip(selected, reactions, strict=True))
        )
        history = history.add_events(join_events(*events))
        yield sum(reaction.tap_probability for reaction in reactions), history, is_available


async def fetch_held_out_caches(context: PartContext, *, is_late_cohort: bool) -> dict[int, Cache]:
    """Return the pools of this part's held-out users, by number.

    Call it before any training. Later slates carry the model's learned priors in their items and server
    scores, which would credit the initial version with what its successors learned.
    """
    numbers = range(context.part_index, context.plan.holdout_session_count, context.plan.part_count)
    return {
        number: await fetch_cache(context, FIRST_HELD_OUT_USER + number, is_late_cohort=is_late_cohort)
        for number in numbers
    }


def evaluate_versions(
    context: PartContext,
    caches: Mapping[int, Cache],
    weights: Mapping[int, Weights],
    session_versions: Sequence[int],
    *,
    is_late_cohort: bool,
) -> None:
    """Add the qualities of this part's held-out users to its statistics.

    Each of `session_versions` ranks whole sessions. That is unbiased, but two similar versions diverge by
    chance, so every version also ranks the same situations, sampled from the first's and the last's.
    """
    statistics = context.statistics
    session_qualities = statistics.late_cohort_qualities if is_late_cohort else statistics.session_qualities
    stride = min(max(_MIN_SITUATION_STRIDE, len(weights) // 10), _VIEWPORT_COUNT // 2)
    for number, cache in caches.items():
        user_index = FIRST_HELD_OUT_USER + number
        candidates = build_candidate_list(cache).candidates
        item_indexes = context.catalog.get_item_indexes(candidates.items["item_number"], cache)
        bias_indexes = compute_bias_indexes(candidates)
        for version in session_versions:
            shopper = ShopperSession(context.preferences, user_index, 0, is_late_cohort=is_late_cohort)
            is_sampled = not is_late_cohort and version in (session_versions[0], session_versions[-1])
            viewports = _scroll_session(shopper, weights[version], candidates, item_indexes)
            for viewport_index, (quality, history, is_available) in enumerate(viewports):
                session_qualities[version] = session_qualities.get(version, 0.0) + quality
                if not is_sampled or (viewport_index + number) % stride or not is_available.any():
                    continue
                features = compute_features(candidates, history.interests, history.skips)
                scores = np.stack([compute_scores(each, features, bias_indexes) for each in weights.values()])
                count = min(VIEWPORT_TILE_COUNT, int(is_available.sum()))
                best_indexes = np.argpartition(-scores[:, is_available], count - 1)[:, :count]
                qualities = shopper.compute_tap_probabilities(item_indexes[is_available])[best_indexes].sum(
                    axis=1
                )
                for each, amount in zip(weights, qualities.tolist(), strict=True):
                    statistics.version_qualities[each] = statistics.version_qualities.get(each, 0.0) + amount
