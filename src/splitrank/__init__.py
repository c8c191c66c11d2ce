"""SplitRank: server-side candidate slates, on-device re-ranking and private federated learning."""
