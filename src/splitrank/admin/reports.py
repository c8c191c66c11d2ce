"""A node's recent activity, summarized from its metrics and shared through the store."""

import math
import statistics
from collections import defaultdict, deque
from collections.abc import Iterable

import msgspec
from prometheus_client import Metric

from splitrank.environment import get_monotonic_time
from splitrank.store.interface import Store, get_prefix_range

_PREFIX = "reports/"
_MAX_REPORT_COUNT = 4096
_WINDOW_SAMPLE_COUNT = 6

_Samples = defaultdict[str, dict[str, float]]  # Value by sample name and label value.


class NodeReport(msgspec.Struct, frozen=True):
    """Rates are per second over the last ten seconds, by label. Counts run from the node's start."""

    model_version: int = 0
    connection_count: int = 0
    shed_level: int = 0
    utilization: float = 0.0  # The mean over the same ten seconds.
    request_p99_ms: float | None = None  # The upper bound of the histogram bucket that holds it.
    sync_rates: dict[str, float] = {}
    version_lag_rates: dict[str, float] = {}
    library_rates: dict[str, float] = {}
    egress_rate: float = 0.0  # Bytes.
    problems: list[str] = []
    upload_rates: dict[str, float] = {}
    refusal_rates: dict[str, float] = {}
    outcome_counts: dict[str, float] = {}
    # The tags that every gateway worker has loaded. None from a release that does not report them.
    loaded_feature_spaces: list[str] | None = None


def _compute_p99_ms(bucket_rates: dict[str, float]) -> float | None:
    total_rate = bucket_rates.get("+Inf", 0.0)
    if total_rate <= 0:
        return None
    bounds = sorted(float(bound) for bound, rate in bucket_rates.items() if rate >= 0.99 * total_rate)
    return 1000 * min(bounds[0], max(filter(math.isfinite, map(float, bucket_rates))))


class ReportBuilder:
    def __init__(self) -> None:
        self._window: deque[tuple[float, _Samples]] = deque(maxlen=_WINDOW_SAMPLE_COUNT)

    def build_report(self, metrics: Iterable[Metric], problems: list[str]) -> NodeReport:
        samples: _Samples = defaultdict(dict)
        for metric in metrics:
            for sample in metric.samples:
                name = sample.name.removeprefix("splitrank_gateway_")
                samples[name]["".join(sample.labels.values())] = sample.value
        self._window.append((get_monotonic_time(), samples))
        return NodeReport(
            model_version=int(samples["model_version"].get("", 0)),
            connection_count=int(samples["connections"].get("", 0)),
            shed_level=int(samples["shed_level"].get("", 0)),
            utilization=statistics.fmean(each["utilization"].get("", 0.0) for _, each in self._window),
            request_p99_ms=_compute_p99_ms(self._compute_rates("request_seconds_bucket")),
            sync_rates=self._compute_rates("syncs_total"),
            version_lag_rates=self._compute_rates("sync_lags_total"),
            library_rates=self._compute_rates("sync_libraries_total"),
            egress_rate=sum(self._compute_rates("bytes_total").values()),
            problems=problems,
            upload_rates=self._compute_rates("uploads_total"),
            refusal_rates=self._compute_rates("refusals_total"),
            outcome_counts=samples["outcomes_total"],
            loaded_feature_spaces=[
                tag
                for tag, count in samples["splitrank_catalog_loaded_replicas"].items()
                if count >= max(samples["splitrank_catalog_replicas"].get("", 0), 1)
            ],
        )

    def _compute_rates(self, name: str) -> dict[str, float]:
        (start_time, first), (end_time, last) = self._window[0], self._window[-1]
        if end_time == start_time:
            return {}
        return {
            label: (value - first[name].get(label, 0.0)) / (end_time - start_time)
            for label, value in last[name].items()
        }


def get_report_key(node_name: str) -> str:
    return _PREFIX + node_name


async def write_report(store: Store, node_name: str, report: NodeReport) -> None:
    await store.commit(expected={}, puts={get_report_key(node_name): msgspec.msgpack.encode(report)})


async def read_reports(store: Store) -> dict[str, NodeReport]:
    entries = await store.get_range(*get_prefix_range(_PREFIX), limit=_MAX_REPORT_COUNT)
    return {
        key.removeprefix(_PREFIX): msgspec.msgpack.decode(value, type=NodeReport) for key, value in entries
    }
