"""One run of the app on a simulated device, from launch until it is idle or killed."""

import asyncio
import zlib
from collections.abc import Callable, Mapping

import numpy as np
from numpy.typing import NDArray

from splitrank.device import DeviceOptions
from splitrank.device.cache import Cache
from splitrank.device.client import ProtocolClient
from splitrank.device.counters import SessionTiles
from splitrank.device.device import Device
from splitrank.device.exchange import Request, Response
from splitrank.device.observer import Ranking
from splitrank.device.records import FORMAT_KEY, FORMAT_RECORD
from splitrank.device.runner import ClientRunner
from splitrank.device.storage import BUDGET_KEY, Changes, MemoryStorage, StorageError
from splitrank.device.tickets import HeldTicket, TicketsRecord, TicketStore
from splitrank.device.uploads import UPLOADS_KEY, QueuedUpload
from splitrank.environment import get_random, get_unix_time
from splitrank.gateway.directory import MAX_LISTED_GATEWAYS
from splitrank.model.weights import FEATURE_SCHEMA, Weights
from splitrank.privacy.budget import PrivacyBudget
from splitrank.protocol.framing import encode_frame
from splitrank.protocol.messages import BLOCK_SIZE, SYNC_PATH
from splitrank.protocol.steps import Steps
from splitrank.protocol.token_format import get_device_id, parse_token
from splitrank.protocol.versions import Model
from splitrank.simulation.checker.observer import DeviceRecorder
from splitrank.simulation.fleet.context import PartContext
from splitrank.simulation.fleet.device_clock import get_device_time
from splitrank.simulation.fleet.network import AccessLink
from splitrank.simulation.fleet.traits import DeviceTraits
from splitrank.simulation.fleet.transport import SimulatedTransport

_NEW_RECORDS = {FORMAT_KEY: FORMAT_RECORD, BUDGET_KEY: encode_frame(PrivacyBudget())}
_PERSONAL_KEYS = (*_NEW_RECORDS, UPLOADS_KEY, "history", "gateways", "tickets", "networks", "pack_spending")


def _shift_times(tickets: tuple[HeldTicket, ...], seconds: float) -> tuple[HeldTicket, ...]:
    return tuple(held._replace(unix_time=held.unix_time + seconds) for held in tickets)


class SimulatedStorage(MemoryStorage):
    """A device's flash memory. A scheduled kill occurs at a storage or network operation."""

    def __init__(self) -> None:
        super().__init__(_NEW_RECORDS)
        self.remaining_operation_count = 0  # Until the planned kill; 0 if there is none.
        self.on_kill: Callable[[], None] | None = None  # Called from within the SDK's operation.
        self.is_killed = False
        self.response_checksum = 0  # For the checker. It outlives an app that is killed after its commit.
        self.holds_items = False  # Encoding a library is slow, so only one that may be loaded is stored.

    def count_operation(self) -> None:
        if self.remaining_operation_count == 1 and self.on_kill is not None:
            self.is_killed = True
            self.on_kill()
        self.remaining_operation_count = max(self.remaining_operation_count - 1, 0)

    def commit(self, changes: Changes) -> None:
        """Commits are atomic, so a kill lands just before or just after one."""
        self.count_operation()
        if self.is_killed:
            raise StorageError("the app was killed")
        super().commit(changes)
        self.count_operation()

    def replace_cache(self, records: Mapping[str, bytes]) -> None:
        """Take the model, the library and the slate from `records`, and keep all else."""
        previous, self.records = self.records, dict(records)
        for key in _PERSONAL_KEYS:
            self.records.pop(key, None)
        self.records |= {key: previous[key] for key in _PERSONAL_KEYS if key in previous}


class SampledTrainer:
    """A light client's trainer: it reuses a full client's delta, which the SDK then noises afresh."""

    def __init__(self, context: PartContext, *, is_inverted: bool) -> None:
        self._context = context
        self._is_inverted = is_inverted

    def compute_delta(self, weights: Weights, model: Model) -> NDArray[np.float64]:
        deltas = self._context.recent_deltas
        delta = self._context.rng.choice(deltas) if deltas else np.zeros(0)
        if len(delta) != len(weights):
            return np.zeros(len(weights))
        if self._is_inverted and delta.any():
            self._context.usage_counts["inverted_delta_fraction"] += 1
            return -delta
        return delta

    def get_tiles(self) -> SessionTiles:
        return SessionTiles()

    def compare_weights(self, weights: Weights, reference_weights: Weights, model: Model) -> float:
        return 0.0

    def compare_candidate(self, candidate: Weights, weights: Weights, model: Model) -> float:
        return 0.0


class _CountingTransport(SimulatedTransport):
    storage: SimulatedStorage

    async def send(self, request: Request, on_progress: Callable[[], None]) -> Response:
        self.storage.count_operation()
        return await super().send(request, on_progress)


class App(DeviceRecorder):
    """A full client runs the whole SDK; a light client runs its `ProtocolClient` without the re-ranker."""

    def __init__(
        self,
        link: AccessLink,
        traits: DeviceTraits,
        token: str,
        storage: SimulatedStorage,
        cache: Cache | None,  # The content of `storage`, if it is already decoded.
        *,
        has_consent: bool,
        is_full: bool,
    ) -> None:
        self._context = context = link.context
        self._traits, self._storage = traits, storage
        super().__init__(context.checker, link.device_index, get_unix_time)
        self.on_slate: Callable[[Cache], None] | None = None
        self.on_upload_queued: Callable[[QueuedUpload], None] | None = None
        self.last_ranking: Ranking | None = None
        self.install_interval = (0.0, 0.0)  # Start time and duration of a full client's latest install.
        link.eligible_time = get_unix_time()
        options = DeviceOptions(
            observer=self,
            clock=link.clock,
            random_source=link.rng,
            secret_random_source=get_random(),
            initial_cache=cache,
            keeps_items=is_full,
            stores_items=storage.holds_items or not is_full,
            max_feature_schema=FEATURE_SCHEMA - traits.is_old_app,
            max_library_item_count=BLOCK_SIZE * context.snapshots.max_block_count,
        )
        gateways = context.plan.gateways
        self.device: Device | None = None
        if is_full:
            self.device = Device(
                gateways=gateways, token=token, storage=storage, has_consent=has_consent, options=options
            )
            self.client = self.device.client
            self._install_pool, self.client.on_install = self.client.on_install, self._time_install
        else:
            self.client = ProtocolClient(
                gateways=gateways, token=token, storage=storage, has_consent=has_consent, options=options
            )
        self._handle_response = self.client.handle_response_in_steps
        self.client.handle_response_in_steps = self._record_response  # type: ignore[method-assign]
        directory = context.plan.gateway_directory
        if directory and self.client.cache.model_version and not self.client.gateways.listed:
            # A library snapshot omits the list of gateways that a returning device has saved.
            listed = directory.list_gateways(get_device_id(parse_token(token)))
            self.client.gateways.set_listed(listed[:MAX_LISTED_GATEWAYS])
        if cache and cache.model_version and not self.client.tickets.has_ticket():
            # A returning device would have tickets from before the run. No ticket names its device.
            tickets = _shift_times(context.recent_tickets, link.clock.skew_seconds)
            record = TicketsRecord(get_device_id(parse_token(token)), tickets)
            self.client.tickets = TicketStore(link.clock, record)
        self.record_queue(self.client.uploader.queue)
        self.transport = _CountingTransport(link)
        self.transport.storage = storage
        self.runner = ClientRunner(self.client, self.transport, has_fixed_training_time=False)

    def close(self) -> None:
        """Stop, and break the reference cycles: a full garbage collection would stall the whole part."""
        self.runner.close()
        for component in filter(None, (self.runner, self.client, self.device, self)):
            # An install that is between two steps resumes first, and needs its runner in order to stop.
            asyncio.get_running_loop().call_soon(vars(component).clear)

    def start_session(self) -> None:
        (self.device or self.client).start_session()

    def end_session(self) -> None:
        if self.device is not None:
            self.device.end_session()
        else:
            self.client.end_session(SampledTrainer(self._context, is_inverted=self._traits.is_inverted))

    def _record_response(self, request: Request, response: Response) -> Steps[None]:
        if request.path == SYNC_PATH and self.client.is_in_flight(request) and not self._storage.is_killed:
            self._storage.response_checksum = zlib.crc32(response.body)
        return self._handle_response(request, response)

    def get_response_checksum(self) -> int:
        return self._storage.response_checksum

    def _time_install(self, cache: Cache) -> None:
        start_time, start_counter = get_unix_time(), get_device_time()
        self._install_pool(cache)
        self.install_interval = (start_time, get_device_time() - start_counter)

    def on_rank(self, ranking: Ranking) -> None:
        self.last_ranking = ranking
        super().on_rank(ranking)

    def on_install(self, cache: Cache) -> None:
        if self._storage.is_killed:  # The SDK continues after the failed commit, unlike a killed process.
            return
        super().on_install(cache)
        self._context.observe_version(cache.model_version)
        if self.on_slate is not None and (tickets := self.client.tickets.get_record().tickets):
            self._context.recent_tickets = _shift_times(tickets, -self.transport.link.clock.skew_seconds)
        if self.on_slate is not None and cache.slate is not None:
            self.on_slate(cache)

    def on_train(self, upload: QueuedUpload, cache: Cache, clipped_delta: NDArray[np.float64] | None) -> None:
        super().on_train(upload, cache, clipped_delta)
        self._context.statistics.add_total("upload_count")
        if self.device is not None and clipped_delta is not None:
            self._context.recent_deltas.append(clipped_delta)
        if self.on_upload_queued is not None:
            self.on_upload_queued(upload)

    def on_acknowledgment(self, upload_id: bytes) -> None:
        super().on_acknowledgment(upload_id)
        self._context.acknowledged.set()
