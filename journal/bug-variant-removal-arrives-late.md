# The removal of a variant reached devices about 5 s late

**Found by** an independent check of a recorded history.

**Symptom.** Under a stream of price changes, a product whose only variant in stock was removed stayed for 4.3 to 5.4 s.

**Cause.** Only a product without any listed variant raised `withdrawal_revision`.

**Fix.** `catalog/withdrawals.py` compares each item with its stored entry. Any variant that is no longer listed counts, as does an item, offer or variant that is written with a passed date.

**Cost.** Gateways adopt such a change at once. A stock-out still waits for the interval.

**Test.** `tests/catalog/test_withdrawals.py`.
