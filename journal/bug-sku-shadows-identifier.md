# A SKU took the place of an equal `item_id`

**Found by** a review of the fix of [old rows](bug-old-row-shadows-product.md), on a real node with both SDKs.

**Symptom.** A hat has the SKU 11, and a sofa with the `item_id` 11 is added later. While the sofa was sold out, its similar tiles were hats, and its order removed the hat instead.
Release 0.5.0 was right. In Python, also in 0.5.0, the same happened to an available sofa that was hidden before the library arrived.

**Cause.** The hat's display keeps the SKU until a compaction rewrites it. A device cannot tell a sold-out item from a removed one, and the fix let every available SKU precede
an unavailable `item_id`. Python never compared a stored name with the identifiers.

**Fix.** The server lists no SKU that is then an `item_id`, and item numbers grow. So a SKU precedes an unavailable item only if its product is the newer one.
The rule is in the one function that confirms a SKU, so hiding, unhiding and ranking follow it too.

**Cost.** One lookup of an identifier for each confirmed SKU, which was not timed.

**Remaining.** As in 0.5.0, the row of a removed item shadows an older product's equal SKU until its slot is reassigned. Python cannot make the comparison for a list with only codes.

**Tests.** The scenario "identifier of a sold-out item" and `test_identifier_that_was_hidden_before_its_item_arrived_precedes_a_sku`, in `tests/device/test_product_identity.py`.

## An `item_id` with a spreadsheet's marks

A random run of the same review hid a sold-out item with the `item_id` `'30046`. TypeScript stored that name under the code of the SKU `30046`, as it does for an unknown name.
So `rankItems` left the item's SKUs on top, and the item returned after a tab of 0.5.0 had saved the list without its checks. A held item's `item_id` now always has its own key.
The scenario "marks of a sold-out item" tests it. By reading, such a tab still loses a marked name whose item the device does not hold.
