# Node processes, liveness and the operator's path

## Problem

A node has four kinds of work: serving, aggregation, publishing and etcd. Ctrl-C must leave no process behind, a
slow catalog build must not delay an acknowledgment, and devices need a list of live gateways that does not depend
on clocks, because a wrong clock is one of the faults to survive.

## Processes

| Option | Verdict |
|---|---|
| One process per node | Rejected without building: one event loop uses one core, and a catalog compaction would stall slates |
| `multiprocessing` children | gRPC does not survive `fork`, and daemonic children outlive a parent that gets SIGKILL |
| `prctl(PR_SET_PDEATHSIG)` | Linux only, and tied to the parent thread |
| **A pipe on standard input** | Chosen. The kernel closes it however the parent ends, and the child treats that as SIGTERM |

A test sends SIGKILL to `splitrank up` and finds no descendant alive.

Gateway workers share their port through `SO_REUSEPORT`, so a second cluster on the same port would bind without
an error and silently take half of the connections. The supervisor therefore binds each port once without that
option before it starts anything.

Wrong first version: `up` wrote the configuration and then checked the ports. After "port taken", the suggested
`--base-port` was refused, because the directory now held a cluster. The checks now precede the first write.

## Liveness

etcd leases would expire by themselves, but SQLite has none, and the store interface would grow for one use.
Timestamps fail under a clock step. Chosen: a node rewrites a heartbeat every second, and an observer counts the
polls in which it did not change. Counting polls, not seconds, matters after a store outage: by elapsed time every
node would look dead at once. The timestamp is used only on an observer's first poll, so that `splitrank status`
answers without waiting when all nodes are well.

The list is only a hint. It takes about 3 s to drop a dead node, so the device's own hedging has to cover the
first requests after a loss.

## Operator commands

The starting design sent commands through the admin listener. That would stream a million-item file through a
serving node's control process, and tie a two-minute import to one node's survival. Since every change is a
compare-and-set, the commands act on the store directly instead, with a node's certificate. The admin listener
keeps what has to be HTTP: metrics, the dashboard, and the two calls of a shop's backend.

The cost: a command shares the node's catalog cache and, with SQLite, its database. Run as root, it would leave
files that the node cannot replace; run on a workstation, it would create an empty SQLite store and report
success. Both are refused by checking the owner of the data directory.

## Dashboard

Asking every node's admin listener would need it opened beyond loopback. Each node instead writes a small report
to the store every 2 s. The dashboard is blind while the store is down, which is acceptable because `/metrics` is
local and the page says so.
