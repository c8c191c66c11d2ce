# TypeScript did not normalize a view's category and brand

A model-run comparison of the SDKs suspected it, and a test confirmed it. `recordView` only trimmed them, so `Home>Lamps` did not match
the catalog's `Home > Lamps`, and the feed ignored the category of a view outside the library. An identifier kept its control characters.

Fix: TypeScript normalizes all three as Python and the catalog do. Cost: None.

Test: "a view's category and brand are normalized like the catalog's" in `product-page.test.ts`.
