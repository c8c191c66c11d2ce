# Rolling upgrades

Each stored format had a migration test, but no test ran two releases in one cluster. `make test-upgrade` does.

## When to migrate

A 0.1.0 node can read neither the new catalog head nor a new manifest, and an upgraded gateway needs both. Migrating after
the last node would leave no gateway ready while that node restarts. So the first upgraded node migrates. The others then
behave as if cut off from the catalog and the versions: they serve from memory and append uploads, and their garbage
collector stops at the head's format byte. The cost is that the only way back is the backup.

## What a mixed cluster showed

| Defect | Cause | Fix |
|---|---|---|
| The first upgraded node never became ready | Migration ran under the maintenance lease, which a 0.1.0 node held. The test's first version hid this, because its catalog changes triggered the migration | Every store node migrates, without that lease |
| New apps got server order and sent no uploads | Only the clock's driver converted the model's shape, and that was a 0.1.0 node | The publisher converts it when it starts |
| New apps' uploads to one shard got 503, and their retries went to 0.1.0 gateways. Three runs with one upload a node missed it | A 0.1.0 aggregator cannot read the base version, but passes the readiness probe | Heartbeats name their protocol. Upgraded gateways prefer upgraded aggregators and list no outdated node |
| Catalog changes through 0.1.0 nodes could restart a long migration forever (found by reading) | Its commit expects the head from which it started | It holds the commit lease |

A 0.1.0 node that drives the clock keeps it while it fails to publish, so automatic publication can pause until it is upgraded.
Uploads stay in the log meanwhile, and `splitrank publish` works.

## From 0.2.0 to 0.3.0

The rolling test failed in two of four runs: a new app sent a delta of the training weights, which is a new kind of upload, and a node of 0.2.0
refused it as malformed. The app then dropped it.

| Option | Why not |
|---|---|
| Upgraded gateways list and prefer only upgraded nodes, as above | A load balancer, an app's built-in address and an aggregator failover still reach the others |
| Send the old kind with a new field, which 0.2.0 ignores | A retry through the other release would conflict with its original, whose checksum covers the kind |
| **Withhold the training weights while a node of 0.2.0 is running** | Chosen. Devices then train from the validated weights, as those of 0.2.0 do |

The independent check then upgraded under continuous publication. The first version that an upgraded node published froze the other nodes'
models and stopped their aggregators, because its record has more fields. An upgraded node's publisher now waits until no node of 0.2.0 has
been alive for a minute.

The preferences for upgraded nodes are gone, because 0.1.0 has no rolling upgrade to this release.

## One cluster format

Each feature asked for the list of nodes that lacked its own protocol version, and 0.4.0 had two such versions. Writers now compare one value, the `ClusterFormat` of the earliest registered release.
A stored record that only a finished upgrade raises was rejected on paper: it needs a writer, a migration and a rule for restores, and the heartbeats already determine its value.
