"""One run of the app on a simulated device, from launch until it is idle or killed."""

import asyncio
import contextlib
import time
from collections.abc import Callable
from dataclasses import replace

import msgspec
import numpy as np
from numpy.typing import NDArray

from splitrank.device.cache import Cache, encode_cache_changes
from splitrank.device.client import DeviceOptions, ProtocolClient
from splitrank.device.device import Device
from splitrank.device.exchange import Request, Response
from splitrank.device.observer import Ranking
from splitrank.device.records import FORMAT_KEY, FORMAT_RECORD
from splitrank.device.runner import ClientRunner
from splitrank.device.storage import BUDGET_KEY, Changes, MemoryStorage, StorageError
from splitrank.device.uploads import UPLOADS_KEY, QueuedUpload
from splitrank.model.weights import WEIGHT_COUNT, Weights
from splitrank.privacy.budget import PrivacyBudget
from splitrank.protocol.framing import ProtocolError, encode_frame, split_frame
from splitrank.protocol.messages import SYNC_PATH, SyncResponse
from splitrank.protocol.versions import Model
from splitrank.simulation.checker.observer import DeviceRecorder
from splitrank.simulation.fleet.context import PartContext
from splitrank.simulation.fleet.network import AccessLink, SimulatedTransport
from splitrank.simulation.fleet.traits import DeviceTraits

_EMPTY_CACHE = Cache()
_NEW_RECORDS = {FORMAT_KEY: FORMAT_RECORD, BUDGET_KEY: encode_frame(PrivacyBudget())}


class SimulatedStorage(MemoryStorage):
    """A device's flash memory. A scheduled kill occurs at a storage or network operation."""

    def __init__(self) -> None:
        super().__init__(_NEW_RECORDS)
        self.remaining_operation_count = 0  # Until the planned kill; 0 if there is none.
        self.on_kill: Callable[[], None] | None = None
        self.is_killed = False

    def count_operation(self) -> None:
        if self.remaining_operation_count == 1 and self.on_kill is not None:
            self.is_killed = True
            asyncio.get_running_loop().call_soon(self.on_kill)
        self.remaining_operation_count = max(self.remaining_operation_count - 1, 0)

    def commit(self, changes: Changes) -> None:
        """Commits are atomic, so a kill lands just before or just after one."""
        self.count_operation()
        if self.is_killed:
            raise StorageError("the app was killed")
        super().commit(changes)
        self.count_operation()

    def set_cache(self, cache: Cache, slate_count: int) -> None:
        """Keep only the upload state, and the model and the newest `slate_count` slates of `cache`."""
        self.records = {
            key: value for key, value in self.records.items() if key in (*_NEW_RECORDS, UPLOADS_KEY)
        }
        if slates := cache.slates[:slate_count]:
            super().commit(encode_cache_changes(_EMPTY_CACHE, replace(cache, slates=slates)))


class SampledTrainer:
    """A light client's trainer: it reuses a full client's delta, which the SDK then noises afresh."""

    def __init__(self, context: PartContext, *, is_inverted: bool) -> None:
        self._context = context
        self._is_inverted = is_inverted

    def compute_delta(self, weights: Weights, feature_space: bytes) -> NDArray[np.float64]:
        deltas = self._context.recent_deltas
        delta = self._context.rng.choice(deltas) if deltas else np.zeros(WEIGHT_COUNT)
        if self._is_inverted and delta.any():
            self._context.usage_counts["inverted_delta_fraction"] += 1
            return -delta
        return delta

    def compare_weights(self, weights: Weights, reference_weights: Weights, feature_space: bytes) -> float:
        return 0.0


def raise_feature_schema(model: Model | None) -> Model | None:
    """Return `model` as an old app sees it: with a later feature schema than its SDK implements."""
    return model and msgspec.structs.replace(model, feature_schema=model.feature_schema + 1)


class _AppTransport(SimulatedTransport):
    storage: SimulatedStorage
    is_old_app: bool

    async def send(self, request: Request) -> Response:
        self.storage.count_operation()
        response = await super().send(request)
        if self.is_old_app and request.path == SYNC_PATH:
            with contextlib.suppress(ProtocolError):  # A refusal, or a corrupted download.
                message, groups = split_frame(response.body, SyncResponse)
                message = msgspec.structs.replace(message, model=raise_feature_schema(message.model))
                return response._replace(body=encode_frame(message) + groups)
        return response


class App(DeviceRecorder):
    """A full client runs the whole SDK; a light client runs its `ProtocolClient` without the re-ranker."""

    def __init__(
        self,
        link: AccessLink,
        traits: DeviceTraits,
        token: str,
        storage: SimulatedStorage,
        *,
        has_consent: bool,
        is_full: bool,
    ) -> None:
        self._context = context = link.context
        self._traits = traits
        super().__init__(context.checker, link.device_index)
        self.on_slate: Callable[[Cache], None] | None = None
        self.on_upload_queued: Callable[[QueuedUpload], None] | None = None
        self.last_ranking: Ranking | None = None
        self.install_interval = (0.0, 0.0)  # Start time and duration of a full client's latest install.
        self._unrecorded_rankings: list[Ranking] = []
        link.eligible_time = time.time()
        options = DeviceOptions(observer=self, clock=link.clock, random_source=link.rng)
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
        if self.client.cache.model_version and not self.client.gateways.listed:
            # `set_cache` omits the saved list of gateways, whose first entry follows the nodes' weights.
            self.client.gateways.set_listed(link.rng.choices(gateways, context.plan.gateway_weights))
        self.record_queue(self.client.uploader.queue)
        self.transport = _AppTransport(link)
        self.transport.storage, self.transport.is_old_app = storage, traits.is_old_app
        self.runner = ClientRunner(self.client, self.transport, has_fixed_training_time=False)

    def close(self) -> None:
        """Stop, and break the reference cycles: a full garbage collection would stall the whole part."""
        self.runner.close()
        for component in filter(None, (self.runner, self.client, self.device, self)):
            vars(component).clear()

    def start_session(self) -> None:
        (self.device or self.client).start_session()

    def end_session(self) -> None:
        if self.device is not None:
            self.device.end_session()
        else:
            self.client.end_session(SampledTrainer(self._context, is_inverted=self._traits.is_inverted))

    def _time_install(self, cache: Cache) -> None:
        start_time, start_cpu_seconds = time.time(), time.thread_time()
        self._install_pool(cache)
        self.install_interval = (start_time, time.thread_time() - start_cpu_seconds)

    def record_rankings(self) -> None:
        """Pass rankings to the checker, which would otherwise count toward the re-rank time."""
        for ranking in self._unrecorded_rankings:
            super().on_rank(ranking)
        self._unrecorded_rankings.clear()

    def on_rank(self, ranking: Ranking) -> None:
        self.last_ranking = ranking
        self._unrecorded_rankings.append(ranking)

    def on_install(self, cache: Cache) -> None:
        super().on_install(cache)
        self._context.observe_version(cache.model_version)
        if self.on_slate is not None and cache.slates:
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
