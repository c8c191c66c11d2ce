# A mapped blob could change after its verification

Problem: A process hashed a catalog blob's file once and kept the mapping. The kernel reads an evicted page again, so a disk that returns other
bytes changed a served price. A repair replaces the file, and the mapping kept the damaged inode. A catalog writer could also have copied such bytes into a new blob.
`test_replica_keeps_its_prices_if_the_disk_corrupts_a_loaded_blob` showed it: 123.45 became 023.45.

| Option | Result |
|---|---|
| `mlock` on the mapping | Not built. `RLIMIT_MEMLOCK` was 8 MiB, and a catalog of 1M items has about 200 MiB |
| A file in `/dev/shm` | Not built. Docker's default is 64 MiB, and a crash leaves the file behind |
| A private copy in each process | Not built. Each further worker costs the size of the index |
| Map again after the scrubber finds damage | Not built. Wrong answers would last for up to 6 hours, and a gateway node's cache has no scrubber |
| A memfd from the supervisor | Not built. It needs a protocol and reference counts, and commands run without a supervisor |
| **A memfd that other processes open through `/proc/PID/fd`** | Chosen. It needs no privilege or limit, and the kernel frees it with its last mapping |

The first process copies the file into a memfd and hashes the copy. Every process that maps it creates an empty marker file with its process id and
descriptor, so sharing outlives the creator. A marker is only a hint: a reader checks the descriptor's name and the digest.
A process that cannot open another's descriptor (another user or PID namespace, or no room for a marker) makes its own copy, which costs only memory.

Four processes loaded one blob of 200 MiB in turn, three times for each design, alternately, on a busy host:

| | Sum of PSS | CPU of the first load | CPU of a later load |
|---|---|---|---|
| Mapped file | 233 MiB | 0.13 to 0.14 s | 0.13 to 0.16 s |
| Shared memfd | 233 MiB | 0.28 to 0.33 s | 0.15 to 0.19 s |

As an unprivileged user with the systemd unit's ambient capability and `NoNewPrivileges`, the sums were 231 and 232 MiB.
An idle SQLite node with 1M items and two workers, 15 s after it was ready, had a PSS of 574, 575 and 572 MiB before, and 578, 578 and 575 MiB after. Three of its processes shared one memfd of 113 MiB.

Costs: The blobs' memory is no longer reclaimable without swap. The file's page cache is a second copy, which is reclaimable, but a cgroup's usage includes it.
Each mapping takes two descriptors instead of one. Swap is trusted, as it is for the heap.
Not measured: a node under load or during an import, and a container.
