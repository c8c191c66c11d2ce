# A new variant kept another variant's sale, price or stock

**Found by** an independent test of the catalog.

**Symptom.** L was added while S was on sale at 9.00, and still showed 9.00 after it got its own price of 40.00. It also took the stock-out, regions and expiration date of the others, and an import without prices gave it the lowest price.

**Cause.** It was a copy of the product's derived fields.

**Fix.** It is built from the rows: see [what it inherits](catalog-one-representation.md#new-variants). A stored foreign sale or regional price looks like one that was stated by SKU, so only an import with that column repairs it.

**Cost.** Two more fields in a stored variant, which take two bytes while empty. If `skus` replaces all variants of different prices and states no price, the product is hidden until one has a price.

**Test.** `test_new_variant_takes_nothing_that_was_stated_for_another` and `test_import_without_prices_gives_no_variant_the_price_of_the_cheapest`.
