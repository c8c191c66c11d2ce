# Two new refusals hit files that 0.5.0 imported rightly

**Found by** a review of the fixes, which read the same files with both releases.

| File | Cause | Fix |
|---|---|---|
| `id,parent_id,name,price`, with a priced parent and variants such as "250 ml" and "500 ml", or only "Red" | Titles with a common word counted as another product, whose group had the row's number | `parent_id` and `parent_sku` refer to rows, so they are not checked. Under `item_group_id`, 6 equals 6.00 |
| A Shopify export without SKUs and `Option3 Value`, whose variants differ only there | Two options counted as unique | They do only if the file shows that no further option exists |

**Cost.** Repeated rows of such an export count twice, as in 0.5.0. Still refused, with the cause: the first file with the column `item_group_id` and a parent's price that no variant has, and the second if its variants share a SKU.

**Tests.** `test_option_values_with_a_common_word_are_variants` and `test_variants_of_an_export_may_differ_only_in_an_option_that_it_lacks`.
