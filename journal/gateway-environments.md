# IPv6, CPU quotas, segmentation errors, RSA keys and nginx

A model-run review listed five ways in which a gateway misbehaved on ordinary hosts.

## IPv6

`listen_host` had to be IPv4. With `"::"`, one dual-stack socket of each kind now serves both families. Two UDP sockets were rejected, because each would need its own queue and its own share of a round.

A ticket has 6 bytes for the address, and its size is part of the wire format. An IPv6 source is therefore named by a digest of its /64, inside which phones rotate their addresses. An unkeyed digest is not enough:
the owner of a /32 has 2^32 prefixes and a victim's /48 has 2^16, so an offline search finds a 48-bit collision, and with it a 30-fold reflector. The key derives from `receipt.key`, which every node has and which never changes.
Pools of anonymous connections group sources by /48, since one subscriber can own that much.

Nodes still reach each other over IPv4. An IPv6 `host` would change the format of the topology and of every peer URL.

## CPU quota

The worker count came from the affinity mask, so a container with a quota of 2 cores on a 64-core host started 64 workers. It is now the lowest quota of the process's cgroup and its ancestors, under v1 or v2, rounded up.
Python 3.11 has no call for this, and `joblib.cpu_count` reads only the root of the hierarchy, which misses systemd's `CPUQuota`. The supervisor passes its value to its children: after a resize, a restarted worker would
otherwise wait for workers that do not exist.

## Segmentation errors

Only `EIO` turned UDP segmentation off. After `EINVAL`, which `SO_NO_CHECK` reproduces, every response of several datagrams was lost. Treating both alike would be wrong: a reply to a forged source port of 0 also fails with `EINVAL`,
so one datagram could double a worker's system calls for good. A rejected response is now sent again without segmentation, which stays off only if that works.

## RSA keys

A handshake takes 770 µs with RSA-2048 and 140 µs with P-256 (measured on 0.4.0). The server cannot choose the shop's key, and refusing it would stop a working deployment. [Resumption](tls.md) was off because it saves only the signature,
which with RSA is most of the cost. It is now on for every key but P-256, and the log names the cause. `utls` cannot share ticket keys between processes, so a client resumes only at the worker that it reached before.

## A silent node behind nginx

| Option | Result |
|---|---|
| nginx's passive checks with `proxy_responses` | Rejected on paper. A response has 1 to 10 datagrams, and gateways ignore invalid requests, so anyone could mark every node as failed |
| HAProxy | Active checks, but no UDP |
| keepalived with IPVS | Has both, but needs a kernel module that the test machine lacks |
| njs in nginx | Debian 12 has 0.7.9, which predates timers and shared state |
| **A script that checks `/readyz`, rewrites the upstream and reloads nginx** | Chosen. It needs only curl |

`test_balancer_serves_everything_on_one_port_and_avoids_a_silent_node` runs the shipped files, and stops one of three nodes with SIGSTOP.
