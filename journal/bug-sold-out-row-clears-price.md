# A sold-out row's unreadable price cleared the stored one

**Found by** an independent model-run test of the clients and connectors.

**Symptom.** After an update with `1,299 USD` or `#VALUE!` in a sold-out row, the restocked tile had no price. Nothing was reported.

**Cause.** Such rows often have text instead of a price, so an error counted as an empty cell.

**Fix.** An ambiguous number refuses the file, as in other rows. For other text, an update keeps the stored prices, an import stores none, and both name the line.

**Test.** `test_unreadable_price_of_a_sold_out_row_does_not_clear_the_stored_one`.
