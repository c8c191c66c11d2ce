# A truncated file was imported

A review of the [independent check](independent-check.md) found that a file cut within its last cell stored the cut price, and
removed the missing items.

**Cause.** Only a last row with too few fields was refused.

**Fix.** A file without a final line break is also refused if its last cell is the start of the form of the 20 cells above it, or
of the stored price. So is a file that grows while it is read. A plain file that is cut exactly after a row equals a valid one
byte for byte: 30 rows that are cut after row 25 must be refused, and the export of a shop that deleted its last five products must be
accepted. The stored catalog is the same too, so no reader can tell them apart; only `--allow-shrink` guards against that.

**Test.** `tests/catalog/readers/test_file_changes.py`.
