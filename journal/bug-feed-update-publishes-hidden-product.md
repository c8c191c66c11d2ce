# A price update of a plain file or a feed shows unpublished products

**Found by** an independent test of the clients.

**Symptom.** An import leaves out a product with `published` no, or with `g:pause`. An update in the same format with only its identifier, title and
price added it to the feed. In process, an expired product returned likewise. The manual says, for every format, that a new product needs the last
import's status columns.

**Cause.** `create_layout` in `catalog/readers/summaries.py` records status columns only for Shopify, Wix and WooCommerce. [An earlier
fix](bug-draft-published.md) chose that, but the manual's rule has no such limit.

**Fix.** Every format records its status columns, and `expiration_date` if the import left out an expired product. The rule is applied to each product's own elements or keys, and also
to a subset of the columns that is detected as another format but has the import's identifier column. Files with parent rows had skipped it altogether.

**Cost.** After an import with such a column, an update's new product needs it too, even if empty. The update names the skipped products.

**Unpublished by an update.** If only an update had the status column, the product that it removed was new to a later row with a title. The head now has the keys of up to 256 such products until the next import, and their rows need that column.
Beyond 256, every new product does. Requiring it of every new product at once was rejected on paper: a shop that unpublishes in one file and adds in another could add nothing. Nodes of 0.5.0 drop the keys when they write the head.

**Test.** `tests/catalog/readers/test_partial_rows.py`.
