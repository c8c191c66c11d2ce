# A recall by SKU ended without being lifted

**Found by** independent model-run tests of the catalog and of its file readers.

**Symptom.** After `catalog recall HT-WHITE`, an import without that variant put the product on sale again, while `catalog recalls` listed the SKU.

**Cause.** Each write derived `is_recalled` from the item's current `skus`.

**Fix.** A recall stores every product that has had its SKU since it began (`catalog/recalls.py`). Keeping the SKU in the item was rejected, because a
product that is removed and added again would lose it. A recall of an earlier release gets its products at the first write after the upgrade. One that
had already lapsed cannot be repaired, because nothing records its product.

**Cost.** Catalog format 6. While a node runs an earlier release, recalls are stored without products, and each process scans the items once to find them.

**Test.** `test_recalls_match_a_model_through_random_writes` and the other tests of recalls in `tests/catalog/test_restrictions.py`.
