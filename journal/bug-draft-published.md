# A part of a shop's export published its drafts

**Found by** an independent model-run test of the connectors, as a lead. The first cause turned up while reproducing the second.

**Symptom.** A Shopify file with `Status` but without `Published` put its drafts and archived products on sale, in an import and an update, as in 0.3.0.
And after a correct import, an update with only `Handle`, `Title` and `Variant Price` added every draft.

**Cause.** `status` was read only beside `published`. That rule is meant for flat files, where a lone `status` column supplies `published`.
Drafts are not stored, so an update took their rows for new products.

**Fix.** Shopify's `Status` is always read. An import of a Shopify, Wix or WooCommerce export records its status columns in the head.
An update in that format that lacks one of them adds no product, and names the skipped ones and the column.

| Rejected on paper | Why |
|---|---|
| Store the drafts' identifiers | Every commit rewrites the head, and the list has no bound. A blob for them needs a new catalog format |
| The same rule for plain files and feeds | A backend's delta file may list new products without a status, and must equal the same request to the admin API. A shop's export lists all drafts |

**Cost.** Such an update needs those columns to add a product. The rule starts with the first import after the upgrade, which also removes the published drafts.
An unpublished variation of a stored product was [fixed later](bug-unpublished-variation-on-sale.md).

**Review.** The first fix recorded the columns only if the import had drafts. A model-run review archived a product by a later update, and a price export restored it
(`test_part_of_an_export_does_not_restore_a_product_that_an_update_archived`).

**Test.** `test_shopify_status_applies_without_a_published_column` and `test_part_of_an_export_without_its_status_publishes_no_draft`.
