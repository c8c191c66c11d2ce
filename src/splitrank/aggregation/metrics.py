"""Prometheus metrics of the aggregators and the publisher."""

from prometheus_client import Counter, Gauge, Histogram

from splitrank.protocol.versions import Manifest

VERDICTS = Counter("splitrank_upload_verdicts", "Uploads judged by an aggregator.", ["verdict"])
APPEND_SECONDS = Histogram("splitrank_log_append_seconds", "Duration of a log append.")
APPEND_CONFLICTS = Counter("splitrank_log_append_conflicts", "Appends that lost to another aggregator.")
FAILOVERS = Counter("splitrank_aggregator_failovers", "Batches that a gateway sent again after a failure.")
INDEX_ENTRIES = Gauge(
    "splitrank_index_entries",
    "Uploads in a shard's deduplication index.",
    ["shard"],
    multiprocess_mode="livemax",
)
PENDING_UPLOADS = Gauge(
    "splitrank_pending_uploads",
    "Acknowledged uploads not yet folded.",
    ["shard"],
    multiprocess_mode="livemax",
)
FOLD_SECONDS = Histogram("splitrank_fold_seconds", "Duration of reading and folding a buffer.")
PUBLICATIONS = Counter("splitrank_publications", "Versions published by this node.", ["kind"])
FOLDED_UPLOADS = Counter("splitrank_folded_uploads", "Uploads resolved by this node's versions.", ["outcome"])


def count_publication(manifest: Manifest) -> None:
    PUBLICATIONS.labels(manifest.kind).inc()
    for tally in manifest.tallies:
        outcome = "stale" if tally.base_version < manifest.min_base_version else "counted"
        FOLDED_UPLOADS.labels(outcome).inc(tally.upload_count)
