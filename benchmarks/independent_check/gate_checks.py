"""The promises of docs/contributor/model.md and of gate.py's docstring. Each check yields its violations."""

import math
from collections import defaultdict

import numpy as np

from benchmarks.independent_check import wire
from benchmarks.independent_check.arithmetic import move_to_feature_space
from benchmarks.independent_check.history import COUNTER_FRACTION


def _round_weights(encoded):
    return np.frombuffer(encoded, "<f4").astype("<f2").astype("<f4")


def _count_reports(manifests, manifest):
    """Return the comparisons and the wins of the parent's trial, from the tallies up to `manifest`.

    A tally below the `min_base_version` of its manifest is stale, and is not counted.
    """
    trial_version = manifests[manifest.parent_version].training_state.validation.trial_version
    tallies = [
        tally
        for version, each in manifests.items()
        if 0 < trial_version < version <= manifest.model.version
        for tally in each.tallies
        if tally[0] >= max(trial_version, each.min_base_version)
    ]
    return sum(tally[2] for tally in tallies), sum(tally[3] for tally in tallies)


def _get_voter_limit(manifests, manifest):
    """Aggregators refuse counters until the fraction is set, so an ancestor with one proves the setting."""
    while manifest := manifests.get(manifest.parent_version):
        if any(tally[5] for tally in manifest.tallies):
            return 1 - COUNTER_FRACTION
        if manifest.kind == "restore":
            break
    return 1.0


def _is_acceptance_justified(manifests, manifest):
    parent, validation = manifests[manifest.parent_version].model, manifest.training_state.validation
    weights = np.frombuffer(manifest.model.weights, "<f4")
    if validation.accepted_by == "comparisons":
        report_count, win_count = _count_reports(manifests, manifest)
        forged_count = 0.06 * report_count / _get_voter_limit(manifests, manifest)
        min_lead = max(forged_count + 3 * math.sqrt(report_count), 0.09 * report_count)
        has_lead = 2 * win_count - report_count > min_lead
        return has_lead and np.array_equal(weights, np.frombuffer(parent.candidate_weights, "<f2"))
    is_trained = weights == _round_weights(manifest.training_state.weights)
    is_kept = weights == np.frombuffer(parent.weights, "<f4")  # The set cannot observe every weight.
    return (
        validation.accepted_by == "orders"
        and validation.gain > validation.standard_error
        and (is_trained | is_kept).all()
    )


def check_validated_weights(evidence):
    """The weights that rank change only by an operator's release, or by a justified decision of the gate."""
    manifests = evidence.manifests
    for version, manifest in manifests.items():
        model, state, parent = manifest.model, manifest.training_state, manifests.get(manifest.parent_version)
        if not wire.has_gate(manifest):
            if parent and wire.has_gate(parent):
                yield f"release 0.2.0 published version {version} without the gate, after a gated version"
            continue
        sent_weights = np.frombuffer(model.training_weights, "<f2").astype("<f4").tobytes() or model.weights
        if sent_weights != _round_weights(state.weights).tobytes():
            yield f"devices get other training weights than version {version} has"
        if manifest.kind in ("initial", "rollback", "shape"):
            is_expected = model.weights == _round_weights(state.weights).tobytes()
        elif not parent:
            continue  # Reported by check_versions.
        elif manifest.kind == "fold" and state.validation.validated_version == version:
            is_expected = _is_acceptance_justified(manifests, manifest)
        else:
            kept_weights = move_to_feature_space(parent.model, model.feature_space)
            is_expected = model.weights == _round_weights(kept_weights).tobytes()
        if not is_expected:
            yield f"version {version} ({manifest.kind}) serves unvalidated weights: {state.validation}"


def check_cohorts(evidence):
    """Exactly the cohort gets a candidate, and each of its devices reports at most once in a round."""
    for sync in evidence.syncs:
        if (model := sync.response.model) and (manifest := evidence.manifests.get(model.version)):
            is_member = wire.is_in_cohort(sync.request.token, manifest.model)
            if model.candidate_weights != manifest.model.candidate_weights * is_member:
                yield f"{sync.client} got a wrong candidate in version {model.version} (cohort: {is_member})"
    reports = defaultdict(list)
    for upload, outcomes in evidence.outcomes.items():
        base = upload.kind == 1 and evidence.manifests.get(upload.base_version)
        if base and base.model.candidate_weights and any(status == wire.COUNTED for status, _ in outcomes):
            reports[evidence.attempts[upload][0].client, base.model.cohort_seed].append(upload)
    for (client, seed), uploads in reports.items():
        if len(uploads) > 1 + evidence.count_erasures(uploads):
            yield f"{len(uploads)} comparisons of {client} were counted in the round of the seed {seed.hex()}"
