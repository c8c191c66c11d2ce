# `#N/A` in `item_group_id` merged all ungrouped products

**Found by** an independent test of the clients.

**Symptom.** A drill and a screw with a failed lookup in that column became one tile, with the drill's title and the screw's price.

**Cause.** Only an empty cell, 0 and `null` stood for no group.

**Fix.** So do the missing values of the order readers, -1, and a spreadsheet's errors. The same test saw `99¢` read as 99, which is now refused.

**Test.** `test_placeholder_names_no_group` and `test_price_in_cents_is_refused`.
