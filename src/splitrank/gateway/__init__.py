"""The process that serves devices: one service behind each transport."""
