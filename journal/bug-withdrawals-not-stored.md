# A cached product page lost related items after a restart

A model-run review of the SDKs found it. The withdrawals were only in memory. After a restart, a device could not tell which items had
changed since a cached page's revision, so it skipped all that were outside its library.

Fix: Both SDKs store the list with each install.

Cost: Up to 11 KB more in each install's commit. The size depends only on the catalog.

Tests: `test_cached_related_item_is_shown_after_the_removal_of_another_item`, and "after a restart, a cached product page loses only
its withdrawn items" in `product-page.test.ts`.
