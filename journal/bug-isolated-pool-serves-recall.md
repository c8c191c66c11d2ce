# A device of an isolated pool never tried the other pool

- **Found by** an independent test of the core.
- **Symptom.** Two gateway nodes formed the pool `eu`, and three store nodes the pool `us`. The app had a name that resolves to its pool, as the deployment page advises.
  After a partition between the pools and a recall, a device showed the recalled item, although it reached `us`. With the node's own address as the app's URL, it got the recall.
- **Cause.** `GatewayList.set_listed` in `sdk/python/splitrank/device/gateways.py` puts the app's URL third and the other pool's node last. Both nodes of the pool redirect the sync,
  and the app's name then leads to one of them again. `RedirectionTable.admit_sync` in `src/splitrank/gateway/redirections.py` takes that repetition to mean that no other gateway answers.
- **Fix.** A repetition counts only [once the device can have tried every listed gateway](bug-partition-serves-recalls.md).
- **Shown by** `tests/gateway/test_isolated_pool.py`.
