"""The device-facing HTTP server."""
