# A dearer variant was served for seconds after a sale's boundary

**Found by** an earlier model-run test of [stored variants](bug-variants-not-stored.md), which saw it for 3 to 4 s.

**Cause.** Maintenance looked for passed dates at an arbitrary phase of each second, and gateways adopted its commit like a price change, after up to 6 s.
Expirations had the same delay.

**Fix.** Maintenance looks just after each whole second, and marks the revision as a withdrawal, which gateways adopt within 0.4 s.

**Cost.** At most one more adoption a second, while dates pass.

**Still open.** A device holds one variant's prices, and shows them until its next sync. They are true for that variant. One variant's regular price with
another's sale would give the lowest price on both sides of a boundary, but show a discount that no variant has. An exact fix needs several offers
for an item in the protocol, which was not attempted.

**Test.** The `date` case of `test_withdrawal_does_not_wait_for_the_interval`.
`test_device_has_the_cheapest_variant_for_the_end_of_a_sale_without_a_sync` is expected to fail.
