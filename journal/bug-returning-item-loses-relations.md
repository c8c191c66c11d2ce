# An item that was removed and added again lost its imported relations

**Found by** an independent model-run test of the clients and connectors, which unpublished and republished an item.

**Symptom.** Other items no longer listed it, until the next `import-related`, `import-views` or `import-orders`. It also lost its own relations, and the
popularity that orders and views had given it.

**Cause.** Relations hold item numbers, and an added item gets a new one.

**Fix.** A removal records the item key of its number in the index. An item that is added again takes its previous popularity at once. Before related items are derived, after each
catalog import and once an hour, its imported rows and the references to it move to the new number. A compaction keeps a removed item's rows while a relation holds its number.

| Rejected on paper | Why |
|---|---|
| Give the item its previous number | Every writer, compaction and device relies on a removed number never returning |
| Move the relations in the commit that adds the item | A plan or derivation is discarded if relations change under it, so a stream of returning items would starve both |

**Cost.** About 20 bytes of index for each removal. An item that a change adds again waits up to an hour for its relations, like any new item. The step takes the rebuild lease,
but only if it has rows to move. A removal or compaction by an earlier release records nothing, so those relations must be imported again.

**Test.** `tests/catalog/test_returning_items.py`, and the removal in `test_item_that_returns_is_related_again`.
