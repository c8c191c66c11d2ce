# Imports in parts

An import held the file, the stored catalog and their differences as objects, on one core. Release 0.4.0 needed 1,786 s and 17.3 GiB for 10M items, and 187 s and 3 GiB for 100,000 items in 50 regions.
A profile had no dominant step: reading, patching and indexing each took a quarter to a half.

| Option | Assessment |
|---|---|
| Read and compare whole columns with Arrow | Fastest, but every rule of the readers and of patches would exist twice, or only for simple files. Rejected on paper |
| Fork the importing process | It needs no copies, but the process has gRPC's threads, and reference counts would copy the objects anyway |
| Give each worker consecutive rows | A product's rows can be anywhere in a file |
| **Sort the rows by their product's key, and run the existing code on each range of keys** | Chosen. A file's products were already independent of each other, which a test requires |

## Steps

1. The command splits the text into cells. Workers sort each block of rows by key.
2. A worker reads a range of about 4 MiB as a file of its own, decodes the stored items of that range, and compares them.
3. The command adds up the parts' summaries, makes the checks of a whole file, and numbers the new items in their natural order.
4. A worker encodes each part's index rows and source entries. The command merges and uploads them.
5. The commit decodes only the items that changed meanwhile, and reads their rows again if they have a history.

A list of items in memory, a small file, an XML feed and a shop's export are one part, in a thread, so there is one implementation. Results lie in one unnamed file that every process maps, so a killed import leaves nothing.

Three things cross parts:

| Dependence | Solution |
|---|---|
| Other prices decide what `1.299` means, and whether a price without a currency is ambiguous | Each part returns what its prices show. A part is read again only if the sum tells more about its own |
| The last rows, which show a truncation | Each part returns its last 32 with their lines |
| A SKU that is another item's identifier | The workers get the keys of all new items |

The source snapshot is now in the order of keys, so a range has its own batches. In a snapshot of an earlier release, each batch is decompressed by up to 64 parts.

## Results

These are single runs of `python -m benchmarks.catalog_imports` with SQLite and three workers, on three cores of a busy host. The memory is that of all processes, without mapped files.
The CPU times include the benchmark's memory sampler, which then took about a seventh of a core.

| Catalog | Import | Time | CPU time | Memory | Load average |
|---|---|--:|--:|--:|--:|
| 1M items | First | 55 s | 137 s | 1.05 GiB | 32 |
| | Unchanged | 32 s | 86 s | 0.75 GiB | |
| 3M items | First | 127 s | 292 s | 2.05 GiB | 14 |
| | Unchanged | 89 s | 233 s | 0.95 GiB | |
| 1M items in 50 regions, with distinct prices | First | 1,103 s, on about one core in all | 1,458 s | 2.97 GiB | 90 to 175 |

By extrapolation, 10M items need about 240 s and 5.5 GiB, of which 130 s are serial: splitting cells, merging, planning and saving. The regional catalog needs about 200 s at that busy host's CPU time.
Later, 10M items without regions took 272 s, 1,144 CPU seconds and 4.77 GiB, in one run on eight cores at a load average of over 115. The unchanged file took 150 s and 2.3 GiB.
The runs of 1M items without regions preceded the change that encodes a segment one column at a time, and the first four preceded the early end of the workers.

**Not done.** The merged index is built in memory, at about 500 bytes an item. Imports of orders, views and related items still decode every item. A file has at most 20M rows, so 50 regions of 1M items must be columns.

**Tests.** `tests/catalog/test_split_imports.py` imports each file whole and in parts, and compares results, warnings, refusals and tiles.
