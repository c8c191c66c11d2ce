# Bytes that were never sent used up a device's limit

**Found by** an independent model-run test of the clients, and traced by a model-run review.

**Symptom.** With items of 3 KB and a campaign of 512 items, the sync after 900 stock-outs was refused as `rate_limited`, so the device kept the sold-out items.

**Cause.** A response that exceeds its datagrams is discarded, and the device repeats the request over HTTPS. Both counted in full toward `gateway.device_byte_limit`,
so the discarded one could fill the bucket just before the real one.

**Fix.** A response counts with at most the bytes that its transport can carry. That sync now succeeds in both SDKs. The limit on requests still bounds how many such responses a device can have built.

**Still open.** This attempt does not help a device that really receives over 8 MiB in ten minutes. In that run it downloads its first blocks and the campaign twice, 9.1 MB in all, and its next sync is refused.
The bucket drains by 131 KB in 10 s, so by calculation that lasts about a minute, and at most 320 s. Exempting small responses was rejected on paper: a device could draw 110 of them in 10 s,
several times its limit. `test_device_gets_a_small_response_after_two_downloads_of_very_large_items` is expected to fail.

**Test.** `test_response_that_exceeds_its_datagrams_does_not_use_up_the_byte_limit`.
