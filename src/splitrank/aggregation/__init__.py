"""Shard aggregators, the publisher and the audit."""
