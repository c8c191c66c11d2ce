"""A correct history for the checker: real devices and the product's arithmetic, on a virtual clock."""

from collections import defaultdict
from dataclasses import dataclass
from random import Random

from msgspec.structs import replace

from splitrank.device import Device, DeviceOptions, MemoryStorage
from splitrank.device.exchange import Response
from splitrank.model.update_rule import INITIAL_OPTIMIZER_STATE, DeltaSum, create_update_rule, fold_deltas
from splitrank.model.weights import WEIGHT_COUNT, decode_weights, encode_weights
from splitrank.privacy.budget import PrivacyLimits
from splitrank.privacy.randomizer import DEFAULT_PRIVACY, compute_delta_scale, sum_payloads
from splitrank.protocol.framing import decode_frame, encode_frame
from splitrank.protocol.messages import (
    SYNC_PATH,
    Outcome,
    OutcomeStatus,
    SyncRequest,
    UploadRequest,
    UploadResponse,
)
from splitrank.protocol.receipts import LogPosition, sign_receipt, verify_receipt
from splitrank.protocol.refusals import RefusalCode
from splitrank.protocol.token_format import get_device_id
from splitrank.protocol.versions import BaseTally, Manifest, VersionKind
from splitrank.simulation.checker.history_file import read_history
from splitrank.simulation.checker.observer import DeviceRecorder
from splitrank.simulation.checker.part import PartChecker
from splitrank.simulation.checker.records import Exchange, Registration, RunSettings, StateChange, Transition
from splitrank.simulation.checker.verdict import evaluate_run
from tests.support.scripted_gateway import (
    GATEWAYS,
    ScriptedGateway,
    VirtualClock,
    create_refusal,
    create_token,
)

RECEIPT_KEY = b"k" * 32


class InMemoryCluster(ScriptedGateway):
    """One shard, with one upload in each batch."""

    def __init__(self, clock, privacy=DEFAULT_PRIVACY):
        super().__init__(clock, group_count=4)
        self.models.clear()
        self.manifests = []
        self.log = []
        self.receipts = {}
        self.privacy = privacy
        self.release(VersionKind.INITIAL)

    def release(self, kind, source_version=0, optimizer_state=INITIAL_OPTIMIZER_STATE, tallies=(), **fields):
        parent = self.manifests[-1] if self.manifests else None
        self.publish(privacy=self.privacy, **fields)
        is_fold = kind == VersionKind.FOLD
        self.manifests.append(
            Manifest(
                model=self.model,
                kind=kind,
                parent_version=self.model.version - 1,
                source_version=source_version,
                epoch=1,
                min_base_version=parent.min_base_version if is_fold else self.model.version,
                log_ends=(len(self.log),) if is_fold or not parent else parent.log_ends,
                tallies=tuple(tallies),
                update_rule=create_update_rule(100),
                optimizer_state=optimizer_state,
                published_at=self.clock.now,
            )
        )

    def fold(self):
        parent, batches = self.manifests[-1], defaultdict(list)
        for upload in self.log[parent.log_ends[0] :]:
            batches[upload.base_version].append((get_device_id(upload.token), upload.payload))
        sums = [
            DeltaSum(
                parent.model.version - base_version,
                len(uploads),
                sum_payloads(uploads, self.privacy, base_version, WEIGHT_COUNT),
                compute_delta_scale(self.privacy),
            )
            for base_version, uploads in batches.items()
            if base_version >= parent.min_base_version
        ]
        weights = decode_weights(parent.model.weights)
        weights, state = fold_deltas(weights, parent.optimizer_state, sums, create_update_rule(100))
        tallies = [BaseTally(base_version, len(uploads), 0, 0) for base_version, uploads in batches.items()]
        self.release(
            VersionKind.FOLD, optimizer_state=state, tallies=tallies, weights=encode_weights(weights)
        )

    def roll_back(self, version):
        source = self.models[version]
        self.release(
            VersionKind.ROLLBACK, version, weights=source.weights, feature_space=source.feature_space
        )

    def get_outcome(self, device_id, receipt):
        if (position := verify_receipt(RECEIPT_KEY, device_id, receipt)) is None:
            return Outcome(OutcomeStatus.INVALID_RECEIPT, 0)
        for manifest in self.manifests:
            if position.batch_sequence <= manifest.log_ends[0]:
                is_stale = position.base_version < manifest.min_base_version
                return Outcome(
                    OutcomeStatus.STALE if is_stale else OutcomeStatus.COUNTED, manifest.model.version
                )
        return Outcome(OutcomeStatus.PENDING, 0)

    def answer(self, path, body):
        if path == SYNC_PATH:
            request = decode_frame(body, SyncRequest)
            outcomes = (self.get_outcome(get_device_id(request.token), each) for each in request.receipts)
            self.response_overrides = {"outcomes": tuple(outcomes)}
            return 200, self.build_sync_response(request)
        upload = decode_frame(body, UploadRequest)
        if upload.upload_id not in self.receipts:
            if upload.base_version < self.manifests[-1].min_base_version:
                return create_refusal(RefusalCode.STALE)
            self.log.append(upload)
            position = LogPosition(1, 0, len(self.log), upload.base_version)
            self.receipts[upload.upload_id] = sign_receipt(RECEIPT_KEY, get_device_id(upload.token), position)
        return 200, encode_frame(UploadResponse(upload.upload_id, self.receipts[upload.upload_id]))


class RecordedPhone:
    """Loses a fifth of its responses."""

    def __init__(self, index, checker, cluster):
        self.index, self.checker, self.cluster, self.clock = index, checker, cluster, cluster.clock
        self.random = Random(index)
        self.storage = MemoryStorage()
        self.recorder = DeviceRecorder(checker, index, lambda: self.clock.now)
        checker.record(Registration(index))
        self.restart()

    def restart(self):
        options = DeviceOptions(
            observer=self.recorder,
            clock=self.clock,
            random_source=self.random,
            privacy_limits=PrivacyLimits(upload_epsilon=4, daily_epsilon=100),
        )
        token = create_token(self.index + 1)
        self.device = Device(
            gateways=GATEWAYS, token=token, storage=self.storage, has_consent=True, options=options
        )
        self.recorder.record_queue(self.device.client.uploader.queue)

    def change_state(self, transition):
        self.checker.record(StateChange(self.index, self.clock.now, transition))

    def send_due_requests(self):
        client = self.device.client
        while (due_time := client.get_due_time()) <= self.clock.now + 20:
            start_time = max(self.clock.now, due_time)
            self.clock.now = start_time
            request = client.poll_request()
            status, body = self.cluster.answer(request.path, request.body)
            self.clock.now += 0.01
            exchange = Exchange(
                self.index, request.path, request.body, start_time, self.clock.now, status, body
            )
            if self.random.random() < 0.2:
                self.checker.record(replace(exchange, status=0, response=b"", is_network_fault=True))
                client.handle_failure(request)
            else:
                self.checker.record(exchange)
                client.handle_response(request, Response(status, body, request.gateways[0]))

    def run_session(self):
        self.change_state(Transition.SESSION_START)
        self.device.start_session()
        self.device.client.request_sync()
        self.send_due_requests()
        for _ in range(2):
            for tile in self.device.get_next_tiles(4):
                self.device.record_dwell(tile, self.random.choice([100, 300, 3000, 9000]))
        self.device.end_session()
        self.change_state(Transition.SESSION_END)

    def upload(self):
        self.device.allow_background_upload()
        self.send_due_requests()


@dataclass
class RecordedRun:
    settings: RunSettings
    records: list
    manifests: list

    def copy(self):
        return RecordedRun(self.settings, list(self.records), list(self.manifests))

    def summarize(self, is_in_part=lambda device: True):
        checker = PartChecker(self.settings)
        for record in self.records:
            if is_in_part(getattr(record, "device", 0)):
                checker.record(record)
        return checker.summarize(self.manifests)

    def evaluate(self, **arguments):
        return evaluate_run([self.summarize()], self.manifests, **arguments)


def record_run(history_path, privacy=DEFAULT_PRIVACY, device_count=6):
    """Publish: 1 initial, 2 and 3 folds, 4 a feature space, 5 and 6 folds, 7 a rollback to 5, 8 a fold."""
    cluster = InMemoryCluster(VirtualClock(), privacy)
    checker = PartChecker(RunSettings(start_time=0.0, end_time=10_000.0), history_path)
    phones = [RecordedPhone(index, checker, cluster) for index in range(device_count)]

    def run_sessions(is_sent=lambda phone: True):
        cluster.clock.now += 100
        for phone in phones:
            phone.run_session()
            phone.restart()
            if is_sent(phone):
                phone.upload()

    run_sessions(lambda phone: phone.index % 2)  # The others upload late.
    cluster.fold()
    run_sessions()
    cluster.fold()
    run_sessions(lambda phone: phone.index % 2)  # These become stale, and the others are refused.
    cluster.release(VersionKind.FEATURE_SPACE, feature_space=b"B" * 16, weights=cluster.model.weights)
    for _ in range(2):
        run_sessions()
        cluster.fold()
    cluster.roll_back(5)
    run_sessions()
    cluster.fold()
    checker.summarize(cluster.manifests)
    settings, *records, _ = read_history(history_path)
    return RecordedRun(settings, records, cluster.manifests)
