"""A personal slate: the shop's candidates for one shopper. The shop's backend passes it to the app as text.

The text is the frame of a PersonalSlate in URL-safe Base64, without padding. No request to a gateway
depends on it. See journal/personal-slates.md.

A device's cursor is a value that each logout and change of consent replaces, a point, and the `cursor` of the
slate that it holds. It accepts only a slate whose `request_cursor` is its current one.

The items count only while `library_id` and `dictionary_checksum` are those of the device's library, and their
vectors only while they have its tag. An item that the library or the slate has is shown from there. Any
other is withheld once the syncs cannot exclude that it was withdrawn after `catalog_revision`. An item's
server score is at least its popularity plus SCORE_UNIT times its byte of `scores`.

Apps up to 0.5.0 refuse a further field, so an item's OfferEnd is among the `price_schedules`: it is the
time of the first entry for its number plus END_NUMBER_OFFSET.
"""

import base64
from typing import Annotated

import msgspec

from splitrank.protocol.framing import Message, UInt32, UInt53, decode_frame, encode_frame
from splitrank.protocol.messages import PriceSchedule
from splitrank.protocol.price_schedules import UNKNOWN_PRICES, encode_schedule
from splitrank.protocol.rows import decode_rows
from splitrank.protocol.sync_body import add_schedules
from splitrank.protocol.tables import ItemTable

MAX_PERSONAL_ITEM_COUNT = 300
SCORE_UNIT = 2
END_NUMBER_OFFSET = 2**31


class PersonalSlate(Message, frozen=True, kw_only=True):
    request_cursor: str
    cursor: str  # Opaque.
    library_id: bytes
    dictionary_checksum: UInt32  # The CRC-32 of the display dictionary.
    feature_space: bytes  # The tag of the rows' vectors.
    catalog_revision: UInt53
    is_update: bool  # If so, the held slate keeps its `scores`, and the next two fields are appended.
    rows: bytes  # As in a response, for a third array of slots. One without display fields empties its slot.
    price_schedules: tuple[PriceSchedule, ...]  # The last one of an item applies.
    scores: Annotated[bytes, msgspec.Meta(max_length=MAX_PERSONAL_ITEM_COUNT)]  # By slot, descending.

    def decode_tables(self) -> list[ItemTable]:
        schedules = {each.item_number: each.schedule for each in self.price_schedules}
        ends = {
            number - END_NUMBER_OFFSET: int(schedule.partition(" ")[0] or 0) % 2**32
            for number, schedule in schedules.items()
            if number >= END_NUMBER_OFFSET
        }
        return [add_schedules(table, schedules, ends) for table in decode_rows(self.rows)]


def create_end_schedule(item_number: int, offer_end: int) -> PriceSchedule:
    return PriceSchedule(
        item_number + END_NUMBER_OFFSET, encode_schedule([(offer_end, UNKNOWN_PRICES)]) if offer_end else ""
    )


def format_personal_slate(slate: PersonalSlate) -> str:
    return base64.urlsafe_b64encode(encode_frame(slate)).rstrip(b"=").decode()


def parse_personal_slate(text: str) -> PersonalSlate:
    """Raise TypeError, ValueError or ProtocolError unless `text` is intact."""
    slate = decode_frame(base64.urlsafe_b64decode(text + "=="), PersonalSlate)
    slate.decode_tables()
    return slate
