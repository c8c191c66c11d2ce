# One content for each version and revision, also after a recovery

**Problem.** A leader that is cut off keeps an uncommitted version 51, and the majority publishes another. One of those two disks is lost and the other rolled back.
`store recover` then kept the leader's version, although devices held other weights under that number. A catalog revision could have two contents in the same way.
[No rule on the disks](bug-replaced-batch-reads-counted.md) can tell that entry from a published one, so the writers must make the disks differ.

**Rule.** The commit that readers see is sent only after an earlier commit has bound its number to its content. Whatever a surviving log ends with, no other content had that number.

| Number | First commit | Second commit | If the writer fails between them |
|---|---|---|---|
| Version | Checks every condition, and stores all the writes under `versions/prepared` | Applies them | The next writer of any compared key applies them first. The clock's tick does so within 2 s |
| Catalog revision | Checks every condition, and claims the number in `catalog/claimed-revision` | The earlier single commit, which also deletes the claim | The next holder of the commit lease passes the number with an empty revision |
| The first version of an epoch | The recovery's plan, or the wait for the clock | The earlier single commit | The next attempt chooses a higher epoch. It used to keep the planned one |

No reader changes, and no format does. A node of 0.4.0 ignores both keys. If it changes a compared key between the two commits, the prepared version is discarded, so the rule holds once every writer is upgraded.
A recovery or a restore discards it too, because it may itself be the uncommitted entry.

| Option | Why not |
|---|---|
| Store the record and the manifest under their own keys, and then only move `versions/latest`, as first designed | `GET /v1/models/N`, `RecordCache` and the audit read those keys without `versions/latest`, so they would expose the first commit. A publisher of 0.4.0 would find the manifest's key taken, and never publish again |
| A second commit that is simply conditional | A tick of the clock or a switch fails it on the majority, while it succeeds on the isolated leader. So the four writers of compared keys (clock, switches, validation set, feature spaces) first finish a prepared version |
| Skip the number of a failed version, as for revisions | The manual promises consecutive versions, and a draft's cohort and gate depend on its number |
| Finish a failed head, as for versions | Each change would write the head twice, and both the failed writer and the collector delete pending blobs |
| Let each head claim the next revision for its writer | It needs no further commit, but each change of the writing process would skip a revision |
| Commit once, and let readers wait for a confirmation | Every reader changes, those of 0.4.0 cannot, and a recovery would have to undo deletions |

**Cost.** One more small commit for each revision, and one of a manifest's size for each version. The median of 200 consecutive removals from 1,000 items, on three etcd members of a busy machine, was 25, 27 and 33 ms before,
and 29, 32 and 38 ms after, in alternating runs. It was 2 to 4 ms more until `EtcdStore` stopped caching a compared key that the commit had deleted. Gateways poll for removals every 400 ms.

**Tests.** `tests/admin/test_confirmed_exposure.py` isolates each writer at each of its commits, lets the majority go on, and recovers from the isolated log.
`test_recovery_with_one_lost_and_one_old_disk_keeps_no_replaced_version` in `tests/cluster/etcd/test_forks.py` does so with etcd. It replaces a test that wrote a raw key, which no protocol above the store can protect. Both fail without the change.
