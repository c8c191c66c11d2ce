"""One part of a fleet: the simulated devices of one process."""
