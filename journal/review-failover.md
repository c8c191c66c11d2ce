# Review of the failover, the lease and the retry budget

An independent review ran nodes in network namespaces on one host, with apps of both SDKs on each transport, and Python apps of 0.5.0. Each scenario ran once or twice for each build.

| Scenario | Result |
|---|---|
| All gateway nodes are cut off, and an item is recalled | None of 18 devices showed it, in two runs. The lists probably still named store nodes |
| A current node is cut off from two of 0.5.0, which recall an item | None of 36 showed it |
| Four of six nodes are cut off behind nginx | [One of 72 showed it](bug-balancer-keeps-isolated-nodes.md) |
| One gateway is left behind nginx | All 90 devices synced, also new installations. If it lacks a revision that a device has, that device gets no answer, as intended |
| The store nodes lose power | [Each sync waited for each of them](bug-failover-waits-for-each-store-node.md) |
| One node of 0.5.0 is left | [TypeScript waited for minutes](bug-connect-timeout-counts-as-shedding.md) |
| Two gateway nodes lose their links | [Some devices waited for minutes](bug-lost-host-counts-as-shedding.md) |

Reading found [an old failover that continued](bug-background-sync-continues-old-failover.md).

**Five voters.** Three members that have not applied a recall might renew a lease. In eight trials, three nodes had an inbound delay of 60 ms or more, and lost the other two within 70 ms of the confirmation.
None of 192 syncs there was stale. A commit is confirmed by a linearizable read, whose heartbeats carry the commit index to a majority. A member that acknowledges such a heartbeat without the entry
would defeat that until the next election, during which no gateway can read the store.

## Changed checks

| Check | Verdict |
|---|---|
| `test_overload_recovery.py` | **Looser.** A refusal costs 0.02 of a sync instead of 0.2. With 0.2, three earlier cases and a new one fail. With 0.08, the measured cost including the send, both cases of `test_backlog_takes_only_the_spare_capacity_and_all_of_it` fail: 67 syncs a second against 90. Its wait of 30 s instead of 245 is stricter |
| `test_retry_budget.py` | It states the new rule, and allows six attempts instead of two or four. Its bounds on delay are stricter |
| `test_retry_url.py`, `test_freshness.py`, `test_witnesses.py` | Stricter |
| The independent check's `gate_checks.py` and `faults.py` | Stricter: a greater lead, and more faults |
| Its `counter_checks.py` | It admits arms from before counters were on, which follows the product's new rule |

## Open, and leads

- A deferral by a current gateway counts towards a failover, so an isolated one then answers. Only the scheduler shows this, in `test_failover_skips_current_gateways.py`. Cut-off gateway nodes send all their devices to the store nodes, which makes it likely. Starting again after each deferral would stop the feed in an overloaded outage, so a fix needs a refusal that says whether its gateway has a lease.
- A session that loses its network during a failover keeps reporting a complete one.
- An HTTPS refusal extends its round to 10 s while a silent attempt is open.
- A sync in an outage takes four to nine requests, and that load was not measured.
- Not run: a surge, uploads under faults, a full memory directory, tokens of a lone node, the timing of requests, and the native hosts.
