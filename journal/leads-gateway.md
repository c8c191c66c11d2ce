# Leads on gateways

Independent model-run reviews of 0.3.0 left these unconfirmed.

| Lead | Result |
|---|---|
| The preview builder's memory with 16 large PNG files | [Reproduced and fixed](bug-preview-memory.md) |
| Packs are dropped before their ten minutes | [Reproduced and fixed](bug-pack-retention.md) |
| `RevokedDevices._load_bucket` at a million erasures | No bug. One shard's first load took 0.87 s on SQLite, and blocked the event loop for at most 12 ms. Later loads read only changed buckets. `test_a_million_erasures_reach_the_aggregators_and_no_gateway_worker` checks the answers |
| An isolated node serves recalled items | [True, and open](bug-isolated-node-serves-recalls.md). It also [undid switches](bug-isolated-node-undoes-switches.md), which is fixed |
| A catalog age of 0 with an old version, switch or campaign | Reproduced as a delay of about a second; see below |

## Old state with a current catalog

`catalog_age_seconds` [described only the catalog](bug-isolated-node-undoes-switches.md). A worker follows versions, settings and switches separately. It polls the switches every second, and combines all
of them every 0.25 s. A client synced about 20 times a second with one of three nodes:

| Old state was served for at most | Switch | Campaign | Version |
|---|--:|--:|--:|
| After the command had returned, five runs | 1.07 s | 0 | 0 |
| After a partition of about 25 s had healed, three runs | 1.20 s | 0.89 s | 1.56 s |

After one partition, five responses had a current catalog and the old version. A gateway refuses a device that has a later version or
later rules. Removing the delay after a command would take a read of the store for each sync. That after a partition is [fixed](bug-old-switches-after-partition.md).
