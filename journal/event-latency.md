# Event to new order

A device must reorder its feed within 1 ms in Python and 2.5 ms in Hermes, at the 99th percentile.
