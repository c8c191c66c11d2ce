# An item that was sent back ended its other variants' sales

**Found by** the [model-based test](catalog-model-test.md), once it drew sale dates.

**Symptom.** The cheapest variant has a passed `sale_end` and no sale. A backend reads the product, edits its title and posts it. Another variant's running sale ended, as did one that a concurrent import had started.

**Cause.** Unchanged dates counted as restated only beside an unchanged `sale_price`.

**Fix.** They count as new only beside a new one.

**Test.** `test_item_that_is_sent_back_with_dates_but_no_sale_keeps_the_other_sales`.
