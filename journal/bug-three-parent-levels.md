# Three levels of `parent_id` listed a product without a price

**Found by** an independent test of the catalog's files.

**Symptom.** With a model, its colors and their sizes, the model was listed without a price, even if every size was sold out.

**Cause.** A color's row counted as a variant of the model, without a price or a stock. Its sizes formed another product.

**Fix.** A product without any price, all of whose variants are parents of priced rows, is left out as hidden. Each color stays a product, as in 0.5.0. Merging all levels was rejected on paper: an update of one size names only its color.

**Cost.** A large table with such rows is read whole, because its parts cannot see each other. A model whose own or colors' rows have a price is still listed beside its colors.

**Test.** `test_top_of_three_levels_is_no_product`.
