# An item that is removed and added again loses its imported relations (open)

**Found by** an independent model-run test of the clients and connectors, which unpublished and republished an item.

**Symptom.** Other items no longer list it, until the next `import-related`, `import-views` or `import-orders`. An item that was only unavailable keeps its relations.

**Cause.** Relations hold item numbers, and an added item gets a new one.

**Not attempted.** A fix needs a stored number for each removed identifier, which compactions now drop together with the item's own rows. No price or availability is affected.

**Test.** The removal in `test_item_that_returns_is_related_again` is expected to fail.
