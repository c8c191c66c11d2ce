# The new reader rules misread files that 0.3.0 read

An independent model-run test of [the new import rules](bug-import-keeps-ended-sale.md), before their release, lost a parent row's
price and sale, saw rows that omit two of five cells refused, and could not change `--url-template` on a store of 0.3.0.

**Cause.** A parent's price counted only if no variant had one. Any two short rows that add up counted as one. URLs of 0.3.0 lack
the mark of a fallback.

**Fix.** A variant that omits or repeats its parent's price takes the parent's, and a parent with a price and stock is a variant
too. Rows with numbers in the same columns are separate. An import always applies its template.

**Test.** `tests/catalog/readers/test_file_changes.py`.
