# JSON Lines, Parquet and standard input

Data teams export from a warehouse, and had to convert to CSV and a temporary file first.

| Option | Assessment |
|---|---|
| A reader of typed records beside the CSV readers | Column names, statuses, dates and refunds would be read twice |
| **Records become the text cells of a `Table`** | Chosen. Every reader of catalogs, orders and logs takes them unchanged |

Text loses three things, which the table therefore keeps:

| Lost | Without it | Kept as |
|---|---|---|
| That `1.299` was a number | The file is refused as ambiguous | A type for each column. Only numeric price columns decide, because a numeric rating says nothing about a price in text |
| That a value was a list | `["Coats","Sale"]` becomes a category, and nested variants are ignored | Likewise. The file is refused |
| That a key was absent | An update with only a price clears the title that another record has | A cell that equals `""` but is its own object. The update then uses the fields of each row, as for an XML feed |

pyarrow reads Parquet. It is imported only for such a file, which a test checks. JSON Lines uses msgspec instead of pyarrow's reader, which infers one type for each column and cannot tell an absent key from `null`.
A number keeps its digits, so `89.00` stays `89.00`. A float is rounded to 15 digits, and one above 2^53 is written with an exponent, which the identifiers' check refuses.

A pipe is copied to an unnamed temporary file when it is first opened, because an update reads its file twice and Parquet starts at the end. That is after an import has registered, so changes during the producer's export take precedence.

**Tests.** `tests/tables/test_record_files.py`.
