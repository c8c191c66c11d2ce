"""What one part of a fleet contributes to the verdict. Summaries merge in any order."""

import zlib
from collections.abc import Iterable
from typing import Any, TypeVar

import msgspec

from splitrank.errors import SplitRankError
from splitrank.simulation.checker.findings import Findings
from splitrank.simulation.checker.histogram import Histogram
from splitrank.simulation.checker.records import RunSettings

SUMMARY_FORMAT = 2

StructT = TypeVar("StructT", bound=msgspec.Struct)


class CheckerError(SplitRankError):
    """A history, a summary or a manifest could not be read, so no verdict is possible."""


class Window(msgspec.Struct, array_like=True):
    """Latencies are in seconds, and belong to the window in which the request was first due."""

    slate_latencies: Histogram = msgspec.field(default_factory=Histogram)
    upload_latencies: Histogram = msgspec.field(default_factory=Histogram)
    slate_count: int = 0  # Responses with item groups that arrived in this window.


class Contribution(msgspec.Struct, array_like=True):
    """The acknowledged uploads on one base version within one version's log range."""

    delta_count: int = 0
    comparison_count: int = 0
    comparison_win_count: int = 0
    integer_sum: tuple[int, ...] = ()
    training_delta_count: int = 0
    counter_count: int = 0


class NoiseStatistics(msgspec.Struct):
    """Sums over the sampled uploads of one mechanism and epsilon."""

    upload_count: int = 0
    best_row_count: int = 0  # Codebook: payloads that name the row best aligned with the delta.
    sign_residual: float = 0.0  # Codebook: observed minus expected agreements in sign, on that row.
    sign_variance: float = 0.0
    offset_counts: dict[int, int] = {}  # Codebook: other payloads, by distance from the best index.
    residual_sums: tuple[float, ...] = ()  # Gaussian: by coordinate, in declared standard deviations.
    residual_square_sums: tuple[float, ...] = ()


class Counts(msgspec.Struct):
    record_count: int = 0
    device_count: int = 0
    session_count: int = 0
    scroll_seconds: float = 0.0  # This and the next four cover the measured interval only.
    received_bytes: int = 0
    attempt_count: int = 0
    logical_request_count: int = 0
    slate_count: int = 0
    trained_upload_count: int = 0
    acknowledged_upload_count: int = 0
    counted_upload_count: int = 0
    stale_upload_count: int = 0
    lost_in_restore_upload_count: int = 0
    unresolved_upload_count: int = 0
    reported_outcome_count: int = 0
    eligible_upload_count: int = 0
    included_upload_count: int = 0
    eligible_late_upload_count: int = 0
    included_late_upload_count: int = 0


class PartSummary(msgspec.Struct):
    """In a merge numbers add, tuples add elementwise, lists concatenate and sets unite."""

    settings: RunSettings
    findings: Findings = msgspec.field(default_factory=Findings)
    counts: Counts = msgspec.field(default_factory=Counts)
    observed_models: set[tuple[int, bytes, bytes]] = set()  # Version, weights digest, feature space.
    announced_versions: set[int] = set()
    contributions: dict[int, dict[int, Contribution]] = {}  # By counting version, then base version.
    indeterminate_counts: dict[int, int] = {}  # Uploads that may or may not be in the log, by base version.
    refused_counts: dict[int, int] = {}  # Uploads that were definitively refused, by base version.
    lag_counts: dict[int, int] = {}  # Counted deltas by lag.
    noise: dict[tuple[int, float], NoiseStatistics] = {}  # By mechanism and declared epsilon.
    upload_epsilons: set[float] = set()
    daily_epsilons: set[float] = set()
    pair_features: list[tuple[int, list[float]]] = []  # Pair member, and what a server can see of it.
    windows: dict[int, Window] = {}
    slate_latencies: Histogram = msgspec.field(default_factory=Histogram)
    candidate_counts: dict[int, int] = {}
    acknowledgment_latencies: Histogram = msgspec.field(default_factory=Histogram)
    resolution_latencies: Histogram = msgspec.field(default_factory=Histogram)
    adoption_latencies: Histogram = msgspec.field(default_factory=Histogram)
    change_latencies: Histogram = msgspec.field(default_factory=Histogram)
    fill_durations: Histogram = msgspec.field(default_factory=Histogram)
    sync_failure_counts: dict[str, int] = {}  # Attempts by refusal code, without the access network's faults.
    received_bytes_by_part: dict[str, int] = {}  # Of the bodies of successful syncs.
    rollback_latencies: dict[int, Histogram] = {}  # From publication, by the rollback's version.


def _merge_values(total: Any, addend: Any) -> Any:
    """Return the merge of two values of one type. It may modify `total`, and never aliases `addend`."""
    if isinstance(addend, msgspec.Struct):
        for name in addend.__struct_fields__:
            if name != "settings":
                setattr(total, name, _merge_values(getattr(total, name), getattr(addend, name)))
    elif isinstance(addend, dict):
        for key, value in addend.items():
            if type(value) is int:
                total[key] = total.get(key, 0) + value
            else:
                total[key] = _merge_values(total[key] if key in total else type(value)(), value)
    elif isinstance(addend, tuple):
        return tuple(map(sum, zip(total, addend, strict=True))) if total and addend else total or addend
    elif isinstance(addend, set):
        total |= addend
    else:
        total += addend
    return total


def merge_summaries(summaries: Iterable[PartSummary]) -> PartSummary:
    merged = None
    for summary in summaries:
        merged = merged or PartSummary(summary.settings)
        if summary.settings != merged.settings:
            raise CheckerError(f"the parts are of different runs: {merged.settings} and {summary.settings}")
        _merge_values(merged, summary)
    if merged is None:
        raise CheckerError("summaries must not be empty")
    return merged


def encode_compressed(value: msgspec.Struct, format_version: int) -> bytes:
    return bytes([format_version]) + zlib.compress(msgspec.msgpack.encode(value))


def decode_compressed(encoded: bytes, value_type: type[StructT], format_version: int, name: str) -> StructT:
    """`name` describes `encoded` in an error."""
    if encoded[:1] != bytes([format_version]):
        raise CheckerError(f"{name} must have format {format_version}, got {encoded[:1]!r}")
    try:
        return msgspec.msgpack.decode(zlib.decompress(encoded[1:]), type=value_type)
    except (zlib.error, msgspec.DecodeError, UnicodeDecodeError) as error:
        raise CheckerError(f"{name} is truncated or corrupt: {error}") from error


def encode_summary(summary: PartSummary) -> bytes:
    return encode_compressed(summary, SUMMARY_FORMAT)


def decode_summary(encoded: bytes) -> PartSummary:
    return decode_compressed(encoded, PartSummary, SUMMARY_FORMAT, "the summary")
