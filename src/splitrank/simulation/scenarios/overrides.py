"""The faults after which the store may ask for `store recover --accept-data-loss`."""

import math
from collections.abc import Sequence

from splitrank.simulation.server_faults.procedures import FaultRecord

_CRASH_KINDS = {"process_kill", "power_loss", "child_kill"}
_OUTAGE_KINDS = {"process_pause", "child_pause", "partition", "partition_one_way", "packet_loss"}
_RESTART_SECONDS = 5.0  # From a repair until the node's member runs.
_REMOVAL_SECONDS = 30.0  # The store removes an absent member after 20 s.


def _is_active(record: FaultRecord, start_time: float, end_time: float) -> bool:
    return record.start_time <= end_time and start_time <= (record.end_time or math.inf)


def _may_stop_store(record: FaultRecord, loss: FaultRecord, records: Sequence[FaultRecord]) -> bool:
    """Return whether `record` may have stopped another member while the lost machine was a voter."""
    if not set(record.node_names).difference(loss.node_names) or not _is_active(
        record, loss.start_time - _RESTART_SECONDS, loss.start_time + _REMOVAL_SECONDS
    ):
        return False
    if record.kind != "rolling_restart":
        return record.kind in _CRASH_KINDS
    # A node that stops gracefully first removes the lost member, unless an outage prevents the commit.
    return record.start_time <= loss.start_time or any(
        each.kind in _OUTAGE_KINDS and _is_active(each, record.start_time, record.end_time or math.inf)
        for each in records
    )


def is_override_justified(override: FaultRecord, records: Sequence[FaultRecord]) -> bool:
    """An empty or old disk never justifies it, and neither does a lost machine alone."""
    active_records = [each for each in records if _is_active(each, override.start_time, override.start_time)]
    return any(each.is_topology_outdated for each in active_records) or any(
        loss.kind == "majority_loss" or any(_may_stop_store(each, loss, records) for each in records)
        for loss in active_records
        if loss.is_permanent or loss.kind in ("machine_replacement", "majority_loss")
    )
