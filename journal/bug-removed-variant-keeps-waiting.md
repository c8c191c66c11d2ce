# `skus` did not return a variant that was removed while it waited for a price

**Found by** the [model-based test](catalog-model-test.md).

**Symptom.** The variant stayed unsold, although the manual says that `skus` adds it again and the other variants' prices were equal by then.

**Cause and fix.** It kept its earlier reason to wait. It now waits only if a new variant would.

**Test.** `test_removed_waiting_variant_returns_like_a_new_one`.
