# `import-related` kept the wrong rows

- **Found by** an independent model-run test of the connectors.
- **Symptom.** Of a product with two variants, it kept 7 rows that scored 0.01 instead of those with 0.90. A weight of `1,200` was read as
  1.2.
- **Cause.** The scores were dropped before the variants were joined, and every comma was a decimal separator.
- **Fix.** The rows are merged by rank and score. The whole column decides what a comma means.
- **Cost.** None.
- **Test.** `test_rows_of_variants_are_merged_by_score` in `tests/catalog/test_relations.py`, and
  `test_score_may_have_a_thousands_separator` in `tests/tables/test_order_columns.py`.
