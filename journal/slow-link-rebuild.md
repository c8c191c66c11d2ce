# A rebuild over a slow link

**Problem.** A test of [a rebuild that was killed as hung](bug-slow-rebuild.md) limits the link to a new member, so that etcd's database needs 340 s, and allows 540 s. It began to fail once catalogs were files: the member was not killed, but had not finished.

**Cause: the test's rate, not the product.** It derives the rate from the database's size, which fell from about 10 MB to under 2 MB. So the link fell from 237 to about 40 kbit/s, and the group's other traffic to that port takes about 30 kbit/s whatever the size.
That is 50 to 60 small packets a second, and new TLS connections. By their size, most are TCP acknowledgments for the learner's answers to Raft's heartbeats.

Each row is one run of three nodes on loopback, with `tc` limiting what is sent to the learner's peer port.

| Release | Database | Link | The snapshot's share of the link | Result |
|---|--:|--:|--:|---|
| 0.5.0 | 1.7 MB | 40 kbit/s | 29% | Unfinished after 540 s |
| 0.4.0 | 2.6 MB | 40 kbit/s | 18% | Unfinished after 540 s |
| 0.5.0, with 8 MiB of filler records | 13.3 MB | 314 kbit/s | 85% | A voter after 403 s |

In every run the first transfer kept growing, and etcd was never killed. So there is no regression and no hang, and nothing was changed. A link of 30 kbit/s could not carry the group's ordinary writes either.

**Wrong guess:** that the transfer restarts after one of etcd's timeouts. The temporary file kept its name throughout.
