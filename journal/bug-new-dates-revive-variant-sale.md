# Extending a sale revived another variant's ended one

An independent model-run test of the connectors sent only a later `sale_end` for a product on sale at 40. The tile showed 20, which another variant had cost in November.

**Cause.** Dates without a `sale_price` were copied to every variant, whatever its sale.

**Fix.** They apply to the running sales and the displayed one, or else to the next or the last one. The item records the request's digest, because a repetition could otherwise
find another sale displayed. An import with the sale columns repairs a revived sale.

**Review.** A model-run review showed that the first fix postponed only one of two sales with the same start and different ends, so the other began before its confirmed date.
Sales that overlap the selected one now count too, unless it is running: a second review showed that its unchanged start would begin the others early.

With one ended and one future sale, a lone `sale_end` changes the future one, as the manual says. The review expected it to restart the ended one, but that is the symptom above.

**Test.** `test_new_dates_of_a_product_leave_the_other_sales_of_its_variants`.
