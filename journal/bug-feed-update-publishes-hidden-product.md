# A price update of a plain file or a feed shows unpublished products

**Found by** an independent test of the clients.

**Symptom.** An import leaves out a product with `published` no, or with `g:pause`. An update in the same format with only its identifier, title and
price added it to the feed. In process, an expired product returned likewise. The manual says, for every format, that a new product needs the last
import's status columns.

**Cause.** `create_layout` in `catalog/readers/summaries.py` records status columns only for Shopify, Wix and WooCommerce. [An earlier
fix](bug-draft-published.md) chose that, but the manual's rule has no such limit.

**Open.**

**Test.** `tests/open_bugs/test_feed_update_publishes_hidden_product.py`.
