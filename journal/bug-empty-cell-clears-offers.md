# An update cleared offers and attributes for a value that was no null object

**Found by** a review of [the fix for typed values](bug-typed-values-read-as-text.md), on a real node. Release 0.5.0 read each of these files rightly.

| What showed | Cause | Fix |
|---|---|---|
| `"offers": []`, which PHP writes for an empty object, erased all regional offers. So did null in a column of text or records with that name, and likewise for `attributes`. The command said that it had ignored the column | Every empty cell of a column with such a name counted as null | A column of text or records is no object, and an empty list clears only a field |
| `{"rating": 4.8, "attributes": null}` stored no rating | The null discarded every field below it, also those of other keys | A stated value outranks the null, which then clears only the keys that the file has |
| schema.org's `offers.priceCurrency` refused the file as a region of over 11 bytes | Each key of `offers` was validated as a region | Only an unused key of objects or nulls with a valid name is one |
| The price 1.8e-15 was refused, and warnings quoted `12.5` with 24 more zeros | The mark of a typed number counted toward the length, and reached two messages | It is removed first |

A [null object beside a stated value](bug-null-object-beside-value.md) was fixed later.

**Tests.** `tests/tables/test_object_columns.py`, and the last two in `tests/tables/test_typed_values.py`.
