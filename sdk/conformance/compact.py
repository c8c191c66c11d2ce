"""The `compact_syncs` vectors: compact responses that one device receives in order."""

from dataclasses import replace
from os.path import commonprefix

import msgspec
import numpy as np

from fixtures.mutations import generate_mutations
from fixtures.scripted_gateway import (
    DICTIONARY,
    ScriptedGateway,
    VirtualClock,
    create_display,
    create_items,
    create_overlay,
)
from splitrank.candidates.frames import deflate_vectors
from splitrank.catalog.display_encoder import encode_displays
from splitrank.device.cache import Cache, apply_sync_response
from splitrank.device.candidates import build_candidate_set
from splitrank.device.tiles import read_catalog_fields
from splitrank.protocol.compression import deflate
from splitrank.protocol.digests import compute_digest
from splitrank.protocol.framing import ProtocolError, read_single_frame
from splitrank.protocol.integers import encode_rice_list, encode_slot_list
from splitrank.protocol.messages import (
    OfferEnd,
    Offers,
    PackReference,
    PriceSchedule,
    SlateGroup,
    SyncResponse,
)
from splitrank.protocol.rows import encode_items, encode_rows
from splitrank.protocol.sync_body import decode_sync_body
from splitrank.protocol.tables import DERIVED_BUCKETS, NO_SLOT, PRIOR_DTYPE, SALE_PERIOD_DTYPE, encode_table
from splitrank.protocol.wire import encode_message

MODEL = ScriptedGateway(VirtualClock()).model


def list_slots(*slots):
    return encode_slot_list(np.array(slots))


def create_rows(first_number, slots, **columns):
    related_slots = np.array([[1, 2, 300, *[NO_SLOT] * 5]] * len(slots), np.uint16)
    items = create_items(MODEL.feature_space, first_number, len(slots))
    return replace(items, slots=np.array(slots), related_slots=related_slots, **columns)


def create_short_rows(first_number, slots):
    """Return items with derived buckets, narrow vectors and short offers."""
    items = create_rows(first_number, slots, currencies=["EUR"] * len(slots))
    items.attributes[["category", "department", "brand"]] = DERIVED_BUCKETS
    names = ("Home > Kitchen > Pots", "ACME & Co"), ("Toys", "")
    displays = [
        create_display(first_number + index)._replace(category=category, brand=brand)
        for index, (category, brand) in enumerate(names[: len(slots)])
    ]
    vectors = np.resize(np.array([0x36, 0x9C, 0xC3, 0x66, 0x39], np.uint8), items.vectors.shape)
    return replace(items, displays=encode_displays(displays, DICTIONARY), vectors=vectors)


def join_rows(*tables):
    return b"".join(row for table in tables for row in encode_rows(table))


def encode_response(updates=b"", **fields):
    cursor = {"kept_block_count": 2, "block_count": 2, "catalog_revision": 9, "continuation": b"\x01"}
    return encode_message(SyncResponse(model_version=1, **cursor | fields)) + updates


def create_restock(start, end):
    lists = {"unavailable_slots": list_slots(2), "priced_slots": list_slots(0)}
    return Offers(
        first_block=start, restocked_end_block=end, prices=encode_rice_list(np.array([end])), **lists
    )


def create_changes():
    """Return offers, rows and groups that use every part of their formats."""
    sale = {"sale_prices": ["0.5"], "sale_periods": np.array([(0, 2**32 - 1)], SALE_PERIOD_DTYPE)}
    offers = (
        Offers(table=read_single_frame(encode_table(create_overlay([0], **sale)))),
        Offers(table=read_single_frame(encode_table(create_overlay([3], **sale)))),
        Offers(
            unavailable_slots=list_slots(3, 4),
            available_slots=list_slots(3, 9),
            emptied_slots=list_slots(1, 300),
            priced_slots=list_slots(0, 1, 256),
            prices=encode_rice_list(np.array([5, 7, 2**31 - 1])),
            decimal_digits=2,
            currency="USD",
        ),
    )
    versions = create_display(2), create_display(2)._replace(image="https://images.test/new.jpg")
    displays = encode_displays(versions, DICTIONARY)
    kept_length = len(commonprefix(displays))  # noqa: RUF071
    rows = join_rows(
        create_overlay([7, 0, 9, 0], priors=np.array([(1, 1), (2, 2), (3, 3), (250, 4)], PRIOR_DTYPE)),
        create_rows(20, [7], **sale),
        create_short_rows(23, [8]),
        create_rows(21, [6, 600], availabilities=np.array([0, 1]), prices=None),
        create_overlay([2, 9], kept_lengths=[kept_length] * 2, displays=[displays[1][kept_length:]] * 2),
        create_overlay([3], related_slots=np.array([[7, *[NO_SLOT] * 7]], np.uint16)),
    )
    groups = (
        SlateGroup(slots=list_slots(0, 2, 9, 256), score_offsets=deflate([bytes([0, 255, 128, 126])])),
        SlateGroup(score=24, items=b"".join(encode_items(create_items(MODEL.feature_space, 30, 2)))),
    )
    return {"offers": offers, "rows": rows, "groups": groups}


def generate_mutated_changes(count):
    """Yield responses in which one of the inner formats is mutated."""
    changes = create_changes()
    for rows in generate_mutations(changes["rows"], count):
        yield encode_response(rows=rows)
    for list_name, index, name in (
        ("offers", 2, "prices"),
        ("offers", 2, "emptied_slots"),
        ("groups", 0, "slots"),
        ("groups", 0, "score_offsets"),
        ("groups", 1, "items"),
    ):
        message = changes[list_name][index]
        for value in generate_mutations(getattr(message, name), count // 4):
            yield encode_response(**{list_name: (msgspec.structs.replace(message, **{name: value}),)})


def create_schedule_steps(changes):
    """The states are described at time 0, so only the first two entries of `schedule` apply."""

    def encode_prices(schedules, **columns):
        table = create_overlay([0, 2], prices=["8", "9"], price_schedules=schedules, **columns)
        return encode_response(offers=(Offers(table=read_single_frame(encode_table(table))),))

    schedule = "0 1 EUR   ;0 7.50 GBP 6.25  9;5 3 EUR   ;"
    fields = tuple(PriceSchedule(item_number, schedule) for item_number in (0, 20, 30))
    ends = tuple(OfferEnd(item_number, 2**32 - 1) for item_number in (0, 20, 30))
    return [
        ("end in a table", encode_prices(None, offer_ends=np.array([2**32 - 1, 0]))),
        ("ends of rows and inline items", encode_response(**changes, offer_ends=ends)),
        ("schedule in a table", encode_prices([schedule, ""])),
        ("price without a schedule", encode_prices(None)),
        ("schedules of rows and inline items", encode_response(**changes, price_schedules=fields)),
        ("long schedule", encode_prices([7 * schedule, ""])),
        ("invalid schedule", encode_response(price_schedules=(PriceSchedule(0, "0 1;"),))),
    ]


def create_compact_syncs(mutation_count=40):
    half_weights = np.frombuffer(MODEL.weights, "<f4").astype("<f2")
    digest = compute_digest(half_weights.astype("<f4").tobytes())
    model = {"model": msgspec.structs.replace(MODEL, weights=b"", weights_digest=digest)}
    pack = deflate_vectors(encode_table(create_short_rows(10, [256, 300])))
    changes = create_changes()
    first_response = encode_response(
        deflate_vectors(encode_table(create_rows(0, [0, 1, 2, 3, 4]))),
        **model,
        half_weights=half_weights.tobytes(),
        display_dictionary=DICTIONARY,
        kept_block_count=0,
        block_count=1,
        update_count=1,
        packs=(PackReference("pack", compute_digest(pack), len(pack)),),
    )
    other_pack = encode_table(replace(create_rows(10, [256]), feature_space=b"other"))
    other_model = msgspec.structs.replace(MODEL, weights=b"", weights_digest=bytes(16))
    steps = [
        ("no weights", encode_response(**model, kept_block_count=0)),
        ("first block", first_response),
        ("pack that was not downloaded", encode_response(kept_block_count=1, applied_pack_count=1)),
        ("pack with another tag", encode_response(kept_block_count=1, applied_pack_count=1), other_pack),
        (
            "hidden pack",
            encode_response(kept_block_count=1, applied_pack_count=1, hidden_block_count=1),
            pack,
        ),
        ("offers", encode_response(offers=changes["offers"], detail_lag=9)),
        ("offers, rows and groups", encode_response(**changes)),
        ("wrong weights", encode_response(**model, half_weights=bytes(half_weights.nbytes))),
        ("installed weights", encode_response(**model)),
        ("other digest than the installed weights", encode_response(model=other_model)),
        ("lag before revision 0", encode_response(detail_lag=10)),
        ("more hidden blocks than blocks", encode_response(hidden_block_count=3)),
        ("pack name with a path", encode_response(packs=(PackReference("../x", digest, 1),))),
        ("unavailable items", encode_response(offers=(Offers(unavailable_slots=list_slots(0, 256)),))),
        *(
            (f"restocked blocks {start} to {end}", encode_response(offers=(create_restock(start, end),)))
            for start, end in ((1, 0), (0, 256), (255, 0), (1, 255), (0, 1))
        ),
        *create_schedule_steps(changes),
        *(("mutated", body) for body in generate_mutated_changes(mutation_count) if len(body) < 1000),
    ]
    return [
        {"name": name, "body": body.hex(), "packs": [each.hex() for each in packs]}
        for name, body, *packs in steps
    ]


def describe_item(candidates, row):
    """Return `item_id|image|price|currency|popularity|buckets|last two bytes of the vector|related slots`."""
    tile, (library, slot) = read_catalog_fields(candidates, row, 0), candidates.locate_row(row)
    related_slots = " ".join(str(each) for each in library.columns["related_slots"][slot] if each != NO_SLOT)
    numbers = [library.columns[name][slot] for name in ("popularity", "category", "department", "brand")]
    numbers += library.columns["vector"][slot][-2:].tolist()
    texts = (tile[name] for name in ("item_id", "image", "price", "currency"))
    return "|".join(map(str, (*texts, *numbers, related_slots)))


def evaluate_compact_syncs(responses):
    """A refused response has the state None."""
    cache, states = Cache(), []
    for response in responses:
        try:
            body = decode_sync_body(
                bytes.fromhex(response["body"]), list(map(bytes.fromhex, response["packs"]))
            )
            cache = apply_sync_response(cache, body, 0)
        except ProtocolError:
            states.append(None)
            continue
        candidates = build_candidate_set(cache, 0)
        rows = dict.fromkeys([*candidates.pool.slate_rows, *np.flatnonzero(candidates.pool.is_listed)])
        states.append([describe_item(candidates, int(row)) for row in rows])
    return {"states": states}
