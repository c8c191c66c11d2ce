# A gateway node of 0.3.0 that was stopped during an upgrade stays unready

**Found by** an independent model-run test of the operator's tools. It is now an assumption of the guarantees.

**Cause.** A gateway node deletes its registration when it stops. Once no old node is registered, the catalog may take a format that 0.3.0 refuses, and a day later the latest version does.
The node then gives no wrong answer, and logs that it cannot read the format.

**Why no fix is possible.** The store is the same whether that node will return or an autoscaler has destroyed it. In the second case the upgrade must finish, and the
node can return after any delay. Keeping its registration would block the new formats after each scale-in, until the operator named every destroyed machine. The code of
0.3.0 cannot change.

**Receipts.** A node of 0.3.0 that keeps running without the store calls tagged receipts invalid. A model-run review of the proofs noted that this argument does not cover that. Both SDKs now keep a receipt
if the response that calls it invalid has a `catalog_age_seconds` over 10, and ask again with the next sync. A really invalid receipt therefore waits for a gateway that follows the store. Apps up to 0.5.0 still drop it.

The absence of `switch_revision` cannot identify 0.3.0, because current gateways omit it too until a switch changes. `tests/device/test_uploads.py` and `device.test.ts` test this with scripted responses, not with that release.
