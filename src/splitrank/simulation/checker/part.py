"""The streaming checker of one part of a fleet.

It retains no message. Its memory grows with the part's devices, sessions and uploads.
"""

import math
import random
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any

import numpy as np

from splitrank.protocol.digests import compute_digest
from splitrank.protocol.framing import ProtocolError, split_frame
from splitrank.protocol.groups import decode_display_block, decode_groups
from splitrank.protocol.messages import SYNC_PATH, UPLOADS_PATH, SyncRequest, SyncResponse, UploadRequest
from splitrank.protocol.versions import Manifest
from splitrank.simulation.checker import records
from splitrank.simulation.checker.devices import DeviceState
from splitrank.simulation.checker.disclosure import PairTraffic, check_sync_fields, read_request
from splitrank.simulation.checker.findings import Check
from splitrank.simulation.checker.history_file import HistoryWriter, read_history
from splitrank.simulation.checker.ledger import UploadLedger
from splitrank.simulation.checker.lineage import Lineage
from splitrank.simulation.checker.outcomes import OutcomeResolver
from splitrank.simulation.checker.records import Exchange, Origin, Transition
from splitrank.simulation.checker.reference_learning import read_weights
from splitrank.simulation.checker.reference_ranking import is_order_reproduced
from splitrank.simulation.checker.service import ServiceMeter
from splitrank.simulation.checker.summary import CheckerError, PartSummary

MAX_RANK_SAMPLE_COUNT = 200
_FULLY_DECODED_SLATE_COUNT = 200
_SLATE_SAMPLE_FRACTION = 0.03  # Of the later slates. Every response's message is decoded.


class PartChecker:
    def __init__(self, settings: records.RunSettings, history_path: Path | None = None) -> None:
        self.summary = PartSummary(settings)
        self.devices: dict[int, DeviceState] = {}
        self._findings = self.summary.findings
        self._meter = ServiceMeter(self.summary)
        self.ledger = UploadLedger(self.summary, self._meter)
        self._writer = None if history_path is None else HistoryWriter(history_path, settings)
        self._pair_traffic = PairTraffic()
        self._observation_times: dict[int, float] = {}
        self._removal_times: dict[str, float] = {}
        self._empty_revisions: set[int] = set()
        # Device and catalog revision of each sync that left no slate. A removal's record may follow it.
        self._empty_syncs: list[tuple[int, int]] = []
        self._rank_samples: list[tuple[records.Rank, records.RankSample]] = []
        self._offered_rank_count = 0
        self._slate_count = 0
        self._random = random.Random(0)
        self._handlers: dict[type, Callable[[Any], None]] = {
            records.Registration: self._add_registration,
            records.StateChange: self._add_state_change,
            records.Exchange: self._add_exchange,
            records.Train: lambda train: self.ledger.add_train(self.devices[train.device], train),
            records.QueueSnapshot: lambda queue: self.ledger.check_queue(self.devices[queue.device], queue),
            records.Install: self._add_install,
            records.Rank: self._add_rank,
            records.ItemRemoval: self._add_removal,
        }

    def record(self, record: records.AnyRecord) -> None:
        self.summary.counts.record_count += 1
        if self._writer is not None:
            self._writer.write_record(record)
        self._handlers[type(record)](record)

    def should_sample_rank(self) -> bool:
        """Return whether the next `Rank` should carry a sample. The samples are uniform over the run."""
        self._offered_rank_count += 1
        return self._random.random() * self._offered_rank_count < MAX_RANK_SAMPLE_COUNT

    def summarize(self, manifests: Iterable[Manifest]) -> PartSummary:
        """End the history. `manifests` are all versions, fetched after the last publication."""
        summary, end_time = self.summary, self.summary.settings.end_time
        lineage = Lineage(manifests, self._observation_times)
        if self._writer is not None:
            self._writer.finish(lineage.manifests.values())
        for device in self.devices.values():
            self._meter.end_holding(device, end_time, 0)
            self._meter.end_session(device, end_time)
        for upload in self.ledger.uploads.values():
            if upload.timer is not None and upload.timer.has_server_failure and not upload.is_discarded:
                self._meter.add_acknowledgment(upload.timer.start_time, math.inf, math.inf)
        for device_index, revision in self._empty_syncs:
            template = "device %d got no groups, and no validation of its pool, at catalog revision %d"
            is_catalog_empty = revision in self._empty_revisions
            self._findings.expect(Check.S4, is_catalog_empty, template, device_index, revision)
        self._meter.measure_adoption(lineage)
        OutcomeResolver(summary, self.ledger, lineage, self._observation_times).resolve_uploads()
        for rank, sample in self._rank_samples:
            if manifest := lineage.manifests.get(rank.version):
                is_reproduced = is_order_reproduced(read_weights(manifest.model.weights), sample)
                template = "the order on device %d does not follow from version %d"
                self._findings.expect(Check.D1, is_reproduced, template, rank.device, rank.version)
        summary.announced_versions.update(self._observation_times)
        summary.pair_features = self._pair_traffic.compute_features()
        return summary

    def _add_registration(self, registration: records.Registration) -> None:
        self.devices[registration.device] = DeviceState.register(registration)
        self.summary.counts.device_count += 1

    def _add_removal(self, removal: records.ItemRemoval) -> None:
        self._removal_times.update(dict.fromkeys(removal.item_ids, removal.time))
        if removal.empty_revision:
            self._empty_revisions.add(removal.empty_revision)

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
                self._meter.end_holding(device, time, 0)
                self.ledger.discard_queue(device)
                device.version = device.paired_version = 0
                device.sync_fields, device.active_time = (), None
        if device.session_start_time is None or device.offline_time is not None:
            self._meter.end_holding(device, time, 0)
            device.active_time = None
        elif device.active_time is None:
            device.active_time = time

    def _add_exchange(self, exchange: Exchange) -> None:
        device = self.devices[exchange.device]
        request = read_request(exchange, self._findings)
        member = device.registration.privacy_pair_member
        if member is not None and exchange.origin == Origin.DEVICE:
            self._pair_traffic.add_attempt(member, device, exchange)
        if request is not None and exchange.origin == Origin.DEVICE:
            device.token = request.token
        if isinstance(request, UploadRequest):
            self.ledger.add_attempt(device, exchange, request)
        elif isinstance(request, SyncRequest):
            self._add_sync(device, exchange, request)
        elif exchange.path in (SYNC_PATH, UPLOADS_PATH):
            template = "a malformed request of device %d to %s was accepted"
            self._findings.expect(Check.L3, exchange.status != 200, template, exchange.device, exchange.path)

    def _add_sync(self, device: DeviceState, exchange: Exchange, request: SyncRequest) -> None:
        response = self._read_sync_response(exchange, request) if exchange.status == 200 else None
        if response is not None:
            self._observe_version(response.model_version, exchange.end_time)
            if (model := response.model) is not None:
                self.summary.observed_models.add(
                    (model.version, compute_digest(model.weights), model.feature_space)
                )
            if request.receipts or response.outcomes:
                self.ledger.add_outcomes(request, response.outcomes)
                for outcome in response.outcomes:
                    self._observe_version(outcome.version, exchange.end_time)
        if exchange.origin != Origin.DEVICE:
            return
        check_sync_fields(device, request, response, self._findings)
        for receipt in request.receipts:
            is_issued = receipt in self.ledger.receipt_owners
            self._findings.expect(
                Check.P2, is_issued, "device %d sent a receipt of its own making", exchange.device
            )
        if not device.registration.is_defective:
            has_groups = bool(response and response.group_scores)
            self._meter.add_sync(device, exchange, is_usable=response is not None, has_groups=has_groups)

    def _observe_version(self, version: int, time: float) -> None:
        if version and time < self._observation_times.get(version, math.inf):
            self._observation_times[version] = time

    def _read_sync_response(self, exchange: Exchange, request: SyncRequest) -> SyncResponse | None:
        """Return the response if the device can install it."""
        try:
            response, encoded_groups = split_frame(exchange.response, SyncResponse)
            is_same_space = response.feature_space == request.feature_space
            if not response.group_scores and (not is_same_space or response.changes.replace_pool):
                self._empty_syncs.append((exchange.device, response.catalog_revision))
            if response.model is None and (
                not is_same_space or response.model_version > request.model_version
            ):
                raise ProtocolError("it lacks the model that the device needs")
            self._slate_count += 1
            if response.group_scores and (
                self._slate_count <= _FULLY_DECODED_SLATE_COUNT
                or self._random.random() < _SLATE_SAMPLE_FRACTION
            ):
                self._count_candidates(exchange, response, encoded_groups)
        except ProtocolError as error:
            self._findings.expect(
                Check.S4, False, "device %d got an unusable sync: %s", exchange.device, error
            )
            return None
        self._findings.add_checked(Check.S4)
        return response

    def _count_candidates(self, exchange: Exchange, response: SyncResponse, encoded_groups: bytes) -> None:
        groups = decode_groups(response.feature_space, encoded_groups, len(response.group_scores))
        if exchange.origin != Origin.DEVICE or not self.summary.settings.is_measured(exchange.end_time):
            return
        item_numbers = groups.items["item_number"]
        if self._removal_times:
            is_listed = [
                self._removal_times.get(display.item_id, math.inf) > exchange.intended_time
                for block, item_count in zip(groups.display_blocks, groups.item_counts, strict=True)
                for display in decode_display_block(block, item_count, response.display_dictionary)
            ]
            item_numbers = item_numbers[is_listed]
        count = len(np.unique(item_numbers))
        # A sampled slate stands for the slates that were skipped.
        weight = 1 if self._slate_count <= _FULLY_DECODED_SLATE_COUNT else round(1 / _SLATE_SAMPLE_FRACTION)
        self.summary.candidate_counts[count] = self.summary.candidate_counts.get(count, 0) + weight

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
        if install.version:
            self._check_version(device, install)
        if (
            install.version > device.paired_version
            and install.model_feature_space == install.slate_feature_space
        ):
            self._meter.end_holding(device, install.time, install.version)
            device.paired_version = install.version

    def _add_rank(self, rank: records.Rank) -> None:
        sample = rank.sample
        if rank.is_reranked and self.devices[rank.device].registration.is_old_app:
            self._findings.add_violation(
                Check.D2, f"device {rank.device} ranked with a model that it lacks code for"
            )
        if not rank.is_reranked:
            if sample is not None:
                is_server_order = sample.selected_indexes == tuple(range(len(sample.selected_indexes)))
                self._findings.expect(Check.D2, is_server_order, "device %d left server order", rank.device)
            return
        self._check_version(self.devices[rank.device], rank)
        self._findings.expect(
            Check.D1,
            rank.version
            and rank.model_feature_space == rank.slate_feature_space == rank.history_feature_space,
            "device %d combined the model tag %s, the slate tag %s and the history tag %s",
            *(rank.device, rank.model_feature_space, rank.slate_feature_space, rank.history_feature_space),
        )
        if sample is not None:
            if len(self._rank_samples) < MAX_RANK_SAMPLE_COUNT:
                self._rank_samples.append((rank, sample))
            else:
                self._rank_samples[self._random.randrange(MAX_RANK_SAMPLE_COUNT)] = (rank, sample)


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
            if not isinstance(record, records.Registration | records.ItemRemoval) and (
                record.device not in checker.devices
            ):
                raise CheckerError(f"{path}: device {record.device} has a record before its registration")
            checker.record(record)
    raise CheckerError(f"{path}: the history is incomplete; its run did not finish the drain")
