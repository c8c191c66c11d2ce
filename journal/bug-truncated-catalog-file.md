# A truncated file was imported

A review of the [independent check](independent-check.md) found that a file cut within its last cell stored the cut price, and
removed the missing items.

**Cause.** Only a last row with too few fields was refused.

**Fix.** A file without a final line break is also refused if its last cell is the start of the form of the 20 cells above it, or
of the stored price. So is a file that grows while it is read. A plain file that is cut exactly after a row equals a valid one
byte for byte: 30 rows that are cut after row 25 must be refused, and the export of a shop that deleted its last five products must be
accepted. The stored catalog is the same too, so no reader can tell them apart, and 0.4.0 accepted both.

**Second fix.** Both are now refused, and `--allow-shrink` confirms the deletion. A refusal costs a repeated command, whereas a cut removes products
and their relations. The head stores keys of the last 32 rows of each imported table (`readers/file_tail.py`). A file is refused if its last row is one of
them and the later ones are missing, or if all 32 are missing and it ends in a stored product. The keys are of rows, because a cut can also take
only variants, or the regional rows of a file that is sorted by region.

| Option | Result |
|---|---|
| Refuse if the previous last row is missing | Rejected on paper. It also refuses a file in another order, and one whose new products replace the last ones |
| Require all removed items to be the tail | Rejected on paper. One ordinary deletion on the same day would hide the cut |
| Store the order of all rows | Rejected on paper. It takes a blob of 8 bytes a row, and decides otherwise only for a reordered file that lacks the last 32 |
| The last 32 rows | Chosen: 256 bytes |

No confirmation is needed if the missing rows are drafts or were already removed, or for a `.gz` or XML file.

**Third fix.** A cut directly after new products was accepted. It is now refused too, if more stored products are missing there than new ones follow the last known row. Two tests that required such files to be accepted now require the refusal,
because the files are equal byte for byte.

**What no reader can refuse.** A cut file equals the export of a shop that deleted the missing products, and the stored catalog is the same in both cases. So each rule that refuses a cut also refuses that export. Three stay accepted, because their exports are routine:
as many new last products as missing ones, the small cut of the next paragraph, and a file after an import of release 0.4.0 or earlier, which stored no row order. Gzip, Parquet and XML files show their own end.

**False refusals.** An independent model-run test imported 200 daily files of 150 products in five styles. A feed that omits sold-out products, 3% of which sell out each day, was refused on 5 days, and
would have stayed refused until its last product returned. The other styles never were. A cut rarely takes only the last product, whereas such a feed often lacks it. So if the file also lacks rows of at least two other
products, a fraction p of the catalog, then k missing last products count as deleted if p^k is at least 0.0001. That is 2 products at 3%. A cut of all 32 recorded rows is always refused. The same feed was then
never refused. Accepting a second export that ends at the same row was rejected on paper, because an exporter's row limit repeats its cut.

**Test.** `tests/catalog/readers/test_file_changes.py` and `test_import_review.py`.
