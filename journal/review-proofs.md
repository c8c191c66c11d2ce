# A review of the proofs behind the assumptions

A model-run review that wrote none of the code tried to refute each argument that a bug has no fix. It read the arguments and the code, and built none of the fixes below.
A proof **holds** if no counterexample was found. It is **refuted** if it overlooks a case that users would meet, even if a narrower claim survives.

## Nodes

| Limit, and its proof | Verdict | Reason |
|---|---|---|
| [A grown cluster's first node forks](bug-minority-forms-a-group.md) | Holds | A later receipt or version on a device would expose the old disk, but the two histories need only devices that were offline. Stopping at such a receipt would shorten the fork, and lose the writes before it |
| [The store waits after a loss beside a stopped voter](bug-restart-needs-every-node.md) | Refuted for a clean stop | [See below](#a-clean-stop-can-be-proved). It holds for a crash |
| [An isolated gateway serves a recalled item](bug-isolated-node-serves-recalls.md) | Holds for a device that reaches no other. Refuted behind a load balancer | The balancer sees every node. `/readyz` can pass and say that the node is isolated, and `nginx-check-nodes`, which already lists all nodes if none is ready, can prefer the others. That would also protect apps up to 0.5.0. An idle worker would have to test its lease without a sync |
| [An old app's second session looks like a failover](bug-outage-answer-admits-later-syncs.md) | Holds | A second session can start at any time, so it can match any schedule of retries. A shorter expiry refuses slow failovers instead |
| [A gateway node of 0.3.0 stays unready](bug-stopped-gateway-misses-upgrade.md) | Holds | Unless every format of 0.3.0 is written for ever |
| That node calls new receipts invalid | No proof exists | Its code cannot change, but a current SDK can keep a tagged receipt that a gateway of 0.3.0 calls invalid, and ask another |
| [A cut-off node accepts a retired key](bug-missed-key-rotation.md) | Holds | One step is wrong: a token under an unknown key could prove a rotation, with a certificate of the authority. But the two runs need no such token. A node that has seen `activate` could retire the old key by itself after 30 days |
| [A compromised gateway node issues tokens](startup-snapshots.md#a-revoked-gateway-node) | No proof exists | It follows from symmetric token keys. With the issuer's signature, a gateway could only verify. That needs a longer token, and a cache of verified ones. Its [snapshots](bug-revoked-node-fetches-snapshots.md) now end with its registration |
| [An untagged receipt reads `counted`](bug-replaced-batch-reads-counted.md) | Refuted | The proof shows that the server cannot know the outcome, not that it must guess. It can answer `pending`, or a new status that clients treat so, where only the 8 bits match. Such a receipt would then keep one of the device's 64 entries |
| [A stopped node keeps an erased device's hash](bug-erasure-during-backup.md#a-stopped-node) | Holds | Keys on other nodes could hide the identifiers alone, but a recovery from that disk needs them to recognize retries |
| [An import undoes a removal at its start](bug-import-undoes-change-at-startup.md) | Holds for the process's start. Refuted for the rest of the window | The command could register after 0.1 s instead of about 1 s, as the entry says |

### A clean stop can be proved

The proof says that a restarted voter B has the same disk whether or not it was rolled back. Take three voters, of which C is silent, and A has run since it last had a leader.
B starts only by a commit through A and C, or with an answer from every node. So each start can give A a number, and A knows the last one, `n`.

Let B's supervisor write "stopped after start `n`" once etcd has exited, and delete it before the next start. An earlier image of B's disk has a lower number or no record.
So a disk with that record for `n` is current, A and B are a quorum with intact disks, and they may resume without C. This covers a machine that is lost during a rolling restart or a reboot.

## Clocks

| Limit, and its proof | Verdict | Reason |
|---|---|---|
| [One wrong clock among one or two store nodes](majority-time.md) | Refuted. It holds for a lone node without NTP | The kernel's `adjtimex` reports a clock that NTP has not set, as after a dead battery, and no code reads it. Two or more gateway nodes could also break a tie |
| [A node that starts alone misdates tokens](bug-isolated-node-misdates-tokens.md) | Refuted | `adjtimex` again, and the caller has a clock, which a request could state |
| [A wrong clock at an epoch's start](epochs-from-the-clock.md) | Holds if every record is lost | Gateway nodes' snapshots and devices' receipts are such records, and no epoch reads them. Offline devices can still hold a higher version than all of these |
| [A device's clock changes around a reboot](bug-device-clock-shifts-sales.md) | Refuted if the app ran in between, and on Android | The SDKs store the true time only at a sync, so an ended sale can return. Each save could store it as a lower bound. Android also sends `TIME_SET` to a [receiver in the manifest](https://developer.android.com/guide/components/broadcast-exceptions) |
| A browser's clock is set forward | Holds, except on Windows | There, `performance.now` [advances during sleep](https://developer.mozilla.org/en-US/docs/Web/API/Performance/now#ticking_during_sleep) |

## Devices

| Limit, and its proof | Verdict | Reason |
|---|---|---|
| [Very many changes remove valid tiles](bug-moved-item-loses-tile.md) | Refuted for prices | The proof dismisses a tile without a price because availability overflows too. But a sale changes no availability, and the expected failure has only price changes. With a separate list of unavailable items, such a tile can stay with an empty price, as after a schedule's end. It holds for over 8,192 stock-outs |
| [Old apps show a dearer variant, and a schedule ends](bug-variant-choice-late.md) | Holds | An old app has one price and one sale, and its code cannot change. A new one shows no price, which is not wrong |
| [A tab of 0.3.0 overwrites the history](bug-tabs-overwrite-history.md#tabs-of-030) | No proof exists | Such a tab closes its database when another raises the IndexedDB version. That was built, and withdrawn because it stopped the old tab's syncs and let a frozen one block new tabs. So this is a trade-off |
| [A frozen tab of 0.3.0 blocks new tabs](bug-frozen-tab-blocks-storage.md) | Holds once its transaction has begun | But a new tab's message begins it. Sending only logouts, withdrawals and hidden items on the old channel would make that rare |

## Files and cookies

| Limit, and its proof | Verdict | Reason |
|---|---|---|
| [A file that is cut after a row](bug-truncated-catalog-file.md) | Holds | It equals a routine export byte for byte |
| [A negative line without an item](bug-gift-card-voids-purchase.md) | Holds | Both meanings have the same bytes |
| [A change older than the last 16](bug-late-change-beyond-window.md) | Holds | For any history of bounded size |
| [An allowed WebSocket sends cookies](bug-websocket-sends-cookies.md) | Holds while the option exists | A gateway could refuse a handshake with a cookie, which ends the leak after the first one |
| [A first session enters no version's metrics](bug-counters-omit-returning-shoppers.md) | No proof exists | The entry describes a payload that fixes it |

## Hostile devices

| Limit, and its proof | Verdict | Reason |
|---|---|---|
| [They reverse training under `gaussian`](bug-gaussian-hostile-devices.md) | Holds | `2 Phi(x) - 1 = 0.05 / 0.95` gives `x` = 0.066, and so 0.184 at a noise of 2.79 |
| [They win a trial with worse weights](bug-attack-on-trials.md) | Refuted, by the entry itself | Reports of ten sessions lift an honest vote above what 5% can forge. The 0.5 points are the loss under one attack, and no bound |
| [They shift a campaign's metric](private-metrics.md#hostile-devices) | No proof exists | The entry names a fix. A cheaper part of it is to count one counter for each token, campaign and day. That divides the shift by 4, and an honest device rarely draws one campaign twice in a day |
