# An item that was sent back during an import repriced all variants

An independent test of the catalog read a product, edited its title and posted it while an import raised its prices. Every size got the old lowest price.

**Cause.** The import replayed the whole request, and compared its price with the imported item. Conversely, a new price was dropped if it equalled the imported one.

**Fix.** The journal and the history record which prices the request only restated, and the replay does not decide that again.

**Cost.** A history has such a request twice, with and without those prices.

**Test.** `test_item_that_is_sent_back_during_an_import_sets_no_price` and the next one in `tests/catalog/test_import_precedence.py`.
