"""A process's view of the published versions."""

import asyncio
import contextlib
from typing import Any

import msgspec

from splitrank.aggregation.encoding import decode_versioned
from splitrank.aggregation.final_batches import FinalBatches, read_final_batches
from splitrank.aggregation.version_records import (
    FIRST_TAGGED_VERSION_KEY,
    HISTORY_ID_KEY,
    LATEST_KEY,
    PAGE_LENGTH,
    RecordCache,
    VersionError,
    VersionRecord,
)
from splitrank.errors import SplitRankError
from splitrank.protocol.framing import decode_frame
from splitrank.protocol.versions import Manifest
from splitrank.store.follower import KeyFollower
from splitrank.store.interface import StoreUnavailableError
from splitrank.store.stores import Stores
from splitrank.versions.manifests import require_manifest, require_manifest_and_frame

# The last epoch whose receipts may have been signed with the key of another cluster. A restore writes it.
UNVERIFIED_EPOCH_KEY = f"{LATEST_KEY}/unverified-epoch"
_PRELOADED_VERSION_COUNT = 2048  # A week at the default cadence.
_MAX_PAGE_LOAD_COUNT = 4


class VersionFollower(KeyFollower):
    """`latest` never decreases, and stays available while the store is down."""

    def __init__(self, stores: Stores) -> None:
        super().__init__(stores.control, LATEST_KEY)
        self.latest: Manifest | None = None
        self.latest_record: VersionRecord | None = None
        self.records = RecordCache(stores.control)
        self.unverified_epoch = -1
        self.history_id = b""
        self.first_tagged_version = 0
        self.final_batches: FinalBatches = {}
        self._latest_frame = b""
        self._is_imported = False  # Until the first read, `records` and `final_batches` are then empty.
        self._changed = asyncio.Event()
        self._page_loads: dict[int, asyncio.Task[None]] = {}

    @property
    def latest_version(self) -> int:
        return 0 if self.latest_record is None else self.latest_record.version

    async def run(self) -> None:
        try:
            await super().run()
        finally:
            for task in self._page_loads.values():
                task.cancel()

    def export_state(self) -> object:
        """It omits `final_batches`, from which an erasure must remove devices. So receipts stay pending."""
        fields = self.history_id, self.first_tagged_version, self.unverified_epoch
        return self.latest_record, self._latest_frame, *fields

    async def import_state(self, state: Any, confirmed_at: float) -> None:
        fields = msgspec.convert(state, tuple[VersionRecord, bytes, bytes, int, int])
        self.latest = decode_frame(fields[1], Manifest)
        self.latest_record, self._latest_frame, self.history_id = fields[:3]
        self.first_tagged_version, self.unverified_epoch = fields[3:]
        self.confirmed_at, self._is_imported = confirmed_at, True

    async def _adopt_value(self, value: bytes | None) -> None:
        record = None if value is None else decode_versioned(value, VersionRecord)
        if record is None or not self._is_newer(record):
            return
        history_id = await self._store.get_value(HISTORY_ID_KEY) or b""
        first_tagged_version = int(await self._store.get_value(FIRST_TAGGED_VERSION_KEY) or 0)
        manifest, frame = await require_manifest_and_frame(self._store, record.version)
        records, known_version, final_batches = self.records, self.latest_version, self.final_batches
        if self._is_imported or (
            self.latest_record and (self.latest_record.epoch, self.history_id) != (record.epoch, history_id)
        ):
            records, known_version = RecordCache(self._store), 0  # The old one may hold lost versions.
        if record.epoch and not known_version:
            self.unverified_epoch = int(await self._store.get_value(UNVERIFIED_EPOCH_KEY) or -1)
            final_batches = await read_final_batches(self._store, record.epoch)
        await self._preload_records(records, record, known_version)
        if self._is_newer(record):
            self.latest, self.latest_record, self.records = manifest, record, records
            self._latest_frame, self.history_id, self.final_batches = frame, history_id, final_batches
            self.first_tagged_version, self._is_imported = first_tagged_version, False
            self._changed.set()
            self._changed = asyncio.Event()

    def _is_newer(self, record: VersionRecord) -> bool:
        return record.version + self._is_imported > self.latest_version

    async def _preload_records(self, records: RecordCache, record: VersionRecord, known_version: int) -> None:
        """Load the latest versions from `known_version` to `record`, also across the gap before an epoch."""
        remaining_count = _PRELOADED_VERSION_COUNT
        while True:
            first_version = max(known_version, record.epoch, record.version - remaining_count)
            for page_index in range(first_version // PAGE_LENGTH, record.version // PAGE_LENGTH + 1):
                await records.load_page(page_index * PAGE_LENGTH)
            remaining_count -= max(record.version - first_version, PAGE_LENGTH)
            if remaining_count <= 0 or record.epoch <= known_version:
                return
            record = await records.require_record(
                (await require_manifest(self._store, record.epoch)).parent_version
            )

    async def wait_for_version(self, version: int) -> Manifest:
        """Return `latest` once it is at least `version`."""
        while self.latest is None or self.latest.model.version < version:
            await self._changed.wait()
        return self.latest

    async def get_manifest_frame(self, version: int) -> bytes | None:
        """Return None only if a linearizable read finds `version` unpublished, and another one published."""
        if version == self.latest_version:
            return self._latest_frame or None
        with contextlib.suppress(VersionError):
            return (await require_manifest_and_frame(self._store, version))[1]
        if await self._store.get_value(LATEST_KEY) is None:
            raise StoreUnavailableError("the store has no version, and may await a restore")
        try:  # A restore may have ended since the first read.
            return (await require_manifest_and_frame(self._store, version))[1]
        except VersionError:
            return None

    def start_loading_page(self, page_index: int) -> None:
        if self._is_imported:  # Without `final_batches`, a page could report a replaced upload as counted.
            return
        if page_index not in self._page_loads and len(self._page_loads) < _MAX_PAGE_LOAD_COUNT:
            self._page_loads[page_index] = asyncio.create_task(self._load_page_in_background(page_index))

    async def _load_page_in_background(self, page_index: int) -> None:
        with contextlib.suppress(SplitRankError):  # The device asks again with its next sync.
            await self.records.load_page(page_index * PAGE_LENGTH)
        del self._page_loads[page_index]
