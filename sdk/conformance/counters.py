"""The `counters` vectors. Their calls are those of surfaces.py, which also evaluates them."""

from dataclasses import replace

import msgspec
import numpy as np

from fixtures.scripted_gateway import START_TIME, VirtualPhone, create_items
from splitrank.model.weights import create_initial_weights, encode_weights
from splitrank.protocol.digests import compute_digest
from splitrank.protocol.rules import CampaignRule, CounterRules, FeedRules, RuleAction

_ITEM_COUNT = 40
_ALL_DRAWS = ["take_counters", [index / 12 for index in range(12)], [index / 8 for index in range(8)]]
_CALLS = [
    ["open_surface", "Räder", {}],
    ["get_next_tiles", "", 8],
    ["record_tap", 0],
    ["record_tap", 1],
    ["record_tap", 4],
    ["record_dwell", 2, 9000],
    ["record_skip", 3],
    ["record_cart_addition", "item-30"],  # Pinned, and tapped.
    ["record_tap", 1],
    ["get_next_tiles", "Räder", 4],
    ["record_cart_addition", "item-0"],  # Its tile on this surface is not tapped yet.
    ["record_tap", 0],
    ["record_tap", 2],
    ["get_similar_tiles", "item-3", 2],
    ["get_similar_tiles", "item-3", 4],
    ["record_tap", 3],
    _ALL_DRAWS,
    ["record_tap", 0],  # Of an earlier session.
    ["get_next_tiles", "Räder", 2],
    _ALL_DRAWS,
]


def create_counter_case(create_response, is_reranking_enabled, arm_codes):
    model = VirtualPhone().gateway.model
    table = replace(create_items(model.feature_space, 0, _ITEM_COUNT), slots=np.arange(_ITEM_COUNT))

    def create_rule(campaign_id, action, numbers, **fields):
        item_numbers = np.array(numbers, "<u4").tobytes()
        return CampaignRule(campaign_id=campaign_id, action=action, item_numbers=item_numbers, **fields)

    campaigns = (
        create_rule(2**32 - 1, RuleAction.PIN, [30], positions=(2,)),
        create_rule(0, RuleAction.BOOST, [31, 32, 33], interval=3),
        create_rule(7, RuleAction.BURY, [34]),
        create_rule(8, RuleAction.BOOST, [35], interval=2, start_time=START_TIME + 5000),
        create_rule(9, RuleAction.BOOST, [36], interval=2, end_time=START_TIME - 5000),
        create_rule(10, RuleAction.PIN, [37], positions=(100,)),
    )
    counters = CounterRules(fraction=0.5, surfaces=("Räder", "similar", "unopened"), arm_codes=arm_codes)
    rules = FeedRules(digest=b"1234567", campaigns=campaigns, counters=counters)
    body = create_response(
        model, [table], [], block_count=1, rules=rules, is_reranking_enabled=is_reranking_enabled
    )
    return {"body": body.hex(), "unix_time": START_TIME, "calls": _CALLS}


def create_changing_case(create_response):
    """Each response arrives between two tiles of a session, and a session without a response follows it."""
    model, weights = VirtualPhone().gateway.model, encode_weights(2 * create_initial_weights())
    changes = [
        (b"aaaabbbb", True, {}),
        (b"aaaabbbb", True, {}),
        (b"ccccbbbb", True, {}),
        (b"ccccbbbb", True, {"weights": weights, "weights_digest": compute_digest(weights)}),
        (b"ccccbbbb", True, {"reset_version": 5}),
        (b"ccccbbbb", True, {"feature_space": b"B" * 16}),
        (b"", False, {}),
        (b"bbbb", True, {}),
        (None, True, {}),  # Counters stop and start again within the last session.
        (b"bbbb", True, {}),
    ]
    bodies = []
    for version, (arm_codes, is_reranking_enabled, fields) in enumerate(changes, 1):
        model = msgspec.structs.replace(model, version=version, **fields)
        table = replace(create_items(model.feature_space, 0, _ITEM_COUNT), slots=np.arange(_ITEM_COUNT))
        counters = None if arm_codes is None else CounterRules(fraction=0.5, arm_codes=arm_codes)
        rules = FeedRules(digest=bytes([version]) * 7, counters=counters)
        body = create_response(
            model, [table], [], block_count=1, rules=rules, is_reranking_enabled=is_reranking_enabled
        )
        bodies.append(body.hex())
    tile, counters = ["get_next_tiles", "", 1], ["take_counters", [0.0], [0.0, 0.5]]
    calls = [
        call
        for body in bodies[1:-2]
        for call in (tile, ["record_tap", 0], ["install", body], tile, counters, counters)
    ]
    calls += [["install", bodies[-2]], tile, ["install", bodies[-1]], counters]
    return {"body": bodies[0], "unix_time": START_TIME, "calls": calls}
