# A repeated upsert stored other values

An independent model-run test of the clients repeated 1,500 random upserts, and 14 stored other sale dates. A recalled item from
`GET /v1/catalog/items` was also refused as an upsert.

**Cause.** A new currency cleared the sale together with the dates that the request stated. `is_recalled` was an unknown field.

**Fix.** Stated dates are kept, and `is_recalled` is ignored. The new property test also found three faults in how a request
reaches stored variants: an invalid offer was not refused, a currency alone replaced their prices, and a regional price equal to
the default was dropped.

**Test.** `tests/catalog/readers/test_file_changes.py`.
