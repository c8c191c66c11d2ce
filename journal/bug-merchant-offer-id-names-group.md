# A Merchant update of an offer changes the product whose group has that number

**Found by** an independent test of the clients.

**Symptom.** A feed has the offer `g:id` 7 in group 1, a hat, and a sofa with `g:item_group_id` 7, as shops with separate sequences of numbers do. An
update of `g:id` 7 without its group put the sofa's tile at the hat's 12 instead of 500. A stock-out of that offer hid the sofa, and left the offer on
sale. The manual says that such a row updates the stored variant.

**Cause.** `_find_parent_ids` in `catalog/readers/partial_files.py` lets a stored `item_id` take precedence, although a group's identifier is no
offer's.

**Open.**

**Test.** `tests/open_bugs/test_merchant_offer_update_changes_other_group.py`.
