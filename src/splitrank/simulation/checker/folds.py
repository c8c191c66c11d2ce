"""Recomputes each published version from the uploads that were acknowledged to clients."""

import math
from collections import Counter
from collections.abc import Mapping

import numpy as np

from splitrank.protocol.versions import BaseTally, Manifest, VersionKind
from splitrank.simulation.checker.findings import Check
from splitrank.simulation.checker.reference_learning import (
    has_valid_weights,
    read_step_divisor,
    read_weights,
    recompute_fold,
)
from splitrank.simulation.checker.summary import Contribution, PartSummary

# A few single-precision roundings. One upload moves the weights by about learning_rate / buffer size.
_RELATIVE_TOLERANCE = 3e-7
_ABSOLUTE_TOLERANCE = 1e-7


def check_folds(summary: PartSummary, manifests: Mapping[int, Manifest]) -> Counter[str]:
    """Return how many versions were recomputed, and how many were skipped for an indeterminate upload."""
    version_counts = Counter(recomputed_version_count=0, unverifiable_version_count=0)
    indeterminate_counts = Counter(summary.indeterminate_counts)
    first_version = min(summary.announced_versions, default=0)
    for version, manifest in manifests.items():
        contributions = summary.contributions.get(version, {})
        if version <= first_version and not contributions:
            continue  # Published before the run, from uploads that its history does not hold.
        tallies = {tally.base_version: tally for tally in manifest.tallies}
        agreements = [
            _check_tally(
                version,
                tallies.get(base_version, BaseTally(base_version, 0, 0, 0)),
                contributions.get(base_version, Contribution()),
                indeterminate_counts,
                summary,
            )
            for base_version in tallies.keys() | contributions.keys()
        ]
        counted = {base: each for base, each in contributions.items() if base >= manifest.min_base_version}
        delta_count = sum(contribution.delta_count for contribution in counted.values())
        if manifest.kind not in (VersionKind.FOLD, VersionKind.RESTORE):
            if delta_count:
                description = (
                    f"the {manifest.kind} version {version} counts {delta_count} deltas without a fold"
                )
                summary.findings.add_violation(Check.U5, description, delta_count)
        elif all(agreements) and _is_recomputable(manifest, counted, manifests):
            _check_weights(manifest, counted, manifests, summary)
            version_counts["recomputed_version_count"] += 1
        else:
            version_counts["unverifiable_version_count"] += 1
    return version_counts


def _check_tally(
    version: int,
    tally: BaseTally,
    contribution: Contribution,
    indeterminate_counts: Counter[int],
    summary: PartSummary,
) -> bool:
    """Return whether the version holds exactly as many uploads on the base as were acknowledged."""
    findings, base_version = summary.findings, tally.base_version
    differences = (
        tally.delta_count - contribution.delta_count,
        tally.comparison_count - contribution.comparison_count,
        tally.counter_count - contribution.counter_count,
    )
    missing_count = sum(-difference for difference in differences if difference < 0)
    surplus_count = sum(difference for difference in differences if difference > 0)
    for check in (Check.U1, Check.U3):
        findings.add_checked(
            check, contribution.delta_count + contribution.comparison_count + contribution.counter_count
        )
    if missing_count:
        description = (
            f"version {version} lacks {missing_count} acknowledged uploads on version {base_version}"
        )
        findings.add_violation(Check.U1, description, missing_count)
    explained_count = min(surplus_count, indeterminate_counts[base_version])
    indeterminate_counts[base_version] -= explained_count
    if unexplained_count := surplus_count - explained_count:
        description = (
            f"version {version} holds {unexplained_count} more uploads on version {base_version}"
            " than were acknowledged or left without an answer"
        )
        findings.add_violation(Check.U3, description, unexplained_count)
        if summary.refused_counts.get(base_version):
            findings.add_violation(Check.U8, f"{description}; they may be refused ones")
    if contribution.comparison_count and differences[1] == 0:
        findings.expect(
            Check.U5,
            tally.comparison_win_count == contribution.comparison_win_count,
            "version %d tallies %d wins for version %d, but devices reported %d",
            *(version, tally.comparison_win_count, base_version, contribution.comparison_win_count),
        )
    if contribution.delta_count and differences[0] == 0:
        findings.expect(
            Check.U5,
            tally.training_delta_count == contribution.training_delta_count,
            "version %d tallies %d deltas of the training weights of version %d, but devices sent %d",
            *(version, tally.training_delta_count, base_version, contribution.training_delta_count),
        )
    return not any(differences)


def _is_recomputable(
    manifest: Manifest, contributions: Mapping[int, Contribution], manifests: Mapping[int, Manifest]
) -> bool:
    """A false result follows from a violation that another check reports."""
    parent = manifests.get(manifest.parent_version)
    if (
        parent is None
        or not has_valid_weights(parent.model)
        or len(parent.model.weights) != len(manifest.model.weights)
    ):
        return False
    return all(
        base_version <= manifest.parent_version
        and len(contribution.integer_sum) > 0
        and has_valid_weights(manifests[base_version].model)
        for base_version, contribution in contributions.items()
        if contribution.delta_count
    )


def _check_weights(
    manifest: Manifest,
    contributions: Mapping[int, Contribution],
    manifests: Mapping[int, Manifest],
    summary: PartSummary,
) -> None:
    version, weights = manifest.model.version, read_weights(manifest.training.weights)
    expected_weights, expected_divisor = recompute_fold(manifest, contributions, manifests)
    delta_count = sum(contribution.delta_count for contribution in contributions.values())
    is_reproduced = np.allclose(weights, expected_weights, rtol=_RELATIVE_TOLERANCE, atol=_ABSOLUTE_TOLERANCE)
    is_reproduced &= math.isclose(read_step_divisor(manifest), expected_divisor)
    if delta_count or not is_reproduced:
        summary.findings.expect(
            Check.U5,
            is_reproduced and manifest.update_rule.learning_rate > 0,
            "the weights or state of version %d do not follow from its parent and its %d counted deltas",
            *(version, delta_count),
        )
