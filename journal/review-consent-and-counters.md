# Did the changes to consent, counters and trials weaken a test?

An independent model-run review read every change that 2f27cdc9, cf6d978c, e451ad97, 5857e265 and f7ec3969 made to an existing test or checker.
Two checkers had become weaker, and are strict again. One limit was raised, and stays so.

## Weaker

| Change | What was lost | Now |
|---|---|---|
| The independent check accepted a counter with or without its flag, and with any subset of its arms | Up to 5 bits could have followed behaviour, and an SDK that never named a version or an arm passed | It records what each device held during a session, and accepts one flag and one list of arms, from the responses that it saw. The source must be one of the last rules. In a recorded history it found 9 of 9 flipped flags and 8 of 8 dropped arms. `tests/test_counter_checks.py` covers the rule |
| The audit accepted a trial's decision under several thresholds | It missed the original bug, and wrong rejections | [It uses the recorded limit](bug-audit-guesses-voter-limit.md) |
| The bundle's limit rose from 84,500 to 85,800 bytes | 1,300 bytes, of which the change took 1,100 | Unchanged |

**The alarm "sent unexplained bytes to /v2/uploads".** The original history was not kept. In two new ones, the old checker refused 6 of 23 counters. Each of those sessions spanned a change
of the weights or of the reset version, so the flag was rightly 0, where the old checker required 2 outside a frozen arm. The new one explains all 23.
The run with seed 3 passed every check. The one with seed 1, at a load average of 240, failed because a fault's own steps timed out and no erasure was undisturbed.

## As strict

| Change | Reason |
|---|---|
| `test_tiles_from_before_a_change_are_not_counted` and its TypeScript twin were replaced | They asserted the wrong answer "absent". Each of their five cases has a successor that compares the whole payload, or for consent and logout the kinds of upload. Python also requires a zero delta there, and `consent-boundaries.test.ts` compares the randomizer's input |
| `test_cart_addition_counts_for_the_surface_of_the_latest_tap`, the conformance evaluators, the fleet's trainer | Only signatures changed. The two earlier `counters` vectors are identical, and a third was added |
| The `models` vectors | Regenerated, with differences only in the last digits of floats |
| `test_damaged_slate_is_refused_and_the_held_one_stays` ignores the cursor's prefix, and the vectors set it to 0 | It is now random. The rest of the status is still compared, and a new test requires that prefixes differ |
| `test_tabs_that_switch_to_one_identity_at_once_both_sync` | It follows the moved field |
| `test_format_1_opens_whole` | Only its setup moved into a function |

## What held on a real node

- In Chromium, after a grant in one of two tabs, a third had six events for ranking and only the two later ones for uploads. Both sessions with the grant trained, and the next page load queued a counter with its flag.
- A withdrawal in a tab that closed before its commit emptied the queue of three others, and left no marker.
- Storage that 0.5.0 had written kept its events and hidden item, beside a live tab of that release. That tab's logout erased the new tab's history and cursor.
- A daily cap of 3 held over five tabs, two of which closed, and restarted for the next shopper. A tab that opened between a logout and the next token had no cursor.
- Python apps that could write no file and were then killed completed a withdrawal, also one begun by 0.5.0, and a logout, with the same or the next token. An unsaved grant admitted no earlier event.

One regression showed on the real system: [an erasure deleted photos that had been fetched again](bug-erasure-deletes-refetched-photos.md).

## Leads

- A voter share below 0.5 lets orders decide beside a trial, a rule that was meant for old apps. A `--fraction` above 0.5 or a large fixed arm now enables it, although attackers can raise the value of orders.
- `gate_checks.py` still requires only the lead of 0.5.0, so it would miss a publisher that ignores the settings.
- Arms reach a device only with the rules for counters, so the session in which counters are first enabled names no arm.
- Not run: a browser's full storage, the native hosts, and comparisons of request times. By reading, no new condition of a request depends on behaviour.
