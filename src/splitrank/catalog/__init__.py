"""Catalog import, feature spaces and the candidate index."""
