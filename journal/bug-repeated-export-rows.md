# Repeated rows of a shop's export became variants that no change reached

**Found by** an independent test of the clients.

**Symptom.** Two overlapping exports of Shopify, WooCommerce or Wix were joined. A stock-out or a new price then changed only the first copy of a variant, and of two different copies the cheaper won.
In Shopify's inventory export, the first location decided.

**Cause.** Only rows of plain files had an identifier by which repetitions are found.

**Fix.** A variation's ID, or option values together with a SKU or a second option column, are such an identifier. Equal rows count once, and different ones refuse the file, as in a plain one. Without those columns, equal
identifiers may be different variants, and stay so. The next import removes the stored copies. Five third-party catalogs give the same items as before.

**Test.** `test_repeated_row_of_an_export_is_one_variant`.
