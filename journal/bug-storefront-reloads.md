# "New device" reloaded each tab several times, and could replace the device twice

CI found it: a test of the storefront failed by chance with `net::ERR_ABORTED`. On two busy cores, 2 of 18 runs failed.
`tests/demo/test_storefront_state.py` forces each order below, and each of those tests failed before the fix.

| Symptom | Cause | Fix |
|---|---|---|
| Two tabs called `location.reload()` 5 and 6 times, and a later call could abort an earlier one | Every `storage` event after the replacement reloaded | A page reloads once |
| Two tabs each stored a new identity, and each deleted the databases | Several awaits lay between the check for a faster tab and the write | A Web Lock, named after the old token. The page keeps it until it unloads, because each process has its own copy of `localStorage` |
| A tab whose erasure ended late replaced the new device too | It read the token to replace after that erasure, or wrote "erased" over the finished reset | A page replaces only its own token. The reset names that token, so the write of the next identity ends it |
| Until its reload, a tab could send requests with the previous shopper's token | Only the pending reset blocked them | A replaced token blocks them too |

The cost: a tab waits for another tab's request for an identity, for at most 10 s, before it sends its own.

A loop of offline resets in two tabs had 9 aborted navigations in 57 rounds before the fix, and none in 60 after it.

In CI the test also hung until its timeout, and so did 1 of 41 runs of the old page. CI's event loop had no timer, so the test was in a
call of Playwright that has no timeout: `evaluate`, or the closing of the context. Which one is not known. Neither that loop nor a
plain page that reloads repeatedly ever hung.
