# Nodes that join and leave

Release 0.1.0 fixed its list of nodes and discarded its authority's key. Its advice to grow by backup and restore lost 15 of
112 acknowledged uploads under traffic. I compared the options below by argument; only the chosen ones were built.

## Joining

| Option | Verdict |
|---|---|
| The credential holds every key | Each gateway could issue certificates, and rotating a token key would need a new machine image |
| A store node issues a certificate and sends the other keys | Chosen. Repeating the request every 5 s also renews certificates and delivers rotated keys |

The credential holds the trusted certificates and a secret. At first it held only the issuing authority, and so did a new store
node's `ca.crt`. Both failed on a cluster from 0.1.0, whose nodes still present certificates of the old authority.

A renewal keeps the key, so only one file changes. etcd reads it at each handshake. Python's gRPC cannot replace a channel's
certificate, so the client opens new channels. Restarting workers would have been simpler, but would drop every device's connection.

With 1M synthetic items (66 MB, stored format 3), a gateway node on one core was ready 3.9 to 4.1 s after it began to join
(3 runs, on loopback). A drain lasts a fixed 1.5 sync intervals: a device that reconnects for each sync leaves no connection to wait for.

## Store nodes

etcd's membership calls take no condition, so a paused command that makes them cannot be fenced. A command therefore only commits
the desired topology by compare-and-set, and the supervisors converge on it with the steps that already rebuild a lost disk.

- The set of removed names only grows, and a group loses only removed nodes. So four nodes may form a group of four.
- A quorum shrinks only after every remaining node has recorded the new topology.
- The topology is also a file beside the secrets, and nodes gossip it. A node restored from its original files may know no live member.
- The commit ignores the write barrier. Otherwise a lost majority could be replaced only at its old addresses.

A test that killed every node just after a replacement left an idle group without a leader, with two of its three members started.
My explanation is that etcd saves its commit index only with the next entry, so they had gone back to four voters. Supervisors now
commit a probe before they record a change, and the test passes.
