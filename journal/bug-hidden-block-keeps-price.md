# A block that had been hidden showed an outdated price

**Found by** seed 27 of `tests/candidates/test_convergence.py`, which ran only six seeds. The other 119 of the first 120 passed.

**Symptom.** After a sale that did not fit one response, one item kept its earlier price, or stayed available, until its row arrived.

**Cause.** An overlay of offers has no price or availability for a slot that it empties, and only its first chunk listed the emptied slots. The offers of hidden blocks start
at a later chunk. That was thought safe, because the offers of the shown blocks have already emptied every slot that was assigned after the device's revision.
But a cursor is rounded down, so that devices share overlays, and the rounding grows with the number of changes since. A later overlay can therefore start before an assignment
that the first one did not reach. It then treats a filled slot as emptied, and omits both the offer and the emptying. The same can happen in any later overlay of a chain.

**Fix.** Each chunk but the first also has a field with the emptied slots of its own blocks, which `select_chunks` appends whenever it skips the first chunk.
No selection of chunks can now omit an offer without emptying its slot.

| Rejected on paper | Why |
|---|---|
| Repeat the first chunk's whole list | It also empties slots of the shown blocks, whose rows wait until no block is hidden, so the slate shrinks |
| Send the offers of emptied slots too | Every device pays for them, although they are ignored in all but this case |
| Do not round the revision of hidden blocks | Each device then needs its own overlay during a sale, when encoding time is scarcest |

**Cost.** About 10 bytes for each chunk of a hidden block that has an emptied slot. Other responses are unchanged.

**Test.** `test_hidden_block_gets_the_offer_of_a_slot_that_was_assigned_just_before_the_cursor`. Three earlier drafts passed without the fix: the first response must not round
past the assignment, the offer must change before the first sale, and the slot's row must not fit the last one.

With the compiled answers and every later fix, `SPLITRANK_SEED_COUNT=1000 pytest tests/candidates/test_convergence.py` passed all 1,000 seeds in one run.
