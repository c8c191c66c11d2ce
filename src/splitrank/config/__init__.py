"""The node configuration file."""
