# A column `price_usd` was shown in EUR

An independent model-run test of the clients imported `price_usd` and `price_eur` beside `currency`.

**Cause.** The first price column was read, and the `currency` cell overrode its name.

**Fix.** A file in which the two disagree is refused.

**Test.** `tests/catalog/readers/test_file_changes.py`.
