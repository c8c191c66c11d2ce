# CI in ten minutes

**Problem.** `.ci/run` took 22 minutes on 32 cores. Its four stages ran in turn, two of them on a few cores, and the main suite had at most 12 workers.

## Where the time went

A plugin recorded each test's wall time and CPU time, children included. On 32 workers, the 3,924 Python tests took 8,650 CPU s and 500 s. The history test took 324 s of that,
and one test of ten interleavings on etcd 207 s. The 200 seeds take another 1,700 to 2,300 CPU s. So the floor on 32 cores is five to six minutes, plus the installation.

## Changes

All runs shared the machine with other work, so no gain was measured alone. The table gives the evidence for each.

| Change | Evidence |
|---|---|
| All stages run at once, after one shared installation | The serial stages left most cores idle |
| Bytecode is cached | The machine sets `PYTHONDONTWRITEBYTECODE`, so each process of each cluster compiled the package again. The Makefile now unsets it, and compiles on all cores |
| Clusters are on tmpfs | On a shared disk, the history test's catalog writes had timed out. The tests of power loss and slow disks mount their own ext4 |
| Each xdist worker has its own session | See below |
| The seeds run at the lowest priority | They use virtual time, so they can fill idle cores without any risk |
| The history test and vitest take turns on six reserved cores | Both compare real durations. Beside the other stages, vitest failed in two runs of two |
| The longest test is split in three, and all upgrade tests run at once | With 8 workers, the 13 upgrade tests needed two rounds |
| `--forbid-skips` | A missing program fails its test. Only another target's tests and absent third-party data may be skipped |

**Wrong guess: that `nice` and more workers would be enough.** The first parallel run took over 26 minutes, and vitest needed 550 s. With autogroups, Linux divides the CPU time among sessions first.
Each node of a test's cluster has its own session, while all xdist workers and vitest shared one, and so had the weight of a single node among about 50.

**Not done: caching the environments between runs.** A fresh machine has no cache, and the releases are built while other stages run.

## Tests that failed by chance

| Test | Cause | Now |
|---|---|---|
| `test_pairs.py` | Its sample depended on a hash of the source | A fixed sample with every procedure |
| `test_replica.py`, `test_comparison_limit.py` | Wall-clock waits | Virtual time |
| `test_datagram_cluster.py` | It decoded a refusal as a response | It retries like a device |
| `test_download_pacing.py` | Either of two readers could take the lock | They start in turn |
| `test_receipt_key.py` | A join is refused while the store elects a leader | It repeats the join |
| The React Native harness | Its `setTimeout` dropped the arguments that Node's `fetch` needs for a slow response | It passes them |
| An upgrade test | uvloop logged a traceback when a TLS peer closed first | That race is not logged |

The history test already continues its traffic until each planted violation has its event, and was left alone.

Four more tests failed only in the 26-minute run, at a load average of 200, and were not traced: `test_starting_nodes_share_a_download_and_survive_silent_peers`,
`test_parts_against_an_existing_cluster_merge_into_one_report`, `test_changes_and_an_oversized_import_stop_no_urgent_command` and
`test_trace_depends_neither_on_earlier_seeds_nor_on_the_machine`. The last should not depend on load: seed 4 had two traces there, but one in every later run.
Two tests of store supervision also timed out in that run.

## With files, kernels and native hosts

The stages now need 14,500 CPU s: the main suite 5,700, the upgrades 2,900 and the seeds 2,700. On an idle machine CI took 859 s, and five upgrade tests exceeded pytest's timeout of 600 s.

| Cause | Change |
|---|---|
| All stages' builds shared one session, and so had the weight of one node. The upgrade tests started after 370 s | Each stage has a session. The releases, the lowest versions and the native drivers are built during the installation, when 60% of the cores were idle |
| An upgrade test's three nodes shared its worker's session, or CI's if the variable `CI` was unset | Each node has a session, and `.ci/run` sets the variable |
| `nice` orders processes only within a session | The seeds' session has the lowest weight, and may use every core |
| Eleven stages at once reached a load average of 350 | Seven run at once |
| The launchers of 0.1.0 and 0.2.0 probe ports that other tests have reserved | They get fixed ports, which the test replaces |
| SIGSTOP is asynchronous, so a "suspended" etcd follower probably still acknowledged an entry | `suspend_process` waits for every thread |
| A response's size depends on the cluster's random encoder: 3,561 to 4,121 bytes, against a bound of 3,600 | The catalog is larger |
| A test needed a lost member's removal to precede a growth, and another needed a tab not to sync | Both now ensure that |
| A faulty aggregator paused after a commit that a failover had fenced | It pauses after its first successful one |

Beside other load, CI then took 824, 832 and 635 s. Five tests failed in the first run and one in the second, none of them an upgrade.
A fourth, of 678 s on an idle machine, failed because a test killed a node before a restarted one voted again. It now waits for that.

## Runs

| Other load | Total | Result |
|---|--:|---|
| About 15 cores, before the sessions and the reserved cores | Over 1,600 s | 19 tests failed, and one hung |
| About 12 cores, before the reserved cores | 893 s | An outdated bound, and two vitest timings |
| About 5 cores | 670 s | Two defects and one chance failure, all fixed |
| About 3 cores, for the first minutes | **542 s** | Passed. The installation took 61 s, the upgrade tests 480 s, the main suite 458 s and the seeds 452 s |

## On a machine with steal time

A run of all stages at once had a load average of 230 while the host withheld 55% to 70% of the CPU time, and upgrade tests failed in its first seven minutes. Beside other work, they had failed by their 90 s timeouts too.
The main suite and the upgrade tests now take turns, and so do the small stages. No test's limit has changed, but that is a lighter load: CI no longer tests those stages under each other's contention.
