# An item that was sent back gave all variants the lowest price

**Found by** an independent model-run test of the clients and connectors.

**Symptom.** A backend read an item, changed its title and sent it back. Once the variant at 80 sold out, the one at 120 showed 80.

**Cause.** The item has its cheapest variant's prices, and a request's prices apply to every variant.

**Fix.** A request that states the item's whole description, SKUs and prices changes only the prices that differ. Ignoring every equal price was rejected on paper,
because a request with only `price` must still set all variants to it. The next import repairs stored variants.

**Review.** A model-run review found that a retry differed if the edit itself changed the item's price, which then looked like a new one. Such an item now stores the
request's digest until its next change, and ignores a repetition. A copy that another change has outdated still sets its prices for all variants.
The review also found that new sale dates replaced the stated price with the selling price, and that a restated regional `available` showed hidden variants. Both are fixed.

**Test.** `test_item_that_is_sent_back_changes_only_by_its_edit`.
