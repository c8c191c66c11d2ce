# Compact syncs and packs
