"""Clipping, randomizers and the privacy budget. No I/O."""
