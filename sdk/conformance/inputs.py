"""The inputs of the conformance cases."""

from dataclasses import replace
from random import Random

import numpy as np

from fixtures.scripted_gateway import (
    DICTIONARY,
    START_TIME,
    ScriptedGateway,
    VirtualClock,
    create_display,
    create_items,
    create_overlay,
    create_slate_group,
    create_token,
    create_vectors,
)
from sdk.conformance.compact import create_compact_syncs
from sdk.conformance.counters import create_changing_case, create_counter_case
from sdk.conformance.datagrams import create_exchanges
from sdk.conformance.identities import create_identity_cases
from sdk.conformance.personal_slates import create_personal_slate_case
from sdk.conformance.schedules import (
    create_retry_budget_schedule,
    create_retry_url_schedule,
    create_schedule,
    create_silent_schedule,
)
from sdk.conformance.surfaces import create_surface_case
from splitrank.catalog.display_encoder import encode_displays
from splitrank.model.weights import WEIGHT_COUNT, create_initial_weights, encode_weights
from splitrank.protocol.compression import deflate
from splitrank.protocol.displays import DisplayFields
from splitrank.protocol.framing import create_frame, read_frame
from splitrank.protocol.messages import SyncRequest, SyncResponse
from splitrank.protocol.rules import ArmAssignment, CampaignRule, FeedRules, RuleAction
from splitrank.protocol.tables import PRIOR_DTYPE, SALE_PERIOD_DTYPE, encode_table
from splitrank.protocol.wire import encode_message

SPACE_A, SPACE_B = b"A" * 16, b"B" * 16
TITLES = ["Rain Jacket", "t-shirt XL  2-pack", "Ölzeug «Nord» 🧥", "", "<b>Bold</b> & -x", "a", "\ufeffZ z"]


def create_response(model, updates=(), groups=(), /, **overrides):
    fields = {
        "model_version": model.version,
        "model": model,
        "update_count": len(updates),
        "groups": tuple(map(create_slate_group, groups, (255, 3, 3))),
        "display_dictionary": DICTIONARY,
        "is_reranking_enabled": True,
        "unix_time": START_TIME,
    }
    tables = map(encode_table, updates)
    return encode_message(SyncResponse(**fields | overrides)) + b"".join(tables)


def add_unknown_content(body):
    """Return `body` with field 100 in every frame, and with one more frame."""
    frames, offset = [], 0
    while offset < len(body):
        content, offset = read_frame(body, offset)
        frames.append(create_frame(content + b"\xa2\x06\x03new"))
    return b"".join(frames) + create_frame(b"new")


SKU_LISTS = [
    ("tee", ""),
    ("tee", "0-L 1M 1S 1XL"),
    ("tee", "-30235 16 17 -Navy\x1eblue 5"),
    ("🧥-a", "1b 0ü -🧥"),
    ("tee", "  ~x  0 z"),
    ("tee", "#AQAAAP_-____"),
    ("tee", "#AQAAAA"),
    ("tee", "#AQAAA"),
    ("tee", "#AQAA+AAA"),
    ("tee", "#"),
    ("tee", "%o#"),
    ("tee", "%oN7oo_Z0k#"),
    ("tee", "%oN7#AQAAAA"),
    ("tee", "%oN7"),
    ("tee", "%#"),
    ("t" * 255, " ".join(["0x"] * 150)),
]


def create_unusual_slate():
    """Return inline items with non-ASCII titles, unknown attributes, sales and tied scores."""
    items = create_items(SPACE_A, 4_000_000_000, len(TITLES))
    attributes = items.attributes.copy()
    for index, name in enumerate(["category", "department", "brand"]):
        attributes[name][index] = 0
    item_ids = ["rain-jacket", "7", "a1-b20-red", "12345678901234", "ü5", "a1-b21", "0"]
    displays = [
        DisplayFields(
            item_id, title, "A > B", url="u" * index, attributes=(("badge", ""), ("é", "1"))[: index % 3]
        )
        for index, (item_id, title) in enumerate(zip(item_ids, TITLES, strict=True))
    ]
    for index in (1, 2, 3):  # With one, two and no attributes.
        displays[index] = displays[index]._replace(sku_list="0-L 1M")
    # This one is coded with escapes and with every kind of reference. Some of the others stay plain.
    displays[0] = create_display(1)._replace(
        item_id="brand-mens-caf-item-7",
        title="Brand Men's Café item 🧥",
        url="https://shop.test/brand-mens-caf-item-7",
    )
    periods = [(0, 0), (0, START_TIME + 10), (START_TIME + 10, START_TIME + 20), (START_TIME + 20, 0)]
    group = replace(
        items,
        attributes=attributes,
        displays=encode_displays(displays, DICTIONARY),
        prices=["10", "20.50", "30", "40", "", "0", "9" * 20],
        sale_prices=["1", "2.05", "3", "4", "", "", ""],
        sale_periods=np.array(periods + periods[:3], SALE_PERIOD_DTYPE),
        score_offsets=np.array([9, 100, 9, -128, 127, 9, 7]),
    )
    return create_response(ScriptedGateway(VirtualClock()).model, (), [group])


def place_items(first_number, slots, feature_space=SPACE_A, **columns):
    return replace(create_items(feature_space, first_number, len(slots)), slots=np.array(slots), **columns)


def create_sync_sequence():
    """Return named responses that one device receives in order."""
    gateway, steps = ScriptedGateway(VirtualClock()), {}

    def add_step(name, updates=(), groups=(), **overrides):
        cursor = {"kept_block_count": 2, "block_count": 2, "vector_block_count": 1, "catalog_revision": 2**40}
        steps[name] = create_response(gateway.model, updates, groups, **cursor | overrides)

    references = create_overlay([1, 3, 9, 256], score_offsets=np.array([5, 9, 9, 9]))
    inline = replace(create_items(SPACE_A, 3, 3), score_offsets=np.array([1, 2, 127]), prices=["1", "2", "3"])
    add_step(
        "first block",
        [place_items(0, [0, 1, 2, 3, 4, 256])],
        [references],
        kept_block_count=0,
        block_count=1,
        catalog_revision=1,
    )
    add_step("keeps more blocks than are held")
    add_step(
        "second block, without a model",
        [place_items(10, [256, 511])],
        [references],
        kept_block_count=1,
        model=None,
        display_dictionary=b"",
    )
    steps["older catalog revision"] = steps["first block"]
    add_step("inline items repeat library items", (), [references, inline])
    steps["truncated"] = steps["inline items repeat library items"][:-1]
    steps["altered message"] = steps["inline items repeat library items"].replace(b"images", b"imagez")
    steps["unknown fields and a further frame"] = add_unknown_content(
        steps["inline items repeat library items"]
    )
    overlay = create_overlay(
        [0, 1, 2, 9],
        availabilities=np.array([0, 1, 2, 1]),
        prices=["1", "7.50", "", "1"],
        priors=np.array([(9, 9)] * 4, PRIOR_DTYPE),
    )
    add_step("overlay, also of an empty slot", [overlay])
    add_step(
        "whole item restores the defaults", [place_items(20, [0], prices=None, priors=None, vectors=None)]
    )
    add_step(
        "invalid display fields",
        [place_items(30, [3, 5, 6], displays=[b"\xff", deflate([b"\xff"]), deflate([b"\ttitle"])])],
    )
    add_step("ordered item", ordered_item_numbers=(10).to_bytes(4, "little"))
    add_step("update without slots", [create_items(SPACE_A, 0, 1)])
    add_step("group without score offsets", (), [create_overlay([1])])
    add_step("second block discarded", kept_block_count=1)
    gateway.publish()
    add_step("newer version without its model", model=None)
    add_step("newer version")
    add_step("older version", model=gateway.models[1], model_version=1)
    add_step("re-ranking switched off", is_reranking_enabled=False)
    gateway.publish(feature_space=SPACE_B)
    add_step("update of another feature space", [place_items(0, [0])])
    add_step("group of another feature space", (), [inline])
    vectors = create_overlay([1], feature_space=SPACE_B, vectors=create_vectors(SPACE_B, np.array([1])))
    add_step("new feature space", [vectors], vector_block_count=0)
    for name, model_fields in {
        "wrong weights digest": {"weights_digest": bytes(16)},
        "unknown feature schema": {"feature_schema": 999},
        "unknown dimensions": {"dimensions": (7,)},
        "dimensions without a network": {"dimensions": (0, 4, 4, 1)},
        "dimensions above the limits": {"dimensions": (0, 5, 0, 0)},
        "weights that are not finite": {"weights": np.full(WEIGHT_COUNT, np.inf, "<f4").tobytes()},
        "empty tag": {"feature_space": b""},
    }.items():
        gateway.publish(**model_fields)
        add_step(name)
    return [{"name": name, "body": body.hex()} for name, body in steps.items()]


def create_session(seed, row_count, event_count, kinds):
    random = Random(seed)
    priors = create_initial_weights()
    weights, reference_weights = (
        encode_weights(np.array([random.gauss(prior, 0.5) for prior in priors])) for _ in range(2)
    )
    events = [
        {
            "row": random.randrange(row_count),
            "kind": random.choice(kinds),
            "dwell_ms": random.choice([100, 499, 500, 2500, 12_000]),
            "position": random.randrange(4),
        }
        for _ in range(event_count)
    ]
    for event in events:
        if event["kind"] == "view" and random.random() < 0.5:
            event["external"] = {
                "item_id": f"item-{event['row']}",
                "category": "A > B",
                "brand": "Ö",
                "price": "9.5",
            }
    return {
        "weights": weights.hex(),
        "reference_weights": reference_weights.hex(),
        "candidate_weights": np.frombuffer(reference_weights, "<f4").astype("<f2").tobytes().hex(),
        "events": events,
        "vectorless_count": event_count // 8,
        "history_count": event_count // 3,
        "displayed_rows": random.sample(range(row_count), 3),
        "image_rows": random.sample(range(row_count), seed % 2 * row_count // 4),
    }


def create_campaign_steps(is_reranking_enabled):
    """Each step is an optional response, a restart, and a session of `tile_count` tiles."""
    gateway, steps = ScriptedGateway(VirtualClock()), []

    def create_rule(campaign_id, action, numbers, **fields):
        item_numbers = np.array(numbers, "<u4").tobytes()
        return CampaignRule(campaign_id=campaign_id, action=action, item_numbers=item_numbers, **fields)

    def add_step(seconds, tile_count=12, updates=(), **fields):
        defaults = {"kept_block_count": 1, "block_count": 1, "is_training_enabled": True}
        defaults["is_reranking_enabled"] = is_reranking_enabled
        groups = [create_overlay([1, 3, 9], score_offsets=np.array([5, 9, 7]))]
        unix_time = START_TIME + seconds
        body = create_response(gateway.model, updates, groups, unix_time=unix_time, **defaults | fields)
        steps.append({"body": body.hex() if fields else "", "unix_time": unix_time, "tile_count": tile_count})

    campaigns = (
        create_rule(1, RuleAction.PIN, [900, 77777, 9], positions=(2, 6, 7), label="Sponsored", daily_cap=3),
        create_rule(2, RuleAction.PIN, [20], positions=(2, 8), label="Überblick", start_time=START_TIME + 5),
        create_rule(3, RuleAction.BOOST, [901, 902, 3, 25], interval=3, label="A", end_time=START_TIME + 20),
        create_rule(2**32 - 1, RuleAction.BOOST, [11, 12], interval=2, label="B"),
        create_rule(5, RuleAction.BURY, [3, 0]),
        create_rule(6, 99, [1], positions=(1,), label="Unknown action"),
    )
    rules = FeedRules(
        digest=b"1", arms=(ArmAssignment("a", "b"),), campaigns=campaigns, promoted_item_count=4
    )
    promoted = encode_table(place_items(900, [0, 1, 2])) + encode_table(place_items(25, [3]))
    add_step(0, 40, [place_items(0, range(30))], kept_block_count=0, rules=rules, promoted_updates=promoted)
    add_step(10)
    add_step(30)
    overlay = create_overlay([0, 1], prices=["1.50", "2"], availabilities=np.array([1, 0]))
    add_step(86400, 40, promoted_updates=encode_table(overlay))
    gateway.publish(weights=encode_weights(-create_initial_weights()))
    gateway.publish(feature_space=SPACE_B)
    gateway.publish(feature_space=SPACE_A)
    for frozen_version in (2, 3):
        add_step(86410, rules=FeedRules(digest=b"2", frozen_model=gateway.models[frozen_version]))
    add_step(86420, 12, [place_items(0, range(30))], kept_block_count=0)
    return steps


def create_inputs():
    library = ScriptedGateway(VirtualClock()).build_sync_response(SyncRequest(token=b""))
    unusual_slate = create_unusual_slate()
    all_kinds = ["skip", "dwell", "dwell", "tap", "view"]
    day = 86400
    return {
        "digests": [{"content": content.hex()} for content in (b"", b"splitrank", bytes(range(200)))],
        "sync_requests": [
            {
                "token": create_token(),
                "model_version": 0,
                "feature_space": "",
                "catalog_revision": 0,
                "slate_counter": 0,
                "receipts": [],
                "library_id": "",
                "rules_digest": "",
                "rules_revision": 0,
                "block_count": 0,
                "vector_block_count": 0,
                "max_block_count": 255,
                "max_feature_schema": 2,
            },
            {
                "token": create_token(0xFB, 0xFF),
                "model_version": 70_000,
                "feature_space": SPACE_A.hex(),
                "catalog_revision": 2**45 + 1,
                "slate_counter": 300,
                "receipts": [bytes(range(34)).hex()] * 2,
                "library_id": "00ff",
                "rules_digest": "0102030405060708",
                "rules_revision": 300,
                "block_count": 200,
                "vector_block_count": 3,
                "max_block_count": 4,
                "max_feature_schema": 2,
            },
        ],
        "upload_requests": [
            {
                "token": create_token(),
                "upload_id": bytes(range(16)).hex(),
                "base_version": 200,
                "kind": 1,
                "payload": "01",
            },
        ],
        "tiles": [{"body": unusual_slate.hex(), "unix_time": START_TIME + each} for each in (0, 10, 20)],
        "sku_lists": [{"item_id": item_id, "sku_list": each} for item_id, each in SKU_LISTS],
        "sync_sequences": [{"responses": create_sync_sequence()}],
        "compact_syncs": [{"responses": create_compact_syncs()}],
        "campaigns": [{"steps": create_campaign_steps(is_enabled)} for is_enabled in (False, True)],
        "counters": [
            create_counter_case(create_response, False, b""),
            create_counter_case(create_response, True, bytes(range(20))),
            create_changing_case(create_response),
        ],
        "personal_slates": [create_personal_slate_case(create_response)],
        "identities": list(create_identity_cases(create_response).values()),
        "surfaces": [create_surface_case(create_response, is_enabled) for is_enabled in (False, True)],
        "models": [
            {
                "body": library.hex(),
                "sessions": [
                    create_session(seed, 522, event_count, kinds)
                    for seed, (event_count, kinds) in enumerate(
                        [
                            (0, all_kinds),
                            (130, all_kinds),
                            (12, ["tap"]),
                            (2, ["tap"]),
                            (9, ["view"]),
                            (20, ["skip", "dwell"]),
                        ]
                    )
                ],
            },
            {"body": unusual_slate.hex(), "sessions": [create_session(3, len(TITLES), 12, all_kinds)]},
        ],
        "codewords": [
            {
                "device_id": bytes(range(16)).hex(),
                "base_version": base_version,
                "row": row,
                "dimension": dimension,
            }
            for base_version, row, dimension in [(1, 0, WEIGHT_COUNT), (70_000, 127, 2000)]
        ],
        "randomizers": [{"epsilon": epsilon} for epsilon in (0.1, 1.0, 2.5, 4.0, 8.0, 16.0)],
        "schedules": [
            *map(create_schedule, range(24)),
            *map(create_retry_url_schedule, range(10)),
            *map(create_retry_budget_schedule, range(12)),
            *map(create_silent_schedule, (*range(6), 8)),
            *(create_schedule(seed, has_isolated_gateways=True) for seed in range(12)),
        ],
        "datagrams": create_exchanges(),
        "budgets": [
            {"device_and_server_times": times}
            for times in (
                [[0, 0], [10, 10], [20, 20], [day, day + 10], [day + 30, day + 30]],
                [[0, 0], [10, 10], [5 * day, 20], [9 * day, 30]],
                [[0, 0], [10, 10], [20, 5 * day], [30, 9 * day]],
                [[9 * day, 0], [9 * day, 10], [0, 20], [day - 1, 2 * day], [day, 2 * day]],
            )
        ],
    }
