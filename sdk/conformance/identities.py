"""The `identities` vectors: colliding codes, old rows, and tiles outside the library.

surfaces.py evaluates their calls, and tests/device/test_product_identity.py states what each must give.
"""

from dataclasses import replace
from typing import NamedTuple

import numpy as np

from fixtures.scripted_gateway import DICTIONARY, START_TIME, VirtualPhone, create_items
from splitrank.catalog.display_encoder import encode_displays
from splitrank.protocol.displays import DisplayFields
from splitrank.protocol.items import compute_bucket
from splitrank.protocol.rules import CampaignRule, CounterRules, FeedRules, RuleAction
from splitrank.protocol.tables import MAX_RELATED_COUNT, NO_SLOT

SOAP, SHIRTS = "Kitchen > Soap", "Outdoor > Shirts"  # They have one 16-bit bucket.
NAME, OTHER_NAME = "plumless", "buckeroo"  # They have one CRC-32, also after equal prefixes.
DEEP_CATEGORY = " > ".join("abcdefghi")


class Row(NamedTuple):
    item_id: str
    sku_list: str = ""
    category: str = "Mugs"
    brand: str = ""
    attributes: tuple[tuple[str, str], ...] = ()
    is_available: bool = True
    related_slots: tuple[int, ...] = ()
    offer_end: int = 0


class Scenario(NamedTuple):
    """The number of an item is its slot, and its popularity falls with it."""

    rows: list[Row]
    calls: list[list]
    fields: dict | None = None  # Of the response.


def _create_rows(prefix, count, **fields):
    return [Row(f"{prefix}-{index}", **fields) for index in range(count)]


def _describe_lamp(number, **fields):
    return {"item_id": f"lamp-{number}", "item_number": number, "regular_price": "50", **fields}


def _create_burial(item_number, **period):
    numbers = np.array([item_number], "<u4").tobytes()
    return CampaignRule(campaign_id=item_number, action=RuleAction.BURY, item_numbers=numbers, **period)


def _list_surface_calls(item_filter, count=10):
    return [["open_surface", "page", item_filter], ["get_next_tiles", "page", count]]


def _rank_in_order(*names):
    return ["rank_items", list(names), 100]


_LIST_FEED = ["get_next_tiles", "", 100]
_SALE = f"{START_TIME + 100} 50 EUR 25 {START_TIME + 100} {START_TIME + 200};"

SCENARIOS = {
    "similar category": Scenario(
        _create_rows("shirt", 300, category=SHIRTS) + [Row(name, category=SOAP) for name in ("x", "y", "z")],
        [["get_similar_tiles", "x", 10], ["get_similar_tiles", {"item_id": "absent", "category": SOAP}, 10]],
    ),
    "similar brand": Scenario(
        _create_rows("shirt", 9, category="", brand=SHIRTS)
        + _create_rows("soap", 3, category="", brand=SOAP),
        [["get_similar_tiles", {"item_id": "absent", "brand": SOAP}, 10]],
    ),
    "similar after a view": Scenario(
        _create_rows("mug", 3) + _create_rows("soap", 3, category=SOAP),
        [
            ["record_view", "b2c-mug", {"category": "Mugs"}],
            ["get_similar_tiles", {"item_id": "b2c-soap", "category": SOAP}, 10],
        ],
    ),
    "complementary": Scenario(
        [
            Row("shirt", category=SHIRTS),
            Row("x", category=SOAP, related_slots=(0, 2, 3)),
            Row("y", category=SOAP),
            Row("mug"),
        ],
        [["get_complementary_tiles", [each], 10] for each in ("x", {"item_id": "absent", "category": SOAP})],
    ),
    "reservation": Scenario(
        _create_rows("shirt", 60, category=SHIRTS) + _create_rows("soap", 4, category=SOAP),
        [["record_view", "absent", {"category": SOAP}], ["get_next_tiles", "", 12], _LIST_FEED],
    ),
    "terms": Scenario(
        [
            *_create_rows("black", 50, brand=OTHER_NAME, attributes=(("color", "black"),)),
            Row("x", brand="Derakamar"),
            Row("y", brand=NAME),
            Row("z", category=DEEP_CATEGORY),
        ],
        _list_surface_calls({"brand": "Derakamar"})  # It has the 24-bit code of `color: black`.
        + _list_surface_calls({"brand": NAME})
        + _list_surface_calls({"category": DEEP_CATEGORY[:-4]}),
    ),
    "identifiers": Scenario(
        [Row(NAME), Row(OTHER_NAME, category=SOAP), Row("soap", category=SOAP)],
        [
            *_list_surface_calls({}),
            _LIST_FEED,
            ["get_similar_tiles", OTHER_NAME, 10],
            ["hide_item", NAME],
            _rank_in_order(NAME, OTHER_NAME),
            *_list_surface_calls({}),
        ],
    ),
    "unknown name": Scenario(
        [Row(f"id-{NAME}"), Row("x", f"-{NAME}")],
        [["hide_item", f"id-{OTHER_NAME}"], ["record_order", OTHER_NAME], _LIST_FEED],
    ),
    "colliding SKUs": Scenario(
        [Row("x", f"-{NAME}"), Row("y", f"-{OTHER_NAME}")], [["record_order", OTHER_NAME], _LIST_FEED]
    ),
    "shared identifier code": Scenario(
        [
            Row(f"b2c-{first}{second}", category=first)
            for first in "abcdefghijklmnopqrstuvwxyz"
            for second in "abc"
        ],
        [["get_similar_tiles", "b2c-za", 10], ["set_related_items", ["b2c-yc"]], ["get_next_tiles", "", 1]],
    ),
    "old rows": Scenario(
        [
            Row("x", "0-M", is_available=False),
            Row("old", "-y-M", is_available=False),
            Row("z-M", is_available=False),
            Row("x", "0-M"),
            Row("y", "0-M"),
            Row("z", "0-M"),
            Row("mug"),
        ],
        [
            _LIST_FEED,
            ["refresh_tiles"],
            *(["record_order", name] for name in ("x-M", "y-M", "z-M")),
            ["refresh_tiles"],
        ],
    ),
    "old row of a related item": Scenario(
        [Row("lamp-900", is_available=False), Row("old", "-lamp-901-M", is_available=False), Row("mug")],
        [
            ["record_order", "lamp-901-M"],
            ["set_related_items", [_describe_lamp(900), _describe_lamp(901, sku_list="0-M")]],
            _LIST_FEED,
            ["refresh_tiles"],
        ],
    ),
    "identifier of a sold-out item": Scenario(
        [Row("hat", "-11"), Row("11", category=SOAP, is_available=False), Row("soap", category=SOAP)],
        [
            ["get_similar_tiles", "11", 10],
            ["hide_item", "11"],
            _LIST_FEED,
            ["unhide_item", "hat"],
            _rank_in_order("11", "hat"),
        ],
    ),
    "marks of a sold-out item": Scenario(
        [Row("7.0", "-y-M", is_available=False), Row("mug")],
        [["hide_item", "7.0"], _rank_in_order("y-M", "mug")],
    ),
    "marks": Scenario(
        [Row("mug"), Row("x\ufeffy"), Row("7")],
        [
            *(["hide_item", name] for name in ("'10003", "10006.0", "8.0", "7.0", "x\ufeffy")),
            [
                "set_related_items",
                [_describe_lamp(900 + each, sku_list=f"-1000{each}") for each in (3, 6)]
                + [_describe_lamp(908, item_id="8.0")],
            ],
            _LIST_FEED,
        ],
    ),
    "hidden outside the library": Scenario(
        [Row("mug")],
        [
            ["set_related_items", [_describe_lamp(900, sku_list="0-M 1S")]],
            ["get_next_tiles", "", 1],
            ["hide_item", "lamp-900-S"],
            _rank_in_order("lamp-900-M", "lamp-900", "mug"),
            ["unhide_item", "lamp-900-M"],
            ["refresh_tiles"],
        ],
    ),
    "cart outside the library": Scenario(
        [Row("mug")],
        [
            ["set_related_items", [_describe_lamp(900, sku_list="0-M")]],
            ["get_next_tiles", "", 1],
            ["record_tap", 0],
            ["record_cart_addition", "lamp-900-M"],
            ["take_counters", [0], [0]],
        ],
        {"rules": FeedRules(digest=b"1", counters=CounterRules(fraction=1))},
    ),
    "sale outside the library": Scenario(
        [Row("mug")],
        [
            ["set_related_items", [_describe_lamp(900 + each, price_schedule=_SALE) for each in range(3)]],
            *[["get_next_tiles", "", 1], ["refresh_tiles"], ["advance_clock", 110], ["refresh_tiles"]] * 2,
            ["get_next_tiles", "", 1],
        ],
    ),
    "expirations": Scenario(
        [
            Row("x", offer_end=START_TIME + 100),
            Row("y", offer_end=START_TIME + 200),
            Row("z", offer_end=START_TIME - 1000),  # The response shows that this date has been moved.
        ],
        [
            ["set_related_items", [_describe_lamp(900, offer_end=START_TIME + 100)]],
            _LIST_FEED,
            ["advance_clock", 110],
            ["refresh_tiles"],
            *_list_surface_calls({}),
            ["start_session"],
            [
                "set_related_items",
                [
                    _describe_lamp(901, offer_end=START_TIME + 100),
                    _describe_lamp(902, popularity=9, offer_end=START_TIME + 200),
                ],
            ],
            ["advance_clock", 110],
            _LIST_FEED,
        ],
    ),
    "campaign periods": Scenario(
        [Row("mug")],
        [
            ["set_related_items", [_describe_lamp(900 + each, popularity=200) for each in range(8)]],
            ["get_next_tiles", "", 4],
            ["advance_clock", 110],
            _LIST_FEED,
        ],
        {
            "rules": FeedRules(
                digest=b"1",
                campaigns=(
                    _create_burial(900, start_time=START_TIME + 1000),
                    _create_burial(901, end_time=START_TIME - 1000),
                    _create_burial(902),
                    _create_burial(907, start_time=START_TIME + 100),
                ),
            )
        },
    ),
}


def _create_body(create_response, rows, **fields):
    model, count = VirtualPhone().gateway.model, len(rows)
    table = create_items(model.feature_space, 0, count)
    table.attributes["category"] = [compute_bucket(row.category) for row in rows]
    table.attributes["brand"] = [compute_bucket(row.brand) for row in rows]
    table.priors["popularity"] = 250 - np.arange(count) // 2
    displays = [
        DisplayFields(row.item_id, "", row.category, row.brand, "", "", row.attributes, row.sku_list)
        for row in rows
    ]
    related_slots = [(*row.related_slots, *[NO_SLOT] * MAX_RELATED_COUNT)[:MAX_RELATED_COUNT] for row in rows]
    table = replace(
        table,
        slots=np.arange(count),
        displays=encode_displays(displays, DICTIONARY),
        prices=["20"] * count,
        availabilities=np.array([row.is_available for row in rows], np.uint8),
        related_slots=np.array(related_slots, np.uint16),
        offer_ends=np.array([row.offer_end for row in rows], np.uint32),
    )
    return create_response(model, [table], block_count=2, **fields).hex()


def create_identity_cases(create_response):
    """Return the input of each scenario, by its name."""
    cases = {
        name: {"body": _create_body(create_response, rows, **fields or {}), "calls": calls}
        for name, (rows, calls, fields) in SCENARIOS.items()
    }
    restock = _create_body(create_response, [Row("x", "0-S"), Row("y")], catalog_revision=9)
    cases["order of a sold-out variant"] = {
        "body": _create_body(create_response, [Row("x", "0-M", is_available=False), Row("y")]),
        "calls": [["record_order", "x-M"], ["install", restock], _LIST_FEED],
    }
    rows, ordered_numbers = [Row("x"), Row("y")], np.array([0, 900], "<u4").tobytes()
    cases["orders in the token"] = {
        "body": _create_body(create_response, rows),
        "calls": [
            ["set_related_items", [_describe_lamp(900)]],
            _LIST_FEED,
            ["install", _create_body(create_response, rows, ordered_item_numbers=ordered_numbers)],
            ["refresh_tiles"],
        ],
    }
    return {name: case | {"unix_time": START_TIME} for name, case in cases.items()}
