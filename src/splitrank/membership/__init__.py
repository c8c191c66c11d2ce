"""The nodes of a cluster: heartbeats, roles and the placement of store groups."""
