# A product's sale took the dates or the price of one variant

**Found by** an independent test of the catalog.

**Symptom.** A `sale_price` without dates did not start, because the cheapest variant had a scheduled sale. A review then found that a regional sale gave every variant the regional price of one.

**Cause.** The change was applied to the derived fields, and the result was copied to all variants.

**Fix.** Each variant takes only the stated fields. A regional sale skips the variants in another currency than the region's tile.

**Cost.** None.

**Test.** `test_undated_sale_of_a_product_does_not_take_the_dates_of_one_variant` and `test_regional_sale_gives_no_variant_the_price_of_another`.
