"""Shard logs, their aggregators and their sums."""
