# A product outlasted its last variant where another region still sold it

**Found by** a review of [expiration dates on devices](bug-offline-device-shows-expired-product.md), which compared an offline device with a later import: 10 of 2,400 comparisons differed.

**Symptom.** The last variant in stock expired, while a regional offer lasted longer. An offline device elsewhere still showed the product, even with the price of a sold-out variant.

**Cause.** A product's date is the last of all its regions. Maintenance ends the other rows by `available`, which no end announced.

**Fix.** Those rows get the earlier end. The regions that outlast it state `available` in the stored product, so that they have rows of their own. A product that 0.5.0 stored gets that at its next write.

**Rejected on paper.** Rows that only the index has. A node of 0.5.0 would not update them in a recall.

**Test.** `test_offline_device_agrees_with_a_later_import_of_regional_variants`.
