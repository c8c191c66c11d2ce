# An update put an unpublished variation on sale

**Symptom.** Two known issues of 0.4.0, each with a test that was expected to fail. A row with a price and no status put an unpublished
variation on sale. A WooCommerce variation whose price an update emptied still counted as in stock, so a sold-out product had a tile without a price.

**Cause.** A variant that was left out was not stored, so its next row looked like a new variant. It also lost its stock: a sold-out
variation that was published again counted as in stock.

**Fix.** `CatalogItem.unlisted_variants` stores such rows, each with the status fields that unlist it (`catalog/unlisted_variants.py`). Only a row
that states all of those fields, or an import, lists it again. A WooCommerce variation is also unlisted while it has no price and another has one.
The module rewrites a patch before the existing variant code sees it, into a removal or an addition, so that code did not change. [The rows model](catalog-rows.md) has since replaced both.

| Option | Result |
|---|---|
| Skip every unknown variant of a file without a status column | Rejected on paper. A backend's file could no longer add a variant |
| Store only the identifiers | Rejected on paper. It fixes the first symptom, but a row with only a status finds no price, and the stock is still lost |
| A flag on the entries of `variants` | Rejected on paper. Each of about 30 uses of `variants` would have to filter, and one that did not would show the variant |
| Store the rows apart | Chosen |

**Decisions.**

- An import without a status column lists every variant, as it does every product. Otherwise a shop that exports only published rows could never publish one.
- A request's price or sale reaches the unlisted variants too, or they would return with an older price. The seeded test showed that it must not
  reach one without a price: that variation then had a price but stayed unlisted, until any row named it.
- An unpublished row's cells are parsed leniently, and take no part in choosing the decimal separator or the currency. A draft never refuses a file.
  If its price is invalid, it is stored without one, and publishing it names it as skipped.
- The field needs catalog format 7. While a node of 0.4.0 is registered, it is not stored, and updates behave as in that release.

**Limit.** A product whose last variant is unlisted is removed with its rows. Catalogs of earlier releases gain the rows with their next import.

**Test.** `tests/catalog/readers/test_unlisted_variants.py` compares random imports, updates and requests with a model of ten lines.
