"""Immutable files, which a store group lists and its nodes hold. See journal/store-at-scale.md."""
