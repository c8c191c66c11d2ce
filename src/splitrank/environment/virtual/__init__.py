"""Processes, clocks and a network in virtual time, which one seed determines."""
