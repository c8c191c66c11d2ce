# Cancellations after row 100, or in a second column, were ignored

- **Found by** an independent model-run test of the connectors.
- **Symptom.** The report counted 500 for a cancelled or refunded order, and `import-orders` counted its purchase.
- **Cause.** Unused columns were judged by their first 100 rows, and only until one status column was found.
- **Fix.** `StoredTable` holds the file, so that every value is inspected. All status columns of an order are read. Any other column that
  may void an order that counts is refused by name, until `--column` assigns or ignores it.
- **Cost.** A reader needs memory of about the file's size, and some files that were accepted now need `--column ignore=NAME`.
- **Test.** `test_void_order_in_any_row_is_excluded_or_names_its_column` in `tests/tables/test_order_columns.py`.
