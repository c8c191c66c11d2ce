"""The published manifests: their consistency, and the outcome that they give each receipt."""

import bisect
import math
import struct
from collections.abc import Iterable, Mapping
from typing import NamedTuple

import numpy as np

from splitrank.model.shapes import get_layout
from splitrank.protocol.digests import compute_digest
from splitrank.protocol.messages import Outcome, OutcomeStatus
from splitrank.protocol.versions import Manifest, VersionKind
from splitrank.simulation.checker.findings import Check, Findings
from splitrank.simulation.checker.reference_learning import (
    convert_values,
    has_valid_weights,
    limit_skip_weights,
    read_weights,
    round_weights,
)

CLOCK_TOLERANCE_SECONDS = 1.0  # Between the harness's machines and the publisher's.
_RECEIPT_POSITION = struct.Struct("<IHQI")
_RESETTING_KINDS = (VersionKind.INITIAL, VersionKind.ROLLBACK, VersionKind.FEATURE_SPACE)


class Position(NamedTuple):
    epoch: int
    shard: int
    batch_sequence: int
    base_version: int


def read_position(receipt: bytes) -> Position | None:
    return (
        Position(*_RECEIPT_POSITION.unpack_from(receipt)) if len(receipt) >= _RECEIPT_POSITION.size else None
    )


def list_lost_ranges(manifests: Mapping[int, Manifest]) -> list[range]:
    """A restore discards the versions after its backup, and numbers the next one above them."""
    return [range(m.parent_version + 1, v) for v, m in manifests.items() if m.kind == VersionKind.RESTORE]


class Lineage:
    """`observation_times` gives the first time that a client saw each version."""

    def __init__(self, manifests: Iterable[Manifest], observation_times: Mapping[int, float]) -> None:
        self.manifests = {m.model.version: m for m in sorted(manifests, key=lambda m: m.model.version)}
        self._epochs: dict[int, list[Manifest]] = {}
        self.publication_times: dict[int, float] = {}
        for manifest in self.manifests.values():
            parent = self.manifests.get(manifest.parent_version, manifest)  # A restore folds the old epoch.
            self._epochs.setdefault(parent.epoch, []).append(manifest)
        self._latest_epoch = max((manifest.epoch for manifest in self.manifests.values()), default=0)
        time = math.inf  # A publisher's clock may be wrong, but no version follows its own observation.
        for version, manifest in reversed(self.manifests.items()):
            time = min(time, observation_times.get(version, math.inf))
            self.publication_times[version] = min(manifest.published_at, time)
        self._earliest_times: dict[int, float] = {}
        time = -math.inf  # If a publisher's clock was evidently fast, only the parent gives a lower bound.
        for version, manifest in self.manifests.items():
            if manifest.published_at <= self.publication_times[version] + CLOCK_TOLERANCE_SECONDS:
                time = self.publication_times[version]
            self._earliest_times[version] = time
        self._lost_ranges = list_lost_ranges(self.manifests)

    def is_version_lost(self, version: int) -> bool:
        return any(version in lost_range for lost_range in self._lost_ranges)

    def is_time_in_lost_history(self, time: float) -> bool:
        """Return whether a restore may have discarded the version that was the latest at `time`."""
        times = self.publication_times
        return any(
            times.get(each.start - 1, math.inf) <= time <= times[each.stop] for each in self._lost_ranges
        )

    def derive_outcome(self, position: Position) -> Outcome:
        manifests = self._epochs.get(position.epoch, [])
        if manifests and position.shard < len(manifests[0].log_ends):
            index = bisect.bisect_left(
                manifests, position.batch_sequence, key=lambda manifest: manifest.log_ends[position.shard]
            )
            if index < len(manifests):
                is_stale = position.base_version < manifests[index].min_base_version
                status = OutcomeStatus.STALE if is_stale else OutcomeStatus.COUNTED
                return Outcome(status, manifests[index].model.version)
        is_restored = position.epoch < self._latest_epoch
        return Outcome(OutcomeStatus.LOST if is_restored else OutcomeStatus.PENDING, 0)

    def get_supersession_time(self, base_version: int) -> float:
        """Return when the first later version was published; infinity if there is none."""
        return min((t for v, t in self._earliest_times.items() if v > base_version), default=math.inf)

    def get_invalidation_time(self, base_version: int) -> float:
        """Return when `min_base_version` or a restore first passed `base_version`; infinity if never."""
        versions = (
            version
            for version, manifest in self.manifests.items()
            if (version if manifest.kind == VersionKind.RESTORE else manifest.min_base_version) > base_version
        )
        return self._earliest_times.get(next(versions, 0), math.inf)


def check_manifests(manifests: Mapping[int, Manifest], findings: Findings) -> None:
    """Check that `manifests`, in increasing order of version, form the one documented lineage."""
    previous = None
    for version, manifest in manifests.items():
        model = manifest.model
        is_intact = compute_digest(model.weights) == model.weights_digest
        findings.expect(Check.V2, is_intact, "version %d: the weights do not match their digest", version)
        is_finite = has_valid_weights(model)
        findings.expect(Check.L3, is_finite, "version %d has a missing or non-finite weight", version)
        if previous is None:
            findings.expect(
                Check.V3, manifest.parent_version == 0, "the parent of version %d is missing", version
            )
        else:
            _check_succession(previous, manifest, findings)
        if is_finite and not isinstance(manifest.training_state, bytes):
            _check_validated_weights(previous or manifest, manifest, findings)
        if manifest.kind == VersionKind.ROLLBACK:
            _check_rollback(manifest, manifests.get(manifest.source_version), findings)
        previous = manifest


def _check_succession(parent: Manifest, manifest: Manifest, findings: Findings) -> None:
    version, is_restore = manifest.model.version, manifest.kind == VersionKind.RESTORE
    findings.expect(
        Check.V2,
        manifest.parent_version == parent.model.version
        and (is_restore or version == parent.model.version + 1),
        "version %d has the parent %d, but follows version %d",
        *(version, manifest.parent_version, parent.model.version),
    )
    is_log_ordered = len(parent.log_ends) == len(manifest.log_ends) and all(
        start <= end for start, end in zip(parent.log_ends, manifest.log_ends, strict=True)
    )
    findings.expect(
        Check.U2,
        is_log_ordered and (manifest.epoch > parent.epoch) == is_restore,
        "the log range of version %d overlaps that of an earlier version",
        version,
    )
    if manifest.kind not in _RESETTING_KINDS:
        findings.expect(
            Check.U7,
            manifest.min_base_version == parent.min_base_version,
            "version %d changes min_base_version without a rollback or a new feature space",
            version,
        )
    if (
        manifest.kind == VersionKind.SHAPE
        and has_valid_weights(parent.model)
        and has_valid_weights(manifest.model)
    ):
        layout = get_layout(manifest.shape)
        kept = convert_values(read_weights(parent.model.weights), parent.model, manifest.model, layout.priors)
        is_kept = (
            round_weights(kept.clip(layout.lower_bounds, layout.upper_bounds))
            == read_weights(manifest.model.weights)
        ).all()
        findings.expect(Check.U5, is_kept, "version %d loses weights in a change of shape", version)
    elif manifest.shape != parent.shape:
        is_rollback = manifest.kind == VersionKind.ROLLBACK
        findings.expect(Check.U5, is_rollback, "the %s version %d changes the shape", manifest.kind, version)
    if manifest.model.feature_space != parent.model.feature_space:
        findings.expect(
            Check.D1,
            manifest.min_base_version >= version,
            "version %d accepts deltas from the previous feature space",
            version,
        )


def _check_validated_weights(parent: Manifest, manifest: Manifest, findings: Findings) -> None:
    """The weights that rank change only with a recorded decision, and only to weights that were trained."""
    model, training = manifest.model, manifest.training
    weights, training_weights = read_weights(model.weights), round_weights(read_weights(training.weights))
    if manifest.kind == VersionKind.FEATURE_SPACE:
        sources = [read_weights(parent.model.weights), round_weights(get_layout(manifest.shape).priors)]
    elif manifest.kind not in (VersionKind.FOLD, VersionKind.RESTORE):
        sources = [training_weights]
    else:
        sources = [round_weights(read_weights(parent.model.weights))]
        validation = training.validation
        if manifest.kind == VersionKind.FOLD and validation.validated_version == model.version:
            lead = 2 * validation.win_count - 1.06 * validation.report_count
            min_lead = max(3 * math.sqrt(validation.report_count), 0.03 * validation.report_count)
            if lead > min_lead and validation.round_version == model.version:
                sources = [np.frombuffer(parent.model.candidate_weights, "<f2").astype(float)]
            if validation.accepted_by in ("views", "orders") and validation.gain > validation.standard_error:
                sources.append(training_weights)
                if validation.accepted_by == "views" and not parent.model.candidate_weights:
                    sources.append(limit_skip_weights(training_weights))
    is_explained = np.any([weights == each for each in sources if len(each) == len(weights)], axis=0).all()
    findings.expect(Check.U5, bool(is_explained), "version %d serves unvalidated weights", model.version)
    sent_weights = np.frombuffer(model.training_weights, "<f2") if model.training_weights else weights
    is_sent = np.array_equal(sent_weights, training_weights)
    findings.expect(
        Check.U5, is_sent, "devices get other training weights than version %d has", model.version
    )


def _check_rollback(manifest: Manifest, source: Manifest | None, findings: Findings) -> None:
    model = manifest.model
    findings.expect(
        Check.V4,
        source is not None
        and source.model.version < model.version
        and (source.model.weights, source.model.feature_space) == (model.weights, model.feature_space),
        "rollback %d does not have the content of the earlier version %d",
        *(model.version, manifest.source_version),
    )
    findings.expect(
        Check.V4,
        manifest.min_base_version >= model.version and not manifest.training.optimizer_state,
        "rollback %d keeps the deltas or the optimizer state of the defective version",
        model.version,
    )
