# A storage fault kept recalled items on screen

An independent model-run test of the SDKs found it. A response took effect only after its commit. After an eviction only
changed records were written, and one unreadable record failed the whole load.

Fix: After a failed commit, items take effect in memory under the stored version. An evicted database is refilled, and
an unreadable record counts as empty.

Test: `test_removal_reaches_the_screen_although_no_commit_succeeds`, `faults.test.ts`, and "photos yield their space" in
`tile-list.test.ts`: `PhotoCache` deletes a quarter of its photos after each error of a full storage.
In Chromium: `test_library_is_stored_again_after_an_eviction` and `test_record_whose_file_is_lost_does_not_prevent_loading`.
