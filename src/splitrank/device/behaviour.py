"""The one stored record that depends on behaviour.

A server can measure a device's free storage, by sending responses of different sizes. So this record has a
fixed size, does not compress, and is never committed together with another. See journal/hostile-server.md.
"""

import hashlib
import logging
import os
from collections.abc import Mapping
from typing import NamedTuple

import numpy as np

from splitrank.device.records import RecordStore, read_record
from splitrank.device.uploads import UPLOADS_KEY, UploadQueue
from splitrank.model.history import History, decode_history, encode_history
from splitrank.protocol.framing import Message, ProtocolError, UInt32, decode_frame, encode_frame, read_frame

BEHAVIOUR_KEY = "history"
BEHAVIOUR_RECORD_SIZE = 16384
DISPLAY_BITMAP_SIZE = 8192

_NONCE_SIZE = 16
_MAX_TAG_SIZE = 64

_logger = logging.getLogger(__name__)


class ExcludedItem(NamedTuple):
    key: bytes  # From `compute_item_key`.
    item_number: UInt32  # NO_ITEM_NUMBER if the device did not hold the item.


class ImpressionCount(NamedTuple):
    campaign_id: UInt32
    day: int  # Since 1970, in UTC.
    tile_count: int


class Behaviour(NamedTuple):
    history: History = History()
    feature_space: bytes = b""  # The tag of the history's vectors.
    display_bitmap: bytes = bytes(DISPLAY_BITMAP_SIZE)  # The latest session's item numbers, modulo its bits.
    hidden_items: tuple[ExcludedItem, ...] = ()  # Oldest first.
    ordered_items: tuple[ExcludedItem, ...] = ()
    impressions: tuple[ImpressionCount, ...] = ()  # For the campaigns' daily caps.


class _BehaviourRecord(Message, frozen=True):
    feature_space: bytes
    history: bytes
    device_id: bytes | None = None  # Storage format 1 has it in the upload queue only.
    display_bitmap: bytes = bytes(DISPLAY_BITMAP_SIZE)
    hidden_items: tuple[ExcludedItem, ...] = ()
    ordered_items: tuple[ExcludedItem, ...] = ()
    impressions: tuple[ImpressionCount, ...] = ()


def _apply_mask(nonce: bytes, content: bytes) -> bytes:
    """Make `content` incompressible. It is its own inverse, and it is not encryption."""
    mask = hashlib.shake_128(nonce).digest(len(content))
    return (np.frombuffer(content, np.uint8) ^ np.frombuffer(mask, np.uint8)).tobytes()


def _decode_behaviour(records: Mapping[str, bytes], device_id: bytes) -> Behaviour | None:
    stored = records[BEHAVIOUR_KEY]
    if len(stored) == BEHAVIOUR_RECORD_SIZE:
        padded = _apply_mask(stored[:_NONCE_SIZE], stored[_NONCE_SIZE:])
        record = decode_frame(padded[: read_frame(padded)[1]], _BehaviourRecord)
        stored_device_id = record.device_id
    else:
        record = decode_frame(stored, _BehaviourRecord)
        queue = read_record(records, UPLOADS_KEY, UploadQueue)
        stored_device_id = queue.device_id if queue else None
    history = decode_history(record.history)
    if not (history.interests["strength"] <= 1).all():  # A greater one would make scores infinite.
        raise ProtocolError("an event's strength exceeds 1")
    if stored_device_id != device_id:
        return None
    return Behaviour(
        history,
        record.feature_space,
        record.display_bitmap,
        record.hidden_items,
        record.ordered_items,
        record.impressions,
    )


def load_behaviour(store: RecordStore, records: Mapping[str, bytes], device_id: bytes) -> Behaviour:
    """Return the stored behaviour of `device_id`, and replace any other content by a preallocated record."""
    try:
        behaviour = _decode_behaviour(records, device_id) if BEHAVIOUR_KEY in records else None
    except ProtocolError as error:
        _logger.warning("ignoring the stored history: %s", error)
        behaviour = None
    if behaviour is None or len(records[BEHAVIOUR_KEY]) != BEHAVIOUR_RECORD_SIZE:
        behaviour = behaviour or Behaviour()
        save_behaviour(store, behaviour, device_id, must_replace=True)
    return behaviour


def save_behaviour(store: RecordStore, behaviour: Behaviour, device_id: bytes, *, must_replace: bool) -> None:
    """Call it at times that do not depend on behaviour. With `must_replace`, a failure deletes the record."""
    feature_space = behaviour.feature_space if len(behaviour.feature_space) <= _MAX_TAG_SIZE else b""
    frame = encode_frame(
        _BehaviourRecord(feature_space, encode_history(behaviour.history), device_id, *behaviour[2:])
    )
    nonce = os.urandom(_NONCE_SIZE)
    padding = bytes(BEHAVIOUR_RECORD_SIZE - _NONCE_SIZE - len(frame))
    if not store.try_commit(BEHAVIOUR_KEY, nonce + _apply_mask(nonce, frame + padding)) and must_replace:
        store.try_commit(BEHAVIOUR_KEY, None)
