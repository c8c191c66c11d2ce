# A line break in a value created two wrong items

An independent model-run test of the connectors put one into a text feed's description. A sold-out item appeared without a price.

**Cause.** Short rows were padded anywhere in a file.

**Fix.** A file is refused if most of its short rows add up to whole rows. One that omits trailing empty cells is still read.

**Test.** `tests/catalog/readers/test_file_changes.py`.
