# A quotation mark merged the rows of a tab-separated file

**Found by** an independent test of the clients.

**Symptom.** One description starts with `"`, and a later one ends with an inch mark. The rows between vanished, and the first product got the last one's price.

**Cause.** The text between the marks is a valid quoted value.

**Fix.** The file is refused if every line of such a row has as many fields as the header. Refusing any quoted value with tabs and line breaks was rejected on paper, because indented HTML has both. A file whose rows omit their last empty cells can still merge.

**Test.** `test_quotation_mark_does_not_merge_tab_separated_rows`.
