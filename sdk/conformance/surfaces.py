"""The `surfaces` vectors: an app's calls on a device that has installed one response."""

from dataclasses import replace
from random import Random

import numpy as np

from fixtures.scripted_gateway import DICTIONARY, START_TIME, VirtualPhone, create_items, create_overlay
from splitrank.catalog.display_encoder import encode_displays
from splitrank.device.counters import select_source
from splitrank.model.weights import create_starting_weights, encode_weights
from splitrank.privacy.counters import encode_counter
from splitrank.protocol.displays import DisplayFields
from splitrank.protocol.items import compute_bucket, compute_department
from splitrank.protocol.rules import CampaignRule, FeedRules, RuleAction
from splitrank.protocol.tables import MAX_RELATED_COUNT, SALE_PERIOD_DTYPE

_ITEM_COUNT = 400
_CATEGORIES = ["Men > Jackets > Rain", "Men > Jackets", "Men > Shoes", "Mens", "Straße > Räder", ""]
_BRANDS = ["Nord", "Süd & Co", "", "ΟΔΟΣ", "Men"]
_FILTERS = [
    {},
    {"category": "men"},
    {"category": [" Men>jackets ", "STRASSE"], "brand": ["süd & co", "οδοσ"]},
    {"brand": "Men", "attributes": {"Colour": ["red", "Blue"], "size": "M"}},
    {"min_price": "20.10", "max_price": 24.5},
    {"category": "Men > Shoes", "max_price": "12"},
    {"category": "Jackets"},
]


def _create_library(feature_space, random):
    displays = [
        DisplayFields(
            f"item-{number * 200}",
            category=random.choice(_CATEGORIES),
            brand=random.choice(_BRANDS),
            attributes=(("colour", random.choice(["Red", "Blue", "Green"])), ("size", "M"))[: number % 3],
            sku_list="0-L",
        )
        for number in range(_ITEM_COUNT)
    ]
    table = create_items(feature_space, 0, _ITEM_COUNT)
    attributes = table.attributes.copy()
    attributes["category"] = [compute_bucket(each.category) for each in displays]
    attributes["department"] = [compute_department(each.category) for each in displays]
    attributes["brand"] = [compute_bucket(each.brand) for each in displays]
    periods = [(START_TIME + random.choice([-500, 500]), 0) for _ in displays]
    return replace(
        table,
        slots=np.arange(_ITEM_COUNT),
        attributes=attributes,
        displays=encode_displays(displays, DICTIONARY),
        prices=[f"{random.uniform(10, 30):.2f}" if number % 50 else "" for number in range(_ITEM_COUNT)],
        sale_prices=["" if number % 7 else f"{random.uniform(10, 25):.2f}" for number in range(_ITEM_COUNT)],
        sale_periods=np.array(periods, SALE_PERIOD_DTYPE),
        related_slots=np.array([random.sample(range(450), MAX_RELATED_COUNT) for _ in displays], np.uint16),
    )


def _draw_page(random):
    """Return related items, of which some are held and some recur on other pages."""
    return [
        {
            "item_id": f"item-{200 * number}",
            "item_number": number,
            "category": _CATEGORIES[number % len(_CATEGORIES)],
            "regular_price": f"{10 + number % 20}",
            "popularity": 130 + number % 50,
        }
        for number in random.sample(range(_ITEM_COUNT - 15, _ITEM_COUNT + 45), 12)
    ]


def _list_calls(random):
    def draw_item():
        if random.random() < 0.6:
            return f"item-{200 * random.randrange(_ITEM_COUNT)}"
        description = {
            "category": random.choice(_CATEGORIES),
            "brand": random.choice(_BRANDS),
            "price": "19.5",
        }
        return {"item_id": f"item-{200 * random.randrange(_ITEM_COUNT) + 7}", **description}

    calls = [["hide_item", "item-600"], ["record_order", "item-1000-L"]]
    calls += [["open_surface", f"surface {index}", each] for index, each in enumerate(_FILTERS)]
    for round_index in range(3):
        for index in range(len(_FILTERS)):
            calls += [["get_next_tiles", f"surface {index}", 40 if index == 3 else 5]]
            calls += [["record_skip", 0], random.choice([["record_tap", 1], ["record_dwell", 1, 5000]])]
        for _ in range(4):
            calls += [["get_similar_tiles", draw_item(), 8], ["record_skip", 0]]
            calls += [["get_complementary_tiles", [draw_item() for _ in range(1 + round_index)], 8]]
        items = ["item-600", *(draw_item() for _ in range(30))]
        calls += [["rank_items", items, round_index / 4], ["record_view", f"item-{200 * round_index}"]]
        calls += [["get_similar_tiles", f"item-{200 * round_index}", 8], ["get_next_tiles", "", 4]]
        for page_index in range(3):
            calls += [["set_related_items", _draw_page(random)], ["get_next_tiles", "", 1 + 4 * page_index]]
        calls += [["start_session"]] * (round_index == 1)
    return calls


def create_surface_case(create_response, is_reranking_enabled):
    random, gateway = Random(0), VirtualPhone().gateway
    weights = create_starting_weights()
    gateway.publish(weights=encode_weights(weights + [random.gauss(0, 0.2) for _ in weights]))
    buried_numbers = np.arange(2, _ITEM_COUNT, 9, dtype="<u4").tobytes()
    rule = CampaignRule(campaign_id=1, action=RuleAction.BURY, item_numbers=buried_numbers)
    inline_items = replace(
        create_items(gateway.model.feature_space, 900, 3), score_offsets=np.array([1, 120, -90])
    )
    body = create_response(
        gateway.model,
        [_create_library(gateway.model.feature_space, random)],
        [create_overlay([1, 9, 30], score_offsets=np.array([5, 9, 7])), inline_items],
        block_count=2,
        rules=FeedRules(digest=b"1", campaigns=(rule,)),
        is_reranking_enabled=is_reranking_enabled,
    )
    return {"body": body.hex(), "unix_time": START_TIME, "calls": _list_calls(random)}


def _format_tiles(tiles):
    return [f"{tile.item_id}|{tile.price}|{tile.surface}" for tile in tiles]


def evaluate_surfaces(body, unix_time, calls):
    """An event names a tile by its index in the latest result, and is omitted if that has no such tile.

    `refresh_tiles` gives what remains of the latest result. `advance_clock` takes seconds.

    `take_counters` ends the count of tiles. For each uniform value that selects a source, it gives the
    payload before randomized response at each uniform value that selects a tile.
    """
    phone = VirtualPhone()
    phone.clock.unix_offset, phone.answer = unix_time, lambda *_: (200, bytes.fromhex(body))
    phone.open_feed()
    device, tiles, results = phone.device, [], []
    feeds = {"": device}
    for name, *arguments in calls:
        if name == "open_surface":
            feeds[arguments[0]] = device.open_surface(*arguments)
        elif name == "start_session":
            device._feed.end_session()
            device._feed.start_session()
        elif name == "install":
            phone.answer = lambda *_, body=arguments[0]: (200, bytes.fromhex(body))
            device.request_sync()
            phone.run_for(2)
        elif name == "advance_clock":
            phone.clock.now += arguments[0]
        elif name == "refresh_tiles":
            results.append(_format_tiles(filter(None, map(device.refresh_tile, tiles))))
        elif name == "record_view":
            device.record_view(arguments[0], **dict(*arguments[1:]))
        elif name == "take_counters":
            cache, counted = device.client.cache, device._feed.take_examples().tiles
            for source in [select_source(cache.state, unix_time, each) for each in arguments[0]]:
                subject = counted.create_subject(cache, source)
                outcomes = [counted.sample_outcome(source, each) for each in arguments[1]]
                results.append([encode_counter(outcome, subject).hex() for outcome in outcomes])
        elif name == "rank_items":
            items = device.rank_items(arguments[0], order_weight=arguments[1])
            results.append([each if isinstance(each, str) else each["item_id"] for each in items])
        elif name.startswith("get_"):
            target = feeds[arguments.pop(0)] if name == "get_next_tiles" else device
            tiles = getattr(target, name)(*arguments)
            results.append(_format_tiles(tiles))
        elif not isinstance(arguments[0], int):
            getattr(device, name)(*arguments)
        elif arguments[0] < len(tiles):
            getattr(device, name)(tiles[arguments[0]], *arguments[1:])
    return {"results": results}
