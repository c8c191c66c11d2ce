"""The records of a history: what devices sent, received and did.

Every time is the harness's Unix time in seconds, never a device's or a server's clock. `device` is the
harness's index of one app installation. The records of one device are in causal order and in one part.
Acknowledgments, refusals, outcomes and publications are not records: the checker reads them from the bytes
of each `Exchange`.
"""

from enum import IntEnum
from typing import NamedTuple

import msgspec

from splitrank.protocol.versions import Manifest


class Record(msgspec.Struct, array_like=True, tag=True, gc=False):
    """The base of all records. A history file stores each as a MessagePack array."""


class RunSettings(Record):
    """The first record of every part, equal in all parts of a run."""

    start_time: float  # Start of the measured interval. Earlier records enter safety checks only.
    end_time: float  # End of the measured interval and start of the drain.
    time_scale: float = 1.0
    window_seconds: float = 1.0
    adoption_bound_seconds: float = 120.0  # Releases later than `end_time` minus this are excluded.
    staleness_limit_seconds: float = 86400.0  # Simulated time after which a superseded base may be refused.
    max_uploads_per_device_version: int = 4
    rollback_bound_seconds: float | None = None  # Default: `adoption_bound_seconds`.

    def is_measured(self, time: float) -> bool:
        return self.start_time <= time < self.end_time

    def get_window_index(self, time: float) -> int:
        return int((time - self.start_time) // self.window_seconds)


class Registration(Record):
    """Precedes every other record of `device`."""

    device: int
    has_consent: bool = True
    is_late: bool = False  # In the late cohort.
    is_defective: bool = False  # Floods, ignores backoff or poisons: excluded from service metrics.
    privacy_pair_member: int | None = None  # Twice the pair's index, plus 0 or 1.
    is_old_app: bool = False  # Cannot run the served model: excluded from adoption.
    region: str = ""


class Transition(IntEnum):
    SESSION_START = 0
    SESSION_END = 1
    OFFLINE = 2
    ONLINE = 3
    CONSENT_WITHDRAWN = 4
    RESTART = 6  # The app was killed and started again from its storage.
    STORAGE_REPLACED = 7  # Restored from a backup, or emptied: a new version sequence begins.


class StateChange(Record):
    """A registered device is online and outside a session until a record says otherwise."""

    device: int
    time: float
    transition: Transition


class Origin(IntEnum):
    DEVICE = 0  # The device's own request.
    REPLAY = 1  # A duplicate or a later replay of the device's request, sent by the harness.
    DEFECT = 2  # Deliberately malformed, conflicting or flooding.
    PROBE = 3  # Sent by the checker during the drain.


class Exchange(Record):
    """One attempt, recorded when it ends: the `send` and its `receive`, if any.

    `response` holds the bytes as the server sent them, before any injected corruption. If the access network
    lost the response, `status` is 0 and `response` is empty, as they are after a timeout. An attempt
    that the device abandons is recorded too, with `is_network_fault` set. The GET of a pack has an empty
    `request`.
    """

    device: int
    path: str
    request: bytes
    intended_time: float  # When the attempt was due; generator lag counts as latency.
    end_time: float
    status: int  # HTTP status, or 0 without a response.
    response: bytes
    network_seconds: float = 0.0  # Delay that the simulated access network added.
    is_network_fault: bool = False  # The access network lost, stalled or corrupted this attempt.
    origin: Origin = Origin.DEVICE
    request_head: bytes = b""  # Request line and headers as sent. A sample is enough.
    response_head_size: int = 0
    is_corrupted: bool = False  # The device got other bytes than `response`. Implies `is_network_fault`.


class Train(Record):
    """One logical upload, recorded once it is in the device's durable queue."""

    device: int
    time: float
    upload_id: bytes
    kind: int  # An UploadKind.
    base_version: int
    payload: bytes
    weights_digest: bytes = b""  # Of the weights that training started from; empty if it did not train.
    example_feature_space: bytes = b""
    clipped_delta: bytes = b""  # Little-endian float32, before noise.


class Install(Record):
    """The device's active pair changed, or was loaded from storage after a restart."""

    device: int
    time: float
    version: int
    weights_digest: bytes
    model_feature_space: bytes
    slate_feature_space: bytes
    slate_counter: int = 0
    catalog_revision: int = 0
    block_count: int = 0
    has_items: bool = True  # False for a light client, which keeps only its cursor.
    # The CRC-32 of the sync response that the SDK last began to install, even before a restart; 0 if unknown.
    response_checksum: int = 0


class DisplayedTile(NamedTuple):
    item_number: int
    item_id: str
    price: str


class RankSample(Record):
    """The behavioural inputs and the results of one ranking. The checker derives the items from responses."""

    history: bytes  # The serialized history.
    displayed_categories: tuple[int, ...]
    reserved_category: int
    reserved_count: int
    withheld_item_numbers: tuple[int, ...]  # Listed, but already displayed, hidden or ordered.
    retrieved_item_numbers: tuple[int, ...]
    tiles: tuple[DisplayedTile, ...]
    vector_checksum: int  # These two are from `compute_item_checksums`, over all that the device holds.
    field_checksum: int


class Rank(Record):
    """One selection of tiles. `version` is 0 if the device has no model."""

    device: int
    time: float
    version: int
    weights_digest: bytes
    model_feature_space: bytes
    slate_feature_space: bytes
    history_feature_space: bytes
    is_reranked: bool  # False for server order.
    sample: RankSample | None = None


class QueueSnapshot(Record):
    """The identifiers in the device's upload queue, as loaded from storage after a restart."""

    device: int
    time: float
    upload_ids: tuple[bytes, ...]


class RegionChange(Record):
    """The device got a token of another region."""

    device: int
    region: str


class LibrarySnapshot(Record):
    """A library that the harness downloaded, to copy it to devices."""

    snapshot_id: int  # Positive, and increasing within a part.
    parent_id: int  # The snapshot on which `responses` were installed; 0 for an empty cache.
    region: str
    responses: tuple[bytes, ...]


class Pack(Record):
    """A downloaded pack that no `Exchange` holds whole: a resumed one, or one of a `LibrarySnapshot`."""

    content: bytes


class LibraryCopy(Record):
    """The harness replaced the device's library, slate and model: a new version sequence begins."""

    device: int
    time: float
    snapshot_id: int


class OfferState(NamedTuple):
    item_id: str
    is_available: bool = False  # Also False for a removed item.
    price: str = ""
    sale_price: str = ""
    region: str = ""  # Empty for every region that has no state of its own for this item.


class CatalogChange(Record):
    """An acknowledged change to the catalog. Recorded in every part."""

    time: float
    revision: int
    offers: tuple[OfferState, ...]
    is_catalog_empty: bool = False


DeviceRecord = StateChange | Exchange | Train | Install | Rank | QueueSnapshot | RegionChange | LibraryCopy
AnyRecord = Registration | DeviceRecord | LibrarySnapshot | Pack | CatalogChange


class Publications(Record):
    """The last record of a history file: every manifest, as the gateways served it after the drain."""

    manifests: list[Manifest]


class Disturbance(Record):
    """A fault or an overload. Only the global evaluation needs it."""

    start_time: float
    end_time: float | None  # None if permanent.
    is_overload: bool = False


class Release(Record):
    """A version that the harness requested. Only the global evaluation needs it."""

    request_time: float
    version: int
