# An item's number stood for its identity

Independent model-run tests of the recorded history and of restores found it. An item that was removed and added again appeared
twice in a session. After a restore had reused numbers, a Python device hid products that the shopper never hid.

Fix: Both SDKs track a session's tiles by identifier. Python uses a stored number only after it has compared the key of the item
that now has it, so wrong numbers that are already stored do no harm.

Tests: `test_item_that_is_added_again_with_a_new_number_does_not_repeat`,
`test_item_that_gets_the_number_of_an_excluded_one_is_shown` and `feed.test.ts`.
