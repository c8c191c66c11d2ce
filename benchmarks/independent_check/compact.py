"""The offers, rows and groups of a compact response, from splitrank.proto. It imports no product code."""

import io
import struct
from itertools import accumulate

from benchmarks.independent_check import wire


def _read_varint(stream):
    byte = stream.read(1)[0]
    return byte if byte < 128 else byte & 127 | _read_varint(stream) << 7


def _read_string(stream, length=0):
    return stream.read(length or _read_varint(stream))


def _decode_related_slots(content):
    return tuple(slot for (slot,) in struct.iter_unpack("<H", content))


def _read_short_vector(stream):
    levels = [(3, 6, 9, 12)[byte >> shift & 3] for byte in stream.read(6) for shift in (0, 2, 4, 6)]
    return bytes(low + 16 * high for low, high in zip(levels[::2], levels[1::2], strict=True))


def _read_item(stream, dictionary, is_available=True):
    number, [flags] = _read_varint(stream), stream.read(1)
    buckets = struct.unpack("<HBH", stream.read(5)) if flags & 16 else (0, 255, 0)
    priors, vector = tuple(stream.read(2)), stream.read(12) if flags & 32 else _read_short_vector(stream)
    if flags & 64:
        offer = _read_string(stream).decode()
    else:
        offer = "{}.{:02} {}".format(*divmod(_read_varint(stream), 100), stream.read(3).decode())
    price, currency, sale_price, start, end = (offer + " " * 4).split(" ")[:5]
    display = wire.decode_display(encoded_display := _read_string(stream), dictionary)
    return wire.Item(
        *(wire.resolve_buckets((number, *buckets), display), display, priors, vector, is_available),
        *(price, currency, sale_price, (int(start or 0), int(end or 0))),
        *(_decode_related_slots(stream.read(2 * (flags & 15))), encoded_display),
    )._asdict()


def _decode_rice_list(field):
    count, width = divmod(_read_varint(stream := io.BytesIO(field or b"\0")), 32)
    bits = "".join(format(byte, "08b") for byte in stream.read())
    runs = bits[count * width :].split("1")
    return [
        len(runs[index]) << width | int("0" + bits[index * width : (index + 1) * width], 2)
        for index in range(count)
    ]


def _decode_slot_list(field, first_block=0):
    totals = accumulate(_decode_rice_list(field))
    return [total + index for index, total in enumerate(totals, first_block * wire.BLOCK_SIZE)]


def _decode_offers(offers, dictionary):
    slots = range(offers.first_block * wire.BLOCK_SIZE, offers.restocked_end_block * wire.BLOCK_SIZE)
    yield wire.Table(b"", slots, [{"is_available": True}] * len(slots))
    for field, row in (
        (offers.unavailable_slots, {"is_available": False}),
        (offers.available_slots, {"is_available": True}),
        (offers.emptied_slots, {"is_emptied": True}),
    ):
        yield wire.Table(b"", slots := _decode_slot_list(field, offers.first_block), [row] * len(slots))
    rows, digit_count = [], offers.decimal_digits
    for units in _decode_rice_list(offers.prices):
        digits = str(units).zfill(digit_count + 1)
        price = f"{digits[:-digit_count]}.{digits[-digit_count:]}" if digit_count else digits
        rows.append({"price": price, "currency": offers.currency, "sale_price": ""})
    yield wire.Table(b"", _decode_slot_list(offers.priced_slots, offers.first_block), rows)
    if offers.table:
        yield wire.decode_table(offers.table, dictionary)


def _decode_rows(field, dictionary, tag):
    stream, rows_by_kind = io.BytesIO(field), {kind: {} for kind in range(1, 5)}
    while head := stream.read(3):
        length, kind, slot = head[0] >> 3, head[0] & 7, int.from_bytes(head[1:], "little")
        if kind < 2:
            row = _read_item(stream, dictionary, is_available=not kind)
        elif kind == 2:
            row = {"display_edit": (_read_varint(stream), _read_string(stream, length), dictionary)}
        else:
            row = (
                {"priors": tuple(stream.read(2))}
                if kind == 3
                else {"related_slots": _decode_related_slots(_read_string(stream, length))}
            )
        rows_by_kind[max(kind, 1)][slot] = row
    return [wire.Table(tag, list(rows), list(rows.values())) for rows in rows_by_kind.values()]


def decode_updates(response, dictionary, tag):
    tables = [table for offers in response.offers for table in _decode_offers(offers, dictionary)]
    return [table for table in tables + _decode_rows(response.rows, dictionary, tag) if table.rows]


def decode_groups(response, dictionary, tag):
    for group in response.groups:
        stream, rows = io.BytesIO(group.items), []
        while stream.tell() < len(group.items):
            rows.append(_read_item(stream, dictionary))
        yield wire.Table(tag, _decode_slot_list(group.slots), rows)
