# A Wix percentage gave a price of 1699.15 JPY

**Found by** an independent test, as a lead.

**Symptom.** A discount of 15% on 1999 JPY.

**Cause.** The result was always rounded to two decimals.

**Fix.** It is rounded to the currency's minor unit. An update that names no currency rounds to a whole unit if the stored currency has no minor one.

**Test.** `test_wix_percentage_is_rounded_to_the_unit_of_the_currency`.
