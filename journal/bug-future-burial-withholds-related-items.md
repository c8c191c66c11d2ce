# A burial withholds related items before it starts

**Found by** an independent test of the clients.

**Symptom.** A product page has four related items outside the library, which a campaign buries from 2099. None of them led the feed, in Python and
TypeScript. All four do if the campaign names other items.

**Cause.** `can_show_absent_item` in `sdk/python/splitrank/device/product_page.py` and `isWithheld` in `sdk/typescript/src/device/product-page.ts`
withheld the items of every held campaign, whatever its period.

**Fix.** Only a running campaign withholds an item. The ranked items of earlier pages are checked again whenever a campaign starts or ends.

**Cost.** A ranking with such items lists the running campaigns.

**Test.** `tests/device/test_future_campaigns.py`, and the scenario "campaign periods" of `tests/device/test_product_identity.py`.
