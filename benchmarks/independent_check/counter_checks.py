"""The promises of docs/backend/metrics.md. `check_weights` covers the tallies of counters."""

import struct
import zlib
from collections import Counter
from itertools import combinations, product

from benchmarks.independent_check import wire
from benchmarks.independent_check.history import SURFACE

_SURFACES_BY_SOURCE = {bytes(4): "", zlib.crc32(SURFACE.encode()).to_bytes(4, "little"): SURFACE}


def draw_counter(random):
    """Return the payload of a counter of the home feed, of SURFACE, or of an unknown surface."""
    source = random.choice([*_SURFACES_BY_SOURCE, b"none"])
    return (
        bytes([random.randrange(4), random.choice((0, 2))]) + source + random.randbytes(random.choice((0, 4)))
    )


def list_counter_suffixes(rules):
    """Return every value that may follow the outcome in the counter of a device with `rules`."""
    if not rules.counters:
        return []
    sources = [(0, zlib.crc32(name.encode())) for name in ("", *rules.counters.surfaces)]
    sources += [(1, each.campaign_id) for each in rules.campaigns]
    # A counter omits the flag and the arms that did not apply during its whole session.
    flags, arm_codes = {0, 0 if rules.frozen_model else 2}, rules.counters.arm_codes[:16]
    codes = [arm_codes[start : start + 4] for start in range(0, len(arm_codes), 4)]
    return [
        struct.pack("<BI", is_campaign | flag, code) + b"".join(kept_codes)
        for (is_campaign, code), flag, count in product(sources, flags, range(len(codes) + 1))
        for kept_codes in combinations(codes, count)
    ]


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
