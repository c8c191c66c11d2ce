"""Resolves a part's uploads against the manifests, and sums what each version must contain."""

import math
from collections import Counter, defaultdict
from functools import cache

import numpy as np
from numpy.typing import NDArray

from splitrank.protocol.messages import Outcome, OutcomeStatus, UploadKind
from splitrank.protocol.refusals import RefusalCode
from splitrank.protocol.versions import Model
from splitrank.simulation.checker import reference_learning as reference
from splitrank.simulation.checker.findings import Check
from splitrank.simulation.checker.ledger import Content, Upload, UploadLedger
from splitrank.simulation.checker.lineage import CLOCK_TOLERANCE_SECONDS, Lineage, read_position
from splitrank.simulation.checker.noise import add_noise_sample
from splitrank.simulation.checker.records import Train
from splitrank.simulation.checker.summary import Contribution, NoiseStatistics, PartSummary

MAX_LATE_LAG = 3
_DAY_SECONDS = 86400.0
_NORM_TOLERANCE = 1 + 1e-5  # The recorded delta is rounded to single precision.


class OutcomeResolver:
    def __init__(
        self,
        summary: PartSummary,
        ledger: UploadLedger,
        lineage: Lineage,
        observation_times: dict[int, float],
    ) -> None:
        self._summary = summary
        self._findings = summary.findings
        self._ledger = ledger
        self._lineage = lineage
        self._observation_times = observation_times
        self._get_invalidation_time = cache(lineage.get_invalidation_time)
        self._get_supersession_time = cache(lineage.get_supersession_time)
        self._sums: dict[tuple[int, int], NDArray[np.int64]] = {}
        self._device_counts: Counter[tuple[bytes, int]] = Counter()
        self._debits: dict[int, list[tuple[float, float]]] = defaultdict(list)

    def _list_reported_outcomes(self, receipt: bytes) -> list[Outcome]:
        outcomes = self._ledger.reported_outcomes.get(receipt, ())
        return [each for each in outcomes if not self._lineage.is_version_lost(each.version)]

    def resolve_uploads(self) -> None:
        for receipt in self._ledger.reported_outcomes:
            outcomes = self._list_reported_outcomes(receipt)
            self._findings.expect(Check.U2, len(outcomes) <= 1, "the receipt %s got %s", receipt, outcomes)
        for upload_id, upload in self._ledger.uploads.items():
            outcome = (
                self._resolve(upload_id, upload, upload.content)
                if upload.receipt and upload.content
                else None
            )
            self._check_refusals(upload_id, upload, outcome)
            if upload.train is not None:
                self._check_training(upload, upload.train)
                self._measure_inclusion(upload, upload.train, outcome)
        for (version, base_version), integer_sum in self._sums.items():
            self._summary.contributions[version][base_version].integer_sum = tuple(integer_sum.tolist())
        limit = self._summary.settings.max_uploads_per_device_version
        for (device_id, version), count in self._device_counts.items():
            template = "version %d counts %d uploads of device %s"
            self._findings.expect(Check.L3, count <= limit, template, version, count, device_id)
        for base_version, norm in self._ledger.max_delta_norms.items():
            if model := self._get_model(base_version):
                is_clipped = norm <= model.privacy.clip_norm * _NORM_TOLERANCE
                self._findings.expect(
                    Check.P3, is_clipped, "a delta on version %d has norm %g", base_version, norm
                )
        self._measure_daily_epsilon()

    def _get_model(self, version: int) -> Model | None:
        manifest = self._lineage.manifests.get(version)
        return None if manifest is None else manifest.model

    def _resolve(self, upload_id: bytes, upload: Upload, content: Content) -> Outcome | None:
        findings, counts = self._findings, self._summary.counts
        counts.acknowledged_upload_count += 1
        position = read_position(upload.receipt)
        if position is None or position.base_version != content.base_version:
            findings.expect(Check.U4, False, "upload %s got the receipt of another upload", upload_id)
            return None
        outcome = self._lineage.derive_outcome(position)
        for reported in self._list_reported_outcomes(upload.receipt)[:1]:
            findings.expect(
                Check.U7 if reported.status == OutcomeStatus.STALE else Check.U2,
                reported == outcome,
                "upload %s was reported as %s, but the manifests give %s",
                *(upload_id, reported, outcome),
            )
        if outcome.status == OutcomeStatus.LOST:
            counts.lost_in_restore_upload_count += 1
            return outcome
        is_resolved = outcome.status != OutcomeStatus.PENDING
        findings.expect(Check.U2, is_resolved, "upload %s is in no published version", upload_id)
        publication_time = self._lineage.publication_times.get(outcome.version, math.inf)
        if self._summary.settings.is_measured(upload.acknowledgment_time):
            self._summary.resolution_latencies.add(publication_time - upload.acknowledgment_time)
        if not is_resolved:
            counts.unresolved_upload_count += 1
            return outcome
        findings.expect(
            Check.U6,
            outcome.version > content.base_version
            and self._observation_times.get(outcome.version, math.inf) >= upload.first_send_time,
            "upload %s on version %d is attributed to version %d, which was published before it was sent",
            *(upload_id, content.base_version, outcome.version),
        )
        if outcome.status == OutcomeStatus.STALE:
            counts.stale_upload_count += 1
        else:
            counts.counted_upload_count += 1
            self._device_counts[content.device_id, outcome.version] += 1
        self._add_contribution(upload_id, content, outcome)
        return outcome

    def _add_contribution(self, upload_id: bytes, content: Content, outcome: Outcome) -> None:
        device_id, base_version, kind, payload = content
        contributions = self._summary.contributions.setdefault(outcome.version, {})
        contribution = contributions.get(base_version) or contributions.setdefault(
            base_version, Contribution()
        )
        model = self._get_model(base_version)
        if kind == UploadKind.COMPARISON:
            contribution.comparison_count += 1
            contribution.comparison_win_count += payload == b"\1"
            is_valid = model is not None and payload in (b"\0", b"\1")
        elif kind == UploadKind.COUNTER:
            contribution.counter_count += 1
            is_valid = model is not None and len(payload) in range(6, 23, 4) and max(payload[:2]) < 4
        else:
            contribution.delta_count += 1
            contribution.training_delta_count += kind == UploadKind.TRAINING_DELTA
            levels = model and reference.decode_payload(payload, model, device_id)
            is_valid = levels is not None
            if isinstance(levels, np.ndarray) and outcome.status == OutcomeStatus.COUNTED:
                key = (outcome.version, base_version)
                self._sums[key] = self._sums.get(key, 0) + levels
                manifests = self._lineage.manifests
                lag = reference.count_lag(manifests[outcome.version], base_version, manifests)
                self._summary.lag_counts[lag] = self._summary.lag_counts.get(lag, 0) + 1
        self._findings.expect(Check.L3, is_valid, "the invalid upload %s was acknowledged", upload_id)

    def _check_refusals(self, upload_id: bytes, upload: Upload, outcome: Outcome | None) -> None:
        findings, summary = self._findings, self._summary
        open_contents = list(upload.open_requests or ())
        # After a resume that lost the original, a repetition is saved as a new upload.
        if upload.has_open_retry and upload.content and outcome and outcome.status == OutcomeStatus.LOST:
            open_contents.append(upload.content)
        for content in open_contents:
            base_version = content.base_version
            summary.indeterminate_counts[base_version] = summary.indeterminate_counts.get(base_version, 0) + 1
        for content, (code, time) in (upload.refusals or {}).items():
            status = outcome.status if outcome and content == upload.content else None
            is_saved = status not in (None, OutcomeStatus.LOST)
            # The manifests cannot show a rollback that a restore has discarded.
            is_verifiable = not self._lineage.is_time_in_lost_history(time)
            if code == RefusalCode.EXPIRED or (code == RefusalCode.STALE and is_verifiable):
                is_stale = time + CLOCK_TOLERANCE_SECONDS >= self._get_staleness_time(content.base_version)
                findings.expect(Check.U7, is_stale, "upload %s was refused as %s too early", upload_id, code)
            if code == RefusalCode.STALE:
                is_consistent = status != OutcomeStatus.COUNTED
                findings.expect(
                    Check.U3, is_consistent, "the counted upload %s was answered as stale", upload_id
                )
            elif code != RefusalCode.EXPIRED:
                findings.expect(
                    Check.U8, not is_saved, "the saved upload %s was refused as %s", upload_id, code
                )
            if code == RefusalCode.CONFLICT:
                template = "upload %s was refused as a conflict, but had one payload"
                findings.expect(Check.U4, upload.has_other_content, template, upload_id)
            if not is_saved and content.base_version in self._lineage.manifests:
                summary.refused_counts[content.base_version] = (
                    summary.refused_counts.get(content.base_version, 0) + 1
                )

    def _get_staleness_time(self, base_version: int) -> float:
        settings = self._summary.settings
        expiry_time = (
            self._get_supersession_time(base_version) + settings.staleness_limit_seconds / settings.time_scale
        )
        return min(expiry_time, self._get_invalidation_time(base_version))

    def _check_training(self, upload: Upload, train: Train) -> None:
        findings, model = self._findings, self._get_model(train.base_version)
        if model is None or upload.device.registration.is_defective:
            return
        self._debits[train.device].append((train.time, model.privacy.epsilon))
        self._summary.upload_epsilons.add(model.privacy.epsilon)
        if train.weights_digest:
            is_same_base = train.weights_digest == model.weights_digest
            findings.expect(Check.U6, is_same_base, "upload %s was trained on other weights", train.upload_id)
            is_compatible = train.example_feature_space == model.feature_space
            findings.expect(
                Check.D1, is_compatible, "upload %s was trained across feature spaces", train.upload_id
            )
        if train.clipped_delta and upload.content is not None:
            device_id = upload.content.device_id
            is_valid = reference.decode_payload(train.payload, model, device_id) is not None
            if findings.expect(
                Check.P3, is_valid, "upload %s is not an output of the randomizer", train.upload_id
            ):
                key = (int(model.privacy.mechanism), model.privacy.epsilon)
                statistics = self._summary.noise.setdefault(key, NoiseStatistics())
                add_noise_sample(statistics, train, model.privacy, device_id)

    def _measure_inclusion(self, upload: Upload, train: Train, outcome: Outcome | None) -> None:
        registration, counts = upload.device.registration, self._summary.counts
        is_counted = outcome is not None and outcome.status == OutcomeStatus.COUNTED
        is_included = is_counted and not upload.is_acknowledged_to_probe
        is_superseded = self._get_invalidation_time(train.base_version) < math.inf
        if registration.is_defective or is_superseded or (upload.is_discarded and not is_included):
            return
        counts.eligible_upload_count += 1
        counts.included_upload_count += is_included
        if registration.is_late:
            manifests = self._lineage.manifests
            head = (
                manifests[outcome.version].parent_version if outcome and outcome.version else max(manifests)
            )
            if 0 < head - train.base_version <= MAX_LATE_LAG:
                counts.eligible_late_upload_count += 1
                counts.included_late_upload_count += is_included

    def _measure_daily_epsilon(self) -> None:
        day_seconds = _DAY_SECONDS / self._summary.settings.time_scale
        for debits in self._debits.values():
            debits.sort()
            first_index, total_epsilon = 0, 0.0
            for time, epsilon in debits:
                total_epsilon += epsilon
                while debits[first_index][0] <= time - day_seconds:
                    total_epsilon -= debits[first_index][1]
                    first_index += 1
                self._summary.daily_epsilons.add(round(total_epsilon, 9))
