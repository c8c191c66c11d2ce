"""The Python SDK's result for each conformance case."""

import zlib

import numpy as np

from splitrank.device.cache import Cache, apply_sync_response
from splitrank.device.candidates import build_candidate_list
from splitrank.device.pool import decode_sync_response
from splitrank.model.examples import Session
from splitrank.model.history import EventKind, History, create_event, join_events
from splitrank.model.ranking import score_candidates, select_tiles
from splitrank.model.training import compare_models, train_session
from splitrank.model.weights import decode_weights
from splitrank.privacy.budget import DEFAULT_LIMITS, PrivacyBudget
from splitrank.privacy.codebook import compute_codeword_count, sum_codewords
from splitrank.privacy.gaussian import compute_sigma
from splitrank.privacy.sampling import compute_keep_threshold
from splitrank.protocol.digests import compute_digest
from splitrank.protocol.framing import ProtocolError, encode_frame
from splitrank.protocol.items import unpack_vectors
from splitrank.protocol.messages import SyncRequest, UploadRequest
from splitrank.protocol.token_format import get_device_id, parse_token


def round_values(values):
    return np.round(np.asarray(values, np.float64), 6).tolist()


def install_response(cache, body):
    return apply_sync_response(cache, *decode_sync_response(bytes.fromhex(body)), bytes.fromhex(body))


def evaluate_digest(content):
    return {
        "digest": compute_digest(bytes.fromhex(content)).hex(),
        "crc32": zlib.crc32(bytes.fromhex(content)),
    }


def evaluate_sync_request(token, feature_space, receipts, **numbers):
    request = SyncRequest(
        parse_token(token),
        feature_space=bytes.fromhex(feature_space),
        receipts=tuple(map(bytes.fromhex, receipts)),
        **numbers,
    )
    return {"body": encode_frame(request).hex(), "device_id": get_device_id(request.token).hex()}


def evaluate_upload_request(token, upload_id, base_version, kind, payload):
    request = UploadRequest(
        parse_token(token), bytes.fromhex(upload_id), base_version, kind, bytes.fromhex(payload)
    )
    return {"body": encode_frame(request).hex()}


def evaluate_slate(body):
    pool = build_candidate_list(install_response(Cache(), body))
    items = pool.candidates.items
    return {
        "attributes": [list(item.item()[:-1]) for item in items],
        "vectors": round_values(unpack_vectors(items["vector"])),
        "server_scores": pool.candidates.server_scores.tolist(),
        "displays": [list(display) for display in pool.displays],
    }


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
                "catalog_revision": cache.catalog_revision,
                "slate_counter": cache.slate_counter,
                "is_reranked": cache.weights is not None and cache.is_reranking_enabled,
                "pool": [f"{each.item_id} {each.price}" for each in build_candidate_list(cache).displays],
            }
        )
    return {"states": states}


def evaluate_model(
    slate, weights, reference_weights, events, vectorless_count, history_count, displayed_count
):
    candidates = build_candidate_list(install_response(Cache(), slate)).candidates
    weights, reference_weights = (
        decode_weights(bytes.fromhex(each)) for each in (weights, reference_weights)
    )
    records = [
        create_event(
            candidates.items[event["index"]],
            EventKind[event["kind"].upper()],
            dwell_ms=event["dwell_ms"],
            server_score=candidates.server_scores[event["index"]],
            position=event["position"],
        )
        for event in events
    ]
    history = History().add_events(join_events(*records[:vectorless_count])).drop_vectors()
    history = history.add_events(join_events(*records[vectorless_count:history_count]))
    session = Session(history=history, events=join_events(*records[history_count:]), slate=candidates)
    scores = score_candidates(weights, candidates, history.add_events(session.events))
    is_available = np.arange(len(scores)) >= displayed_count
    displayed_categories = candidates.items["category"][:displayed_count].tolist()
    return {
        "scores": round_values(scores),
        "order": select_tiles(scores, candidates, is_available, displayed_categories, 12),
        "delta": round_values(train_session(weights, session)),
        "comparison": round_values(compare_models(weights, reference_weights, session)),
    }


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
    "slates": evaluate_slate,
    "sync_sequences": evaluate_sync_sequence,
    "models": evaluate_model,
    "codewords": evaluate_codeword,
    "randomizers": evaluate_randomizer,
    "budgets": evaluate_budget,
}


def evaluate_case(section, case):
    return EVALUATORS[section](**case)
