# An update through an upgraded node wrote a field that older nodes refuse

An independent model-run test of [the new import rules](bug-import-keeps-ended-sale.md), before their release, sent
`item_id,sku,price` while two nodes ran 0.3.0.

**Cause.** The encoder omits a default by identity, so `variant_period=(0, 0)` was written although the format stayed at 5.

**Fix.** The default is None.

**Test.** `test_item_that_needs_no_new_format_is_encoded_without_new_fields`.
