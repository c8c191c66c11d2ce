# A product page's related items did not lead the feed on the next page

An independent model-run test in Chromium found it. The manual promises that up to four items of `set_related_items` come first for five minutes. On a web site,
the feed is usually on another page, which showed none of them. Another tab and a restart of an app had the same effect.

Cause: The list was only in memory. The history's record must have a fixed size, and the items' texts have none.

Fix: Both SDKs store as many of the list's first items as fit in that record, with the time, the library and how many were used. A logout therefore erases them with the history, even in a tab of 0.3.0.
TypeScript adds 4 KB before the mask's seed, where older releases ignore it. Of two tabs' lists, the later one is stored. Python's record is preallocated, and might not grow on a full disk,
so it truncates a compressed stream to the padding.

Regression, from a model-run review: of two open product pages, the first adopted the second's list and showed none of its own. A tab now keeps its own list while that can give tiles.

A restored item's image does not count as loaded. The product page loaded all images, but a later request for one would tell the image host which became a tile.

| Rejected on paper | Why |
|---|---|
| A copy in `localStorage`, or a record of its own | A logout in an older tab would leave it there |
| Only the identifiers | The items that the library lacks are the purpose of the call |

Cost: TypeScript's history grows from 28 to 32 KB. A list that exceeds the space loses its last items on the next page. In Python, that space falls to about 500 bytes with 256 hidden items
and a full training log. A save by a tab of 0.3.0 drops the stored list.

Tests: `test_related_items_continue_after_each_restart`, `test_a_related_item_is_dropped_after_a_timeout_a_reset_or_hiding`, the last four tests of `product-page.test.ts`, and
"a related item leads the next session" in `feed.test.ts`, which was an expected failure.
