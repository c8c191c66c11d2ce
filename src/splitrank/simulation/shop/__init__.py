"""The simulated shop: its catalog, and the hidden preferences of its shoppers."""
