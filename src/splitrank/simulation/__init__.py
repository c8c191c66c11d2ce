"""Simulated fleets, fault injection and the history checker."""
