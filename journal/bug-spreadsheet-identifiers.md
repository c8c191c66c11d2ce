# Identifiers that a spreadsheet rewrote added duplicate products

**Found by** a model-run review, as a lead. It reproduced.

**Symptom.** After `00123` became `123`, an update added a second product or variant, and the first kept its old price. An import replaced the product,
which lost its relations and escaped its recall. Only scientific notation such as `1.23E+12` was refused, and only in `item_id`.

**Fix.** `catalog/spreadsheet_ids.py` gives an identifier a key by the number or the day that it can mean. That covers leading and trailing zeros, digit
grouping, a leading apostrophe, digits after the 15th, and `3-12` as `12-Mar`. A file is refused if a new identifier shares a key with a stored one that
the file lacks. `--allow-similar-ids` confirms that they differ.

| Rejected on paper | Why |
|---|---|
| Match the row to the stored product | A shop may sell both `007` and `7`, and a wrong match changes another product's price |
| Normalize identifiers when they are stored | The shop's apps and orders name items by their exact text |
| Confirm with `--column item_id=NAME`, as other refusals do | A shop whose column is not recognized always passes that, and would never be checked |
| Look up each padded form instead of scanning | Rounded digits and dates cannot be enumerated |

Consecutive identifiers of 16 or more digits share a key. They count as rounded only if every new one of the file ends in zeros.

**Cost.** An update that adds a product with a numeric identifier scans the stored items once more.

**Test.** `tests/catalog/readers/test_new_products.py`.
