# A change that was answered as skipped took effect

A check of recorded requests saw a price on a device that the admin API had listed in `unknown_item_ids`. The change came 4 s after the start of an import, which added the item.

**Cause.** The response described the stored catalog, but the import replays every later change on its own items. The same held for the removal of an absent item, and for a variant.

| Option | Assessment |
|---|---|
| Leave such a change out of the journal | The response becomes true, but the import then shows a price or an item that the shop has since changed or removed |
| Hold the request until the import ends | Minutes for a large catalog, and six hours if the import was killed |
| **List it in `pending_item_ids`** | Chosen. The commit that journals the change also decides the list, so the two cannot disagree |

**Test.** `test_result_says_whether_the_change_of_an_absent_item_will_apply`.
