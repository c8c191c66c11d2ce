# A tile outside the library missed the start of its sale

**Found by** an independent test of the device SDKs.

**Symptom.** A related item had its regular price of 50.00 during its sale at 25.00, and `refresh_tile` confirmed it.

**Cause.** The admin API omitted a future sale and the price schedule, and the start of a sale is no revision. `refresh_tile` checked only the end of a sale.

**Fix.** A related item has a `price_schedule` with its later prices, which the device applies as it does a row's. A tile that the device cannot update is removed
at its next change of price. The other fields keep the current prices, because apps of 0.5.0 ignore the schedule and would show a future sale at once.

**Cost.** 20 bytes of JSON for each related item, and about 45 for each future change.

**Test.** `test_related_items_of_the_admin_api_follow_their_sales` and `test_tile_outside_the_library_lasts_until_its_sale_starts_or_ends` in `tests/device/test_product_identity.py`.
