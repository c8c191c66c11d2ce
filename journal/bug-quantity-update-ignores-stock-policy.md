# An update of quantities ignores the shop's stock policy

**Found by** an independent test of the clients.

**Symptom.** A Shopify variant at quantity 0 has the policy `continue`. An update with only the unchanged quantities hid its product. A WooCommerce
product is out of stock, and its stock is not managed. An update with `ID,SKU,Name,Stock`, in which its `Stock` is empty, put it back into the feed.
Neither update was refused.

**Cause.** Only the resulting availability is stored. `catalog/readers/shopify.py` takes an absent tracker and policy for tracked and `deny`.
`detect_format` in `catalog/readers/formats.py` reads the WooCommerce columns as a plain file, in which an empty cell clears the availability.

**Fix.** The product [records the columns that override its quantity](catalog-modifier-columns.md): Shopify's tracker and policy, Wix's pre-order and WooCommerce's backorders. A row
that would sell it out without them is refused. After a WooCommerce import, an empty `Stock` keeps the availability.

**Test.** `tests/catalog/readers/test_partial_rows.py`.
