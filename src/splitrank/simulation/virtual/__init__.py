"""Runs a cluster and its fleet in one process, in virtual time."""
