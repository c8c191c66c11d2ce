"""The inputs of the conformance cases."""

from random import Random

import numpy as np

from fixtures.scripted_gateway import (
    DICTIONARY,
    ScriptedGateway,
    VirtualClock,
    create_group,
    create_token,
)
from splitrank.model.weights import WEIGHT_COUNT, create_initial_weights, encode_weights
from splitrank.protocol.framing import encode_frame, split_frame
from splitrank.protocol.groups import DisplayFields, decode_groups, encode_group
from splitrank.protocol.messages import CatalogChanges, SyncRequest, SyncResponse

SPACE_A, SPACE_B = b"A" * 16, b"B" * 16
TITLES = ["Rain Jacket", "t-shirt XL  2-pack", "Ölzeug «Nord» 🧥", "", "<b>Bold</b> & -x", "a", "\ufeffZ z"]


def create_response(gateway, slate_counter=0, **overrides):
    gateway.response_overrides = overrides
    return gateway.build_sync_response(SyncRequest(b"", 0, b"", 0, slate_counter, ()))


def create_unusual_slate():
    """Return a slate with non-ASCII titles, unknown attributes and item scores of their own."""
    items = decode_groups(SPACE_A, create_group(SPACE_A, 400_000_000), 1).items[: len(TITLES)].copy()
    for index, name in enumerate(["category", "department", "brand", "price_bucket"]):
        items[name][index] = 0
    displays = [
        DisplayFields(f"rain-jacket-{i}", title, "A > B", "", "", "") for i, title in enumerate(TITLES)
    ]
    group = encode_group(SPACE_A, items, displays, DICTIONARY, np.array([9, 200, 9, 0, 255, 9, 7], np.uint8))
    return create_response(ScriptedGateway(VirtualClock(), 0), group_scores=b"\xff") + group


def create_sync_sequence():
    """Return named responses that one device receives in order."""
    gateway = ScriptedGateway(VirtualClock(), group_count=1)
    steps = {"first slate": create_response(gateway)}
    steps["second slate, without a model"] = create_response(gateway, 1, model=None)
    steps["truncated"] = steps["first slate"][:-1]
    steps["trailing byte"] = steps["first slate"] + b"\0"
    steps["altered message"] = steps["first slate"].replace(b"a.test", b"x.test")
    gateway.removed_item_numbers += [3, 301]
    gateway.change_price(4, "7.50")
    steps["removals and a price change"] = create_response(gateway, 2, model=None)
    steps["older catalog revision"] = steps["first slate"]
    steps["fourth slate repeats the second"] = create_response(gateway, 1, model=None)
    gateway.publish()
    steps["newer version without its model"] = create_response(gateway, 4, model=None)
    steps["newer version"] = create_response(gateway, 4)
    steps["older version"] = create_response(gateway, 5, model=gateway.models[1], model_version=1)
    steps["re-ranking switched off"] = create_response(gateway, 5, is_reranking_enabled=False)
    steps["pool replaced"] = create_response(gateway, 6, changes=CatalogChanges(True, b"", ()))
    gateway.publish(weights_digest=bytes(16))
    steps["wrong weights digest"] = create_response(gateway, 7)
    gateway.publish(feature_space=SPACE_B)
    message, _ = split_frame(create_response(gateway, 7), SyncResponse)
    steps["group of another feature space"] = encode_frame(message) + create_group(SPACE_A, 1)
    steps["model of another feature space"] = create_response(
        gateway, 7, model=gateway.models[2], model_version=2
    )
    gateway.group_count = 0
    steps["new feature space without groups"] = create_response(gateway)
    gateway.group_count = 1
    steps["new feature space"] = create_response(gateway, 7, catalog_revision=2**40)
    gateway.group_count = 0
    gateway.publish(feature_schema=999)
    steps["unknown feature schema, without groups"] = create_response(gateway, catalog_revision=2**40)
    gateway.publish(weights=np.full(WEIGHT_COUNT, np.inf, "<f4").tobytes())
    steps["weights that are not finite"] = create_response(gateway, catalog_revision=2**40)
    return [{"name": name, "body": body.hex()} for name, body in steps.items()]


def create_model_case(seed, slate, item_count, event_count, kinds):
    random = Random(seed)
    weights, reference_weights = (
        encode_weights(
            create_initial_weights() + np.array([random.gauss(0, 0.5) for _ in range(WEIGHT_COUNT)])
        )
        for _ in range(2)
    )
    events = [
        {
            "index": random.randrange(item_count),
            "kind": random.choice(kinds),
            "dwell_ms": random.choice([100, 499, 500, 2500, 12_000]),
            "position": random.randrange(4),
        }
        for _ in range(event_count)
    ]
    return {
        "slate": slate.hex(),
        "weights": weights.hex(),
        "reference_weights": reference_weights.hex(),
        "events": events,
        "vectorless_count": event_count // 8,
        "history_count": event_count // 3,
        "displayed_count": 3,
    }


def create_inputs():
    slate = create_response(ScriptedGateway(VirtualClock(), group_count=4))
    unusual_slate = create_unusual_slate()
    all_kinds = ["skip", "dwell", "dwell", "tap"]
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
            },
            {
                "token": create_token(0xFB, 0xFF),
                "model_version": 70_000,
                "feature_space": SPACE_A.hex(),
                "catalog_revision": 2**45 + 1,
                "slate_counter": 300,
                "receipts": [bytes(range(34)).hex()] * 2,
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
        "slates": [
            {"body": create_response(ScriptedGateway(VirtualClock(), 2)).hex()},
            {"body": unusual_slate.hex()},
        ],
        "sync_sequences": [{"responses": create_sync_sequence()}],
        "models": [
            create_model_case(0, slate, 40, 0, all_kinds),
            create_model_case(1, slate, 40, 130, all_kinds),
            create_model_case(2, slate, 40, 12, ["tap"]),
            create_model_case(4, slate, 40, 2, ["tap"]),
            create_model_case(3, unusual_slate, len(TITLES), 12, all_kinds),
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
