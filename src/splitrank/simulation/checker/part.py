"""The streaming checker of one part of a fleet.

It retains the sync responses of a bounded number of devices. Its other memory grows with the
part's devices, sessions and uploads.
"""

import bisect
import math
import zlib
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any

import numpy as np

from splitrank.protocol.digests import compute_digest
from splitrank.protocol.framing import ProtocolError
from splitrank.protocol.messages import (
    PACKS_PATH,
    SYNC_PATH,
    UPLOADS_PATH,
    SyncRequest,
    SyncResponse,
    UploadRequest,
)
from splitrank.protocol.versions import Manifest
from splitrank.protocol.wire import decode_response
from splitrank.simulation.checker import records
from splitrank.simulation.checker.devices import Delivery, DeviceState
from splitrank.simulation.checker.disclosure import (
    PairTraffic,
    allow_dropped_blocks,
    check_pack_request,
    check_sync_fields,
    read_request,
)
from splitrank.simulation.checker.downloads import measure_response_parts
from splitrank.simulation.checker.findings import Check
from splitrank.simulation.checker.history_file import HistoryWriter, read_history
from splitrank.simulation.checker.ledger import UploadLedger, read_refusal_code
from splitrank.simulation.checker.libraries import LibraryChecker
from splitrank.simulation.checker.lineage import Lineage
from splitrank.simulation.checker.outcomes import OutcomeResolver
from splitrank.simulation.checker.records import Exchange, Origin, Transition
from splitrank.simulation.checker.service import ServiceMeter
from splitrank.simulation.checker.summary import CheckerError, PartSummary

_MAX_DELIVERY_COUNT = 8  # A request has at most three attempts at a time.


def _find_installed_delivery(device: DeviceState, install: records.Install) -> Delivery | None:
    """Answers to one request differ, and neither their order nor their times tell which was installed."""
    result = install.slate_counter, install.version, install.catalog_revision
    candidates = [
        each
        for each in device.deliveries
        if each.result[0] == install.slate_counter and install.response_checksum in (0, zlib.crc32(each.body))
    ]
    return max(candidates, key=lambda each: each.result == result, default=None)


class PartChecker:
    def __init__(self, settings: records.RunSettings, history_path: Path | None = None) -> None:
        self.summary = PartSummary(settings)
        self.devices: dict[int, DeviceState] = {}
        self._findings = self.summary.findings
        self._changes: list[records.CatalogChange] = []  # By revision.
        self._meter = ServiceMeter(self.summary, self._changes)
        self.libraries = LibraryChecker(self.summary, self._changes)
        self.ledger = UploadLedger(self.summary, self._meter)
        self._writer = None if history_path is None else HistoryWriter(history_path, settings)
        self._pair_traffic = PairTraffic()
        self._observation_times: dict[int, float] = {}
        # Device and catalog revision of each sync that left no slate. A removal's record may follow it.
        self._empty_syncs: list[tuple[int, int]] = []
        self._handlers: dict[type, Callable[[Any], object]] = {
            records.Registration: self._add_registration,
            records.StateChange: self._add_state_change,
            records.Exchange: self._add_exchange,
            records.Train: lambda train: self.ledger.add_train(self.devices[train.device], train),
            records.QueueSnapshot: lambda queue: self.ledger.check_queue(self.devices[queue.device], queue),
            records.Install: self._add_install,
            records.Rank: self._add_rank,
            records.RegionChange: self._change_region,
            records.LibrarySnapshot: self.libraries.add_snapshot,
            records.Pack: lambda pack: self.libraries.add_pack(pack.content),
            records.LibraryCopy: lambda copy: self._replace_cache(copy.device, copy.time, copy.snapshot_id),
            records.CatalogChange: lambda change: bisect.insort(
                self._changes, change, key=lambda each: each.revision
            ),
        }

    def record(self, record: records.AnyRecord) -> None:
        self.summary.counts.record_count += 1
        if self._writer is not None:
            self._writer.write_record(record)
        self._handlers[type(record)](record)

    def summarize(self, manifests: Iterable[Manifest]) -> PartSummary:
        """End the history. `manifests` are all versions, fetched after the last publication."""
        summary, end_time = self.summary, self.summary.settings.end_time
        lineage = Lineage(manifests, self._observation_times)
        if self._writer is not None:
            self._writer.finish(lineage.manifests.values())
        for device in self.devices.values():
            self._meter.end_holding(device, end_time, 0)
            self._meter.end_session(device, end_time)
            self._meter.abandon_fill(device)
        for upload in self.ledger.uploads.values():
            if upload.timer is not None and upload.timer.has_server_failure and not upload.is_discarded:
                self._meter.add_acknowledgment(upload.timer.start_time, math.inf, math.inf)
        for device_index, revision in self._empty_syncs:
            template = "device %d got no slate at catalog revision %d"
            change_count = bisect.bisect_right(self._changes, revision, key=lambda each: each.revision)
            is_catalog_empty = change_count and self._changes[change_count - 1].is_catalog_empty
            self._findings.expect(Check.S4, is_catalog_empty, template, device_index, revision)
        self._meter.measure_adoption(lineage)
        OutcomeResolver(summary, self.ledger, lineage, self._observation_times).resolve_uploads()
        self.libraries.check_samples(lineage.manifests)
        summary.announced_versions.update(self._observation_times)
        summary.pair_features = self._pair_traffic.compute_features()
        return summary

    def _add_registration(self, registration: records.Registration) -> None:
        self.devices[registration.device] = DeviceState.register(registration)
        self.summary.counts.device_count += 1

    def _change_region(self, change: records.RegionChange) -> None:
        self.devices[change.device].region = change.region

    def _replace_cache(self, device_index: int, time: float, snapshot_id: int = 0) -> None:
        device = self.devices[device_index]
        self._meter.end_holding(device, time, 0)
        self._meter.abandon_fill(device)
        self.libraries.replace_library(device_index, snapshot_id)
        device.version = device.paired_version = device.catalog_revision = 0
        device.cursors, device.deliveries, device.active_time = (), (), None
        device.replacement_time = time

    def _add_state_change(self, change: records.StateChange) -> None:
        device, time = self.devices[change.device], change.time
        match change.transition:
            case Transition.SESSION_START:
                device.session_start_time, device.sync_timer = time, None
                self.summary.counts.session_count += 1
            case Transition.SESSION_END:
                self._meter.end_session(device, time)
            case Transition.OFFLINE if device.offline_time is None:
                device.offline_time = time
                if device.sync_timer is not None:
                    device.sync_timer.exclude_from(time)
            case Transition.ONLINE:
                device.past_offline_seconds, device.offline_time = device.get_offline_seconds(time), None
            case Transition.CONSENT_WITHDRAWN:
                device.withdrawal_time = min(device.withdrawal_time, time)
                self.ledger.discard_queue(device)
            case Transition.STORAGE_REPLACED:
                self._replace_cache(change.device, time)
                self.ledger.discard_queue(device)
        if device.session_start_time is None or device.offline_time is not None:
            self._meter.end_holding(device, time, 0)
            device.active_time = None
        elif device.active_time is None:
            device.active_time = time

    def _add_exchange(self, exchange: Exchange) -> None:
        device = self.devices[exchange.device]
        member = device.registration.privacy_pair_member
        if member is not None and exchange.origin == Origin.DEVICE:
            self._pair_traffic.add_attempt(member, device, exchange)
        if exchange.path.startswith(PACKS_PATH):
            self._add_pack_download(device, exchange)
            return
        request = read_request(exchange, self._findings)
        if request is not None and exchange.origin == Origin.DEVICE:
            device.token = request.token
        if isinstance(request, UploadRequest):
            self.ledger.add_attempt(device, exchange, request)
        elif isinstance(request, SyncRequest):
            self._add_sync(device, exchange, request)
        elif exchange.path in (SYNC_PATH, UPLOADS_PATH):
            template = "a malformed request of device %d to %s was accepted"
            self._findings.expect(Check.L3, exchange.status != 200, template, exchange.device, exchange.path)

    def _add_pack_download(self, device: DeviceState, exchange: Exchange) -> None:
        if exchange.status == 200:
            is_intact = self.libraries.add_pack(exchange.response, bytes.fromhex(exchange.path[-32:]))
            self._findings.expect(Check.S4, is_intact, "%s was served with another digest", exchange.path)
        if exchange.origin == Origin.DEVICE:
            check_pack_request(device, exchange, self._findings)
            if not device.registration.is_defective:
                self._meter.add_pack_download(exchange)

    def _add_sync(self, device: DeviceState, exchange: Exchange, request: SyncRequest) -> None:
        response = self._read_sync_response(exchange, request) if exchange.status == 200 else None
        if response is not None:
            self._observe_version(response.model_version, exchange.end_time)
            if (model := response.model) is not None:
                weights = np.frombuffer(response.half_weights, "<f2").astype("<f4").tobytes() or model.weights
                digest = compute_digest(weights) if weights else model.weights_digest
                self.summary.observed_models.add((model.version, digest, model.feature_space))
                if not weights:  # The installed version must then have the same weights.
                    self.summary.observed_models.add((request.model_version, digest, request.feature_space))
            if request.receipts or response.outcomes:
                self.ledger.add_outcomes(request, response.outcomes)
                for outcome in response.outcomes:
                    self._observe_version(outcome.version, exchange.end_time)
        if exchange.origin != Origin.DEVICE:
            return
        if exchange.intended_time >= device.replacement_time:  # A cancelled attempt is recorded late.
            check_sync_fields(device, request, response, self._findings)
        for receipt in request.receipts:
            is_issued = receipt in self.ledger.receipt_owners
            self._findings.expect(
                Check.P2, is_issued, "device %d sent a receipt of its own making", exchange.device
            )
        if not device.registration.is_defective:
            if exchange.status != 200 and not exchange.is_network_fault:
                counts, code = self.summary.sync_failure_counts, read_refusal_code(exchange) or "no_response"
                counts[code] = counts.get(code, 0) + 1
            has_groups = bool(response and response.groups)
            self._meter.add_sync(device, exchange, is_usable=response is not None, has_groups=has_groups)

    def _observe_version(self, version: int, time: float) -> None:
        if version and time < self._observation_times.get(version, math.inf):
            self._observation_times[version] = time

    def _read_sync_response(self, exchange: Exchange, request: SyncRequest) -> SyncResponse | None:
        """Return the response if the device can install it."""
        try:
            response = decode_response(exchange.response, SyncResponse)
            if response.model is None and (
                not request.feature_space or response.model_version > request.model_version
            ):
                raise ProtocolError("it lacks the model that the device needs")
            if response.kept_block_count > request.block_count:
                raise ProtocolError("it keeps blocks that the device lacks")
            if response.applied_pack_count > request.downloaded_pack_count:
                raise ProtocolError("it applies packs that the device lacks")
            if not request.protocol_level:
                raise ProtocolError("it answers a plain request")
            sizes = measure_response_parts(
                exchange.response, response, (response.model or request).feature_space
            )
        except ProtocolError as error:
            self._findings.expect(
                Check.S4, False, "device %d got an unusable sync: %s", exchange.device, error
            )
            return None
        self._findings.add_checked(Check.S4)
        if not response.groups:
            self._empty_syncs.append((exchange.device, response.catalog_revision))
        device = self.devices[exchange.device]
        if exchange.origin == Origin.DEVICE and not device.registration.is_defective:
            self._meter.add_download(device, exchange, request, response, sizes)
        if exchange.origin == Origin.DEVICE and not exchange.is_corrupted:
            delivery = Delivery(
                exchange.response,
                (request.slate_counter + 1, response.model_version, response.catalog_revision),
                response.kept_block_count == 0 and response.model is not None,
                device.region,
                response.unix_time - exchange.end_time,
            )
            device.deliveries = (*device.deliveries, delivery)[-_MAX_DELIVERY_COUNT:]
        return response

    def _check_version(self, device: DeviceState, record: records.Install | records.Rank) -> None:
        self._findings.expect(
            Check.V1,
            record.version >= device.version,
            "device %d went from version %d to version %d",
            *(record.device, device.version, record.version),
        )
        device.version = max(device.version, record.version)
        self.summary.observed_models.add((record.version, record.weights_digest, record.model_feature_space))

    def _add_install(self, install: records.Install) -> None:
        device = self.devices[install.device]
        delivery = _find_installed_delivery(device, install)
        device.deliveries = ()
        if delivery is not None:
            self._meter.end_revision(device, install.time, install.catalog_revision)
        device.catalog_revision, device.capabilities = install.catalog_revision, None
        self.libraries.add_install(install, delivery)
        allow_dropped_blocks(device, install.slate_counter, install.block_count)
        if install.version:
            self._check_version(device, install)
        if (
            install.version > device.paired_version
            and install.model_feature_space == install.slate_feature_space
        ):
            self._meter.end_holding(device, install.time, install.version)
            device.paired_version = install.version

    def _add_rank(self, rank: records.Rank) -> None:
        self.libraries.add_rank(rank)
        if rank.is_reranked and self.devices[rank.device].registration.is_old_app:
            self._findings.add_violation(
                Check.D2, f"device {rank.device} ranked with a model that it lacks code for"
            )
        if not rank.is_reranked:
            return
        self._check_version(self.devices[rank.device], rank)
        self._findings.expect(
            Check.D1,
            rank.version
            and rank.model_feature_space == rank.slate_feature_space == rank.history_feature_space,
            "device %d combined the model tag %s, the slate tag %s and the history tag %s",
            *(rank.device, rank.model_feature_space, rank.slate_feature_space, rank.history_feature_space),
        )


def summarize_history(path: Path) -> tuple[PartSummary, list[Manifest]]:
    """Check the history file at `path`. Return its summary and its manifests."""
    history = read_history(path)
    settings = next(history, None)
    if isinstance(settings, records.RunSettings):
        checker = PartChecker(settings)
        for record in history:
            if isinstance(record, records.Publications):
                return checker.summarize(record.manifests), record.manifests
            if isinstance(record, records.RunSettings):
                break
            if isinstance(record, records.DeviceRecord) and record.device not in checker.devices:
                raise CheckerError(f"{path}: device {record.device} has a record before its registration")
            checker.record(record)
    raise CheckerError(f"{path}: the history is incomplete; its run did not finish the drain")
