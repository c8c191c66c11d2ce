# A burial withholds related items before it starts

**Found by** an independent test of the clients.

**Symptom.** A product page has four related items outside the library, which a campaign buries from 2099. None of them led the feed, in Python and
TypeScript. All four do if the campaign names other items.

**Cause.** `can_show_absent_item` in `sdk/python/splitrank/device/product_page.py` and `isWithheld` in `sdk/typescript/src/device/product-page.ts`
withhold the items of every held campaign, whatever its period.

**Open.**

**Test.** `tests/open_bugs/test_future_burial_withholds_related_items.py`.
