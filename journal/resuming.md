# Resuming after a declared loss

**Problem.** After a restart with one machine dead, the store [cannot resume by itself](bug-restart-needs-every-node.md). `store recover` took 51 s at full size, reset every library and expired every queued upload, although the survivors were intact.
[The design](store-at-scale.md#resuming-after-a-declared-loss) has the preconditions. This entry has what was built, after a second attack on that design.

## The restart

1. The command checks the preconditions, and gives the survivors a declaration, which is valid only in the outage that it saw. Each saves it, passes it on in its reports, and never asks a declared node again.
2. Each survivor stops its etcd. The most recent log is reseeded whole once two equal rounds of reports show all of them idle.
3. The others rebuild. Once a majority of the earlier nodes votes, the lost ones leave the topology by an ordinary commit, and any node starts the epoch.

| Attack on the design | Correction |
|---|---|
| It saved the declaration as a new revision of the topology, without a quorum. The store may hold another topology under that revision, which no survivor had copied yet | The declaration has its own file, and the removal is committed afterwards |
| A survivor sees a leader, is paused before it starts its etcd, and reports that it is stopped. With five nodes, it can then form a quorum with two declared ones | A report says whether the supervisor has decided to wait since it last saw a leader, and the source reads two rounds |
| A group of four starts without one member after 20 s. One node's timeout ends while another reseeds | A declaration switches that rule off |
| A crash after the reseed leaves a rebuilding survivor, which the preconditions forbid, so the nodes could not finish | Only the command requires intact disks. The nodes require that no quorum of the source's generation is missing |
| A leader names itself for a moment after it has lost its quorum, so the command found nothing to do. A test found this | That answer needs a commit |

With five nodes, the survivors asked to join at once. etcd drops a change of members while another is pending, and the caller waits 5 s, so a resume took 18 to 19 s of virtual time. After a reseed they now join in turn, and it takes under 15 s.

## The epoch

It keeps the floors and the `catalog_id`. A duplicate's receipt names the epoch of its original, a base version in the gap is `stale`, and a device with a revision in the gap loads its library again.

| Attack on the design | Correction |
|---|---|
| An upload on a version before the epoch has a lag of 1.8 billion, so it is `counted` with no weight | The lag counts versions. No earlier fold changes, because none spanned an epoch |
| A device in the gap keeps its `library_id`, and so its tiles and product page, whose item numbers are reused | Its response has another identifier once, and the next sync returns to the real one |
| A device without a continuation names the revision of its details, which can be before the gap while its prices are from the gap. It kept those prices (seeds 6 and 18 of `test_convergence.py`) | Such a request counts as lost if any gap follows its revision |
| A gateway that outlives the store has caches of a lost revision under the same `catalog_id` | Caches follow the end of the last gap too. The number of gaps was not enough, because two resumes from one old disk have the same |
| A log group's survivor lacks batches that a version counted, or has an uncommitted batch in place of the last one. A retry would be counted again | Each version records a digest of its last batch in each log group. A shard that fails that check, or lacks a file, expires its uploads as in a recovery |
| The control group goes back to before a resume, and a log group does not. The later epoch's batches have valid base versions, so they would be folded under the earlier epoch, whose lost receipts have those sequences | A log records the last sequence of each ended epoch, and is cut there |
| The repetition of erasures reads every file, about 6 s a shard at full size, whenever any device is listed | It follows the first version, from a durable marker |
| A resume was to be refused while an earlier release is registered, but nobody can read the registrations without a quorum | The command refuses outdated store nodes. An outdated gateway node makes the epoch an ordinary one |

The checker needed two changes. It counts the lag in the same way. And a repetition of an acknowledged upload that got no answer may now explain one counted upload, but only if the first receipt is `lost`: seed 249 had that case, which an ordinary epoch refuses as expired.

## Measurements

`python -m benchmarks.resume`, with three real nodes on three cores of a shared machine and a lost machine that never answers: 11.2 s from the command to an upload through every node with an almost empty etcd, and 12.3 s with 128 MiB of records.
In the first run, the reseed took 3.5 s, the second member 2.5 s, and the epoch 1.7 s. Most of the rest is the command's start and the timeouts of requests to the lost machine. It was not measured with 320M uploads, where the aggregators must also load their runs.

A fifth of the seeds has a declared loss: half with intact survivors, where the checker allows no lost upload, version or library, and half with survivors that are all rolled back. The first 59 such seeds pass.
