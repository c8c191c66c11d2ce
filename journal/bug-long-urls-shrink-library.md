# Long image URLs gave a library of under 1,024 items

An independent model-run test of the clients used signed image URLs of 1,900 characters. A device held 569 of 1,450 items, although the manual promises 1,024 in the first sync.

**Cause.** A plan is limited by its bytes, and its minimum was 512 slots. Release 0.3.0 did the same.

**Fix.** The minimum is 1,024 slots. It matters only above about 1,100 compressed bytes an item.

**Cost.** Such a shop's first sync is up to twice as large: about 2 MB with those URLs, and 3 MB with the largest items.

**Test.** `test_first_sync_has_1024_items_with_long_signed_urls`.
