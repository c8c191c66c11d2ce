"""The messages of the device API as typed records. splitrank.proto documents each field."""

from enum import IntEnum
from typing import Annotated

import msgspec

from splitrank.protocol.framing import Message, UInt32, UInt53
from splitrank.protocol.price_schedules import SCHEDULE_SOURCE
from splitrank.protocol.rules import FeedRules, RulesDigest
from splitrank.protocol.versions import Model

SYNC_PATH = "/v2/sync"
UPLOADS_PATH = "/v2/uploads"
PACKS_PATH = "/v2/packs/"
MODELS_PATH = "/v1/models/"
CONTENT_TYPE = "application/x-splitrank"

MAX_REQUEST_BYTES = 8192
MAX_RESPONSE_BYTES = 4 << 20
MAX_RECEIPTS_PER_SYNC = 16
MAX_DICTIONARY_BYTES = 1 << 15
UPLOAD_ID_SIZE = 16
MAX_WITHDRAWAL_COUNT = 64
MAX_EARLIER_WITHDRAWAL_COUNT = 8192
MAX_MOVED_TABLE_COUNT = 16
MAX_PACK_COUNT = 32
MAX_PACK_BYTES = 4 << 20

PROTOCOL_LEVEL = 2
FAILOVER_LEVEL = 3  # Its clients also report each Failover, as the SDKs do.
BLOCK_SIZE = 256  # Slots in a block of the library.
MIN_BLOCK_COUNT = 4  # The lowest `max_block_count`: a slate refers to library items.
MAX_BLOCK_COUNT = 255  # A slot fits 16 bits, and the highest value is NO_SLOT.

UploadId = Annotated[bytes, msgspec.Meta(min_length=UPLOAD_ID_SIZE, max_length=UPLOAD_ID_SIZE)]
LibraryId = Annotated[bytes, msgspec.Meta(max_length=64)]
Continuation = Annotated[bytes, msgspec.Meta(max_length=64)]
BlockCount = Annotated[int, msgspec.Meta(ge=0, le=MAX_BLOCK_COUNT)]
Port = Annotated[int, msgspec.Meta(ge=0, le=65535)]


class Failover(IntEnum):
    """Added to `protocol_level` after an isolated gateway's refusal. Release 0.5.0 refuses a new field."""

    NONE = 0
    IN_PROGRESS = 0x100
    COMPLETE = 0x200  # The device has tried each of its gateways since that refusal.


FAILOVER_MASK = Failover.IN_PROGRESS | Failover.COMPLETE


class SyncRequest(Message, frozen=True, kw_only=True):
    """Every field follows from the app's settings, presence and earlier responses."""

    token: bytes
    model_version: UInt32 = 0
    feature_space: bytes = b""
    slate_counter: UInt32 = 0
    receipts: Annotated[tuple[bytes, ...], msgspec.Meta(max_length=MAX_RECEIPTS_PER_SYNC)] = ()
    library_id: LibraryId = b""
    catalog_revision: UInt53 = 0
    block_count: BlockCount = 0
    vector_block_count: BlockCount = 0
    max_block_count: Annotated[int, msgspec.Meta(ge=MIN_BLOCK_COUNT, le=MAX_BLOCK_COUNT)] = MAX_BLOCK_COUNT
    max_feature_schema: UInt32 = 0
    rules_digest: RulesDigest = b""
    rules_revision: UInt32 = 0
    protocol_level: UInt32 = PROTOCOL_LEVEL
    continuation: Continuation = b""
    downloaded_pack_count: Annotated[int, msgspec.Meta(ge=0, le=MAX_PACK_COUNT)] = 0
    max_pack_bytes: UInt32 = 0


class OutcomeStatus(IntEnum):
    PENDING = 0
    COUNTED = 1
    STALE = 2
    LOST = 3  # Acknowledged after the backup from which the store was restored.
    INVALID_RECEIPT = 4  # Not issued to this device by this cluster.


class Outcome(Message, frozen=True):
    status: int  # An OutcomeStatus. A client treats a value that it does not know as PENDING.
    version: UInt32  # The version that counted the upload or found it stale; otherwise 0.


class GatewayAddress(Message, frozen=True):
    url: str
    first_slate_port: Port = 0
    background_port: Port = 0
    retry_url: str = ""


class RetryParameters(Message, frozen=True, kw_only=True):
    initial_backoff_ms: UInt32 = 0
    max_backoff_ms: UInt32 = 0
    hedge_delay_ms: UInt32 = 0
    hedge_budget_percent: UInt32 = 0


class PackReference(Message, frozen=True):
    name: Annotated[str, msgspec.Meta(pattern=r"\A[A-Za-z0-9_-]{1,128}\Z")]
    digest: Annotated[bytes, msgspec.Meta(min_length=16, max_length=16)]
    size: Annotated[int, msgspec.Meta(ge=0, le=MAX_PACK_BYTES)]

    @property
    def path(self) -> str:
        return f"{PACKS_PATH}{self.name}/{self.digest.hex()}"


class Offers(Message, frozen=True, kw_only=True):
    first_block: BlockCount = 0
    restocked_end_block: BlockCount = 0
    unavailable_slots: bytes = b""
    available_slots: bytes = b""
    emptied_slots: bytes = b""
    priced_slots: bytes = b""
    prices: bytes = b""
    decimal_digits: Annotated[int, msgspec.Meta(ge=0, le=9)] = 0
    currency: Annotated[str, msgspec.Meta(pattern=r"\A([A-Z]{3})?\Z")] = ""
    table: bytes = b""


class SlateGroup(Message, frozen=True, kw_only=True):
    score: Annotated[int, msgspec.Meta(ge=0, le=255)] = 0
    slots: bytes = b""
    score_offsets: bytes = b""
    items: bytes = b""


class OfferEnd(Message, frozen=True):
    item_number: UInt32
    time: UInt32


class PriceSchedule(Message, frozen=True):
    item_number: UInt32
    schedule: Annotated[str, msgspec.Meta(pattern=rf"\A{SCHEDULE_SOURCE}\Z")]


class SkuCodes(Message, frozen=True):
    slot: UInt32
    digits: bytes


class SyncResponse(Message, frozen=True, kw_only=True):
    """The first frame of the answer to a sync. The library's updates follow it."""

    model_version: UInt32
    model: Model | None = None
    library_id: LibraryId = b""
    catalog_revision: UInt53 = 0
    kept_block_count: BlockCount = 0
    block_count: BlockCount = 0
    vector_block_count: BlockCount = 0
    total_block_count: BlockCount = 0
    update_count: UInt32 = 0
    display_dictionary: Annotated[bytes, msgspec.Meta(max_length=MAX_DICTIONARY_BYTES)] = b""
    ordered_item_numbers: Annotated[bytes, msgspec.Meta(max_length=256)] = b""
    outcomes: tuple[Outcome, ...] = ()
    gateways: tuple[GatewayAddress, ...] = ()
    next_sync_ms: UInt32 = 0
    retry: RetryParameters | None = None
    is_training_enabled: bool = False
    is_reranking_enabled: bool = False
    server_time: UInt53 = 0
    unix_time: UInt53 = 0
    catalog_age_seconds: UInt32 = 0
    rules: FeedRules | None = None
    promoted_updates: bytes = b""
    continuation: Continuation = b""
    hidden_block_count: BlockCount = 0
    detail_lag: UInt53 = 0
    applied_pack_count: UInt32 = 0
    offers: tuple[Offers, ...] = ()
    rows: bytes = b""
    groups: tuple[SlateGroup, ...] = ()
    packs: Annotated[tuple[PackReference, ...], msgspec.Meta(max_length=MAX_PACK_COUNT)] = ()
    pack_url: str = ""
    half_weights: bytes = b""
    price_schedules: tuple[PriceSchedule, ...] = ()
    moved_offers: Annotated[tuple[bytes, ...], msgspec.Meta(max_length=MAX_MOVED_TABLE_COUNT)] = ()
    is_reranking_disabled_by_arm: bool = False
    withdrawn_item_numbers: Annotated[bytes, msgspec.Meta(max_length=4 * MAX_WITHDRAWAL_COUNT)] = b""
    withdrawal_start_revision: UInt53 = 0
    is_draining: bool = False
    switch_revision: UInt53 = 0
    first_schedule_revision: UInt53 = 0
    earlier_withdrawals: bytes = b""
    earlier_withdrawal_start_revision: UInt53 = 0
    sku_codes: tuple[SkuCodes, ...] = ()
    keeps_promoted_items: bool = False
    offer_ends: tuple[OfferEnd, ...] = ()
    stock_changes: bytes = b""
    stock_start_revision: UInt53 = 0


class UploadKind(IntEnum):
    DELTA = 0  # Trained from the validated weights.
    COMPARISON = 1  # One randomized bit: did the newer of the base version's compared weights do better?
    TRAINING_DELTA = 2  # Trained from the training weights.
    COUNTER = 3  # The randomized outcome of one tile.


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
