"""The numbers of the messages' fields for kernels, and encodings of single fields of a SyncResponse."""

from collections.abc import Iterable
from enum import IntEnum
from itertools import accumulate
from typing import Any

import numpy as np
from numpy.typing import NDArray

from splitrank.compilation.buffers import LENGTH_DELIMITED
from splitrank.protocol.integers import encode_varint
from splitrank.protocol.messages import OfferEnd, PriceSchedule, SkuCodes, SyncResponse
from splitrank.protocol.wire import MESSAGE_CLASSES, encode_fields


def _enumerate_fields(enum_name: str, message_name: str) -> Any:
    numbers = {each.name.upper(): each.number for each in MESSAGE_CLASSES[message_name].DESCRIPTOR.fields}
    return IntEnum(enum_name, numbers, module=__name__)


RequestField = _enumerate_fields("RequestField", "SyncRequest")
ResponseField = _enumerate_fields("ResponseField", "SyncResponse")
OffersField = _enumerate_fields("OffersField", "Offers")
OutcomeField = _enumerate_fields("OutcomeField", "Outcome")


def encode_price_schedule(item_number: int, schedule: str) -> bytes:
    """Return the field that accompanies a row or an inline item."""
    if not schedule:
        return b""
    return encode_fields(SyncResponse, price_schedules=(PriceSchedule(item_number, schedule),))


def encode_offer_end(item_number: int, time: int) -> bytes:
    """Return the field that accompanies a row or an inline item."""
    return encode_fields(SyncResponse, offer_ends=(OfferEnd(item_number, time),)) if time else b""


def encode_sku_codes(slot: int, digits: bytes) -> bytes:
    """Return the field that accompanies a row."""
    return encode_fields(SyncResponse, sku_codes=(SkuCodes(slot, digits),)) if digits else b""


def encode_value(field_name: str, value: int | bytes | str) -> bytes:
    return encode_fields(SyncResponse, **{field_name: value})


def list_offsets(parts: Iterable[bytes]) -> NDArray[np.int64]:
    """Return the offset of each of `parts` in their concatenation, and then its length."""
    return np.fromiter(accumulate(map(len, parts), initial=0), np.int64)


def encode_bytes_field(field_number: int, content: bytes) -> bytes:
    return encode_varint(field_number << 3 | LENGTH_DELIMITED) + encode_varint(len(content)) + content
