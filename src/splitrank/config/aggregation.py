"""The `[aggregation]` table. Policy durations are divided by the node's `time_scale`."""

from typing import Annotated, Literal

import msgspec

from splitrank.config.section import PositiveFloat, PositiveInt, Section


class AggregationConfig(Section, frozen=True):
    shard_count: Annotated[int, msgspec.Meta(ge=1, le=256)] = 4  # Fixed when the cluster is created.
    buffer_size: PositiveInt = 1000
    min_publish_interval_seconds: PositiveFloat = 300.0
    max_publish_interval_seconds: PositiveFloat = 1800.0
    staleness_limit_seconds: PositiveFloat = 86400.0
    max_pending_uploads_per_device: PositiveInt = 4  # Acknowledged and not yet folded; so also per version.
    # Within `staleness_limit_seconds`: a day's 2 uploads, and 2 queued offline the day before.
    max_daily_uploads_per_device: PositiveInt = 4
    # In a shorter round, fewer honest devices report, so attackers that report at once have a larger share.
    comparison_round_seconds: PositiveFloat = 86400.0
    # Wall time between appends to one shard under load.
    commit_interval_seconds: Annotated[float, msgspec.Meta(ge=0.001, le=1)] = 0.15
    # A gateway holds fewer than 16 uploads of a shard this long, because an append costs as much as 100.
    small_batch_delay_seconds: Annotated[float, msgspec.Meta(ge=0, le=1)] = 0.6
    # A shard's uploads move from the store's records into a file once they have this size.
    segment_file_bytes: Annotated[int, msgspec.Meta(ge=1, le=64 << 20)] = 8 << 20
    # "gaussian" is the usual baseline. It needs about ten times as many uploads for the same model quality,
    # so select it only for a comparison or where a policy requires it.
    mechanism: Literal["codebook", "gaussian"] = "codebook"
    epsilon: Annotated[float, msgspec.Meta(ge=0.1, le=16)] = 4.0  # Devices send none above their own limit.
    growth_upload_count: PositiveInt = 5_000_000  # Without effect. A file of release 0.2.0 may have it.

    def __post_init__(self) -> None:
        if self.min_publish_interval_seconds > self.max_publish_interval_seconds:
            raise ValueError(
                f"min_publish_interval_seconds ({self.min_publish_interval_seconds:g}) must not exceed "
                f"max_publish_interval_seconds ({self.max_publish_interval_seconds:g})"
            )
