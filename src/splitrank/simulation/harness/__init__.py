"""A whole run: servers, fleet processes, the timeline and the report."""
