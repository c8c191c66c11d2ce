"""The node supervisor and the local launcher."""
