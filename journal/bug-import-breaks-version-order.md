# After an import, a late removal deleted a newer product

An independent test of the catalog delivered versions 4, 2 and 3 around an import of version 1. The product that version 3 created was missing.

**Cause.** An import discarded the window of exact changes. The fallback then rewrote the last change as a removal, whichever had removed the item.

**Fix.** The imported state becomes the window's base. Only the change that removes an item is rewritten.

**Cost.** None of its own; see [the resolver](catalog-resolver.md#cost).

**Test.** `test_order_stays_exact_across_an_import_with_a_version` in `tests/catalog/test_import_precedence.py`.
