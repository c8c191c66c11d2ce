"""Simulated fleets, fault injection, the history checker and log replay."""
