# An import applied concurrent changes three times

A [model-based test](review-catalog-writer.md) found it. During an import, a product that once had a `source_version` gets `"available": true`, and then loses its only variant in stock. The import restocked the sold-out one.

**Cause.** Such changes are in the journal and in the item's history. The import applied the history, the journal and the history again, and a sequence of repeatable changes need not be repeatable.

**Fix.** The journal is skipped if the history has all of its changes for that item.

**Second fix.** That count failed if a change without a version preceded the item's first version. The import now matches the journal with the history by content, and applies each entry that the history lacks once, at its position.
It costs one replay of such an item.

**Test.** `test_import_does_not_repeat_the_changes_of_an_item_with_versions` and `test_import_does_not_repeat_changes_of_which_some_have_versions` in `tests/catalog/test_import_precedence.py`.
