"""The Python SDK's result for each conformance case."""

import zlib

import numpy as np

from fixtures.scripted_gateway import VirtualClock
from sdk.conformance.compact import evaluate_compact_syncs
from sdk.conformance.datagrams import evaluate_exchange
from sdk.conformance.personal_slates import evaluate_personal_slates
from sdk.conformance.schedules import evaluate_schedule
from sdk.conformance.surfaces import evaluate_surfaces
from splitrank.device.behaviour import Behaviour
from splitrank.device.cache import Cache, apply_sync_response
from splitrank.device.candidates import build_candidate_set
from splitrank.device.feed import Feed
from splitrank.device.images import ImagePlanner, ImagePolicy, ImageSpending
from splitrank.device.observer import Observer
from splitrank.device.tiles import read_catalog_fields
from splitrank.model.examples import Session, build_examples
from splitrank.model.history import EventKind, History, create_event, join_events
from splitrank.model.rank_quality import MAX_COMPARED_TARGET_COUNT, compare_rankings
from splitrank.model.ranking import DisplayState, rank_pool, score_candidates
from splitrank.model.training import compare_models, train_session
from splitrank.model.training_log import TrainingLog
from splitrank.model.weights import FLOAT16, decode_weights
from splitrank.privacy.budget import DEFAULT_LIMITS, PrivacyBudget
from splitrank.privacy.codebook import compute_codeword_count, sum_codewords
from splitrank.privacy.gaussian import compute_sigma
from splitrank.privacy.sampling import compute_keep_threshold
from splitrank.protocol.digests import compute_digest
from splitrank.protocol.framing import ProtocolError
from splitrank.protocol.items import create_external_item, unpack_vectors
from splitrank.protocol.messages import SyncRequest, UploadRequest
from splitrank.protocol.sku_lists import decode_sku_codes, may_have_sku
from splitrank.protocol.sync_body import decode_sync_body
from splitrank.protocol.token_format import get_device_id, parse_token
from splitrank.protocol.wire import encode_message

CURSOR_FIELDS = ("catalog_revision", "slate_counter", "block_count", "vector_block_count")


def round_values(values):
    return np.round(np.asarray(values, np.float64), 6).tolist()


def install_response(cache, body):
    """The device's clock equals the server's."""
    decoded = decode_sync_body(bytes.fromhex(body))
    return apply_sync_response(cache, decoded, decoded.response.unix_time)


def list_server_order(pool):
    return list(dict.fromkeys([*pool.slate_rows.tolist(), *np.flatnonzero(pool.is_listed).tolist()]))


def evaluate_digest(content):
    return {
        "digest": compute_digest(bytes.fromhex(content)).hex(),
        "crc32": zlib.crc32(bytes.fromhex(content)),
    }


def evaluate_sync_request(token, feature_space, library_id, rules_digest, receipts, **numbers):
    request = SyncRequest(
        token=parse_token(token),
        library_id=bytes.fromhex(library_id),
        feature_space=bytes.fromhex(feature_space),
        rules_digest=bytes.fromhex(rules_digest),
        receipts=tuple(map(bytes.fromhex, receipts)),
        **{"protocol_level": 0} | numbers,  # A vector omits the fields that are 0 on the wire.
    )
    return {"body": encode_message(request).hex(), "device_id": get_device_id(request.token).hex()}


def evaluate_upload_request(token, upload_id, base_version, kind, payload):
    request = UploadRequest(
        parse_token(token), bytes.fromhex(upload_id), base_version, kind, bytes.fromhex(payload)
    )
    return {"body": encode_message(request).hex()}


def evaluate_tiles(body, unix_time):
    candidates = build_candidate_set(install_response(Cache(), body), unix_time)
    rows = list_server_order(candidates.pool)
    listed = candidates.pool.get_candidates(np.array(rows))
    names = [name for name in listed.items.dtype.names if name != "vector"]
    return {
        "records": [{name: int(item[name]) for name in names} for item in listed.items],
        "vectors": round_values(unpack_vectors(listed.items["vector"])),
        "server_scores": listed.server_scores.tolist(),
        "tiles": [read_catalog_fields(candidates, row, unix_time) for row in rows],
    }


def evaluate_sku_list(item_id, sku_list):
    passing_codes = [code for code in range(0, 2**32, 123_456_789) if may_have_sku(sku_list, [code])]
    return {"codes": list(decode_sku_codes(item_id, sku_list)), "passing_codes": passing_codes}


def describe_items(cache):
    """Return `item_id|regular price|popularity|first byte of the vector` for each item in server order."""
    candidates = build_candidate_set(cache, 0)
    rows = list_server_order(candidates.pool)
    items = candidates.pool.get_items(np.array(rows, np.intp))
    tiles = [read_catalog_fields(candidates, row, 0) for row in rows]
    return [
        f"{tile['item_id']}|{tile['regular_price']}|{item['popularity']}|{item['vector'][0]}"
        for tile, item in zip(tiles, items, strict=True)
    ]


def evaluate_sync_sequence(responses):
    cache, states = Cache(), []
    for response in responses:
        try:
            cache, is_accepted = install_response(cache, response["body"]), True
        except ProtocolError:
            is_accepted = False
        states.append(
            {
                "is_accepted": is_accepted,
                "model_version": cache.model_version,
                "feature_space": cache.reported_feature_space.hex(),
                **{name: getattr(cache.state, name) for name in CURSOR_FIELDS},
                "is_reranked": cache.weights is not None and cache.state.is_reranking_enabled,
                "items": describe_items(cache),
            }
        )
    return {"states": states}


def evaluate_campaigns(steps):
    cache, behaviour, clock, sessions = Cache(), Behaviour(), VirtualClock(), []
    for step in steps:
        cache = install_response(cache, step["body"]) if step["body"] else cache
        clock.unix_offset = step["unix_time"]
        feed = Feed(behaviour, ImagePlanner(ImagePolicy(), ImageSpending(), clock), Observer(), clock)
        feed.install_cache(cache)
        tiles, behaviour = feed.get_next_tiles(step["tile_count"]), feed.behaviour
        sessions.append(
            {
                "arms": [f"{each.experiment}/{each.arm}" for each in cache.state.rules.arms],
                "is_reranked": tiles[0].is_reranked,
                "is_training_enabled": cache.state.is_training_enabled,
                "tiles": [f"{tile.item_id}|{tile.price}|{tile.label}" for tile in tiles],
            }
        )
    return {"sessions": sessions}


def create_case_event(pool, row, kind, dwell_ms, position, external=None):
    if external:
        item = create_external_item(**external)
        return create_event(item, EventKind.VIEW, server_score=item["popularity"])
    candidates = pool.get_candidates(np.array([row]))
    return create_event(
        candidates.items[0],
        EventKind[kind.upper()],
        dwell_ms=dwell_ms,
        server_score=candidates.server_scores[0],
        position=position,
    )


def evaluate_session(
    pool,
    weights,
    reference_weights,
    candidate_weights,
    events,
    vectorless_count,
    history_count,
    displayed_rows,
    image_rows,
):
    weights, reference_weights = (
        decode_weights(bytes.fromhex(each)) for each in (weights, reference_weights)
    )
    records = [create_case_event(pool, **event) for event in events]
    uploaded_events = join_events(*records[:vectorless_count]).copy()
    uploaded_events["item"]["vector"] = 0
    log = TrainingLog().add_events(uploaded_events).count_upload()
    log = log.add_events(join_events(*records[vectorless_count:history_count]))
    history = History().add_events(log.events)
    session = Session(history=history, events=join_events(*records[history_count:]), pool=pool)
    history, rows = history.add_events(session.events), np.arange(len(pool.is_listed))
    categories = pool.get_items(np.array(displayed_rows, np.intp))["category"].tolist()
    state = DisplayState(tuple(categories)).add_events(session.events)
    is_available = pool.is_listed & ~np.isin(rows, displayed_rows)
    ranked = rank_pool(weights, pool, history, is_available, state, 12, np.isin(rows, image_rows))
    delta = train_session(weights, log.extend_session(session))
    candidate = decode_weights(bytes.fromhex(candidate_weights), dtype=FLOAT16)
    examples = build_examples(log.extend_session(session, is_trial=True), MAX_COMPARED_TARGET_COUNT)
    return {
        "trial": round_values(compare_rankings(candidate, weights, examples)),
        "retrieved_rows": ranked.rows.tolist(),
        "scores": round_values(score_candidates(weights, ranked.candidates, history, pool.library)),
        "selected_rows": ranked.rows[ranked.selected_indexes].tolist(),
        "delta": round_values(delta),
        "comparison": round_values(compare_models(weights, reference_weights, session)),
    }


def evaluate_model(body, sessions):
    pool = build_candidate_set(install_response(Cache(), body), 0).pool
    return {"sessions": [evaluate_session(pool, **session) for session in sessions]}


def evaluate_codeword(device_id, base_version, row, dimension):
    codeword = sum_codewords([(bytes.fromhex(device_id), bytes([2 * row]))], base_version, dimension)
    return {"codeword": codeword.astype(np.int8).tobytes().hex()}


def evaluate_randomizer(epsilon):
    codeword_count = compute_codeword_count(epsilon)
    return {
        "codeword_count": codeword_count,
        "keep_threshold": compute_keep_threshold(epsilon, codeword_count),
        "sigma": compute_sigma(epsilon),
    }


def evaluate_budget(device_and_server_times):
    budget, decisions = PrivacyBudget(), []
    for device_time, server_time in device_and_server_times:
        budget = budget.expire_debits(device_time, server_time)
        decisions.append(budget.can_spend(4.0, DEFAULT_LIMITS))
        if decisions[-1]:
            budget = budget.add_debit(4.0, device_time)
    return {"can_spend": decisions}


EVALUATORS = {
    "digests": evaluate_digest,
    "sync_requests": evaluate_sync_request,
    "upload_requests": evaluate_upload_request,
    "tiles": evaluate_tiles,
    "sku_lists": evaluate_sku_list,
    "sync_sequences": evaluate_sync_sequence,
    "compact_syncs": evaluate_compact_syncs,
    "campaigns": evaluate_campaigns,
    "surfaces": evaluate_surfaces,
    "identities": evaluate_surfaces,
    "personal_slates": evaluate_personal_slates,
    "counters": evaluate_surfaces,
    "models": evaluate_model,
    "codewords": evaluate_codeword,
    "randomizers": evaluate_randomizer,
    "budgets": evaluate_budget,
    "schedules": evaluate_schedule,
    "datagrams": evaluate_exchange,
}


def evaluate_case(section, case):
    return EVALUATORS[section](**case)
