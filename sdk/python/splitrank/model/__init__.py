"""Features, scoring, local training and the server update rule. No I/O."""
