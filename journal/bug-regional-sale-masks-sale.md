# A regional sale hid the item's sale outside its own dates

An independent model-run test of the clients and connectors gave DE a dated `sale_price` of 60 for an item on sale at 80. Before and after the dates, DE showed 100.

**Cause.** An offer holds one sale, and the regional one always won.

**Fix.** The choice depends on the time, and maintenance repeats it at each date, as [for variants](bug-variant-choice-late.md).

**Cost.** A catalog of 0.3.0 gets the fix at the latest with its first
import after the upgrade, because a change would otherwise be refused in a mixed cluster.

**Test.** `test_sale_of_the_item_applies_outside_the_dates_of_a_regional_sale`.

**Review.** A model-run review of the first fix found that it sent the item's sale whenever the regional one was not running, so an offline device missed a regional
start even if the item's sale had ended. The offer now holds whichever applies first, and ends before a dearer regional sale.
`test_offer_holds_the_next_of_two_sales_and_never_a_price_too_low` tries every order of the dates.

**Regression.** While the item's sale ran, an offline device no longer started a regional one, as it did in 0.3.0. [Price schedules](bug-variant-choice-late.md#offline-devices)
fix that (`test_regional_sale_starts_and_ends_offline_during_the_sale_of_its_item`). An SDK of 0.3.0 holds one sale, so it can be right only before or after that start.
It gets the price that is right at its sync.
