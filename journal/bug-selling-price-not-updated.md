# A price increase did not reach the tile

An independent model-run test of the connectors imported `price=80, compare_at_price=100` and updated `price=90`. The tile stayed
at 80.

**Cause.** The selling price was stored as `sale_price`, with no record of that.

**Fix.** `has_derived_sale` records it, and a later `price` from a file or a request replaces the selling price. Items stored by
0.3.0 lack the mark until they are imported again.

**Test.** `tests/catalog/readers/test_file_changes.py`.
