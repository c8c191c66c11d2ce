"""Server-side faults on one host, applied only to processes, disks and namespaces created here."""
