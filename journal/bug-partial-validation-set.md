# The validation set was copied from an unfinished import

- **Found by** an independent model-run test of uploads and versions.
- **Symptom.** The gate served weights that lost 0.065 on the finished import.
- **Cause.** An import committed its sequences, plans and related items in three revisions, and maintenance copied the first.
- **Fix.** One revision holds all three, and the command then saves the set. `import-related`, and a catalog import that changes over a tenth of the items, replace the set too. A set of 0.3.0 is rebuilt once.
- **Cost.** If a plan changes during the import, it is computed again while other changes wait. Sets are replaced more often, so `audit` may reach fewer versions. Neither was measured.
- **Test.** `test_every_revision_of_an_import_gives_the_final_validation_set` in `tests/versions/test_decision_inputs.py`.
