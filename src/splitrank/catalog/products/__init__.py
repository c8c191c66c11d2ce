"""The rules by which files and requests change a product's stored rows. Nothing here uses the store."""
