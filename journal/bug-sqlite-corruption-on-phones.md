# A corrupt SQLite page refilled the budget or stopped syncs

An independent model-run test of the React Native package found it. A replaced file looked like a new installation, and
corruption after the first read never led to a replacement.

Fix: Any corruption replaces the file, which gets the records in memory. A marker in a second file outlives the records,
so a lost budget counts as spent, and uploads pause for a day.

Failed attempt: a marker only in the replacement. A kill before it was written, or a truncated file, still refilled the budget.

Test: `test_damaged_records_file_is_replaced_and_does_not_refill_the_budget`. An older test expected an upload after the
records file was overwritten, which was this bug. It now overwrites the files of previews and photos.
