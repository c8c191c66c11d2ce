"""The small record that is stored with each version, and holds all that the shard logs need of it.

For a version V, let A be the newest version published at least `staleness_limit_seconds` before V. Base
versions below the greater of A and V's `min_base_version` are stale, and those that were stale at A have
expired. An aggregator writes these two floors into the shard's head before it refuses an upload by them, and
they only rise. The batches up to the `log_ends` of the version at the expiry floor can be deleted, except
for those of a round with a trial whose last version is not yet stale.
"""

from bisect import bisect_left
from collections import OrderedDict
from typing import Protocol

from splitrank.aggregation.encoding import MarkedMessage, decode_versioned
from splitrank.errors import SplitRankError
from splitrank.protocol.versions import ModelShape, PrivacyParameters
from splitrank.store.compatibility import LATEST_VERSION_KEY
from splitrank.store.interface import StoreReader

LATEST_KEY = LATEST_VERSION_KEY  # A copy of the latest record.
# Random, and committed with version 1. Receipts repeat it, because an erased store numbers its versions and
# batches from 1 again. It is absent if a node ran a release before 0.4.0 at that time.
HISTORY_ID_KEY = f"{LATEST_KEY}/history-id"
# The receipts of uploads on this base version and later ones have an upload tag, so a retry gets the same
# receipt. After an upgrade, tags begin a day after the last outdated node was registered.
FIRST_TAGGED_VERSION_KEY = f"{LATEST_KEY}/first-tagged-version"
# Absent until private metrics are first set, which needs every node upgraded. Counters need it.
COUNTER_NAMES_KEY = "counter-names"
MAX_VERSION = 2**32 - 1
PAGE_LENGTH = 256
_MAX_CACHED_PAGE_COUNT = 64


class VersionError(SplitRankError):
    """A version that does not exist, or cannot be published."""


class VersionRecord(MarkedMessage, frozen=True):
    version: int
    epoch: int
    range_epoch: int  # The epoch of the uploads in its log range: the parent's.
    min_base_version: int
    log_ends: tuple[int, ...]
    upload_counts: tuple[int, ...]  # Each shard head's `upload_count` at `log_ends`.
    privacy: PrivacyParameters
    cluster_time: float
    aged_version: int  # The newest version older than the staleness limit; 0 if there is none.
    aged_log_ends: tuple[int, ...]
    staleness_floor: int
    expiry_floor: int
    expired_log_ends: tuple[int, ...]  # Batches up to these are folded and hold only expired base versions.
    # The records of release 0.1.0 lack these two fields.
    shape: ModelShape = ModelShape(1)
    weight_count: int = 162
    # Those of release 0.2.0 lack these too.
    cohort_seed: bytes = b""
    cohort_fraction: float = 0.1
    round_version: int | None = None  # From this base version on, a device has one comparison. 0 is no limit.

    @property
    def has_gate(self) -> bool:
        """Whether release 0.3.0 or later published it. Unlike `cohort_seed`, no fold inherits the default."""
        return self.round_version is not None


def get_record_key(version: int) -> str:
    return f"versions/records/{version:010}"


async def read_latest_record(store: StoreReader, key: str = LATEST_KEY) -> VersionRecord | None:
    value = await store.get_value(key)
    return None if value is None else decode_versioned(value, VersionRecord)


class RecordCache:
    """A bounded cache. Page n holds the first PAGE_LENGTH records from version n * PAGE_LENGTH on."""

    def __init__(self, store: StoreReader) -> None:
        self.store = store
        self._pages: OrderedDict[int, list[VersionRecord]] = OrderedDict()

    def get_cached_page(self, version: int) -> list[VersionRecord] | None:
        """Return the page that holds `version` or its successor, unless that needs a read."""
        page = self._pages.get(version // PAGE_LENGTH)
        if not page or page[-1].version < version:
            return None
        self._pages.move_to_end(version // PAGE_LENGTH)
        return page

    async def load_page(self, version: int) -> list[VersionRecord]:
        """Return the page of `version`, after reading the records that it lacks."""
        page_index = version // PAGE_LENGTH
        page = self._pages.get(page_index, [])
        if len(page) < PAGE_LENGTH:
            start_key = get_record_key(page[-1].version + 1 if page else page_index * PAGE_LENGTH)
            entries = await self.store.get_range(
                start_key, get_record_key(MAX_VERSION + 1), PAGE_LENGTH - len(page)
            )
            page = page + [decode_versioned(value, VersionRecord) for _, value in entries]
            if len(page) > len(self._pages.get(page_index, ())):
                self._pages[page_index] = page
            if len(self._pages) > _MAX_CACHED_PAGE_COUNT:
                self._pages.popitem(last=False)
        return page

    async def fetch_successor(self, version: int) -> VersionRecord | None:
        """Return the record of the lowest version that is at least `version`."""
        page = self.get_cached_page(version) or await self.load_page(version)
        index = bisect_left(page, version, key=lambda record: record.version)
        return page[index] if index < len(page) else None

    async def require_record(self, version: int) -> VersionRecord:
        record = await self.fetch_successor(version)
        if record is None or record.version != version:
            raise VersionError(
                f"a log refers to version {version}, which the store lacks; restore the control group from "
                "a backup that is no older than the logs"
            )
        return record


class VersionSource(Protocol):
    """A process's view of the published records. `latest_version` never decreases."""

    latest_record: VersionRecord | None
    records: RecordCache
    history_id: bytes
    first_tagged_version: int  # 0 if receipts have no upload tag yet.

    @property
    def latest_version(self) -> int: ...

    async def refresh(self) -> bool: ...

    async def run(self) -> None: ...
