# Readers dropped values without naming them

**Symptom.** An order file's `region` column was dropped silently. So was every other unrecognized column of the five table readers, and `import-orders`
and `import-views` did not say how many rows they skipped. The lead that a device file's `variant` column is ignored reproduced: its devices were
assigned by their hashes instead of their tokens' arms, which puts revenue in the wrong arm.

**Fix.** Each table reader names all unread columns that have a value, and the imports count the skipped rows. The list is not shortened, because
`region` may be the 40th column. `variant` and its usual synonyms are read as `arm`. Any other column that holds the name of an arm is refused
until an option assigns or ignores it, because a warning would leave the report wrong.

A catalog dropped a regional row's title and URL in the same way, and its image, category, brand, rank, vector and attributes. So it did a variant's.
Each row is now compared with its folded product, and a warning gives each field's count and first example. An update with regional rows
only is compared with the stored item. `catalog import` and `catalog check` also name the ignored columns, as `catalog update` did.
Refusing such files was rejected: a feed's variants always have their own titles, and the prices are right.

**Test.** `tests/tables/test_unread_values.py` and `tests/catalog/readers/test_dropped_values.py`.
