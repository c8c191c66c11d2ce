"""SDK devices with kills at commits, offline periods, restores, wrong clocks and consent withdrawals."""

import asyncio
import contextlib
import importlib
import sys
import time
from dataclasses import replace
from pathlib import Path
from unittest import mock

from benchmarks.independent_check import wire
from benchmarks.independent_check.apps import create_environment
from benchmarks.independent_check.history import TIME_SCALE, Display, HeldState, Training
from splitrank.device.clock import Clock
from splitrank.device.storage import MemoryStorage


def import_sdk(source_directory):
    """Return the package `splitrank.device` of this checkout, or of an earlier release beside it."""
    if source_directory == wire.REPOSITORY:
        return importlib.import_module("splitrank.device")
    current = {name: sys.modules.pop(name) for name in list(sys.modules) if name.split(".")[0] == "splitrank"}
    import_paths = create_environment(source_directory)["PYTHONPATH"].split(":")
    with mock.patch.object(sys, "path", [*import_paths, *sys.path]):
        package = importlib.import_module("splitrank.device")
    if not Path(package.__file__).is_relative_to(source_directory):
        raise ValueError(f"source_directory {source_directory} has no Python SDK")
    for name in [name for name in sys.modules if name.split(".")[0] == "splitrank"]:
        del sys.modules[name]
    sys.modules.update(current)
    return package


class KillError(Exception):
    """The app was killed immediately before or after a commit."""


class _WrongClock(Clock):
    time_scale = TIME_SCALE
    offset_seconds = 0.0

    def get_unix_time(self):
        return time.time() * TIME_SCALE + self.offset_seconds


class _KillingStorage(MemoryStorage):
    def __init__(self, random):
        super().__init__()
        self.random, self.kill_probability = random, 0.03

    def commit(self, changes):
        if self.random.random() < self.kill_probability:
            raise KillError
        super().commit(changes)
        if self.random.random() < self.kill_probability:
            raise KillError


class Phone:
    option_values = ()

    def __init__(self, recorder, name, token, region, tasks, sdk):
        self._region, self._sdk = region, sdk
        self._recorder, self._name, self._token, self._tasks = recorder, name, token, tasks
        self._history, self._random = recorder.history, recorder.random
        self._storage, self._clock = _KillingStorage(self._random), _WrongClock()
        self._backup, self._lineage, self._offline_until = None, 0, 0.0
        self._upload_ids, self._has_consent, self._held_states = set(), True, []
        self._options = sdk.DeviceOptions(clock=self._clock, **dict(self.option_values))
        self._streams_packs = hasattr(self._options, "accepts_compact")  # As own I/O had to up to 0.4.0.
        if self._streams_packs:
            self._options = replace(self._options, accepts_compact=True)
        self._start_app()

    def _start_app(self):
        self._device = None
        while self._device is None:
            with contextlib.suppress(KillError):  # A start without consent commits an empty queue.
                self._device = self._sdk.Device(
                    gateways=self._recorder.urls,
                    token=self._token,
                    storage=self._storage,
                    has_consent=self._has_consent,
                    options=self._options,
                )
        self._record_queue()

    def _is_offline(self):
        return time.time() < self._offline_until

    def _record_queue(self):
        held_states = tuple(self._held_states)
        for upload in self._device.client.uploader.queue.queued:
            if upload.upload_id not in self._upload_ids:
                self._upload_ids.add(upload.upload_id)
                content = upload.upload_id, upload.base_version, upload.payload
                self._history.trainings.append(Training(self._name, time.time(), *content, held_states))

    def _record_held_state(self):
        cache = self._device.client.cache
        if hasattr(self._sdk, "counters") and (cache.slate or cache.library.block_count):
            if hasattr(self._sdk.counters, "create_subject"):  # Release 0.5.0 describes the session's end.
                self._held_states.clear()
            state = cache.state
            rules_key = state.rules.digest, state.rules.revision
            self._held_states.append(HeldState(state.model_version, rules_key, state.is_reranking_enabled))

    async def _exchange_requests(self):
        client = self._device.client
        while request := client.poll_request():
            self._record_held_state()
            self._history.device_requests.append((self._name, request.path, request.body))
            if not self._has_consent:
                self._history.requests_without_consent.append((self._name, request.path))
            if self._is_offline():
                client.handle_failure(request)
                return
            message = request.body and wire.decode_request(request.path, request.body)
            if request.path.startswith(wire.PACKS_PATH):
                content = await self._recorder.download_pack(request.path)
                status, body = 404 if content is None else 200, content or b""
                if self._streams_packs:
                    request.download.on_chunk(status, body)
            elif request.path == wire.SYNC_PATH:
                exchange, status, body = await self._recorder.send_sync(self._name, message)
            else:
                exchange, status, body = await self._recorder.send_upload(self._name, message)
                if exchange.code in ("no_response", "unavailable"):  # Learn its outcome before it expires.
                    self._tasks.create_task(self._recorder.resolve_upload(self._name, exchange.request))
            if not status or self._random.random() < 0.15:  # The response is lost.
                client.handle_failure(request)
                return
            client.handle_response(request, self._sdk.exchange.Response(status, body, request.gateways[0]))
            self._record_held_state()

    def _convert_tile(self, tile):
        offset_seconds = self._device.client.cache.state.clock_offset_seconds
        return wire.Item(
            attributes=(tile.item_number,),
            display=wire.Display(tile.item_id, tile.title, tile.category, tile.brand, tile.image, tile.url),
            vector=tile.item["vector"].tobytes(),
            price=tile.regular_price,
            sale_price=tile.sale_price,
            sale_period=(0, round(tile.sale_end_time + offset_seconds) if tile.sale_price else 0),
        )

    def _record_tiles(self, tiles):
        device = self._device
        self._history.displays.append(
            Display(
                self._name,
                self._lineage,
                self._is_offline(),
                device.model_version,
                bool(tiles) and all(tile.is_reranked for tile in tiles),
                tiles[0].feature_space if tiles else b"",
                self._region,
                device.client.cache.state.catalog_revision,
                device.client.cache.state.detail_lag,
                [self._convert_tile(tile) for tile in tiles],
            )
        )

    async def _prepare_feed(self):
        await self._exchange_requests()

    async def _run_session(self):
        device = self._device
        device.start_session()
        self._held_states = []
        self._record_held_state()
        for _ in range(self._random.randint(1, 4)):
            await self._prepare_feed()
            tiles = device.get_next_tiles(4)
            if device.model_version:
                self._record_tiles(tiles)
            for tile in tiles:
                device.record_dwell(tile, self._random.choice([0, 0, 0, 1234, 7777]))
            await asyncio.sleep(0.3)
        self._record_held_state()
        device.end_session()
        self._record_queue()

    def _record_discarded_uploads(self):
        queued = self._device.client.uploader.queue.queued
        self._history.discarded_upload_ids.update(upload.upload_id for upload in queued)

    def _inject_fault(self):
        draw = self._random.random()
        if draw < 0.04:
            self._offline_until = time.time() + self._random.choice([3, 10, 40])
        elif draw < 0.12:
            self._clock.offset_seconds += self._random.choice([-3, -1, 1, 3, 400]) * 86400
        elif draw < 0.2:
            self._backup = self._storage.create_backup()
        elif draw < 0.23 and self._backup:
            self._record_discarded_uploads()
            self._storage.records, self._lineage = dict(self._backup), self._lineage + 1
            self._start_app()
        elif draw > (0.96 if self._has_consent else 0.7):
            self._has_consent = not self._has_consent
            self._record_discarded_uploads()
            self._device.set_consent(self._has_consent)

    async def run(self, is_stopping):
        while not is_stopping.is_set():
            try:
                await self._run_session()
                self._inject_fault()
            except KillError:
                self._start_app()
            await asyncio.sleep(self._random.uniform(0.3, 1))
        self._storage.kill_probability = self._offline_until = 0
        self._start_app()
        while (queue := self._device.client.uploader.queue).queued or queue.receipts:
            self._device.request_sync()
            await self._exchange_requests()
            await asyncio.sleep(0.3)
