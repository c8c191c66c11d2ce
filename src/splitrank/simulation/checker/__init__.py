"""Checks the promises against a recorded history. Shares no accounting code with the servers."""
