# Encoding item groups from the mapped segments

**Problem.** A slate has a group of related items for each of up to three orders. Orders follow a long tail, so a cache of
groups missed often, and a miss cost more than the rest of an answer. The cache also needed arrays of dependencies, to
discard the groups of changed items.

| Option | Result |
|---|---|
| A larger cache | No size holds the tail of 1M items for each region and library size, and a release empties it |
| Pre-encoded rows, as in the first compiled data plane | They need a new stored column or a long build in each worker, and copies for regional prices. Each changed item falls back to the interpreter |
| **Kernels read the segments' columns** | No memory for each item, no invalidation and no change of format |

A table's record has the addresses of its columns, and a directory of at most 16,384 buckets of keys. A bucket without gaps needs
no search. Whether a device derives an item's buckets depends on its category and brand being ASCII, so a kernel walks the first four
prefix codes of the display fields.

Microseconds for one group of 8 related items, of which 2 are inline. The catalog repeats the rows of 20,000 items to 1M, the keys are
uniformly random, and the machine was busy. The kernel ran three times, and the interpreter once.

| Segments | Interpreter, on a miss | Kernel |
|---|--:|--:|
| 1 | 50 | 2.9 to 3.2, after a first run that also loaded the code |
| 6, the later ones with 50 to 50,000 rows | 116 | 4.1 to 4.9 |

By count, a group reads about 30 scattered cache lines, so 3 µs is near one memory latency of 100 ns for each. Only a layout by
row would save much more. The records of a region take 0.25 ms to build for known tables, 6 ms with the five new segments, and
17 ms for a new catalog.

`tests/candidates/test_item_groups.py` compares the bytes with those of the SDK's encoders.

**Prefetching, tried later.** At 150,000 devices a core, these groups were 10% of a worker's samples. `llvm.prefetch` for each order's related row and each inline item's columns gave
16 to 37 µs a whole answer, against 18 to 38 without it, in three alternating runs on a busy machine. That is no measurable gain, so it was not kept. [A pipeline over the batch](worker-cost.md) later gained a little.
