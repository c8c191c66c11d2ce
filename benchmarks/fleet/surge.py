"""The figures of the `overload` scenario that concern the surge itself."""

import math

from benchmarks.fleet.results import LoadResult


def summarize_surge(
    result: LoadResult, seconds: range, saturation_rate: float, window_length: int
) -> dict[str, object]:
    """`seconds` are those of the surge. Latencies are those of the requests that were first due in them."""
    windows = [seconds[index : index + window_length] for index in range(len(seconds) - window_length + 1)]
    worst_rate = min(result.get_rate("slate", window) for window in windows or [seconds])
    attempt_rate = sum(
        result.get_rate(event, seconds) for event in result.counts if event.startswith("sync_attempt_")
    )
    sync_count = sum(sum(result.latencies["sync"].get(second, {}).values()) for second in seconds)
    return {
        "goodput_ratio": round(result.get_rate("slate", seconds) / saturation_rate, 2),
        "worst_window_goodput_ratio": round(worst_rate / saturation_rate, 2),
        "attempts_per_sync": round(attempt_rate * len(seconds) / (sync_count or math.nan), 2),
        "scrolling_p99_s": result.get_latency_ms("refresh_sync", seconds) / 1000,
        "udp_scrolling_p99_s": result.get_latency_ms("udp_refresh_sync", seconds) / 1000,
        "first_slate_p50_p99_s": [
            result.get_latency_ms("first_slate", seconds, fraction) / 1000 for fraction in (0.5, 0.99)
        ],
    }
