# A reloaded product page got none of its related items first

A model-run review suspected it, and it reproduced in both SDKs at the first try. A page set three related items that the library held, and they led the feed.
After a reload, with the same call, none of them was among the first tiles. An item outside the library still led, which is why the existing tests passed.

Cause: The first 40 tiles of a session avoid those of the previous session, and a reload starts a session. That rule also applied to the page's held items, including
those that the SDK leaves to the model because the library relates them to the viewed item.

Fix: The items of a page's current list are exempt from that rule. Hidden, ordered and viewed items, and this session's tiles, are still left out.

Ending the avoidance whenever the app sets a list was rejected: the tiles after the related ones would repeat too.

Tests: `test_reloaded_product_page_leads_with_the_same_related_items`, and "a reloaded product page leads with the same related items" in `product-page.test.ts`.
