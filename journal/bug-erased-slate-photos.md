# An erased slate's photos were still fetched and cached

- **Found by** an independent test of privacy, and as a lead by one of the devices.
- **Symptom.** After a logout or a withdrawal, the next session listed all 40 photos of the erased personal slate. Those already fetched stayed in the cache.
- **Cause.** No erasure reached the image planner, a `PhotoCache`'s running list, or its photos of product pages.
- **Fix.** An erasure refunds the reservations, stops the list, and deletes the slates' photos. See [the rules](consent-and-logout-rules.md).
- **Cost.** Photos of earlier shared slates are deleted too, then and once more at the next start.
- **Test.** `test_images_of_an_erased_slate_are_deleted_and_not_listed_again`, and the last three tests of `personal-slates.test.ts`.
