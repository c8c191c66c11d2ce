"""Operator actions, the admin API and the dashboard."""
