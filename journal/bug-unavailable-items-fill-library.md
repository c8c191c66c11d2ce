# Unavailable items filled the library

**Found by** an independent model-run test of the catalog.

**Symptom.** After the 30,000 best sellers of 40,000 items sold out, a device showed 0 to 2 tiles. Recalled and expired items had the same effect.

**Cause.** The plan kept every unavailable item at its full rank, so no available item ranked high enough to be admitted.

**Fix.** The plan orders the available items first. If they all fit, each gets a slot. Otherwise unavailable items keep at most an eighth of the slots, behind the best
sellers and the categories' rounds. The same limit applies to the first 1,024 slots, which are all that some devices hold; those are corrected by exchanging slots.
A refill for that case was tried first, and cost every device two downloads of the library for one short stock-out. Ordering the whole library without the
unavailable items raised the reference fleet's download from 7.3 to 8.2 KiB a minute, because each stock-out promoted another item of its category and brand.

**Cost.** A stock-out beyond the limit sends rows to every device, and planning orders the items twice. Two tests of `tests/candidates/test_libraries.py` had required
that a stock-out of any size reassigns no slot. They now use stock-outs within the limits.

**Test.** `tests/catalog/test_plans.py`.
