"""The closed schema of the device API."""

from enum import IntEnum
from typing import Annotated

import msgspec

from splitrank.protocol.framing import Message, UInt32, UInt53
from splitrank.protocol.versions import Model

SYNC_PATH = "/v1/sync"
UPLOADS_PATH = "/v1/uploads"
MODELS_PATH = "/v1/models/"
CONTENT_TYPE = "application/x-splitrank"

MAX_REQUEST_BYTES = 8192
MAX_RESPONSE_BYTES = 1 << 20
MAX_RECEIPTS_PER_SYNC = 16
UPLOAD_ID_SIZE = 16

UploadId = Annotated[bytes, msgspec.Meta(min_length=UPLOAD_ID_SIZE, max_length=UPLOAD_ID_SIZE)]


class SyncRequest(Message, frozen=True):
    """Every field follows from presence and earlier responses; none depends on behaviour."""

    token: bytes
    model_version: UInt32  # The highest version installed; 0 if none.
    feature_space: bytes  # Tag of the installed pool; empty if the device has no usable slate and model.
    catalog_revision: UInt53
    slate_counter: UInt32  # Number of slates installed so far.
    receipts: Annotated[tuple[bytes, ...], msgspec.Meta(max_length=MAX_RECEIPTS_PER_SYNC)]


class OutcomeStatus(IntEnum):
    PENDING = 0
    COUNTED = 1
    STALE = 2
    LOST = 3  # Acknowledged after the backup from which the store was restored.
    INVALID_RECEIPT = 4  # Not issued to this device by this cluster.


class Outcome(Message, frozen=True):
    status: OutcomeStatus
    version: UInt32  # The version that counted the upload or found it stale; otherwise 0.


class PriceChange(Message, frozen=True):
    item_number: UInt32
    price_bucket: Annotated[int, msgspec.Meta(ge=0, le=255)]
    price: str


class CatalogChanges(Message, frozen=True):
    """What changed since the request's `catalog_revision`. Applied to the pool before the new slate."""

    replace_pool: bool  # The changes exceed the cap or are unknown: discard every pooled item.
    evicted_item_numbers: bytes  # Little-endian u32: removed items, and items changed in more than price.
    price_changes: tuple[PriceChange, ...]


NO_CATALOG_CHANGES = CatalogChanges(replace_pool=False, evicted_item_numbers=b"", price_changes=())


class GatewayAddress(Message, frozen=True):
    url: str
    first_slate_url: str  # Used by devices that have no slate; shed last under overload.


class SyncResponse(Message, frozen=True):
    """Followed, in the frame's trailer, by one item group for each byte of `group_scores`.

    A response without groups validates the device's pool. It is sent under overload, and only to a device
    whose pool has this `feature_space` and need not be replaced.
    """

    feature_space: bytes
    catalog_revision: UInt53
    model_version: UInt32
    model: Model | None  # Present if newer than the device's, or if the request's `feature_space` differs.
    changes: CatalogChanges
    group_scores: bytes
    display_dictionary: bytes  # Preset DEFLATE dictionary for the groups' display fields.
    outcomes: tuple[Outcome, ...]  # One for each receipt of the request, in order.
    gateways: tuple[GatewayAddress, ...]  # Live gateways, in this device's order of preference.
    next_sync_ms: UInt32  # Mean interval on the device's clock; the device adds jitter.
    is_training_enabled: bool
    is_reranking_enabled: bool
    server_time: UInt53  # Unix seconds times `time_scale`. A privacy debit expires only by both clocks.


class UploadKind(IntEnum):
    DELTA = 0
    COMPARISON = 1  # One randomized bit: did the base version beat its reference version on this session?


class UploadRequest(Message, frozen=True):
    """`payload` is the only field that depends on behaviour; it is the output of a local randomizer."""

    token: bytes
    upload_id: UploadId
    base_version: UInt32
    kind: UploadKind
    payload: bytes


class UploadResponse(Message, frozen=True):
    """The acknowledgment: the upload is durable on a quorum."""

    upload_id: UploadId
    receipt: bytes
