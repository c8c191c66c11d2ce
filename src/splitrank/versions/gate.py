"""The gate: when training weights become the validated weights that devices rank with. No I/O.

A validation set decides at every fold, on the weights that it observes. A trial decides at the end of a
round, from the comparisons of devices, on every change that a decisive set finds harmless. See
journal/validated-weights.md and journal/withheld-gains.md.

The set prefers views to orders. The value of weights on it is a smoothed hit rate, plus a quarter of the
probability that the next item outscores a random one. Training weights are accepted if their value exceeds
that of the validated weights by a standard error. Their gain over those, and over version 1, must also be 3
standard errors above -0.002. If views reject training weights that lower weight 42, those are tested again
with that weight unchanged. The feature weights are tested first, and then the category biases by themselves.

Views have no skips, so the weights of skips have their own rule while no trial runs. It needs a set of at
least 1,000 sequences of views, on which the validated weights gain 0.002 over version 1 by 3 standard errors.
A weight of skips that training has lowered by 3/32 from version 1 then follows it, in steps of at least 1/32,
to at most 1/4 below version 1. It never rises, and it stays if it was raised by 3/32, as by a trial. See
journal/bug-late-deltas-workload.md.

A round's cohort is the devices for which the first four bytes of the digest of `cohort_seed || device_id`, as
a little-endian integer, are below comparison_fraction * 2^32. A trial's candidate is halfway between the
validated and the training weights, but has the category biases of the latter. After a win by 0.09 more than
acceptance needs, the next candidate is the training weights themselves.

At the end of a round with `n` reports in the trial, the net vote is (wins - losses) / n. Attackers with 5% of
the devices can add 0.05 / s to it, where `s` is the share of the cohort that can vote. Apps of 0.2.0 cannot,
so each of their deltas in the trial counts as one such device. That share is multiplied by the lowest share
that arms with a fixed model and counters have left during the trial. A `stale` comparison has no vote.

- With a net vote of at most 0.09, or at most 0.06 / s, a new trial starts.
- Otherwise, over 0.06 / s + 3 / sqrt(n), the candidate is accepted and a new trial starts.
- With any other, the trial continues.

A set of at least 1,000 sequences of views limits the candidate, and the cohort is then a tenth of the
devices. If the candidate fails the two tests against -0.002, it keeps the validated feature weights that the
set observes. If it still fails, or the set has just accepted weights, it keeps the validated biases too.
Without such a set, the cohort is a quarter, a trial covers all weights, and the set no longer decides once a
trial was accepted. If the set accepts weights during a trial, the candidate must also be no worse than those
on it. During a trial, orders decide only at the end of a round without votes, or in which apps of 0.2.0 are
over half of the cohort. The settings must then let half of the devices vote, and the gain must be 3 standard
errors.

A fold while training is paused cancels the trial, as do two rounds in which the set cannot be replaced. So
does the end of a round in which a pause, an unavailable log, a full store or unready gateways refused uploads
for over a twelfth of the time, because early voters would decide it. While training is paused, no set decides
and no import fits weights. A fit replaces only the starting weights or an earlier fit, before the first
counted upload.

Weights that are served without the gate are compared with their reference by log likelihood. This lasts at
least a round, and until 100 reports show no degradation. A re-encoding, a pause or a restore does not end it,
and only other weights start without evidence.
"""

import math
from collections.abc import Iterable
from enum import IntEnum
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from splitrank.model.weights import (
    FEATURE_COUNT,
    FEATURE_INDEXES,
    WEIGHT_COUNT,
    Weights,
    create_starting_weights,
    round_weights,
)
from splitrank.protocol.versions import BaseTally, Validation
from splitrank.versions.validation_set import Gain, Validator

ATTACKER_FRACTION = 0.06  # 5%, and a reserve for honest comparisons that arrive after their round.
_Z_SCORE = 3.0
_MAX_LOSS = 0.002
_RELATED_INDEX = FEATURE_INDEXES["anchor_related"]
# Of wins minus losses, as a share of the reports. With the attackers' votes, a candidate that improves low
# ranks at the cost of hits reaches about 0.08. A trial that stays above this ends by 10,000 reports.
_MIN_NET_VOTE = 0.09
_MIN_VOTER_SHARE = 0.5  # Below it, a trial needs a greater net vote than most honest candidates get.
_MIN_WHOLE_STEP_LEAD = 0.09  # As a share of the reports, beyond the lead that accepts a candidate.
_IS_FEATURE = np.arange(WEIGHT_COUNT) < FEATURE_COUNT
_IS_SKIP = np.isin(
    np.arange(WEIGHT_COUNT), [index for name, index in FEATURE_INDEXES.items() if "skip" in name]
)
_MIN_SKIP_CHANGE = 3 / 32  # From version 1. The privacy noise causes smaller ones.
_MAX_SKIP_CHANGE = 1 / 4  # On a real log, the worst such change cost at most a tenth of the gain.
_MIN_SKIP_STEP = 1 / 32


class Release(IntEnum):
    """Whose rules decide. An audit may need those of an earlier release."""

    V0_3 = 3
    V0_4 = 4
    V0_5 = 5
    V0_5_1 = 6


class Gate(NamedTuple):
    weights: Weights
    candidate: Weights | None  # What the cohort compares with `weights`.
    validation: Validation


def open_gate(version: int, weights: Weights) -> Gate:
    """Return the gate of a version that sets the weights without validation. Its round has no trial."""
    return Gate(round_weights(weights), None, Validation(version, version, version))


def get_cohort_fraction(validator: Validator | None) -> float:
    return 0.1 if validator and validator.is_decisive else 0.25


def _is_harmless(gain: Gain) -> bool:
    return gain.mean - _Z_SCORE * gain.standard_error > -_MAX_LOSS


def _can_serve(proposal: Weights, weights: Weights, validator: Validator) -> bool:
    others = weights, create_starting_weights()
    return all(_is_harmless(validator.measure_gain(proposal, each)) for each in others)


def _test_proposals(
    proposals: list[Weights], weights: Weights, validator: Validator, min_z_score: float
) -> tuple[Weights | None, Gain]:
    """Return the first acceptable proposal and its gain, or else None and the gain of the first.

    Every change raises the value on one fixed set, so tolerated losses cannot add up. Small steps could still
    follow the set's noise, so each must exceed it, and be harmless against version 1.
    """
    for proposal in proposals:
        gain = validator.measure_gain(proposal, weights)
        if gain.mean > min_z_score * gain.standard_error and _can_serve(proposal, weights, validator):
            return proposal, gain
    return None, validator.measure_gain(proposals[0], weights)


def _limit_candidate(
    candidate: Weights, weights: Weights, validator: Validator, *, may_differ: bool
) -> Weights:
    """Undo the changes of `candidate` that a decisive set observes: none, those of the features, or all."""
    options = [candidate, np.where(validator.is_observed & _IS_FEATURE, weights, candidate)] * may_differ
    harmless = (each for each in options if _can_serve(each, weights, validator))
    return next(harmless, np.where(validator.is_observed, weights, candidate))


def _lower_skip_weights(
    weights: Weights, training_weights: Weights, validator: Validator
) -> tuple[Weights, Gain] | None:
    """Return the weights and the gain over version 1 that permits them, or None if none changes.

    Attackers may have chosen `training_weights`, so only the limits and that gain bound the loss.
    """
    first_weights = create_starting_weights()
    proposal = np.maximum(training_weights, first_weights - _MAX_SKIP_CHANGE)
    is_changed = (proposal <= first_weights - _MIN_SKIP_CHANGE) & (proposal <= weights - _MIN_SKIP_STEP)
    is_changed &= _IS_SKIP & (weights < first_weights + _MIN_SKIP_CHANGE)
    if not is_changed.any():
        return None
    gain = validator.measure_gain(weights, first_weights)
    if gain.mean - _Z_SCORE * gain.standard_error <= _MAX_LOSS:
        return None
    return np.where(is_changed, proposal, weights), gain


def _create_candidate(weights: Weights, training_weights: Weights) -> Weights:
    """Half a step wins more comparisons and risks less. The biases learn too slowly to overshoot."""
    candidate = training_weights.copy()
    candidate[:FEATURE_COUNT] = (weights + training_weights)[:FEATURE_COUNT] / 2
    return round_weights(candidate)


def _is_superseded(gate: Gate, candidate: Weights, validator: Validator | None) -> bool:
    """Return whether the set has accepted better weights than `candidate`, unseen by earlier votes."""
    if gate.validation.validated_version <= gate.validation.trial_version:
        return False
    # The candidate has followed a decisive set in all weights that it observes.
    return not validator or (
        not validator.is_decisive and validator.measure_gain(candidate, gate.weights).mean < 0
    )


def _list_proposals(
    weights: Weights, training_weights: Weights, validator: Validator, release: Release
) -> list[Weights]:
    """The second proposal keeps the weight of related items.

    Those are derived from the set's own log, so the set may value them far above what taps in the feed do.
    That one weight would then block all others for good. See journal/bug-related-weight-blocks-training.md.
    """
    proposal = np.where(validator.is_observed, training_weights, weights)
    if (
        release is Release.V0_3
        or validator.source != "views"
        or proposal[_RELATED_INDEX] >= weights[_RELATED_INDEX]
    ):
        return [proposal]
    return [proposal, np.where(np.arange(len(weights)) == _RELATED_INDEX, weights, proposal)]


def advance_gate(
    parent: Gate,
    version: int,
    training_weights: Weights,
    tallies: Iterable[BaseTally],
    validator: Validator | None,
    *,
    ends_round: bool,
    voter_share: float = 1.0,
    voter_limit: float = 1.0,
    release: Release = Release.V0_5_1,
) -> Gate:
    """Return the gate of the fold `version`, which covers `tallies`.

    `voter_share` is the share of the trial's cohorts that can vote, and `voter_limit` the share that the
    settings let vote.
    """
    (weights, candidate, previous), training_weights = parent, round_weights(training_weights)
    reports = [
        each for each in tallies if candidate is not None and each.base_version >= previous.trial_version
    ]
    is_continued = previous.trial_version < version - 1
    validation = Validation(
        *(previous.validated_version, previous.round_version, previous.trial_version, previous.accepted_by),
        set_name=validator.name if validator else "",
        report_count=is_continued * previous.report_count + sum(each.comparison_count for each in reports),
        win_count=is_continued * previous.win_count + sum(each.comparison_win_count for each in reports),
    )

    if ends_round:
        validation = replace(validation, round_version=version)
        net_win_count = 2 * validation.win_count - validation.report_count
        # An attacker turns an even vote into a win, so the attackers add at most their number to the lead.
        cohort_size = validation.report_count / max(voter_share, ATTACKER_FRACTION)
        lead = net_win_count - ATTACKER_FRACTION * cohort_size
        if lead <= 0 or net_win_count <= _MIN_NET_VOTE * validation.report_count:
            candidate = None
        excess_lead = lead - _Z_SCORE * math.sqrt(validation.report_count)
        if candidate is not None and excess_lead > 0:
            if release > Release.V0_3 and _is_superseded(parent, candidate, validator):
                candidate = None
            else:
                weights = candidate
                validation = replace(validation, validated_version=version, accepted_by="comparisons")
        if candidate is None or weights is candidate:
            # After a clear win, training is far ahead. Half steps would leave a rest that no trial detects.
            is_clear_win = (
                weights is candidate and excess_lead > _MIN_WHOLE_STEP_LEAD * validation.report_count
            )
            is_whole_step = is_clear_win and release >= Release.V0_5
            candidate = training_weights if is_whole_step else _create_candidate(weights, training_weights)
            validation = replace(validation, trial_version=version)

    min_z_score, has_set_accepted = 1.0, False
    if validator and validator.source == "orders" and parent.candidate is not None:
        # Attackers can raise the value of orders while the hit rate on taps falls. So orders only replace
        # missing votes, with one stricter test in a round. See journal/bug-old-apps-stop-improving.md.
        # Where the settings remove the votes, attackers could also abstain or pose as old apps.
        has_old_apps = not validation.report_count or voter_share < _MIN_VOTER_SHARE * voter_limit
        lacks_votes = has_old_apps and voter_limit >= _MIN_VOTER_SHARE
        validator = validator if ends_round and lacks_votes and release > Release.V0_3 else None
        min_z_score = _Z_SCORE
    if validator and (validator.is_decisive or validation.accepted_by != "comparisons"):
        # Otherwise a gain in the features would carry any category biases with it.
        parts = [_IS_FEATURE, ~_IS_FEATURE] if release >= Release.V0_5 else [np.ones_like(_IS_FEATURE)]
        for index, is_changed in enumerate(parts):
            proposals = _list_proposals(
                weights, np.where(is_changed, training_weights, weights), validator, release
            )
            accepted, gain = _test_proposals(proposals, weights, validator, min_z_score)
            if not index or (accepted is not None and not has_set_accepted):
                validation = replace(validation, gain=gain.mean, standard_error=gain.standard_error)
            if accepted is not None:
                weights, has_set_accepted = accepted, True
                validation = replace(validation, validated_version=version, accepted_by=validator.source)

    can_lower_skips = release >= Release.V0_5_1 and candidate is None and validator and validator.is_decisive
    if (
        validator
        and can_lower_skips
        and (lowered := _lower_skip_weights(weights, training_weights, validator))
    ):
        weights, gain = lowered
        validation = replace(validation, validated_version=version, accepted_by=validator.source)
        if not has_set_accepted:
            validation = replace(validation, gain=gain.mean, standard_error=gain.standard_error)

    if candidate is not None and validator and validator.is_decisive:
        is_open = release >= Release.V0_5 and not has_set_accepted
        candidate = _limit_candidate(candidate, weights, validator, may_differ=is_open)
    return Gate(
        weights, None if candidate is None or np.array_equal(candidate, weights) else candidate, validation
    )
