"""Supervision of a node's etcd members."""
