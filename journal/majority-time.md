# One Unix time for every process

**Problem.** The guarantees assume that most clocks of the running store nodes are right. Release 0.5.0 applied that only where a bug had been seen: to the served time, the admin API,
maintenance and commands. Two independent tests then found [six](bug-one-wrong-clock-changes-answers.md) [more](bug-two-wrong-clocks-lower-the-epoch.md) cases, one of which lost data.

| Option | Assessment |
|---|---|
| Give each remaining service the majority's context | The next service is wrong again. Threads and shared tasks also lose a context |
| Each process samples the heartbeats | A process that restarts has no time for 2 s, and none at all during an outage |
| Keep an offset from the machine's clock | Wrong as soon as that clock steps during an outage |
| **The follower saves the majority's time minus the monotonic time in the node's memory directory, and `get_unix_time` applies it** | Chosen |

`get_unix_time` returns the machine's time while that is within 10 s of the majority's, so a healthy cluster keeps its precise clocks, and a larger step never shows. `get_machine_time`
is only for heartbeats, the cluster's certificates, and comparisons with the kernel's timestamps. Ticket ages use the common time, so a ticket is now valid on a node whose clock is wrong.

| Rule | Reason |
|---|---|
| Only store nodes vote | A gateway node tied with a single store node, and won |
| A clock is settled at once only if most of all store nodes agree, and otherwise three polls after the first sample | Two wrong clocks of five confirmed each other |
| Changes, the publisher, recovery and maintenance wait until it is settled | They need the store anyway. Syncs, lookups and tokens wait at most 5 s for a store that is down |
| A node that starts during an outage takes the time with a running node's snapshot, or [from the store nodes that confirm its disk](bug-start-in-outage-serves-own-clock.md) | It has no heartbeats to compare |
| A cluster of one store node follows that node's clock | It has nothing to compare with, and a step may be a correction |

**Wrong guess.** At first, a majority of the nodes that had a recent sample could replace an earlier result. The seeded test failed in 8 of 200 seeds: samples expire when nodes stop, and
two wrong clocks were then the majority. Only most of all store nodes overrule an earlier result now.

**Cost.** A worker reads two more clocks for each batch of requests, and nothing for each request. Each process reads a small file twice a second, at a wake-up that it already had.
After a start in which most heartbeats are old, services begin up to 4 s later. A command waits about 3 s instead of 2 unless most heartbeats confirm its clock. A snapshot's response has one more field, which 0.5.0 ignores.

**What remains.** A node whose clock is wrong, and which starts during an outage, [only bounds a token's date](bug-isolated-node-misdates-tokens.md) until it gets a snapshot. Peers of 0.5.0 send no time. The cluster's TLS checks certificates by the machine's clock.

**Shown by** `tests/membership/test_clocks.py` and `tests/membership/test_wrong_clocks.py`.
