"""Model quality on held-out users, who never upload."""

import math
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import replace

import numpy as np

from splitrank.device.cache import Cache
from splitrank.device.candidates import CandidateSet, build_candidate_set
from splitrank.device.library import Library
from splitrank.environment import get_unix_time
from splitrank.model.history import History, join_events
from splitrank.model.ranking import DisplayState, RankedPool, rank_pool, score_candidates
from splitrank.model.shapes import decode_manifest_weights
from splitrank.protocol.versions import Manifest
from splitrank.simulation.fleet.catalog_view import CatalogGroundTruth
from splitrank.simulation.fleet.context import PartContext
from splitrank.simulation.fleet.reaction import create_reaction_event
from splitrank.simulation.fleet.snapshots import LibraryDownloader
from splitrank.simulation.shop.shoppers import VIEWPORT_TILE_COUNT, HeldOutSession

FIRST_HELD_OUT_USER = 1 << 50
_VIEWPORT_COUNT = 30
_MAX_DISPLAYED_FRACTION = 0.25
_MIN_SITUATION_STRIDE = 5


def _scroll_session(
    shopper: HeldOutSession, manifest: Manifest, candidates: CandidateSet, catalog: CatalogGroundTruth
) -> Iterator[tuple[float, History, RankedPool]]:
    """Yield each viewport's summed tap probability, and the history and the ranking after it."""
    pool, history = candidates.pool, History()
    weights = decode_manifest_weights(manifest)
    is_available = pool.is_listed.copy()
    ranked = rank_pool(weights, pool, history, is_available, DisplayState(), VIEWPORT_TILE_COUNT)
    # A session that displays its whole pool collects the same taps in any order.
    tile_limit = _MAX_DISPLAYED_FRACTION * np.count_nonzero(is_available)
    for _ in range(min(_VIEWPORT_COUNT, math.ceil(tile_limit / VIEWPORT_TILE_COUNT))):
        rows, retrieved = ranked.rows[ranked.selected_indexes], ranked.candidates
        is_available[rows] = False
        reactions = shopper.view_tiles(catalog.get_item_indexes(candidates.cache, rows))
        events = join_events(
            *(
                create_reaction_event(
                    retrieved.items[index], int(retrieved.server_scores[index]), position, reaction
                )
                for position, (index, reaction) in enumerate(
                    zip(ranked.selected_indexes, reactions, strict=True)
                )
            )
        )
        history, state = history.add_events(events), ranked.display_state.add_events(events)
        ranked = rank_pool(weights, pool, history, is_available, state, VIEWPORT_TILE_COUNT)
        yield sum(reaction.tap_probability for reaction in reactions), history, ranked


async def fetch_held_out_caches(context: PartContext, *, is_late_cohort: bool) -> dict[int, Cache]:
    """Return the pools of this part's held-out users, by number.

    Call it before any training. Later slates carry the model's learned priors in their items and server
    scores, which would credit the initial version with what its successors learned.
    """
    caches = {}
    libraries: dict[tuple[bytes, int], Library] = {}  # Equal libraries share their memory.
    for number in range(context.part_index, context.plan.holdout_session_count, context.plan.part_count):
        profile = context.preferences.create_profile(
            FIRST_HELD_OUT_USER + number, is_late_cohort=is_late_cohort
        )
        client = LibraryDownloader(
            context.plan, initial=context.snapshots.find_snapshot(profile.region, get_unix_time())
        )
        await client.sync_once(context.issue_token(f"held-out-{number}-{is_late_cohort}", profile))
        cache = client.cache
        library = libraries.setdefault((cache.state.library_id, cache.state.catalog_revision), cache.library)
        caches[number] = replace(cache, library=library)
    return caches


def evaluate_versions(
    context: PartContext,
    caches: Mapping[int, Cache],
    manifests: Sequence[Manifest],
    session_versions: Sequence[int],
    session_index: int,
    *,
    is_late_cohort: bool,
) -> list[float]:
    """Add one session of each of this part's held-out users to its statistics, and return their gains.

    Each of `session_versions` ranks whole sessions. That is unbiased, but two similar versions diverge by
    chance, so every version also ranks the same situations, sampled from the first's and the last's.
    """
    statistics, versions = context.statistics, {each.model.version: each for each in manifests}
    models = list(map(decode_manifest_weights, manifests))
    session_qualities = statistics.late_cohort_qualities if is_late_cohort else statistics.session_qualities
    stride = min(max(_MIN_SITUATION_STRIDE, len(versions) // 10), _VIEWPORT_COUNT // 2)
    gains, has_situations = [], not is_late_cohort and session_index == 0
    for number, cache in caches.items():
        user_index, user_qualities = FIRST_HELD_OUT_USER + number, dict.fromkeys(session_versions, 0.0)
        candidates = build_candidate_set(cache, get_unix_time())
        for version in session_versions:
            shopper = HeldOutSession(
                context.preferences, user_index, session_index, is_late_cohort=is_late_cohort
            )
            is_sampled = has_situations and version in (session_versions[0], session_versions[-1])
            viewports = _scroll_session(shopper, versions[version], candidates, context.catalog)
            for viewport_index, (quality, history, ranked) in enumerate(viewports):
                session_qualities[version] = session_qualities.get(version, 0.0) + quality
                user_qualities[version] += quality
                if not is_sampled or (viewport_index + number) % stride or not len(ranked.rows):
                    continue
                library = candidates.pool.library
                scores = np.stack(
                    [score_candidates(weights, ranked.candidates, history, library) for weights in models]
                )
                count = min(VIEWPORT_TILE_COUNT, len(ranked.rows))
                probabilities = shopper.compute_tap_probabilities(
                    context.catalog.get_item_indexes(cache, ranked.rows)
                )
                qualities = probabilities[np.argpartition(-scores, count - 1)[:, :count]].sum(axis=1)
                for each, amount in zip(versions, qualities.tolist(), strict=True):
                    statistics.version_qualities[each] = statistics.version_qualities.get(each, 0.0) + amount
        gains.append(user_qualities[session_versions[-1]] - user_qualities[session_versions[0]])
    return gains
