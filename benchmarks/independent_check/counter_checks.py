"""The promises of docs/backend/metrics.md. `check_weights` covers the tallies of counters."""

import struct
import zlib
from collections import Counter

from benchmarks.independent_check import wire
from benchmarks.independent_check.history import SURFACE

_SURFACES_BY_SOURCE = {bytes(4): "", zlib.crc32(SURFACE.encode()).to_bytes(4, "little"): SURFACE}


def draw_counter(random):
    """Return the payload of a counter of the home feed, of SURFACE, or of an unknown surface."""
    source = random.choice([*_SURFACES_BY_SOURCE, b"none"])
    return (
        bytes([random.randrange(4), random.choice((0, 2))]) + source + random.randbytes(random.choice((0, 4)))
    )


def _list_arm_codes(rules):
    codes = rules.counters.arm_codes[:16] if rules.counters else b""
    return [codes[start : start + 4] for start in range(0, len(codes), 4)]


def list_counter_suffixes(training, rules_by_key, models):
    """Return every value that may follow the outcome in the counter of `training`. Only the source is free.

    `rules_by_key` has the rules that each client received, by client, digest and revision.
    """
    states = training.held_states
    held_rules = [rules_by_key.get((training.client, *each.rules_key), wire.FeedRules()) for each in states]
    if not (held_rules and (last_rules := held_rules[-1]).counters):
        return []
    held_models = [models[each.model_version] for each in states]
    is_ranked_by_base = (
        all(each.is_reranking_enabled for each in states)
        and not any(each.frozen_model for each in held_rules)
        and len({(each.weights, each.feature_space, each.reset_version) for each in held_models}) == 1
    )
    arm_codes = b"".join(
        code
        for code in _list_arm_codes(last_rules)
        if all(
            code in _list_arm_codes(each) if each.counters else each.arms == last_rules.arms
            for each in held_rules
        )
    )
    sources = [(0, zlib.crc32(name.encode())) for name in ("", *last_rules.counters.surfaces)]
    sources += [(1, each.campaign_id) for each in last_rules.campaigns]
    return [struct.pack("<BI", flag | 2 * is_ranked_by_base, code) + arm_codes for flag, code in sources]


def _get_cell(payload):
    """Return the source and the outcome, or None for an ignored counter. A run has one campaign."""
    source = "campaign" if payload[1] & 1 else _SURFACES_BY_SOURCE.get(payload[2:6])
    return None if source is None else (source, payload[0])


def check_counters(evidence):
    """The totals hold each counted counter once, under its source and outcome, and no stale one."""
    totals = evidence.history.counter_totals
    if totals is None:
        return  # The run has stalled, which `check_recovery` reports.
    tallied_count = sum(
        tally[5]
        for manifest in evidence.manifests.values()
        for tally in manifest.tallies
        if tally[0] >= manifest.min_base_version
    )
    if totals.total() != tallied_count:
        yield f"the totals hold {totals.total()} counters, but the versions counted {tallied_count}"
    reported = Counter(
        _get_cell(upload.payload)
        for upload, outcomes in evidence.outcomes.items()
        if upload.kind == wire.COUNTER and any(status == wire.COUNTED for status, _ in outcomes)
    )
    if missing := reported - totals:
        yield f"the totals lack counted counters: {dict(missing)}"
