# SKUs and orders missed tiles outside the library

**Found by** an independent test of the device SDKs.

**Symptom.** 40 devices added a tapped related tile to the cart by SKU, and the report gave a cart rate of 0%. `rank_items` left a hidden product's SKU first if the
product was hidden before it arrived, or offline after an upgrade from 0.4.0. TypeScript showed products that were hidden as `'10003` or `10006.0` before they arrived.
`refresh_tile` kept the tile of an item that only the token's orders named.

**Cause.** Each call resolved names in its own way, and only among held rows.

**Fix.** `products.py` and `products.ts` resolve every name, among the rows and the last 128 tiles that were tapped or lay outside the library. An unresolved name is
stored with the code of its SKU. A library of 0.4.0 derives its codes at the first lookup. `refresh_tile` reads the token's orders.

**Cost.** See [the decision](product-identity.md).

**Test.** The scenarios "cart outside the library", "hidden outside the library", "marks" and "orders in the token" of `tests/device/test_product_identity.py`, its last two tests, and `skus.test.ts`.
