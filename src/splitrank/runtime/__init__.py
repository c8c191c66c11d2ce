"""Facilities shared by server processes: TLS, logging, files and the clock."""
