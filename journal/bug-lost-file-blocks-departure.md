# Lost nodes stayed members after a recovery that lost a file

- **Found by** `splitrank simulate-seeds 143`, with 4179033f.
- **Symptom.** One of three nodes is cut off for 4 s, and 3 s later the other two are lost. After `store recover --accept-data-loss`, the replaced nodes never left, and no new gateway could load the catalog.
- **Cause.** The survivor's member had caught up with the catalog's head, but its holder had not yet fetched a blob of that head, which a majority had sufficed to list. A departure waits until the holders have every file.
  Only `store status` named the remedy, an import. The lost blob of an interrupted import blocked a departure too, for the hour until its collection, and that import did not help.
- **Fix.** A blob of up to 32 MiB, which covers deltas, recalls and encoders, is a file only if every holder takes it, and otherwise chunks in etcd that maintenance files later. So the head's log has it.
  An epoch deletes the pending blobs. `store recover` and `catalog import --accept-data-loss` delete the lost blobs that the head does not use. `store remove-node` prints what it waits for.
- **Cost.** While a node is down, those blobs go through etcd, until half of its quota is used. A slow holder is not waited for longer than before.
- **Limit.** A larger blob, or one beyond that half, still needs only a majority. If the lone survivor lacks it, the catalog needs that import, and the lost nodes leave after it. The same holds for a survivor that was still rebuilding its disk.
- **Test.** `tests/simulation/test_lone_survivor.py`.

| Rejected option | Reason |
|---|---|
| Let a silent node depart despite a lost file | During a replacement, with one failed disk, it can have the only copy, and only be restarting |
| The epoch drops the lost files from the list | `store status` would succeed with a catalog that nobody can load |
| Every blob needs all holders | A snapshot of a million items would go through etcd whenever one node is down or slow. An import can replace a snapshot, but not the recalls or an encoder |

With the fix, seeds 131 to 160 and 201 to 530 passed, on successive builds of the store's other fixes. A seed took 9 to 23 s of CPU time, and those up to 2,000 were not run.
