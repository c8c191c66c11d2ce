# Expiration dates did not reach devices after an upgrade

**Found by** a review of [the fix](bug-offline-device-shows-expired-product.md), with a real cluster and apps of 0.5.0.

**Symptom.** Offline, upgraded apps of both SDKs showed 12 of 12 expired products, and new installations none. A catalog that 0.5.0 had stored sent no dates at all, also after the upgrade's import.

**Causes.** An app of 0.5.0 installs prices without their ends, and a gateway sends only changes. Only a changed item got a row in the table of ends.

**Fix.** `first_schedule_revision` also covers the ends, and a device forgets it if an earlier SDK stored its library. It then repeats the changes since that revision, [as for schedules](bug-variant-choice-late.md).
Maintenance looks for dated items without an end when it starts and once an hour, and indexes them.

**Rejected on paper.** A second field for the first end costs bytes in every sync and in the bundle. A flag in the catalog's head would start a rebuild after each write of a 0.5.0 node.

**Cost.** In a shop with dates or schedules, each upgraded app repeats those changes once, at worst as one refill. Regions with dates get the field's 3 to 10 bytes a sync. A stored catalog with dates is read once, and gets one revision.
Python's stored state has one more field.

**Tests.** `test_library_of_an_earlier_sdk_gets_its_dates_after_the_upgrade`, `test_dates_that_an_earlier_release_stored_reach_devices` and `packs.test.ts`.
