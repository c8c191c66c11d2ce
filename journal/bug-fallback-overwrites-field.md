# A fallback overwrote a field whose column was absent

An independent model-run test of the connectors replaced real URLs with `--url-template`, a category with Google's number, and an
image with an empty `Variant Image`.

**Cause.** A fallback counted as the field's own column.

**Fix.** In an update it fills only an empty field, or one that `implied_fields` marks as an earlier fallback.

**Test.** `tests/catalog/readers/test_file_changes.py`.

**No fix is possible for categories of 0.3.0.** Release 0.3.0 stored the same bytes for a category from `product_type` and one from a fallback, so no rule can replace the
second and keep the first. Its reader gives the same item for `product_type=Coats,google_product_category=Hats` and for `google_product_category=Coats`, which was checked
byte for byte. An update with only `google_product_category=Hats` must leave the first at `Coats`, and change the second.
An update keeps both until an import has marked the fallbacks. It now names each product whose category it
keeps, and the option that replaces it. Replacing every unmarked category was rejected: it would bring this bug back for each
category from `product_type` or a request. So this is an upgrade step, and no longer a known issue. The test that was expected to fail
demanded the impossible, and `test_fallback_category_of_release_0_3_is_replaced_by_an_option_or_after_an_import` checks both remedies instead.
