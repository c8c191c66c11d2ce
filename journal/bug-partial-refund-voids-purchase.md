# A refund of one unit voided a purchase of three

**Found by** a review of [the fix for refunded quantities](bug-refunded-quantity-ignored.md).

**Symptom.** With Magento's `qty_ordered` 3 and `qty_refunded` 1, the item was silently no purchase. Release 0.5.0 refused the file.

**Cause.** The refunded quantity was subtracted from the default of 1 if no column of quantities was recognized.

**Fix.** It is read only beside such a column, which `--column quantity=NAME` can name.

**Test.** `test_refunded_quantity_without_the_ordered_one_voids_no_purchase`.
