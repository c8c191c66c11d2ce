"""The one stored record that depends on behaviour.

A server can measure a device's free storage, by sending responses of different sizes. So this record has a
fixed size, does not compress, and is never committed together with another. See journal/hostile-server.md.
"""

import hashlib
import logging
from collections.abc import Mapping
from random import Random
from typing import NamedTuple

import numpy as np

from splitrank.device.display_bitmap import DISPLAY_BITMAP_SIZE
from splitrank.device.records import RecordStore, read_record
from splitrank.device.storage import BUDGET_KEY
from splitrank.device.trainers import LearningState
from splitrank.device.uploads import UPLOADS_KEY, UploadQueue
from splitrank.model.history import (
    EVENT_DTYPE,
    MAX_INTEREST_COUNT,
    MAX_SKIP_COUNT,
    EventArray,
    History,
    decode_history,
    encode_history,
)
from splitrank.model.training_log import TrainingLog
from splitrank.protocol.framing import Message, ProtocolError, UInt32, decode_frame, encode_frame, read_frame

BEHAVIOUR_KEY = "history"
BEHAVIOUR_RECORD_SIZE = 26624

_NONCE_SIZE = 16
_MAX_TAG_SIZE = 64
_MAX_STORED_VIEW_COUNT = 16

_logger = logging.getLogger(__name__)


class ExcludedItem(NamedTuple):
    key: bytes  # From `compute_item_key`.
    item_number: (
        UInt32 | None
    )  # None if the name was of no available item; NO_ITEM_NUMBER up to release 0.4.0.
    sku_code: UInt32 = 0  # In that case, of the name that the app gave, which may be a SKU.


class ImpressionCount(NamedTuple):
    campaign_id: UInt32
    day: int  # Since 1970, in UTC.
    tile_count: int


class Reservation(NamedTuple):
    """Of the next `window_count` tiles, `tile_count` must have `category`."""

    category: int = 0
    tile_count: int = 0
    window_count: int = 0


class PageState(NamedTuple):
    """The state of a `ProductPage`."""

    unix_time: float = 0.0
    library_code: UInt32 = (
        0  # It identifies the region of the prices. It is 0 until the device has a library.
    )
    taken_count: UInt32 = 0
    tile_count: UInt32 = 0
    compressed_items: bytes = b""  # Any prefix of it holds a prefix of the items.


class EventCounts(NamedTuple):
    interest_count: UInt32 = 0
    skip_count: UInt32 = 0


class Behaviour(NamedTuple):
    history: History = History()
    feature_space: bytes = b""  # The tag of the history's vectors.
    display_bitmap: bytes = bytes(DISPLAY_BITMAP_SIZE)  # The latest session's tiles.
    hidden_items: tuple[ExcludedItem, ...] = ()  # Oldest first.
    ordered_items: tuple[ExcludedItem, ...] = ()
    impressions: tuple[ImpressionCount, ...] = ()  # For the campaigns' daily caps.
    reservation: Reservation = Reservation()
    # Its shortened keys, if it was so short that `display_bitmap` also has earlier sessions' tiles.
    short_session_numbers: tuple[UInt32, ...] = ()
    viewed_items: tuple[ExcludedItem, ...] = ()  # Since the end of the previous session, oldest first.
    has_identifiers: bool = False  # Otherwise `display_bitmap` and `short_session_numbers` have item numbers.
    page: PageState = PageState()
    # How many of the history's latest events followed the grant of consent. None without consent.
    consented_counts: EventCounts | None = EventCounts()

    def add_event(self, event: EventArray) -> "Behaviour":
        history, counts = self.history.add_events(event), self.consented_counts
        if counts is not None:
            is_skip = history.interests is self.history.interests
            counts = EventCounts(
                min(counts.interest_count + (not is_skip), MAX_INTEREST_COUNT),
                min(counts.skip_count + is_skip, MAX_SKIP_COUNT),
            )
        return self._replace(history=history, consented_counts=counts)

    def get_consented_history(self) -> History:
        """Return the only part of the history that may enter an upload."""
        return self.history.select_latest(*(self.consented_counts or EventCounts()))

    def replace_skus(self, names: set[ExcludedItem], product: ExcludedItem) -> "Behaviour":
        def replace_items(items: tuple[ExcludedItem, ...]) -> tuple[ExcludedItem, ...]:
            return tuple(product if each in names else each for each in items)

        return self._replace(
            hidden_items=replace_items(self.hidden_items),
            ordered_items=replace_items(self.ordered_items),
            viewed_items=replace_items(self.viewed_items),
        )


class _LearningRecord(Message, frozen=True):
    feature_space: bytes
    events: bytes
    ages: bytes
    # Release 0.2.0 stored personal weights in these fields.
    reset_version: UInt32 = 0
    offsets: bytes = b""


class _BehaviourRecord(Message, frozen=True):
    feature_space: bytes
    history: bytes
    device_id: bytes | None = None  # Storage format 1 has it in the upload queue only.
    display_bitmap: bytes = bytes(DISPLAY_BITMAP_SIZE)
    hidden_items: tuple[ExcludedItem, ...] = ()
    ordered_items: tuple[ExcludedItem, ...] = ()
    impressions: tuple[ImpressionCount, ...] = ()
    learning: _LearningRecord | None = None


class _SessionRecord(Message, frozen=True):
    """A second frame. Releases up to 0.3.0 ignore it, and have padding in its place."""

    reservation: Reservation = Reservation()
    short_session_numbers: tuple[UInt32, ...] = ()
    viewed_items: tuple[ExcludedItem, ...] = ()
    has_identifiers: bool = False
    page: PageState = PageState()


class _ConsentRecord(Message, frozen=True):
    """A third frame. Releases up to 0.5.0 have padding in its place."""

    consented_counts: EventCounts | None = None


def _limit_tag(feature_space: bytes) -> bytes:
    return feature_space if len(feature_space) <= _MAX_TAG_SIZE else b""


def _encode_learning(state: LearningState) -> _LearningRecord:
    feature_space, (events, ages) = state
    return _LearningRecord(_limit_tag(feature_space), events.tobytes(), ages.tobytes())


def _decode_learning(record: _LearningRecord) -> LearningState:
    if len(record.events) != len(record.ages) * EVENT_DTYPE.itemsize:
        raise ProtocolError(f"the training log has {len(record.events)} bytes for {len(record.ages)} events")
    return LearningState(
        record.feature_space,
        TrainingLog(np.frombuffer(record.events, EVENT_DTYPE), np.frombuffer(record.ages, np.uint8)),
    )


def _encode_session(behaviour: Behaviour, max_size: int) -> bytes:
    """Truncate the related items so that the frame has at most `max_size` bytes."""

    def encode_record(compressed_items: bytes) -> bytes:
        record = _SessionRecord(
            behaviour.reservation,
            behaviour.short_session_numbers,
            behaviour.viewed_items[-_MAX_STORED_VIEW_COUNT:],
            behaviour.has_identifiers,
            behaviour.page._replace(compressed_items=compressed_items),
        )
        return encode_frame(record)

    free_size = max_size - len(encode_record(b"\0" * 256)) + 256  # From 256 bytes on, the length has 2 bytes.
    return encode_record(behaviour.page.compressed_items[:free_size])


def _apply_mask(nonce: bytes, content: bytes) -> bytes:
    """Make `content` incompressible. It is its own inverse, and it is not encryption."""
    mask = hashlib.shake_128(nonce).digest(len(content))
    return (np.frombuffer(content, np.uint8) ^ np.frombuffer(mask, np.uint8)).tobytes()


def _decode_behaviour(
    records: Mapping[str, bytes], device_id: bytes
) -> tuple[Behaviour, LearningState] | None:
    stored, session, consent = records[BEHAVIOUR_KEY], _SessionRecord(), _ConsentRecord()
    if len(stored) == BEHAVIOUR_RECORD_SIZE:
        padded = _apply_mask(stored[:_NONCE_SIZE], stored[_NONCE_SIZE:])
        end = read_frame(padded)[1]
        record = decode_frame(padded[:end], _BehaviourRecord)
        if padded[end:].strip(b"\0"):
            start, end = end, read_frame(padded, end)[1]
            session = decode_frame(padded[start:end], _SessionRecord)
        if padded[end:].strip(b"\0"):
            consent = decode_frame(padded[end : read_frame(padded, end)[1]], _ConsentRecord)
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
    learning = _decode_learning(record.learning) if record.learning else LearningState()
    if BUDGET_KEY not in records:  # Restored from a backup, so the events may have been uploaded since.
        learning = learning._replace(log=TrainingLog())
    behaviour = Behaviour(
        history,
        record.feature_space,
        record.display_bitmap,
        record.hidden_items,
        record.ordered_items,
        record.impressions,
        session.reservation,
        session.short_session_numbers,
        session.viewed_items,
        session.has_identifiers,
        session.page,
        consent.consented_counts,
    )
    return behaviour, learning


def load_behaviour(
    store: RecordStore, records: Mapping[str, bytes], device_id: bytes, random_source: Random
) -> tuple[Behaviour, LearningState]:
    """Return the stored behaviour of `device_id`, and replace any other content by a preallocated record."""
    try:
        content = _decode_behaviour(records, device_id) if BEHAVIOUR_KEY in records else None
    except ProtocolError as error:
        _logger.warning("ignoring the stored history: %s", error)
        content = None
    if content is None or len(records[BEHAVIOUR_KEY]) != BEHAVIOUR_RECORD_SIZE or BUDGET_KEY not in records:
        content = content or (Behaviour(consented_counts=None), LearningState())
        save_behaviour(store, *content, device_id, random_source, must_replace=True)
    return content


def save_behaviour(
    store: RecordStore,
    behaviour: Behaviour,
    learning: LearningState,
    device_id: bytes,
    random_source: Random,
    *,
    must_replace: bool,
) -> bool:
    """Return whether the previous record is gone. With `must_replace`, a failure deletes the record.

    Call it at times that do not depend on behaviour.
    """
    feature_space, history = _limit_tag(behaviour.feature_space), encode_history(behaviour.history)
    frame = encode_frame(
        _BehaviourRecord(feature_space, history, device_id, *behaviour[2:6], _encode_learning(learning))
    )
    consent_frame = encode_frame(_ConsentRecord(behaviour.consented_counts))
    free_size = BEHAVIOUR_RECORD_SIZE - _NONCE_SIZE - len(frame) - len(consent_frame)
    frame += _encode_session(behaviour, free_size) + consent_frame
    nonce = random_source.randbytes(_NONCE_SIZE)
    padding = bytes(BEHAVIOUR_RECORD_SIZE - _NONCE_SIZE - len(frame))
    is_saved = store.try_commit(BEHAVIOUR_KEY, nonce + _apply_mask(nonce, frame + padding))
    return is_saved or (must_replace and store.try_commit(BEHAVIOUR_KEY, None))
