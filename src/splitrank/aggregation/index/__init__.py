"""The index of a shard's log, for deduplication and the per-device quotas. See journal/store-at-scale.md."""
