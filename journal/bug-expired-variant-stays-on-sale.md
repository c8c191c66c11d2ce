# An expired variant stayed on sale beside a regional one

**Found by** an independent test of the catalog.

**Symptom.** M was sold everywhere and expired, and S was sold only in DE. The tile in US kept the price of M.

**Cause.** The product's date must cover its regional sellers, and its default availability ignored dates.

**Fix.** The default row is unavailable once its last variant has expired. Maintenance already derives a product again at each date of a variant. An import repairs a date that has passed before the upgrade.

**Cost.** None.

**Test.** `test_product_is_hidden_where_its_last_variant_has_expired`.
