# An unknown name with the code of a long SKU hid a wrong product

**Found by** calculation, when [SKU lists](device-skus.md) were designed, and shown with a forced collision.

**Symptom.** With 100,000 long, unrelated SKUs on a device, one unknown name in 43,000 hid a wrong product.

**Cause.** Above 9 characters a SKU, a list had only CRC-32 codes, which cannot confirm a match.

**Fix.** A list has its text whenever that fits the display fields. Apps of 0.5.0 already read that form. Stored lists change at the next compaction.

**Rejected on paper.** A second hash in the list. The SDKs store different hashes of an unresolved name, and both include its marks (`'10003`), so the list would need eight variants. Two take about the bytes of a barcode's text.

**Cost.** By the table of that decision, an item with five random codes of 10 digits takes 32 instead of 22 bytes, and one with five UUIDs 90. By calculation, the library then has about 13% and 50% fewer items,
within the same download. Numbered and short SKUs are unchanged.

**Open.** A product whose SKUs exceed its 3,000 bytes of text, such as 200 random barcodes or 80 UUIDs, still has only codes. `tests/open_bugs/test_device_lacks_catalog_facts.py` shows it.

**Test.** `test_unknown_name_with_the_code_of_a_long_sku_hides_nothing` in `tests/device/test_product_identity.py`.
