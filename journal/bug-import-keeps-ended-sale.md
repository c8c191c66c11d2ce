# An import kept an ended sale for good

An independent model-run test of the connectors imported consecutive versions of two shops' Merchant feeds. Once no item had
`g:sale_price`, the import printed "Nothing changed".

**Cause.** One list of fields was guessed from all of a file's values, and applied to every item.

**Fix.** `readers/file_patches.py` builds each product's patch from the columns and its own rows, by the [rules in the
manual](../docs/backend/catalog-files.md#imports-and-updates). A feed's standard attributes count as its columns. An item stores
which other elements its last import had, so that the next one clears those and keeps a rank or an offer from the admin API. The
nine catalogs on which the readers were measured give the same items and exclusions as with 0.3.0.

**Cost.** Building and applying a patch takes 12 to 18 µs for a plain item, also in a first import. New item fields need catalog
format 6, so a file that sets them is refused until every node is upgraded.

**Test.** `tests/catalog/readers/test_file_changes.py` and `tests/catalog/readers/test_file_rules.py`.
