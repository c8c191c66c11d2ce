# A second stock column was ignored

An earlier model-run review noted that only one of a file's stock columns was read. With an empty `availability` and a `stock` of 0,
the product was shown. So was one with `published` 1 and `active` 0.

**Cause.** Each field took the column with its most preferred name.

**Fix.** In a delimited file, any column of publication or visibility hides a product. A second stock column fills an empty cell. If two disagree, a
stock status outranks a quantity, with a warning if that shows the product, and any other pair is refused. Refusing all disagreements would reject the
ordinary `in stock` with 0 of a shop that counts no stock. An XML feed still takes its most preferred element that is not empty.

**Cost.** A file with contradictory columns, which 0.3.0 read, needs `--column availability=NAME`.

**Test.** `test_second_column_of_stock_or_status_is_read` and `test_contradictory_stock_columns_are_refused_until_one_is_named`.
