# Typed values lost their meaning as text

**Found by** independent tests of the catalog's files.

| What showed | Cause | Fix |
|---|---|---|
| One omitted JSON key crashed every import of a catalog, orders, views or related items | The marker of an absent cell, a subclass of `str`, reached an encoder | Only an update asks for the marker |
| The JSON number `1.299` became 1299 beside the text `12,50`. A `DECIMAL(12, 3)` of 980 yen became 980,000, and a sales rank of `5.000` became 5000 | The price parser guessed the separator of a number, unless all prices were numbers and the currency had cents | An amount's number carries a mark, by which its point is decimal. It is no evidence for other cells either |
| `"offers": {"DE": null}` kept the offer, and a Parquet map cleared the keys that other rows had | Null cleared only the columns that other records created, and maps had no absent cells | A null object is a column of its own, and a map's missing key is absent |
| A sale never ended once no record had `sale_price` | The columns are the keys that occur | See below |
| INT96 times overflowed after 2262, and were shifted by `--time-zone` | pyarrow's defaults | They are read in microseconds, as UTC. An infinite time becomes the year 9999 |
| A binary UUID was stored with U+FFFD, and a page with a wrong checksum was read | Lenient decoding | Both refuse the file, the first with its line and column |
| An unused `time64[ns]` column refused the file, and a tensor column crashed | Every column became Python values | A catalog reads only its used columns. Orders and logs inspect all, but only a used one can refuse the file. An extension type is read as its storage |
| A Shopify bulk export made each image a variant in stock | `__parentId` matched `parent_id` | The export is refused by name |
| `catalog check` accepted a file without an available item | It lacked that check of the import | It calls the same function |

The common cause was that a table converted its values before it knew their use. A reader now declares its fields first (`declare_fields`).

## Options for numbers

| Option | Result |
|---|---|
| A type for each column, as before | JSON columns mix numbers and text |
| A subclass of `str` for each cell | `strip`, dictionaries and MessagePack lose it. The crash above came from such a class |
| Scientific notation | Exact, but the order reader's patterns take `5.0E-01` for a negative amount |
| **24 trailing zeros** | Chosen. Code that knows nothing of the mark reads the same value, and removing it restores the cents |

## Options for a key that no record has

| Option | Result |
|---|---|
| Clear every common field, as for XML | A nightly export without stock would restock everything that the backend has sold out |
| Store each item's keys | About 50 bytes for each item, and no memory of what earlier releases imported |
| **Clear the fields of the last import with titles, and a stated price's sale** | Chosen. A narrow file keeps the other fields, and one import ends the sales that 0.5.0 kept |

**Cost.** A JSON import of regular prices now ends the sales that the backend has set. The head has one more list of names.

**Tests.** `tests/tables/test_typed_values.py`, and `test_update_in_json_lines_equals_the_same_upserts`.
