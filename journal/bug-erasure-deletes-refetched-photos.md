# An erasure deleted photos that had been fetched again

- **Found by** a review of the fix that [erases a slate's photos](bug-erased-slate-photos.md).
- **Symptom.** A shopper logged out and in again, and the app downloaded a list in parallel. In both SDKs, 40 tiles then had `can_show_image` and no file.
  An app that loads such a photo by its URL shows the image host what was ranked.
- **Cause.** The first `record_cached_image` returned every erased URL, also those that the next slate had listed again. A `PhotoCache` also downloaded while its deletions were running.
- **Fix.** An erased URL is not returned while it is listed. A `PhotoCache` starts a list only after the deletions.
- **Cost.** None measured.
- **Test.** `test_erased_image_that_is_listed_again_survives_a_parallel_download`, its twin in `personal-slates.test.ts`, and "slow deletions" there.
