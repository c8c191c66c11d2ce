"""The `[aggregation]` table. Durations are divided by the node's `time_scale`."""

from splitrank.config.section import PositiveFloat, PositiveInt, Section


class AggregationConfig(Section, frozen=True):
    shard_count: PositiveInt = 4  # Fixed when the cluster is created.
    buffer_size: PositiveInt = 1000
    min_publish_interval_seconds: PositiveFloat = 300.0
    max_publish_interval_seconds: PositiveFloat = 1800.0
