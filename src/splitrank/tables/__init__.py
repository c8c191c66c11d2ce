"""Delimited files and their cells, as every command reads them."""
