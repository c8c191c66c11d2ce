# An order file's refunded quantity was ignored

**Found by** an independent test, as a lead.

**Symptom.** A fully refunded item of a partially refunded Wix order stayed a purchase. Without such a status the file was refused.

**Cause.** `Quantity refunded` was taken to describe the order's known refund.

**Fix.** It is subtracted from the row's quantity. A return in its own row may repeat it.

**Test.** `test_item_whose_whole_quantity_was_refunded_is_no_purchase`.
