# Bytes that were never sent used up a device's limit

**Found by** an independent model-run test of the clients, and traced by a model-run review.

**Symptom.** With items of 3 KB and a campaign of 512 items, the sync after 900 stock-outs was refused as `rate_limited`, so the device kept the sold-out items.

**Cause.** A response that exceeds its datagrams is discarded, and the device repeats the request over HTTPS. Both counted in full toward `gateway.device_byte_limit`,
so the discarded one could fill the bucket just before the real one.

**Fix.** A response counts with at most the bytes that its transport can carry. That sync now succeeds in both SDKs. The limit on requests still bounds how many such responses a device can have built.

**Left open.** This attempt does not help a device that really receives over 8 MiB in ten minutes. In that run it downloads its first blocks and the campaign twice, 9.1 MB in all, and its next sync is refused.
The bucket drains by 131 KB in 10 s, so by calculation that lasts about a minute, and at most 320 s. Exempting small responses was rejected on paper: a device could draw 110 of them in 10 s,
several times its limit.

**Second fix.** A device that holds items and whose bucket is full gets responses built for one datagram exchange, which put removals and prices first. They come from a second bucket of ten exchanges a window,
about 115 KB in 10 s, so the worst client draws less than twice its limit. A response that cannot be that small, such as one with a changed campaign, is sent too, and costs three windows of the reserve.
`test_device_over_its_byte_limit_still_gets_a_removal` shows it.

**Test.** `test_response_that_exceeds_its_datagrams_does_not_use_up_the_byte_limit`.
