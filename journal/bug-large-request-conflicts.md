# A large request lost a concurrent change, and misreported its own

An independent test of the catalog confirmed a stock-out by SKU while a large request added its product, and the stock-out never applied. That test and a check of recorded requests also saw changes take effect that the response listed as skipped.

**Cause.** The commit chose the operations to resolve again by `item_id`, so it resolved a SKU without its product. The response came from the preparation.

**Fix.** The resolver records the names that each operation reads or writes. The commit resolves again all operations that are connected to a changed name, and the response has their new outcomes.

**Cost.** None of its own; see [the resolver](catalog-resolver.md#cost).

**Test.** `test_every_path_equals_single_commits` in `tests/catalog/test_change_paths.py`.
