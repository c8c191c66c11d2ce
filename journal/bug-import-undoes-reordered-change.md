# An import undid a removal that arrived out of order

An independent test of the catalog delivered version 11 and then the removal of version 10 during an import. The import showed the item again.

**Cause.** A partly outdated change was stored as older than every import, so that its skipped fields could not override the file.

**Fix.** It keeps its true position. If the newer change preceded the import, the import repeats the late one without the superseded fields.

**Cost.** None of its own; see [the resolver](catalog-resolver.md#cost).

**Test.** `test_late_withdrawal_wins_over_a_running_import` in `tests/catalog/test_import_precedence.py`.
