"""Libraries of several ages, which returning devices share instead of each downloading its own.

A device's first session in a run starts from one of them, whose age is drawn from the time between a device's
sessions. To create those ages, set-up first applies hours of the workload's price, stock and image changes,
to at most 10% of the catalog. A light client that becomes a full one gets the copy nearest to its cursor.
"""

import asyncio
import contextlib
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass
from functools import cached_property
from random import Random

from msgspec.structs import replace

from splitrank.candidates.packs import PACK_BOUNDARIES
from splitrank.device import DeviceOptions
from splitrank.device.cache import Cache
from splitrank.device.cache_records import StateRecord, encode_cache_changes
from splitrank.device.client import ProtocolClient
from splitrank.device.exchange import Request, Response
from splitrank.device.runner import ClientRunner
from splitrank.device.storage import MemoryStorage
from splitrank.device.transport import Transport, create_tls_context
from splitrank.device.uploads import PendingReceipt
from splitrank.environment import get_random, get_unix_time
from splitrank.errors import SplitRankError
from splitrank.protocol.messages import MAX_BLOCK_COUNT, MIN_BLOCK_COUNT, SyncRequest
from splitrank.protocol.steps import Steps, run_steps
from splitrank.runtime.secrets import load_token_keys
from splitrank.runtime.tokens import issue_token
from splitrank.simulation.checker.records import LibrarySnapshot, Pack
from splitrank.simulation.fleet.clock import DeviceClock
from splitrank.simulation.fleet.plan import FleetPlan, compute_mean_absence_seconds, compute_sync_interval
from splitrank.simulation.shop.vocabulary import REGIONS

_SYNC_TIMEOUT_SECONDS = 60.0
_POLL_SECONDS = 0.2
_MAX_SNAPSHOT_COUNT = 8  # For each library.
_UNLIMITED_PACK_BYTES = 1 << 50


def create_light_state(cache: Cache) -> tuple[Cache, dict[str, bytes]]:
    """Return the cache of a light client with the same cursor and model, and its records."""
    cache = cache.remove_items()
    changes, _ = run_steps(encode_cache_changes(Cache(), StateRecord(), cache))
    return cache, {key: value for key, value in changes.items() if value is not None}


@dataclass(frozen=True, eq=False)
class Snapshot:
    snapshot_id: int
    time: float  # When its catalog revision was current, at the workload's rate of churn.
    cache: Cache
    records: Mapping[str, bytes]

    @cached_property
    def light_state(self) -> tuple[Cache, dict[str, bytes]]:
        return create_light_state(self.cache)


class LibraryDownloader(ProtocolClient):
    """A client outside the population, without an access network."""

    def __init__(self, plan: FleetPlan, region: str = "", initial: Snapshot | None = None) -> None:
        self._token_keys = load_token_keys(plan.token_keys_path)
        self._tls_context = create_tls_context(plan.ca_certificate_path)
        self.region = region
        self.storage = MemoryStorage(initial.records if initial else None)
        self.installed_responses: list[bytes] = []
        self.applied_packs: list[bytes] = []  # Those that `installed_responses` may refer to.
        self._block_limit = MAX_BLOCK_COUNT
        options = DeviceOptions(
            initial_cache=initial.cache if initial else None,
            clock=DeviceClock(),
            random_source=get_random(),
            secret_random_source=get_random(),
            uses_datagrams=False,
            metered_daily_pack_bytes=_UNLIMITED_PACK_BYTES,
        )
        super().__init__(
            gateways=plan.gateways, token=self._issue_token(), storage=self.storage, options=options
        )

    def _issue_token(self) -> str:
        return issue_token(self._token_keys, f"library-{get_random().getrandbits(64)}", region=self.region)

    def get_max_block_count(self) -> int:
        return self._installer.get_max_block_count()

    def _create_sync_request(self, receipts: Sequence[PendingReceipt]) -> SyncRequest:
        request = super()._create_sync_request(receipts)
        return replace(request, max_block_count=min(request.max_block_count, self._block_limit))

    def handle_response_in_steps(self, request: Request, response: Response) -> Steps[None]:
        cache, packs = self.cache, list(self.packs.contents)
        yield from super().handle_response_in_steps(request, response)
        if self.cache is not cache:
            self.installed_responses.append(response.body)
            self.applied_packs += packs

    async def sync_once(self, token: str = "") -> None:
        """The default is a new identity, because a fill would exceed one device's rate limit.

        Any listed packs are downloaded, and applied by further syncs.
        """
        self.set_token(token or self._issue_token())
        cache = self.cache
        try:
            with contextlib.closing(ClientRunner(self, Transport(self._tls_context))) as runner:
                async with asyncio.timeout(_SYNC_TIMEOUT_SECONDS):
                    while self.cache is cache:
                        self.request_sync()
                        await runner.wait_until_idle()
        except TimeoutError:
            raise SplitRankError(
                f"no sync succeeded within {_SYNC_TIMEOUT_SECONDS:g} s: {self.last_error}"
            ) from None

    async def catch_up(self, block_limit: int = MAX_BLOCK_COUNT, min_revision: int = 0) -> None:
        """Sync until the first `block_limit` blocks have their vectors, offers and details."""
        self._block_limit = block_limit
        while True:
            await self.sync_once()
            state = self.cache.state
            block_count = min(state.total_block_count, self.get_max_block_count(), block_limit)
            is_current = not state.detail_lag and state.catalog_revision >= min_revision
            if is_current and state.vector_block_count >= block_count:
                return
            await asyncio.sleep(_POLL_SECONDS)  # A pack is being encoded, or a gateway is behind.

    async def fill_library(self, on_partial_library: Callable[[], object] | None = None) -> None:
        """Call `on_partial_library` after the first blocks, and after each pack but the last."""
        for block_limit in PACK_BOUNDARIES[1:] if on_partial_library else ():
            await self.catch_up(block_limit)
            if block_limit >= min(self.cache.state.total_block_count, self.get_max_block_count()):
                break
            if on_partial_library:
                on_partial_library()
        await self.catch_up()


class _SnapshotSeries:
    def __init__(self, downloader: LibraryDownloader, records: list[LibrarySnapshot | Pack]) -> None:
        self.downloader = downloader
        self.full_snapshots: list[Snapshot] = []  # Oldest first.
        self.partial_snapshots: list[Snapshot] = []
        self._records = records
        self._latest_id = 0

    def _take_snapshot(self, age_seconds: float) -> Snapshot:
        downloader, parent_id, self._latest_id = self.downloader, self._latest_id, len(self._records) + 1
        responses, downloader.installed_responses = tuple(downloader.installed_responses), []
        self._records += map(Pack, downloader.applied_packs)
        downloader.applied_packs = []
        self._records.append(LibrarySnapshot(self._latest_id, parent_id, downloader.region, responses))
        return Snapshot(
            self._latest_id, get_unix_time() - age_seconds, downloader.cache, downloader.storage.load()
        )

    def add_partial_snapshot(self) -> None:
        self.partial_snapshots.append(self._take_snapshot(0.0))

    def add_full_snapshot(self, age_seconds: float) -> None:
        """Beyond the limit, drop the snapshot whose neighbours are closest in proportion to their age."""
        snapshots = self.full_snapshots
        snapshots.append(self._take_snapshot(age_seconds))
        if len(snapshots) > _MAX_SNAPSHOT_COUNT:
            ages = [get_unix_time() - each.time for each in snapshots]
            del snapshots[max(range(1, len(ages) - 1), key=lambda index: ages[index + 1] / ages[index - 1])]


class LibrarySnapshots:
    def __init__(self, plan: FleetPlan) -> None:
        self._plan = plan
        self._series: dict[str, _SnapshotSeries] = {}  # By region. Regions with one `library_id` share one.
        self._records: list[LibrarySnapshot | Pack] = []
        self._taken_record_count = 0
        self.max_block_count = (
            MAX_BLOCK_COUNT  # What the SDK's byte limit allows; a light client cannot tell.
        )

    async def fill_libraries(self, age_seconds: float) -> None:
        series_by_library: dict[bytes, _SnapshotSeries] = {}
        for region in REGIONS:
            await (probe := LibraryDownloader(self._plan, region)).catch_up(MIN_BLOCK_COUNT)
            if (series := series_by_library.get(library_id := probe.cache.state.library_id)) is None:
                series = series_by_library[library_id] = _SnapshotSeries(
                    LibraryDownloader(self._plan, region), self._records
                )
                has_partial_libraries = self._plan.workload.population.partial_library_fraction > 0
                await series.downloader.fill_library(
                    series.add_partial_snapshot if has_partial_libraries else None
                )
                series.add_full_snapshot(age_seconds)
            self._series[region], self.max_block_count = series, series.downloader.get_max_block_count()

    async def add_snapshots(self, age_seconds: float = 0.0, min_revision: int = 0) -> None:
        for series in dict.fromkeys(self._series.values()):
            await series.downloader.catch_up(min_revision=min_revision)
            series.add_full_snapshot(age_seconds)

    async def refresh_periodically(self) -> None:
        while True:
            await asyncio.sleep(max(2 * compute_sync_interval(self._plan.workload), 2.0))
            with contextlib.suppress(SplitRankError):  # The timeline may have stopped the servers.
                await self.add_snapshots()

    def take_new_records(self) -> list[LibrarySnapshot | Pack]:
        first_index, self._taken_record_count = self._taken_record_count, len(self._records)
        return self._records[first_index:]

    def find_snapshot(self, region: str, unix_time: float) -> Snapshot:
        return min(self._series[region].full_snapshots, key=lambda snapshot: abs(snapshot.time - unix_time))

    def draw_full_snapshot(self, region: str, rng: Random) -> Snapshot:
        age_seconds = compute_mean_absence_seconds(self._plan.workload) * rng.expovariate(1)
        return self.find_snapshot(region, get_unix_time() - age_seconds)

    def list_partial_snapshots(self, region: str) -> list[Snapshot]:
        return self._series[region].partial_snapshots
