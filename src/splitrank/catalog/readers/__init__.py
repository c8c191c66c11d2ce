"""Readers for the catalog files that shops export."""
