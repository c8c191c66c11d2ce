"""The `personal_slates` vectors: responses, personal slates and an app's calls, in order.

`install` takes a response, and `set_slate` the text of a slate. Both report the status. `get_next_tiles`
takes a count, and `record_dwell` an index into the latest tiles.
"""

import zlib
from dataclasses import replace

import numpy as np

from fixtures.scripted_gateway import DICTIONARY, START_TIME, VirtualPhone, create_items, create_overlay
from splitrank.model.weights import create_starting_weights, encode_weights
from splitrank.protocol.messages import PriceSchedule
from splitrank.protocol.personal_slates import PersonalSlate, create_end_schedule, format_personal_slate
from splitrank.protocol.rows import encode_rows

_FIRST_NUMBER, _ITEM_COUNT = 230, 300  # The library has the first 26, and an inline group three more.


def _encode_items(feature_space, first_number, count, first_slot=0, **columns):
    table = create_items(feature_space, first_number, count)
    return b"".join(
        encode_rows(replace(table, slots=first_slot + np.arange(count), related_slots=None, **columns))
    )


def create_personal_slate_case(create_response):
    gateway = VirtualPhone().gateway
    gateway.publish(weights=encode_weights(create_starting_weights()))
    space = gateway.model.feature_space

    def install(revision, withdrawn_numbers=(), **fields):
        tag = gateway.model.feature_space
        library = replace(create_items(tag, 0, 256), slots=np.arange(256))
        defaults = {
            "library_id": b"library",
            "block_count": 1,
            "catalog_revision": revision,
            "withdrawn_item_numbers": np.array(withdrawn_numbers, "<u4").tobytes(),
        }
        updates = [library, create_overlay([231], availabilities=np.zeros(1))]
        return [
            "install",
            create_response(gateway.model, updates, [create_items(tag, 260, 3)], **defaults | fields).hex(),
        ]

    def set_slate(request_cursor, cursor, revision, rows, **fields):
        defaults = {
            "library_id": b"library",
            "dictionary_checksum": zlib.crc32(DICTIONARY),
            "feature_space": space,
            "is_update": False,
            "price_schedules": (
                PriceSchedule(235, "9 3.33 EUR   ;"),
                PriceSchedule(277, "9 4.44 EUR   ;"),
                PriceSchedule(281, "9 5.55 EUR   ;"),
                *(create_end_schedule(item_number, START_TIME - 10) for item_number in range(264, 276)),
            ),
            "scores": bytes(255 - index // 2 for index in range(_ITEM_COUNT)),
        }
        slate = PersonalSlate(
            request_cursor=request_cursor,
            cursor=cursor,
            catalog_revision=revision,
            rows=rows,
            **defaults | fields,
        )
        return ["set_slate", format_personal_slate(slate)]

    items, tiles = _encode_items(space, _FIRST_NUMBER, _ITEM_COUNT), ["get_next_tiles", 6]
    changes = _encode_items(space, _FIRST_NUMBER + 26, 94, 26, prices=["7.77"] * 94)
    changes += _encode_items(space, _FIRST_NUMBER + 120, 2, 120, displays=[b""] * 2)
    calls = [set_slate("0.", "a", 5, items), install(4), tiles]
    for index in range(3):
        calls += [["record_dwell", 2 * index], tiles]
    calls += [install(5, range(270, 290)), install(6, range(290, 350)), tiles]
    calls += [set_slate("0.", "late", 7, b""), set_slate("1.a", "earlier shopper", 7, b"")]
    calls += [
        set_slate(
            "0.a", "b", 7, changes, is_update=True, scores=b"", price_schedules=(PriceSchedule(277, ""),)
        ),
        tiles,
    ]
    calls += [["set_slate", calls[0][1][:-9]], set_slate("0.b", "long", 7, items, scores=bytes(301))]
    calls += [
        set_slate("0.b", "schedule", 7, b"", price_schedules=(PriceSchedule(1, "x"),)),
        set_slate("0.b", "corrupt", 7, items[:-1]),
    ]
    calls += [
        install(9, withdrawal_start_revision=8),
        tiles,
        set_slate("0.b", "c", 9, b"", is_update=True),
        tiles,
    ]
    gateway.publish(weights=gateway.model.weights, feature_space=b"B" * 16)
    calls += [install(9), tiles, ["record_dwell", 1], tiles]
    calls += [install(9, library_id=b"other region"), tiles]
    calls += [set_slate("0.c", "d", 9, items, library_id=b"other region", dictionary_checksum=1)]
    few_items = _encode_items(space, 900, 5)
    calls += [set_slate("0.d", "e", 9, few_items, library_id=b"other region", scores=b"\x09\x08\x07\x06")]
    calls += [install(9, library_id=b"other region", is_reranking_enabled=False), ["get_next_tiles", 400]]
    return {"calls": [*calls, set_slate("0.e", "f", 9, b"", library_id=b"other region", scores=b"")]}


def evaluate_personal_slates(calls):
    phone = VirtualPhone()
    device, tiles, results = phone.device, [], []
    device._cursor_nonce = 0
    for name, argument in calls:
        if name == "record_dwell":
            device.record_dwell(tiles[argument], 9000)
        elif name == "get_next_tiles":
            tiles = device.get_next_tiles(argument)
            results.append(
                [f"{tile.item_id}|{tile.price}|{int(tile.item['vector'].any())}" for tile in tiles]
            )
        else:
            outcome = "accepted"
            if name == "install":
                phone.answer = lambda *_, body=argument: (200, bytes.fromhex(body))
                device.request_sync()
                phone.run_for(2)
            else:
                try:
                    outcome = "accepted" if device.set_personal_slate(argument) else "ignored"
                except ValueError:
                    outcome = "invalid"
            results.append([outcome, *device.get_personal_slate_status()])
    return {"results": results}
