# `#N/A` in `item_group_id` merged all ungrouped products

**Found by** an independent test of the clients.

**Symptom.** A drill and a screw with a failed lookup in that column became one tile, with the drill's title and the screw's price.

**Cause.** Only an empty cell, 0 and `null` stood for no group.

**Fix.** So do the missing values of the order readers, -1, and a spreadsheet's errors. The same test saw `99¢` read as 99, which is now refused.

It also saw `NA` in the image rows of a Shopify export make them variants in stock, which they no longer are.

**Test.** `test_placeholder_names_no_group`, `test_price_in_cents_is_refused` and `test_image_row_that_r_has_saved_is_no_variant`.
