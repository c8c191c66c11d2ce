# A new product's changes by SKU stayed pending in one request

An independent test of the catalog sent a product, its badge and two changes by SKU in one request. The tile showed the sold-out size, also after a replay.

**Cause.** A request resolved all SKUs first, and then applied its operations grouped by item. The product came before the changes that it should have adopted.

**Fix.** [One resolver](catalog-resolver.md) applies the operations one at a time. A change that 0.5.0 left pending is adopted at the next versioned change of its SKU, or at a replay.

**Cost.** None of its own; see [the resolver](catalog-resolver.md#cost).

**Test.** `test_request_equals_its_operations_one_by_one` in `tests/catalog/test_change_paths.py`.
