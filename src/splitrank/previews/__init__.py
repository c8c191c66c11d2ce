"""Building the preview packs from the catalog's images."""
