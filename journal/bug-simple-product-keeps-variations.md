# A WooCommerce product that becomes simple keeps its former variations

**Found by** an independent test of the clients.

**Symptom.** An update with titles and prices has a formerly variable product as `simple`. Its variations stayed, with the new price. The later
removal of the deleted variation's SKU then removed the product. An import of the same row is right. In process, a Wix product that lost its variants
disappeared in two random histories.

**Cause.** `create_update_patch` in `catalog/readers/file_patches.py` treats every WooCommerce row that is no variation as a parent's, and ignores
`may_have_variants`, so the patch changes all stored variants instead of replacing them.

**Fix.** A `simple` row with a price column replaces the stored variants, the unlisted ones too. So does a Wix product's only row, if it has a name, a price and no options.

**Test.** `tests/catalog/readers/test_partial_rows.py`.
