# An update of quantities ignores the shop's stock policy

**Found by** an independent test of the clients.

**Symptom.** A Shopify variant at quantity 0 has the policy `continue`. An update with only the unchanged quantities hid its product. A WooCommerce
product is out of stock, and its stock is not managed. An update with `ID,SKU,Name,Stock`, in which its `Stock` is empty, put it back into the feed.
Neither update was refused.

**Cause.** Only the resulting availability is stored. `catalog/readers/shopify.py` takes an absent tracker and policy for tracked and `deny`.
`detect_format` in `catalog/readers/formats.py` reads the WooCommerce columns as a plain file, in which an empty cell clears the availability.

**Open.**

**Test.** `tests/open_bugs/test_quantity_update_ignores_stock_policy.py`.
