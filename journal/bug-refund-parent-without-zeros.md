# A refund's `parent_id` 1 did not name the order 0001

**Found by** an independent test, as a lead.

**Symptom.** The refund was ignored, and the purchase counted.

**Cause.** Identifiers were compared as text.

**Fix.** A numeric parent names the only order with that number. The check that it names another column, such as `entity_id`, comes first.

**Test.** `test_parent_without_leading_zeros_names_its_order`.
