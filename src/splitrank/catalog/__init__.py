"""Catalog readers, items, revisions and feature spaces."""
