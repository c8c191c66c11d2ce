# Long writes and the changes that arrive during them

Timings are from a shared 32-core host at a load of about 15, one run each.

## Changes during an import

An import compared the stored items at its commit with those at its start. That missed the removal of an item that only the
import added, a price that was changed and changed back, and every change made while the file was read.

| Option | Assessment |
|---|---|
| Block changes during an import | A removal would wait 28 s at 1M items |
| A revision for each field | Grows every item, and needs tombstones and a write for each repeated request |
| Always log requests | Costs every request for the sake of a daily import |
| **Log requests only while an import is registered in the head** | Chosen, and the only one built |

The import replays the log on its own items. A test compares the result with that of the serial order on random changes.

## A sale of 50,000 items

Stored items are compressed in batches of 64, so 50,000 random items of 1M touch 96% of the batches. The commit read them while
it held the lock. Changes of more than 100 items now have a queue of their own, and share the import's method: prepare the
delta without the lock, and correct only the items that changed meanwhile. Splitting a sale into small commits was rejected,
because a request is atomic.

With `python -m benchmarks.catalog_changes --items 1000000`, the sale took 8.8 s, and 201 single changes passed it with a median
of 29 ms and a maximum of 281 ms.

## Commands that publish a version

A publication compares the latest version and the cluster clock. A command that needed more than one tick between its read and its
commit failed on every attempt. A bound on the attempts would only turn that into an error, and handing the work to a node would
make a rollback depend on that node. Instead, a command that has run for 0.5 s takes a lease for which publishers wait. A killed
command delays them by 10 s.

## Regions

All plans together were limited to 4M slots, so 256 regions halved every library. The limit is gone. Instead, a region gets a plan
only if it has an item that others lack, or lacks more than 16. Retiring a plan makes its devices refill, so plans are retired only
when more than 8 are unneeded.
