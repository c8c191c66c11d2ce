# A regional product stayed hidden after an import gave it a default price

**Found by** an independent model-run test of the connectors, as a lead.

**Symptom.** A product had only a German row. The shop dropped its `region` column and imported a price of 12 USD. The product stayed hidden outside Germany, although the same file shows it
everywhere in a new catalog.

**Cause.** The limit that [regional rows imply](bug-regional-product-shown-everywhere.md) ended only with a default row, and a row counted as one only in a file with a `region` column.

**Fix.** Every row of an import without that column is a default row. If it has a price, it ends the implied limit. A stock file, an update and `regions` that the shop has stated keep it.
The German offer stays, because those columns cannot express it. The next import repairs a stored product.

**Test.** `test_import_with_a_default_price_shows_a_regional_product_everywhere`.
