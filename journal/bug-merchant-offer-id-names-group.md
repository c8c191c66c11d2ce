# A Merchant update of an offer changes the product whose group has that number

**Found by** an independent test of the clients.

**Symptom.** A feed has the offer `g:id` 7 in group 1, a hat, and a sofa with `g:item_group_id` 7, as shops with separate sequences of numbers do. An
update of `g:id` 7 without its group put the sofa's tile at the hat's 12 instead of 500. A stock-out of that offer hid the sofa, and left the offer on
sale. The manual says that such a row updates the stored variant.

**Cause.** `_find_parent_ids` in `catalog/readers/partial_files.py` lets a stored `item_id` take precedence, although a group's identifier is no
offer's.

**Fix.** A stored offer outranks a group of the same number. The row is refused instead if the import also had a SKU column, or predates this fix, because the stored name
may then be no offer's `id`. The same row in a plain `id,price` file is refused.

**Cost.** A scan of the catalog if a row names a stored product that has SKUs.

An `id` that is a group but no stored offer is refused too, unless the import had rows of the products themselves.

**In a file with groups,** an offer without one was taken for the own row of the group with its number, so the sofa's tile was titled "Hat". Some feeds do have such rows, so the file is now refused only if the row looks like another
product: its identifier is a number, it has a price that no variant has, and no word of its title occurs in theirs, which have a word in common. `--column item_group_id=NAME` confirms it. A colliding offer with a related title still describes the group,
because it equals a group's own row. Importing the offer as a product of its own is impossible: the group has its `item_id`.

**Test.** `tests/catalog/readers/test_identifier_kinds.py`.
