# One row's currency cleared or replaced another's

An independent model-run test of the connectors, and one of the catalog, ended a sale with an empty cell beside `8.00 EUR`. The
item lost its currency. `70.00 EUR` as a sale price relabelled a price in USD.

**Cause.** `currency` was written for all items if any had one, and a bare price took the currency of other rows.

**Fix.** Only a price's own row or `--currency` sets a currency. A sale price or a symbol must fit the stored one, and a currency
cannot change without a price.

**Cost.** A bare price beside `5 USD` in an import no longer becomes USD, and an import of bare prices clears a stored currency.
Both need `--currency`.

**Test.** `tests/catalog/readers/test_file_changes.py`.
