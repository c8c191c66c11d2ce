"""The implementation of `splitrank demo`."""
