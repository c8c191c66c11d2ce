"""How a manifest holds the training weights and the gate."""

import numpy as np
from msgspec.structs import replace

from splitrank.model.shapes import decode_manifest_weights, get_layout
from splitrank.model.update_rule import INITIAL_OPTIMIZER_STATE, FoldResult
from splitrank.model.weights import (
    FLOAT16,
    Weights,
    carry_over_weights,
    decode_weights,
    encode_weights,
    round_weights,
)
from splitrank.protocol.digests import compute_digest
from splitrank.protocol.versions import Manifest, Model, TrainingState
from splitrank.versions.gate import Gate, Release, advance_gate, get_cohort_fraction
from splitrank.versions.validation_set import Validator


def decode_training_weights(manifest: Manifest) -> Weights:
    return decode_weights(manifest.training.weights, get_layout(manifest.shape).weight_count)


def create_cohort_seed(version: int, training_weights: bytes) -> bytes:
    """The weights hold the noise of all uploads, so nobody can pick identifiers for a cohort in advance."""
    return compute_digest(version.to_bytes(4, "little") + training_weights)[:8]


def _decode_gate(manifest: Manifest) -> Gate:
    weights, encoded = round_weights(decode_manifest_weights(manifest)), manifest.model.candidate_weights
    candidate = decode_weights(encoded, len(weights), FLOAT16) if encoded else None
    return Gate(weights, candidate, manifest.training.validation)


def _encode_gate(
    manifest: Manifest, training: FoldResult, gate: Gate, cohort_seed: bytes, fraction: float
) -> Manifest:
    weights, has_trial = encode_weights(gate.weights, len(gate.weights)), gate.candidate is not None
    is_validated = np.array_equal(round_weights(training.weights), gate.weights)
    model = replace(
        manifest.model,
        weights=weights,
        weights_digest=compute_digest(weights),
        training_weights=b"" if is_validated else training.weights.astype(FLOAT16).tobytes(),
        candidate_weights=b"" if gate.candidate is None else gate.candidate.astype(FLOAT16).tobytes(),
        reference_version=has_trial * (gate.validation.trial_version - 1),
        comparison_fraction=has_trial * fraction,
        cohort_seed=cohort_seed,
    )
    training_weights = encode_weights(training.weights, len(training.weights))
    return replace(
        manifest,
        model=model,
        training_state=TrainingState(training.optimizer_state, training_weights, gate.validation),
    )


def apply_fold(
    manifest: Manifest,
    parent: Manifest,
    training: FoldResult,
    validator: Validator | None,
    *,
    ends_round: bool,
    voter_share: float = 1.0,
    voter_limit: float = 1.0,
    release: Release = Release.V0_5_1,
) -> Manifest:
    """Return `manifest`, which has its tallies, with `training` and the gate's decision on it."""
    version, previous = manifest.model.version, parent.model
    gate = advance_gate(
        _decode_gate(parent),
        previous.version + 1,
        training.weights,
        [
            tally
            for tally in manifest.tallies
            if release is Release.V0_3 or tally.base_version >= parent.min_base_version
        ],
        validator,
        ends_round=ends_round,
        voter_share=voter_share,
        voter_limit=voter_limit,
        release=release,
    )
    if ends_round:
        cohort_seed = create_cohort_seed(version, encode_weights(training.weights))
        return _encode_gate(manifest, training, gate, cohort_seed, get_cohort_fraction(validator))
    manifest = _encode_gate(manifest, training, gate, previous.cohort_seed, previous.comparison_fraction)
    return (
        _keep_reference(manifest, previous, previous.reference_weights)
        if previous.reference_weights
        else manifest
    )


def _keep_reference(manifest: Manifest, previous: Model, reference_weights: bytes) -> Manifest:
    model = replace(
        manifest.model,
        reference_version=previous.reference_version,
        reference_weights=reference_weights,
        comparison_fraction=previous.comparison_fraction,
    )
    return replace(manifest, model=model)


def resume_monitoring(rollback: Manifest, source: Manifest) -> Manifest:
    """Return `rollback` with the reference of `source`, whose weights were not yet trusted if it has one."""
    if not source.model.reference_weights or source.shape != rollback.shape:
        return rollback
    return _keep_reference(rollback, source.model, source.model.reference_weights)


def name_fit_source(override: Manifest, source: str) -> Manifest:
    """Return `override` with the source of its fit, by which it differs from an operator's weights."""
    validation = replace(override.training.validation, accepted_by=source)
    return replace(override, training_state=replace(override.training, validation=validation))


def renew_cohort(manifest: Manifest) -> Manifest:
    cohort_seed = create_cohort_seed(manifest.model.version, manifest.training.weights)
    return replace(manifest, model=replace(manifest.model, cohort_seed=cohort_seed))


def cancel_trial(manifest: Manifest) -> Manifest:
    """Return `manifest` without its trial. The next one starts when the round ends."""
    model = replace(manifest.model, candidate_weights=b"", reference_version=0, comparison_fraction=0.0)
    validation = replace(manifest.training.validation, trial_version=0, report_count=0, win_count=0)
    return replace(manifest, model=model, training_state=replace(manifest.training, validation=validation))


def carry_over_training(manifest: Manifest, parent: Manifest) -> Manifest:
    """Return `manifest` with the weights, trial and reference of `parent`, which has another space."""
    specs, (weights, candidate, validation) = get_layout(parent.shape).specs, _decode_gate(parent)
    training = FoldResult(carry_over_weights(decode_training_weights(parent), specs), INITIAL_OPTIMIZER_STATE)
    candidate = None if candidate is None else carry_over_weights(candidate, specs)
    gate = Gate(carry_over_weights(weights, specs), candidate, validation)
    gate = advance_gate(gate, manifest.model.version, training.weights, (), None, ends_round=False)
    previous = parent.model
    manifest = _encode_gate(manifest, training, gate, previous.cohort_seed, previous.comparison_fraction)
    if not previous.reference_weights:
        return manifest
    reference = carry_over_weights(decode_weights(previous.reference_weights, len(weights)), specs)
    return _keep_reference(manifest, previous, encode_weights(round_weights(reference), len(weights)))
