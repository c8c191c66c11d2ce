# A dearer variant was served for seconds after a sale's boundary

**Found by** an earlier model-run test of [stored variants](bug-variants-not-stored.md), which saw it for 3 to 4 s.

**Cause.** Maintenance looked for passed dates at an arbitrary phase of each second, and gateways adopted its commit like a price change, after up to 6 s.
Expirations had the same delay.

**Fix.** Maintenance looks just after each whole second, and marks the revision as a withdrawal, which gateways adopt within 0.4 s.

**Cost.** At most one more adoption a second, while dates pass.

**Test.** The `date` case of `test_withdrawal_does_not_wait_for_the_interval`.

## Offline devices

A device held one variant's prices with one sale, and showed them until its next sync.

**Fix.** An item has a price schedule: the prices that maintenance will write at its next dates, from the same functions. Both SDKs store and follow it. Earlier
SDKs ignore the new fields, and get the same prices as before.

| Rejected on paper | Why |
|---|---|
| One variant's regular price with another's sale | It shows a discount that no variant has |
| The schedule after the display fields, where every SDK already stores it | Details lag behind offers, so a cancelled sale would still start |
| A longer offer text in rows | SDKs of 0.3.0 refuse the response |

**Cost.** About 25 to 50 bytes for each entry before compression, only for items whose variant or sale will change. A write of such an item takes a pass over its variants for each of up to 32 dates.
With [moved offers](bug-moved-item-loses-tile.md), the gzipped browser bundle grew from 72,770 to about 73,700 bytes, and its test's limit was raised from 73 to 75 KB.

A model-run review measured 3,000 products with 8 staggered sales and 3 regions each. When all passed a date, another item's expiration waited 21 s instead of 3 s, and their
stock update took 16 to 39 s instead of 5 to 6 s. Old schedules are no longer computed, which gave 11 s and 16 s in one run. In return, any change of such an item's variants sends its prices again.

Maintenance now also refreshes about 1,000 variants in each commit, together with the expirations that are due by then. That gave 3 s again in two runs
(`test_expiration_does_not_wait_for_all_products_that_change_their_variant`). The stock update, which then started during the refresh, took 29 and 32 s.
Refreshing 10,000 products of five variants takes 3.5 s instead of 1.6 s.

**Mistake.** At first, a compact offer without a sale took the short form, which has no schedule. Two of 120 seeds of the property test showed it.

An independent model-run review showed that a product which waited for its new variant missed its own expiration until its turn. Each commit now takes such products
first (`test_product_that_waits_for_its_new_variant_expires_in_the_next_commit`).

**Upgraded apps.** An SDK up to 0.3.0 installs prices without their schedules, and a gateway sends only changes, so the upgraded app lacked them. A response now has
`first_schedule_revision`. A device that first gets it while it already holds that revision moves its cursor before it, as a plain request does, and its second sync repeats the changes since.
If the library's plan is no older than the schedules, that is one refill. The field takes 3 to 10 bytes a sync, only in regions with schedules.

| Rejected on paper | Why |
|---|---|
| Discard each library at an SDK's upgrade | Every device would download 1.5 MB and lose its visible tiles, also in shops without schedules |
| A flag in the request | A gateway of 0.3.0 refuses unknown fields |

**The end of a schedule.** A schedule has 255 characters, and covers 32 dates. At first the device kept the last variant after that, which could be a dearer one. No larger limit removes
the case. A slate's inline item must fit an exchange of about 10 KB, and a product may have 4,096 variants with a sale each, whose random dates alone take 16 KB.

A schedule that omits a change now ends with an entry without a price, at the time of that change. It takes 16 characters, and installed apps of 0.4.0 follow it too. Removing the
tile was rejected: the product is still for sale, and installed apps could not do it. The test of schedules that are cut anywhere accepted any variant's price. It now requires the right price or none.

An app up to 0.3.0 ignores schedules, and its code cannot change. Sending it no price for each such item would remove prices that are right for as long as it syncs.

**Test.** `tests/candidates/test_price_schedules.py`, `tile-list.test.ts`, `packs.test.ts` and the `compact_syncs` conformance vectors.
