"""Gateway metrics. A request increments dictionary entries, which are exported once a second."""

import functools
from collections import defaultdict
from collections.abc import Iterable, Sequence

from prometheus_client import Counter, Gauge, Histogram

from splitrank.protocol.refusals import RefusalCode


class BufferedCounter:
    """A counter with one label. Increment `counts[label_value]`, which takes no lock.

    The series of `label_values` start at 0, because Prometheus computes no rate from a series' first sample.
    """

    def __init__(
        self, name: str, description: str, label_name: str, label_values: Iterable[str] = ()
    ) -> None:
        self.counts: defaultdict[str | int, int] = defaultdict(int, dict.fromkeys(label_values, 0))
        self._get_series = functools.cache(Counter(name, description, [label_name]).labels)
        _BUFFERED_COUNTERS.append(self)

    def collect_counts(self, label_values: Iterable[str | int], counts: "memoryview[int]") -> None:
        """Move `counts` here, which kernels increment."""
        for index, (label_value, count) in enumerate(zip(label_values, counts, strict=True)):
            if count:
                self.counts[label_value] += count
                counts[index] = 0

    def export_counts(self) -> None:
        for label_value, count in self.counts.items():
            self._get_series(label_value).inc(count)
        self.counts.clear()


class BufferedHistogram:
    """`observe` only appends to a list. An export adds all values in one loop, with warm caches."""

    def __init__(self, name: str, description: str, buckets: Sequence[float]) -> None:
        self._histogram, self._values = Histogram(name, description, buckets=buckets), list[float]()
        self.observe = self._values.append
        _BUFFERED_COUNTERS.append(self)

    def export_counts(self) -> None:
        for value in self._values:
            self._histogram.observe(value)
        self._values.clear()


def export_counters() -> None:
    for counter in _BUFFERED_COUNTERS:
        counter.export_counts()


_BUFFERED_COUNTERS: list[BufferedCounter | BufferedHistogram] = []

SYNCS = BufferedCounter(
    "splitrank_gateway_syncs", "Sync responses, by content: personalized or generic.", "slate"
)
SYNC_LAGS = BufferedCounter(
    "splitrank_gateway_sync_lags",
    "Syncs by how many versions the device was behind (at most 5), or none for a device without a model.",
    "lag",
)
SYNC_LIBRARIES = BufferedCounter(
    "splitrank_gateway_sync_libraries",
    "Syncs by the library that the device held: empty, filling, old_vectors or complete.",
    "state",
)
BYTES = BufferedCounter(
    "splitrank_gateway_bytes", "Bytes sent to devices, encryption included.", "direction", ["sent"]
)
UPLOADS = BufferedCounter(
    "splitrank_gateway_uploads",
    "Forwarded uploads: acknowledged or refused.",
    "result",
    ("acknowledged", "refused"),
)
REFUSALS = BufferedCounter(
    "splitrank_gateway_refusals", "Refused requests, by refusal code.", "code", RefusalCode
)
OUTCOMES = BufferedCounter("splitrank_gateway_outcomes", "Outcomes reported for receipts.", "status")
DATAGRAMS = BufferedCounter(
    "splitrank_gateway_datagrams",
    "Request datagrams: answered, repaired, too_large, new_address, wrong_age, unknown_ticket, replayed or "
    "invalid. Also deferred, unvalidated (dropped in a surge) and send_failed.",
    "result",
    ("answered", "unknown_ticket"),
)
SHED_DATAGRAMS = BufferedCounter(
    "splitrank_gateway_shed_datagrams", "Request datagrams dropped under overload.", "kind"
)
CONNECTION_EVENTS = BufferedCounter(
    "splitrank_gateway_connection_events",
    "Connections accepted, shed before TLS, or closed as expired, timed_out or evicted.",
    "event",
)
HANDSHAKES = BufferedCounter(
    "splitrank_gateway_handshakes",
    "TLS handshakes: completed, failed with an alert, or abandoned by the client after the certificate.",
    "result",
    ("completed", "failed", "abandoned"),
)
CERTIFICATE_EXPIRY_TIME = Gauge(
    "splitrank_certificate_expiry_time_seconds",
    "Unix time of the first expiry in a certificate file; for gateway.crt, in the chain that is in use.",
    ["file"],
    multiprocess_mode="livemin",
)
CERTIFICATE_RENEWAL_DEADLINE = Gauge(
    "splitrank_certificate_renewal_deadline_seconds",
    "Unix time from which a certificate has a quarter of its lifetime left, and at most 14 days.",
    ["file"],
    multiprocess_mode="livemin",
)
UTILIZATION = Gauge(
    "splitrank_gateway_utilization",
    "The share of the node's serving capacity that is in use, from 0 to 1.",
    multiprocess_mode="livesum",
)
REQUEST_SECONDS = BufferedHistogram(
    "splitrank_gateway_request_seconds",
    "From arrival in the kernel to the end of processing, for a sample of reads. Excludes upload commits.",
    buckets=(0.0005, 0.001, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1, 2.5, 5),
)
OPEN_CONNECTIONS = Gauge("splitrank_gateway_connections", "Open connections.", multiprocess_mode="livesum")
SHED_LEVEL = Gauge(
    "splitrank_gateway_shed_level",
    "What is shed: 0 nothing, 1 uploads, 2 also personalization, 3 also slate refreshes.",
    multiprocess_mode="livemax",
)
SERVED_VERSION = Gauge(
    "splitrank_gateway_model_version", "The version served; 0 if not ready.", multiprocess_mode="livemin"
)
