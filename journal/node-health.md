# Node health from progress

## Problem

Readiness meant that a gateway worker answered a probe. With the follower suspended, a node stayed ready for as long as it was
watched (100 s) while it served a removed item and a rolled-back version. A hung etcd member or aggregator changed nothing on
the dashboard.

## Options

| Option | Why it was or was not chosen |
|---|---|
| Not ready when the worker's last read of the store is old | Wrong in an outage of the store: every node would leave the load balancer, although nothing has changed and syncs are promised to continue |
| Not ready when the catalog revision is behind the store's | A large import makes all nodes lag together, and the first to finish would get all the traffic |
| Ask the kernel whether a process is stopped | Sees SIGSTOP only, not a deadlock or a process that keeps exiting |
| **A progress file for each process, written by its event loop** | Chosen. It is one `utime` call twice a second, and the file outlives restarts, so a crash loop shows as no progress |
| **Refuse syncs when a follower stalls while the node's heartbeats commit** | Chosen. A committed heartbeat proves that the store works. A long adoption is not a stall; a failure or a hanging read is |

The watchdog counts its own polls instead of seconds, so a paused machine kills nothing when it resumes. It kills after 12 polls
without CPU time. A process that computes gets 300, because a start on two busy cores or a large NumPy call is not a hang; it is
still reported after 5 s.

## Limits

A node that is cut off from the store cannot tell that from an outage, and keeps serving. Its responses carry the age of its
catalog, which is what lets a device move. A suspended supervisor is reported, but nothing restarts it.
