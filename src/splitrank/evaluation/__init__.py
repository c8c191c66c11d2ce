"""Offline evaluation on the event log of a shop, through the code that devices and servers run."""
