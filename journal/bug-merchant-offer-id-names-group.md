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

**Open.** In a file with groups, an offer without one is taken for the own row of the group with its number (`tests/open_bugs/test_ambiguous_feed_rows.py`). Some feeds do
have such rows, and only other products' rows could tell the two apart.

**Test.** `tests/catalog/readers/test_identifier_kinds.py`.
