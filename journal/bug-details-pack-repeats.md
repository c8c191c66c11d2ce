# A device downloaded one pack of details for ever

**Found by** seed 69 of `tests/candidates/test_convergence.py`, the only failure among its first 300 seeds once it no longer sent plain syncs. Those had ended the loop by chance.

**Symptom.** In a quiet shop, each response applied the pack of details and listed it again. The library never became current, and some slots stayed empty.

**Cause.** A pack is applied together with the offers since its checkpoint. Their starting revision was rounded down, so that devices share overlays, and passed an assignment.
The overlay then emptied slots that the pack had just filled, and set the details back to before that assignment. That backlog again called for the pack.

**Fix.** A revision at or after the checkpoint is never rounded to before it. Offers can then set the details back only as far as rows follow. All devices share the checkpoint, so it costs at most one more overlay.

| Rejected on paper | Why |
|---|---|
| Send rows instead of the pack that was just applied | If they exceed one response, the next sync lists the pack again, which sets the details back again |
| Never round past any assignment | Each swap of the last minute would then need its own overlay of a sale |

**Test.** `test_offers_after_the_checkpoint_empty_no_slot_that_was_assigned_before_it`. It replaced seed 69, whose history changed with the gateway's draws.
