# An update with the columns `sku,stock,price` changed nothing

**Found by** an independent test of the clients.

**Symptom.** The command skipped every row as a new item without a title, and exited with 0, although the SKUs were stored and the same rows work as a request.

**Cause.** Only a Merchant row was matched with the stored variants.

**Fix.** So is the row of a table that has SKUs as its identifiers and no title, category or image. An `id` column is not, because a draft's number may equal another product's SKU.

**Cost.** A scan of the catalog and a second reading of the file, if a row names no stored item.

**Test.** `test_column_of_skus_updates_their_variants`.
