"""Node supervisor, local launcher and operator interface."""
