# An item's number stood for its identity

Independent model-run tests of the recorded history and of restores found it. An item that was removed and added again appeared
twice in a session. After a restore had reused numbers, a Python device hid products that the shopper never hid.

Fix: Both SDKs track a session's tiles by identifier. Python uses a stored number only after it has compared the key of the item
that now has it, so wrong numbers that are already stored do no harm.

Tests: `test_item_that_is_added_again_with_a_new_number_does_not_repeat`,
`test_item_that_gets_the_number_of_an_excluded_one_is_shown` and `feed.test.ts`.

## The previous session's tiles

A model-run review found by reading that they were still a bitmap of item numbers. With new numbers for eight tiles, the next session repeated all eight
among its first 40, and it avoided a new item that had got an old number.

Fix: The bitmap is a Bloom filter with three bits for each tile, and a flag marks that format. One bit is still the number's, which 0.3.0 reads, and by which
both SDKs read a record without the flag. TypeScript tests two bits from the identifier's hash. Python has no column of such hashes, so it tests the number
and the `identifier_code` of all rows, and the code and the key of each selected row. After 16 repeats that only the key found, it avoids rows by their code alone, which bounds the extra rankings.

| Rejected on paper | Why |
|---|---|
| One bit for `identifier_code` | `2024-shirt` and `2024-coat` have one code, so such a shop would avoid everything, and therefore nothing |
| A column of hashes in Python | It takes 2 to 4 bytes of the library's limit for each item, and every stored block would have to be decoded and written again |

Cost: By calculation, 400 previous tiles defer about 0.03% of the other items beyond the first 40 tiles (twice that in Python). Before, only numbers above 65,535 collided.
The browser bundle omits pako's parser of zlib and gzip headers, which the SDK never ran, to stay within its size.

Tests: `test_previous_session_is_avoided_by_identifier`, `test_previous_session_is_avoided_after_every_number_has_changed`, and "the previous session is avoided by identifier" in `feed.test.ts`.
