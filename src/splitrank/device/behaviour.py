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
from splitrank.device.storage import StorageError
from splitrank.device.uploads import UPLOADS_KEY, UploadQueue
from splitrank.model.history import History, decode_history, encode_history
from splitrank.protocol.framing import Message, ProtocolError, decode_frame, encode_frame, split_frame

BEHAVIOUR_KEY = "history"
BEHAVIOUR_RECORD_SIZE = 4096

_NONCE_SIZE = 16
_MAX_TAG_SIZE = 64

_logger = logging.getLogger(__name__)


class Behaviour(NamedTuple):
    history: History = History()
    feature_space: bytes = b""  # The tag of the history's vectors.


class _BehaviourRecord(Message, frozen=True):
    feature_space: bytes
    history: bytes
    device_id: bytes | None = None  # Storage format 1 has it in the upload queue only.


def _apply_mask(nonce: bytes, content: bytes) -> bytes:
    """Make `content` incompressible. It is its own inverse, and it is not encryption."""
    mask = hashlib.shake_128(nonce).digest(len(content))
    return (np.frombuffer(content, np.uint8) ^ np.frombuffer(mask, np.uint8)).tobytes()


def _decode_behaviour(records: Mapping[str, bytes], device_id: bytes) -> Behaviour | None:
    stored = records[BEHAVIOUR_KEY]
    if len(stored) == BEHAVIOUR_RECORD_SIZE:
        record, _ = split_frame(_apply_mask(stored[:_NONCE_SIZE], stored[_NONCE_SIZE:]), _BehaviourRecord)
        stored_device_id = record.device_id
    else:
        record = decode_frame(stored, _BehaviourRecord)
        queue = read_record(records, UPLOADS_KEY, UploadQueue)
        stored_device_id = queue.device_id if queue else None
    history = decode_history(record.history)
    if not (history.interests["strength"] <= 1).all():  # A greater one would make scores infinite.
        raise ProtocolError("an event's strength exceeds 1")
    return Behaviour(history, record.feature_space) if stored_device_id == device_id else None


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
    frame = encode_frame(_BehaviourRecord(feature_space, encode_history(behaviour.history), device_id))
    nonce = os.urandom(_NONCE_SIZE)
    padding = bytes(BEHAVIOUR_RECORD_SIZE - _NONCE_SIZE - len(frame))
    if not _commit_record(store, nonce + _apply_mask(nonce, frame + padding)) and must_replace:
        _commit_record(store, None)


def _commit_record(store: RecordStore, record: bytes | None) -> bool:
    try:
        store.commit({BEHAVIOUR_KEY: record})
    except StorageError as error:
        _logger.warning("cannot save the history: %s", error)
        return False
    return True
