# A sale period was misread

An independent model-run test of the clients imported `2027-01-01 - 2027-01-05`, and the sale never ended. `2027-02-01+01:00`
ended a day early, and `27-01-30` was taken as 2030.

**Cause.** Only a slash split a period. The date parsers read a second date or an offset as a time of day, and guessed a short
year's position.

**Fix.** Two ISO dates may have another separator, and a date may have an offset. Two dates in one date's cell, or a short year
that may be first or last, are refused.

**Test.** `tests/catalog/readers/test_file_changes.py`.
