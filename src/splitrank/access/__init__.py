"""Who may use a cluster: admin credentials, revoked devices, and the log of changes."""
