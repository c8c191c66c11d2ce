"""A personal slate: the shop's candidates for one shopper. The shop's backend passes it to the app as text.

The text is the frame of a PersonalSlate in URL-safe Base64, without padding. No request to a gateway
depends on it. See journal/personal-slates.md.

A device's cursor is a value that each logout and change of consent replaces, a point, and the `cursor` of the
slate that it holds. It accepts only a slate whose `request_cursor` is its current one.

The items count only while `library_id` and `dictionary_checksum` are those of the device's library, and their
vectors only while they have its tag. An item that the library or the slate has is shown from there. Any
other is withheld once the syncs cannot exclude that it was withdrawn after `catalog_revision`. An item's
server score is at least its popularity plus SCORE_UNIT times its byte of `scores`.
"""

import base64
from typing import Annotated

import msgspec

from splitrank.protocol.framing import Message, UInt32, UInt53, decode_frame, encode_frame
from splitrank.protocol.sync_body import decode_promoted_updates

MAX_PERSONAL_ITEM_COUNT = 300
SCORE_UNIT = 2


class PersonalSlate(Message, frozen=True, kw_only=True):
    request_cursor: str
    cursor: str  # Opaque.
    library_id: bytes
    dictionary_checksum: UInt32  # The CRC-32 of the display dictionary.
    catalog_revision: UInt53
    is_update: bool  # If so, `scores` and `tables` are appended to those of the held slate.
    scores: Annotated[bytes, msgspec.Meta(max_length=MAX_PERSONAL_ITEM_COUNT)]  # By slot, descending.
    tables: bytes  # Like `promoted_updates`, for a third array of slots.


def format_personal_slate(slate: PersonalSlate) -> str:
    return base64.urlsafe_b64encode(encode_frame(slate)).rstrip(b"=").decode()


def parse_personal_slate(text: str) -> PersonalSlate:
    """Raise TypeError, ValueError or ProtocolError unless `text` is intact."""
    slate = decode_frame(base64.urlsafe_b64decode(text + "=="), PersonalSlate)
    decode_promoted_updates(slate.tables)
    return slate
