# A parent column of floats split and merged products

**Found by** an independent model-run test of the clients and connectors.

**Symptom.** A data frame wrote `parent_id` as `10.0`, which gave one tile for `10` and another for its variants. `0.0` merged all products without a parent into one.

**Cause.** Only SKUs lost a zero fraction.

**Fix.** A parent does too, unless the row's own identifier is a float. A recall of the old name `10.0` also hides `10`, unless both existed when it began.
A model-run review found that exception missing.

**Cost.** The next import renames such products, so requests and campaigns must use the new name.

**Test.** `test_parent_column_of_floats_names_integer_identifiers`.
