"""Compiles typed Python functions with Numba. See docs/contributor/kernels.md."""

from splitrank.compilation.decorators import entry_point, kernel

__all__ = ["entry_point", "kernel"]
