"""The splitrank command."""
