"""The offers, rows and groups of a compact response, from splitrank.proto. It imports no product code."""

import io
import struct
from itertools import accumulate

from benchmarks.independent_check import wire


def _read_varint(stream):
    byte = stream.read(1)[0]
    return byte if byte < 128 else byte & 127 | _read_varint(stream) << 7


def _read_string(stream):
    return stream.read(_read_varint(stream))


def _read_related_slots(stream):
    return tuple(slot for (slot,) in struct.iter_unpack("<H", _read_string(stream)))


def _read_item(stream, dictionary, is_available=True):
    number = _read_varint(stream)
    *buckets, priors, vector = struct.unpack("<HBH2s12s", stream.read(19))
    price, currency, sale_price, start, end = (_read_string(stream).decode() + " " * 4).split(" ")[:5]
    display = _read_string(stream)
    return wire.Item(
        *((number, *buckets), wire.decode_display(display, dictionary), tuple(priors), vector, is_available),
        *(
            price,
            currency,
            sale_price,
            (int(start or 0), int(end or 0)),
            _read_related_slots(stream),
            display,
        ),
    )._asdict()


def _decode_rice_list(field):
    count, width = divmod(_read_varint(stream := io.BytesIO(field or b"\0")), 32)
    bits = "".join(format(byte, "08b") for byte in stream.read())
    runs = bits[count * width :].split("1")
    return [
        len(runs[index]) << width | int("0" + bits[index * width : (index + 1) * width], 2)
        for index in range(count)
    ]


def _decode_slot_list(field):
    return [total + index for index, total in enumerate(accumulate(_decode_rice_list(field)))]


def _decode_offers(offers, dictionary):
    for field, row in (
        (offers.unavailable_slots, {"is_available": False}),
        (offers.available_slots, {"is_available": True}),
        (offers.emptied_slots, {"is_emptied": True}),
    ):
        yield wire.Table(b"", slots := _decode_slot_list(field), None, [row] * len(slots))
    rows, digit_count = [], offers.decimal_digits
    for units in _decode_rice_list(offers.prices):
        digits = str(units).zfill(digit_count + 1)
        price = f"{digits[:-digit_count]}.{digits[-digit_count:]}" if digit_count else digits
        rows.append({"price": price, "currency": offers.currency, "sale_price": ""})
    yield wire.Table(b"", _decode_slot_list(offers.priced_slots), None, rows)
    if offers.table:
        yield wire.decode_table(offers.table, dictionary)


def _decode_rows(field, dictionary, tag):
    stream, rows_by_kind = io.BytesIO(field), {kind: {} for kind in range(1, 5)}
    while head := stream.read(3):
        kind, slot = struct.unpack("<BH", head)
        if kind < 2:
            row = _read_item(stream, dictionary, is_available=not kind)
        elif kind == 2:
            row = {"display_edit": (_read_varint(stream), _read_string(stream), dictionary)}
        else:
            row = (
                {"priors": tuple(stream.read(2))}
                if kind == 3
                else {"related_slots": _read_related_slots(stream)}
            )
        rows_by_kind[max(kind, 1)][slot] = row
    return [wire.Table(tag, list(rows), None, list(rows.values())) for rows in rows_by_kind.values()]


def decode_updates(response, dictionary, tag):
    tables = [table for offers in response.offers for table in _decode_offers(offers, dictionary)]
    return [table for table in tables + _decode_rows(response.rows, dictionary, tag) if table.rows]


def decode_groups(response, dictionary, tag):
    for group in response.groups:
        stream, rows = io.BytesIO(group.items), []
        while stream.tell() < len(group.items):
            rows.append(_read_item(stream, dictionary))
        yield wire.Table(tag, _decode_slot_list(group.slots), None, rows)
