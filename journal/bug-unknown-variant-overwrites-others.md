# An update's unknown variants replaced the stored ones

An independent model-run test of [stored variants](bug-variants-not-stored.md), before their release, added two SKUs to a product
with two, and lost the first pair. A stock row of a draft variant copied another's price, and an update of a hidden product erased
its variants' stock.

**Cause.** Rows that matched no variant were paired with them by position. A new variant inherited the product's price, and hiding
was copied to every variant.

**Fix.** Position counts only in a file that lists whole products by another column. A new variant without a price is skipped and
named. A hidden product's variants keep their stock until a row restocks one.

**Test.** `tests/catalog/readers/test_file_changes.py`.
