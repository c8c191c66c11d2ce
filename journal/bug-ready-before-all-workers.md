# A node was ready before all of its processes were

**Found by** the load generator, whose first sync was refused by a node that had passed `/readyz`. A model-run test also saw
`splitrank up` print "Running." while the admin port refused connections.

**Cause.** A check reaches one worker, which answered for itself. `up` waited only for the gateways, and without a catalog for nothing.

**Fix.** Each ready worker renews a file in the node's shared memory directory four times a second. `/readyz` fails if any worker's file
is absent or 5 s old. `up` also waits until the admin port and the gateway port of each node accept. The generator no longer repeats its first sync.

At first a worker ignored its own file, so it could pass a check 0.25 s before the others did. That is the likely cause of one failed CI run,
in which a worker was killed just after the first successful check. `test_no_worker_is_ready_before_its_own_record` shows the difference.

`/readyz` could still precede the admin port, so a script that waited for it had its first call refused. It now waits for that port's first start,
but for at most 30 s, because a broken control process must not keep devices away.

**Cost.** While one crashed worker reloads the catalog, its node leaves the balancer and the directory. Its other workers still answer.

**Tests.** The other tests of `tests/cluster/test_readiness.py`, which hold a process back at its start, or kill a worker.
