"""The transactional key-value store, on etcd or SQLite."""
