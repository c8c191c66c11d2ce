# A Wix update changes the wrong variant if the variants have no SKU

**Found by** an independent test of the clients.

**Symptom.** A product has S, M and L at 20, 30 and 40, without SKUs. An update of `visible` that hides S left the tile at 20. With S hidden by the
import, an update of `inventory` that sells out M gave 30 instead of 40. In process, such updates also showed a sold-out product, and sold a hidden
variant.

**Cause.** `catalog/readers/wix.py` ignores the option columns, so `_match_identifiers` in `catalog/products/matching.py` pairs such rows with stored
variants by position. A hidden variant without an identifier is not stored (`catalog/products/variant_rows.py`), and an update lists hidden rows last
(`catalog/readers/file_patches.py`), so the positions differ.

**Fix.** A Wix variant is identified by its option values, as in Shopify. Rows without any identifier are paired by position only if they are as many as the stored variants and
none is hidden. Otherwise the file needs prices, stock and status, or is refused.

**Cost.** Variants that an earlier release stored have no option values, so an update by those is refused until a whole export has been imported or applied.

**Test.** `tests/catalog/readers/test_partial_rows.py`.
