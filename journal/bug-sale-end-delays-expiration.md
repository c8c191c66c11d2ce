# A large sale's end delayed an expiration

An independent test at the documented limits ended a sale of 60,000 products when another item expired. A device showed that item for 22 to 26 s.

**Cause.** Only the first 50,000 due items were listed, and the others not before all those had been rewritten.

**Fix.** All due items are read, 20,000 between two commits of the expired ones, before any product gets its new cheapest variant. The item is now shown for 3 s.

**Cost.** The reading still grows with the size of the sale.

**Test.** `test_expiration_precedes_a_sale_end_of_more_products_than_one_read` in `tests/catalog/test_change_limits.py`.
