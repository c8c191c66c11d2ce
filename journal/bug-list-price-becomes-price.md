# An update of the list price replaced the selling price

An independent model-run test of the connectors imported `list_price=100, price=70` and updated `list_price=110`. The tile showed 110. `regular_price` did the same.

**Cause.** Both are synonyms of `price`, so their meaning depended on the file's other columns.

**Fix.** The head records the synonyms that the last import with prices did not use as its price. An update that takes its price from one of them is refused, unless `--column` names it.
Refusing these names always was rejected on paper, because some shops have no other price. Changing only the regular price was too: for a product without a discount, the stored
item does not show which column gave its price.

**Cost.** Such an update needs the selling price too. The check starts with the first import after the upgrade.

**Review.** A model-run review passed the first fix with an empty `sale_price` beside `list_price`, and with a `price` that the import's `--column` had replaced. Both are now refused.
Only `regular_price` with `sale_price` states a whole offer.

**Test.** `test_update_without_the_selling_price_of_its_import_is_refused`, and `test_tiles.py` for the commands.
