"""Every logical upload of a part, and the checks that need no manifest."""

import math
from dataclasses import dataclass
from typing import NamedTuple

import msgspec

from splitrank.protocol.framing import ProtocolError
from splitrank.protocol.messages import Outcome, OutcomeStatus, SyncRequest, UploadRequest, UploadResponse
from splitrank.protocol.refusals import PERMANENT_UPLOAD_REFUSALS, Refusal, RefusalCode
from splitrank.protocol.token_format import get_device_id
from splitrank.protocol.wire import decode_response
from splitrank.simulation.checker.devices import DeviceState, RequestTimer
from splitrank.simulation.checker.findings import Check
from splitrank.simulation.checker.records import Exchange, Origin, QueueSnapshot, Train
from splitrank.simulation.checker.service import ServiceMeter
from splitrank.simulation.checker.summary import PartSummary

MAX_NOISE_SAMPLE_COUNT = 20_000


class Content(NamedTuple):
    device_id: bytes
    base_version: int
    kind: int
    payload: bytes


@dataclass(slots=True, eq=False)
class Upload:
    device: DeviceState
    train: Train | None = None
    content: Content | None = None  # The acknowledged content or, until then, the first that was sent.
    has_open_retry: bool = False  # A repetition got no final answer after `receipt`.
    has_other_content: bool = False
    first_send_time: float = math.inf
    receipt: bytes = b""
    acknowledgment_time: float = math.inf
    is_acknowledged_to_probe: bool = False  # The device itself never got it saved.
    is_discarded: bool = False  # Deleted with the device's consent or storage.
    open_requests: dict[Content, bytes] | None = None  # Sent, and neither saved nor definitively refused.
    refusals: dict[Content, tuple[RefusalCode, float]] | None = None
    timer: RequestTimer | None = None  # From the device's first attempt to its acknowledgment.
    initial_offline_seconds: float = 0.0


def read_refusal_code(exchange: Exchange) -> RefusalCode | None:
    try:
        return msgspec.json.decode(exchange.response, type=Refusal).code
    except (msgspec.DecodeError, UnicodeDecodeError):
        return None


class UploadLedger:
    def __init__(self, summary: PartSummary, meter: ServiceMeter) -> None:
        self.uploads: dict[bytes, Upload] = {}
        self.receipt_owners: dict[bytes, bytes] = {}
        self.reported_outcomes: dict[bytes, tuple[Outcome, ...]] = {}  # Distinct terminal ones, by receipt.
        self.max_delta_norms: dict[int, float] = {}  # By base version.
        self._summary = summary
        self._findings = summary.findings
        self._meter = meter
        self._noise_sample_count = 0

    def add_train(self, device: DeviceState, train: Train) -> None:
        upload = self.uploads.setdefault(train.upload_id, Upload(device))
        self._findings.expect(
            Check.U4, upload.train is None, "two uploads have the identifier %s", train.upload_id
        )
        has_consent = train.time <= device.withdrawal_time
        self._findings.expect(Check.P5, has_consent, "device %d trained without consent", train.device)
        self._summary.counts.trained_upload_count += 1
        if train.clipped_delta and not device.registration.is_defective:
            norm = math.hypot(*memoryview(train.clipped_delta).cast("f"))
            if not norm <= self.max_delta_norms.get(train.base_version, -1.0):
                self.max_delta_norms[train.base_version] = math.inf if math.isnan(norm) else norm
            self._noise_sample_count += 1
            if self._noise_sample_count > MAX_NOISE_SAMPLE_COUNT:
                train = msgspec.structs.replace(train, clipped_delta=b"")
        upload.train = train
        device.queued_upload_ids += (train.upload_id,)

    def check_queue(self, device: DeviceState, snapshot: QueueSnapshot) -> None:
        for upload_id in device.queued_upload_ids:
            self._findings.expect(
                Check.U8,
                upload_id in snapshot.upload_ids,
                "device %d lost the unacknowledged upload %s in a restart",
                *(snapshot.device, upload_id),
            )

    def discard_queue(self, device: DeviceState) -> None:
        for upload_id in device.queued_upload_ids:
            self.uploads[upload_id].is_discarded = True
        device.queued_upload_ids = ()

    def add_attempt(self, device: DeviceState, exchange: Exchange, request: UploadRequest) -> None:
        upload = self.uploads.get(request.upload_id) or self.uploads.setdefault(
            request.upload_id, Upload(device)
        )
        content = Content(get_device_id(request.token), request.base_version, request.kind, request.payload)
        upload.content = upload.content or content
        upload.has_other_content |= content != upload.content
        upload.first_send_time = min(upload.first_send_time, exchange.intended_time)
        if exchange.status == 200:
            self._add_acknowledgment(upload, content, exchange, request)
            is_settled = True
        else:
            is_settled = self._add_failure(upload, content, exchange)
        if exchange.origin == Origin.DEVICE:
            self._check_device_attempt(device, upload, exchange, request)
            if not device.registration.is_defective:
                self._time_attempt(device, upload, exchange, is_settled)
            if is_settled:
                device.queued_upload_ids = tuple(
                    i for i in device.queued_upload_ids if i != request.upload_id
                )

    def add_outcomes(self, request: SyncRequest, outcomes: tuple[Outcome, ...]) -> None:
        findings, device_id = self._findings, get_device_id(request.token)
        counts = len(outcomes), len(request.receipts)
        findings.expect(
            Check.P5, counts[0] == counts[1], "a response has %d outcomes for %d receipts", *counts
        )
        for receipt, outcome in zip(request.receipts, outcomes, strict=False):
            is_invalid = outcome.status == OutcomeStatus.INVALID_RECEIPT
            if self.receipt_owners.get(receipt) != device_id:
                findings.expect(
                    Check.P5, is_invalid, "device %s got the outcome of another's receipt", device_id
                )
            elif findings.expect(Check.U1, not is_invalid, "the receipt %s is no longer recognized", receipt):
                self._add_outcome(receipt, outcome)

    def _add_outcome(self, receipt: bytes, outcome: Outcome) -> None:
        if outcome.status == OutcomeStatus.PENDING:
            return  # A gateway may lag.
        if outcome not in (outcomes := self.reported_outcomes.get(receipt, ())):
            self.reported_outcomes[receipt] = (*outcomes, outcome)
        self._summary.counts.reported_outcome_count += 1

    def _add_acknowledgment(
        self, upload: Upload, content: Content, exchange: Exchange, request: UploadRequest
    ) -> None:
        findings, upload_id = self._findings, request.upload_id
        try:
            response = decode_response(exchange.response, UploadResponse)
        except ProtocolError as error:
            findings.expect(
                Check.U8, False, "upload %s got status 200 without a receipt: %s", upload_id, error
            )
            return
        is_own = response.upload_id == upload_id
        findings.expect(
            Check.P5, is_own, "upload %s got the receipt of upload %s", upload_id, response.upload_id
        )
        self.receipt_owners.setdefault(response.receipt, content.device_id)
        if upload.receipt:
            findings.expect(
                Check.U3, content == upload.content, "upload %s saved a second payload", upload_id
            )
            is_new_epoch = response.receipt[:4] != upload.receipt[:4]
            is_same_receipt = response.receipt == upload.receipt
            findings.expect(
                Check.U3, is_same_receipt or is_new_epoch, "upload %s has two receipts", upload_id
            )
            if not is_new_epoch:
                return
        upload.content, upload.receipt, upload.open_requests = content, response.receipt, None
        upload.acknowledgment_time, upload.has_open_retry = exchange.end_time, False
        upload.is_acknowledged_to_probe = exchange.origin == Origin.PROBE

    def _add_failure(self, upload: Upload, content: Content, exchange: Exchange) -> bool:
        """Return whether the refusal is permanent."""
        code = read_refusal_code(exchange) if exchange.status else None
        if code is None or code not in PERMANENT_UPLOAD_REFUSALS:
            upload.has_open_retry |= bool(upload.receipt) and content == upload.content
            if not upload.receipt and content not in (upload.refusals or ()):
                upload.open_requests = {**(upload.open_requests or {}), content: exchange.request}
            return False
        upload.refusals = {content: (code, exchange.end_time), **(upload.refusals or {})}
        if upload.open_requests and code != RefusalCode.EXPIRED:  # `expired` says nothing about the past.
            upload.open_requests.pop(content, None)
        return True

    def _check_device_attempt(
        self, device: DeviceState, upload: Upload, exchange: Exchange, request: UploadRequest
    ) -> None:
        findings, train, upload_id = self._findings, upload.train, request.upload_id
        has_consent = exchange.intended_time <= device.withdrawal_time
        findings.expect(Check.P5, has_consent, "device %d sent an upload without consent", exchange.device)
        if device.registration.is_defective:
            return
        if train is None:
            findings.expect(
                Check.U3, False, "upload %s has an identifier that no training created", upload_id
            )
            return
        is_same_payload = (train.kind, train.payload) == (request.kind, request.payload)
        findings.expect(Check.P3, is_same_payload, "upload %s differs from its randomized payload", upload_id)
        is_same_base = train.base_version == request.base_version
        findings.expect(
            Check.U6, is_same_base, "upload %s claims a base that it was not trained on", upload_id
        )

    def _time_attempt(
        self, device: DeviceState, upload: Upload, exchange: Exchange, is_settled: bool
    ) -> None:
        self._meter.count_attempt(exchange, is_first=upload.timer is None)
        if upload.timer is None:
            upload.timer = RequestTimer(exchange.intended_time)
            upload.initial_offline_seconds = device.get_offline_seconds(exchange.intended_time)
        timer = upload.timer
        server_latency = timer.add_attempt(exchange)
        if is_settled:
            upload.timer = None
            if exchange.status == 200:
                offline_seconds = (
                    device.get_offline_seconds(exchange.end_time) - upload.initial_offline_seconds
                )
                latency = exchange.end_time - timer.start_time - offline_seconds
                self._meter.add_acknowledgment(timer.start_time, latency, server_latency)
