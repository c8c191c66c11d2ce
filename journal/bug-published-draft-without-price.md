# A draft that its own row published had no price

**Found by** a model-run review, as a lead. It reproduced for WooCommerce, Shopify and plain files.

**Symptom.** An import left out a draft. An update with its product's row alone, or without the price column, then added a tile without a price.

**Cause.** Drafts are not stored, and the price was in the rows of the variants or in the omitted column.

**Fix.** The update skips and names a new product without a price if its rows may be such a part: the file is a shop export or has a status column, and
either lacks the price column or has only the row of a product that may have variants. A shop whose last import had few prices is exempt. A file without a
status still equals the same request to the admin API.

Storing whole drafts would also give the right price, and was put off. They would get item numbers and shape the feature space, and every
request for a removed product would change its meaning. It belongs to a catalog that stores rows instead of products.

**Test.** `tests/catalog/readers/test_new_products.py`.
