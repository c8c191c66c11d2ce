# Journal

Each page records one design decision or one bug: the problem, the options that were tried, their numbers, and the choice. A page describes the code of its time. The [manual](../README.md#documentation) describes today's.
[Prior art](prior-art.md) compares SplitRank with other systems.

## Capacity and the data plane

- [Three million devices on one host and on separate machines](three-million-devices.md)
- [Where the time goes with three million devices](where-the-time-goes.md)
- [The capacity of release 0.5.0](capacity-0.5.0.md)
- [Capacity after the stalls were removed](capacity-after-the-stalls.md)
- [Capacity with the compiled transport](capacity-with-compiled-transport.md)
- [The seconds after a node's loss](seconds-after-a-loss.md)
- [The slowest syncs around a release and a loss](sync-tail.md)
- [A worker's mean cost after a release](worker-cost.md)
- [The reference fleet's shop, and a stricter verdict](reference-shop.md)
- [Answering syncs in kernels](compiled-answers.md)
- [Serving datagrams in kernels](compiled-transport.md)
- [Compiling kernels in a separate process](kernel-toolchain.md)
- [The reference shop's fixed cost](fixed-cost.md)
- [The CPU time of TCP, TLS and packs](connection-cpu.md)
- [The slow refill and the stall at a release](release-stalls.md)
- [Encoding item groups from the mapped segments](item-groups-from-segments.md)
- [A sync in one exchange of datagrams](datagrams.md)
- [A review of the datagram protocol](datagram-review.md)
- [One sync format](one-sync-format.md)
- [The HTTP server](http-server.md)
- [TLS: what a connection costs](tls.md)
- [The CPU time of a node, and devices per core on one host](node-cpu.md)
- [Node processes, liveness and the operator's path](node-processes.md)
- [Devices per core](devices-per-core.md)
- [Three million devices on separate machines](fleet-capacity.md)
- [Scaling from 3 to 16 machines](scaling.md)
- [The run with three million devices](scale-run.md)
- [The load generator](load-generator.md)
- [Measurement runs on an idle machine](measurement-runs.md)
- [Leads on gateways](leads-gateway.md)
- [The main job and its failures at full size](full-size-runs.md)
- [What the switch of the feature space costs](space-switch.md)
- [Single slow seconds on nodes that are a fifth idle](stalls.md)
- [Devices a core with 0.5.1](capacity-0.5.1.md)

<details><summary>Bugs</summary>

- [Devices stayed connected to a node that refused them](bug-balancer-connection-kept.md)
- [A clock that was ahead stopped the rotation of ticket seeds](bug-clock-stops-seed-rotation.md)
- [An update through an upgraded node wrote a field that older nodes refuse](bug-default-field-encoded.md)
- [One gateway's clock started sales early](bug-gateway-clock-starts-sales.md)
- [A node that missed a key rotation kept the retired key](bug-missed-key-rotation.md)
- [The next sync lacked a confirmed recall](bug-recall-waits-for-adoption.md)
- [A recall waited for the download of a large blob](bug-recall-waits-for-download.md)
- [A revoked gateway node served for 60 s](bug-revoked-gateway-delay.md)
- [A starting worker missed a new key file](bug-starting-worker-misses-keys.md)
- [A gateway node of 0.3.0 that was stopped during an upgrade stays unready](bug-stopped-gateway-misses-upgrade.md)
- [Bytes that were never sent used up a device's limit](bug-unsent-bytes-limit-device.md)
- [An unsupported curve crashed the workers](bug-unsupported-curve.md)
- [An upload's row was discarded before it was submitted](bug-upload-row-discarded.md)
- [A start with a wrong clock replaced valid certificates](bug-wrong-clock-replaces-certificates.md)

</details>

## Overload and routing

- [The backlog of a surge](surge-backlog.md)
- [The retry port as a default](retry-port-by-default.md)
- [Zones and pools](zones-and-pools.md)
- [Starting without the store](startup-snapshots.md)
- [One admission controller](admission-controller.md)
- [Overload: admission before TLS](overload.md)
- [Overload and outages with datagrams](datagram-overload.md)
- [Slow aggregators and many workers](upload-overload.md)
- [One request scheduler](request-scheduler.md)
- [Finding a silent gateway without feeding an overload](hedging.md)
- [Weights that follow load](node-weights.md)
- [Node health from progress](node-health.md)
- [Starting many gateways at once](gateway-start.md)
- [IPv6, CPU quotas, segmentation errors, RSA keys and nginx](gateway-environments.md)
- [One lease decides whether a worker may answer](freshness-lease.md)
- [How a device shows that it has tried every gateway](failover-after-isolation.md)
- [What shows that the store commits nothing](outage-evidence.md)
- [The collapse in a surge, and the design of its fix](surge-collapse.md)
- [A retry budget for each device](retry-budget.md)
- [Devices that keep trying a lost gateway](saved-gateway-lists.md)
- [An overloaded gateway says so](overload-signal.md)

<details><summary>Bugs</summary>

- [A local cluster could get a port that browsers and Node refuse](bug-blocked-local-port.md)
- [The SDKs kept a connection to a node that refused them](bug-device-keeps-refusing-connection.md)
- [A device stayed on a draining node](bug-device-stays-on-draining-node.md)
- [An overloaded node reset its health checks](bug-health-check-shed.md)
- [An isolated node serves recalled items](bug-isolated-node-serves-recalls.md)
- [An overload outlasted its surge](bug-overload-collapse.md)
- [A paused gateway served a removed item](bug-paused-gateway-serves-removal.md)
- [A rolling restart stopped both aggregators of a shard](bug-ready-before-aggregator.md)
- [A node was ready before all of its processes were](bug-ready-before-all-workers.md)
- [A revoked device displaced valid syncs](bug-refused-datagram-priority.md)
- [A refused UDP port delayed the next sync](bug-refused-udp-port.md)
- [Short sessions never left an isolated node](bug-short-sessions-keep-stale-gateway.md)
- [Some errors of the admin API had the wrong status or no JSON](bug-admin-errors-misreported.md)
- [Concurrent revocations and erasures collapsed](bug-concurrent-commands-collapse.md)
- [After one failover, a device stayed in another pool](bug-device-never-returns-to-pool.md)
- [A distant gateway node answered lookups from an old catalog](bug-distant-gateway-looks-up-old-catalog.md)
- [An expiration waited for a lost node, or for the store](bug-expiration-waits-for-a-commit.md)
- [Gateways crashed on conda's Python, and cached no kernels on a Kubernetes volume](bug-gateway-start-on-other-platforms.md)
- [A node that started alone dated tokens by its own clock](bug-isolated-node-misdates-tokens.md)
- [A device of an isolated pool never tried the other pool](bug-isolated-pool-serves-recall.md)
- [A gateway node deleted its credentials before it had new ones](bug-join-deletes-credentials.md)
- [A gateway node's lookups had no lease](bug-lookups-of-any-age.md)
- [Personal slates beyond a node's capacity delayed removals](bug-lookups-starve-removals.md)
- [The loss of a store node stopped idle workers](bug-lost-node-stops-workers.md)
- [The larger side of a partition served recalled items](bug-partition-serves-recalls.md)
- [A node that a resume had removed served recalled items](bug-resumed-node-keeps-its-lease.md)
- [A revoked gateway node could fetch a peer's snapshot](bug-revoked-node-fetches-snapshots.md)
- [A node that started in an outage served its own clock](bug-start-in-outage-serves-own-clock.md)
- [A store node that had not started voted for an outage](bug-unstarted-node-votes-for-outage.md)
- [A worker leaked memory with many combinations of arms and segments](bug-variants-leak-memory.md)
- [A refusal that asked for 1 s ended in a wait of 34 s](bug-brief-refusal-long-wait.md)
- [The first nodes to answer after a power loss got every device's next sync](bug-store-nodes-take-devices.md)
- [Gateway lists sent devices to revoked nodes for a minute](bug-lists-name-revoked-nodes.md)
- [The last running node left its own lists](bug-survivor-sends-devices-away.md)
- [Uploads waited for a lost machine after its successor could commit](bug-uploads-wait-for-lost-machine.md)
- [A node kept the time of each address's last sync until it stopped](bug-addresses-outlive-their-priority.md)
- [Most gateways refused 3% of their syncs for five seconds](bug-gateway-behind-device.md)
- [A gateway served old switches and versions just after a partition](bug-old-switches-after-partition.md)
- [An app up to 0.5.0 got a recalled item after a silent gateway](bug-silent-gateway-misleads-estimate.md)
- [An answer in an outage admitted the device's later syncs](bug-outage-answer-admits-later-syncs.md)
- [Behind a load balancer, a store outage delayed syncs for minutes](bug-balancer-delays-failover.md)
- [A device got a recalled item while all its gateway nodes were cut off from the store](bug-cut-off-gateway-nodes-serve-recalls.md)
- [Two lost datagrams delayed a session's first sync by over a minute](bug-retry-budget-delays-plain-use.md)
- [A background sync continued the failover of an earlier one](bug-background-sync-continues-old-failover.md)
- [A load balancer kept isolated nodes beside current ones](bug-balancer-keeps-isolated-nodes.md)
- [In an outage, each sync waited for every powered-off store node in turn](bug-failover-waits-for-each-store-node.md)
- [A revoked credential's request could share its successor's batch](bug-batch-mixes-credentials.md)
- [A connect timeout made a session wait for minutes beside a running gateway](bug-connect-timeout-counts-as-shedding.md)
- [Two powered-off gateways made a session wait for minutes](bug-lost-host-counts-as-shedding.md)
- [Two tables filled a container's `/dev/shm`](bug-tables-fill-memory-directory.md)

</details>

## The store and its recovery

- [The store at 320M uploads](store-at-scale.md)
- [Attacks on the design of the store at scale](store-at-scale-review.md)
- [The store's files as built](store-files.md)
- [JSON Lines, Parquet and standard input](record-files.md)
- [Segment files, and the index in runs](segment-files.md)
- [Backups with the store's files](backup-with-files.md)
- [The speed of a restore and of a refill](file-transfer-speed.md)
- [Resuming after a declared loss](resuming.md)
- [The store, measured with 320M uploads](store-at-full-size.md)
- [A rebuilt member that idles for 7 s](learner-after-snapshot.md)
- [A rebuild over a slow link](slow-link-rebuild.md)
- [Where a start after a power loss spends its time](power-loss-start.md)
- [Procedures that follow or interrupt one another](recovery.md)
- [Fencing commands and jobs](fencing.md)
- [An epoch is the Unix time](epochs-from-the-clock.md)
- [One content for each version and revision, also after a recovery](confirmed-exposure.md)
- [Recovery after the silent loss of a machine](machine-loss.md)
- [Nodes that join and leave](membership-changes.md)
- [Starting etcd members safely](store-supervision.md)
- [The etcd client](store-etcd-client.md)
- [What a node's other processes spend on polling](store-polling.md)
- [One reader for each node, and a stream to gateway nodes](shared-reads.md)
- [A store that cannot fill up](store-quota.md)
- [Leadership leaves a slow disk](slow-disk-leader.md)
- [Rolling upgrades](rolling-upgrade.md)
- [Access control](access-control.md)
- [What the dashboard is drawn from](dashboard.md)
- [Leads on the store and its recovery](leads-store.md)
- [What shows that a copy is intact](file-evidence.md)
- [What a resume keeps](resume-invariants.md)

<details><summary>Bugs</summary>

- [No copy was verified while a node was absent](bug-absent-node-blocks-verification.md)
- [A partition dropped entries of the change log](bug-change-log-outage.md)
- [A changed `log_group_count` lost acknowledged uploads](bug-changed-log-group-count.md)
- [A command that succeeded printed a traceback](bug-command-prints-closed-loop.md)
- [A rolling reboot spread a corrupt branch page to every copy](bug-corrupt-branch-page.md)
- [Two corrupt values of a record's format byte were accepted](bug-corrupt-format-byte.md)
- [One corrupt member was believed and copied](bug-corrupt-member-believed.md)
- [One flipped bit in `members.json` stopped the whole store](bug-corrupt-members-file.md)
- [One node's corrupt receipt key made counted uploads read invalid](bug-corrupt-receipt-key.md)
- [A flipped revision stopped the store while a third node was away](bug-corrupt-revision-with-two-voters.md)
- [A delayed body outlived its credential](bug-delayed-request-body.md)
- [Deleting `node.crt` stopped every running node](bug-deleted-node-certificate.md)
- [One disk from before a restore blocked a restart](bug-disk-predates-restore.md)
- [A revoked `admin` could read an empty cluster](bug-empty-cluster-reads.md)
- [A store that awaited its restore denied published versions](bug-empty-store-denies-versions.md)
- [A change before a restore cancelled the other switch and every campaign](bug-empty-store-resets-settings.md)
- [An erasure during a backup succeeded while the identifiers stayed readable](bug-erasure-during-backup.md)
- [A gateway could not follow the catalog after a restore](bug-follower-fails-after-restore.md)
- [A graceful restart after a lost machine required `--accept-data-loss`](bug-graceful-restart-needs-override.md)
- [A node that missed a restore did not say why it waited](bug-hidden-cause-of-waiting.md)
- [`store replace-node` at the old address ignored a new public host](bug-ignored-public-host.md)
- [An interrupted restore cut devices off for good](bug-interrupted-restore.md)
- [An outdated gateway turned re-ranking and training on again](bug-isolated-node-undoes-switches.md)
- [A terminated backup left a hidden copy of the store](bug-killed-backup-leaves-copy.md)
- [A busy node could keep the catalog's lease from the others](bug-lease-starves-waiters.md)
- [A file that no node can read](bug-lost-files.md)
- [A replacement could not join while a lost machine's name did not resolve](bug-lost-host-name-blocks-replacement.md)
- [A log group that was lost before its first fold reused receipts](bug-lost-log-group.md)
- [A version that a recovery had lost "was never published"](bug-lost-version-called-unknown.md)
- [A mapped blob could change after its verification](bug-mapped-blobs-change-after-verification.md)
- [An old or empty minority formed a group](bug-minority-forms-a-group.md)
- [A new format was written while nodes of an earlier release ran](bug-new-format-in-mixed-cluster.md)
- [A new node refused a valid credential](bug-new-node-refuses-credential.md)
- [A new store node gave a revoked gateway node the current keys](bug-new-store-node-shares-keys.md)
- [An old disk that recorded one voter and a learner led its own group](bug-old-disk-with-learner.md)
- [An old node key survived the authority's replacement](bug-old-node-key.md)
- [Two old disks of five restarted the group of three](bug-old-quorum-after-growth.md)
- [A node on etcd 3.4 erased its copy for a group that refused it](bug-outdated-etcd-loops.md)
- [The store asked for an override in seed 751](bug-override-in-seed-751.md)
- [Checks and backups of a large store took quadratic time](bug-quadratic-scan.md)
- [A restore could start below a lost restore that had raised its floor](bug-raised-floor-forgotten.md)
- [A recovery after a move to new keys invalidated receipts](bug-recovery-after-move.md)
- [A recovery through a node of 0.2.0 started no epoch](bug-recovery-during-upgrade.md)
- [`store recover` promised an epoch that never started](bug-recovery-skips-empty-log-group.md)
- [A renewed client certificate cut every node off from an existing etcd](bug-renewed-etcd-client-key.md)
- [With one disk lost and one old, a lost upload read `counted`](bug-replaced-batch-reads-counted.md)
- [`store replace-node` handed out retired keys](bug-replacement-keeps-retired-keys.md)
- [`store recover` destroyed the last copy](bug-reseed-destroys-last-copy.md)
- [A restart during a growth waited for a machine that had been removed](bug-restart-during-growth.md)
- [After an outage, a majority of the nodes is not enough](bug-restart-needs-every-node.md)
- [A restore cleared the quality alert and hid earlier versions](bug-restore-clears-alert.md)
- [A restore let a few devices raise the alert](bug-restore-forgets-reporting-devices.md)
- [A restore ignored the quota](bug-restore-ignores-quota.md)
- [A restore linked an erased device to its uploads again](bug-restore-undoes-ended-erasure.md)
- [A personal slate or a product page showed a lost price after a resume](bug-lost-prices-after-resume.md)
- [A restore into a cluster with new keys invalidated receipts](bug-restore-with-other-receipt-key.md)
- [No restore was possible once two of three machines were gone](bug-restore-with-two-machines-gone.md)
- [Uploads from before a restore or recovery were never deleted](bug-restored-uploads-never-deleted.md)
- [A returning node's copy revived a revoked credential](bug-returning-copy-revives-credential.md)
- [A second recovery or restore reused an epoch](bug-reused-epoch.md)
- [A second stop request interrupted a graceful stop](bug-second-signal-interrupts-stop.md)
- [A slow rebuild never finished](bug-slow-rebuild.md)
- [Two copies of one corrupt database outvoted the intact one](bug-snapshot-copies-corruption.md)
- [A SQLite node that restarted on a full disk served no slates](bug-sqlite-restart-on-full-disk.md)
- [A rotation activated a leaked token key](bug-staged-key-survives-leak.md)
- [One start without the data volumes led to the erasure of every copy](bug-start-without-data-volumes.md)
- [The store never formed behind NAT or a Kubernetes Service](bug-store-behind-nat.md)
- [`store status` succeeded although no node could stop](bug-store-status-too-optimistic.md)
- [Open: five nodes wait for the operator after an eviction and two lost disks](bug-store-waits-after-eviction.md)
- [An undecodable record ended the processes that read it](bug-undecodable-record-crash.md)
- [Five nodes never elected a leader after a growth](bug-unrecorded-removal-blocks-restart.md)
- [A wrong clock shortened revocations, and dated commands](bug-wrong-clock-shortens-revocations.md)
- [The change log keeps 2,000 of the API's changes instead of 10,000](bug-change-log-drops-api-changes.md)
- [A node fetched files that it had refused for lack of space](bug-fetch-ignores-reserve.md)
- [One unreadable file stopped the folds of every shard](bug-lost-file-stops-publication.md)
- [Every node reported model version 0](bug-node-reports-version-zero.md)
- [No node could be rebuilt once the disks had reached the reserve](bug-rebuild-stops-at-reserve.md)
- [A corrupt disk counted as rebuilt](bug-rebuilt-disk-keeps-corrupt-files.md)
- [A member's record was saved to a newly mounted volume](bug-record-saved-to-mounted-volume.md)
- [A backup did not fit a disk with under 1 GiB free](bug-restore-on-small-disk.md)
- [After a resume, four members never restarted without one](bug-resume-disables-restart-of-four.md)
- [A resume near the upgrade from 0.4.0 expired uploads](bug-resume-during-upgrade.md)
- [A resume could remove the only valid copy of a file](bug-resume-ignores-files.md)
- [A resume never removed a lost node that was in no group](bug-resume-of-node-outside-groups.md)
- [A resume skipped its check of files if the survivors answered late](bug-resume-skips-late-inventory.md)
- [The scrubber read the page cache](bug-scrub-reads-page-cache.md)
- [A second resume cut acknowledged uploads](bug-second-resume-loses-uploads.md)
- [Uploads filled a small quota before any file was due](bug-small-quota-is-never-filed.md)
- [On SQLite, `store status` ignored files, and `status` advised a restore](bug-sqlite-status-ignores-files.md)
- [A stall was reported as damage](bug-stall-reported-as-damage.md)
- [One stalled disk stopped a shard](bug-stalled-disk-blocks-shard.md)
- [`store status` created a SQLite store under the wrong user](bug-status-creates-store.md)
- [Lost nodes stay members after a recovery that lost a file](bug-lost-file-blocks-departure.md)
- [A slow first commit failed with "the leader changed"](bug-slow-first-commit.md)
- [Simultaneous rebuilds shrank five voters to three](bug-rebuilds-shrink-quorum.md)
- [A restore undid the erasures that its node had missed](bug-restore-misses-late-erasures.md)
- [A resume took an uncommitted batch for the folded one](bug-resume-accepts-replaced-batch.md)
- [A single node neither repaired nor reported a corrupt sector of its database](bug-single-node-hides-corrupt-sector.md)
- [A single node wrote a corrupt page cache over its valid disk](bug-repair-overwrites-valid-disk.md)
- [A slow link of the leader stopped every upload](bug-slow-link-stops-writes.md)
- [The check of SQLite's database could end the whole node](bug-database-check-ends-node.md)
- [`store status` passed before a recovery could use a rebuilt disk](bug-healthy-before-promotion-is-recorded.md)

</details>

## Uploads and versions

- [The upload log: seals, segments, cluster time and the quota](upload-log.md)
- [What an upload costs, and when batches are sent](upload-batching.md)
- [The deduplication index](deduplication-index.md)
- [Erasing a device](erasure.md)
- [Repeating an erasure without touching later uploads](erasure-bounds.md)
- [The update rule: step size, late deltas and poisoning](update-rule.md)
- [Validated weights](validated-weights.md)
- [Withheld gains](withheld-gains.md)
- [Colluding devices](colluding-devices.md)
- [The private quality signal](quality-signal.md)
- [The randomizer and the budget](privacy-mechanism.md)
- [Private metrics](private-metrics.md)
- [Experiments and campaigns](experiments-and-campaigns.md)
- [Leads on learning](leads-learning.md)
- [One Unix time for every process](majority-time.md)

<details><summary>Bugs</summary>

- [An account switch kept the cohort](bug-account-switch-keeps-cohort.md)
- [The alert blamed corrected weights](bug-alert-blames-later-weights.md)
- [The alert expired with its reports](bug-alert-expires.md)
- [Attackers can get slightly worse weights through a trial](bug-attack-on-trials.md)
- [Twelve hostile devices decided a trial among apps of 0.2.0](bug-attackers-outvote-old-apps.md)
- [A forward clock step ended revocations and erasures for good](bug-clock-step-ends-erasures.md)
- [Cluster time stood still during folds](bug-cluster-time-omits-folds.md)
- [The server refused a comparison that an app of 0.1.0 had queued](bug-comparison-of-first-release.md)
- [The daily quota lasted up to two days](bug-daily-quota-outlasts-day.md)
- [Erasing one device deleted the evidence of all others](bug-erasure-deletes-evidence.md)
- [Twenty devices raised the alert in a large fold](bug-false-alert-in-a-large-fold.md)
- [A fit replaced versions that were published during it](bug-fit-overwrites-versions.md)
- [A fold committed a decision whose inputs had changed](bug-fold-commits-on-changed-inputs.md)
- [With `gaussian`, 5% of the devices reverse training](bug-gaussian-hostile-devices.md)
- [An import undid a rollback, and replaced the operator's weights](bug-import-undoes-rollback.md)
- [`late-deltas.toml` passed one run of two](bug-late-deltas-workload.md)
- [Late reports on replaced weights raised an alert against the new ones](bug-late-reports-raise-alert.md)
- [After a logout, the previous shopper's arm kept re-ranking off](bug-logout-keeps-arm-switch.md)
- [An upgrade changed the bytes of a published manifest](bug-manifest-bytes-change.md)
- [Monitoring ended without reports](bug-monitoring-ends-without-reports.md)
- [A fleet of 0.2.0 apps stopped improving after a day](bug-old-apps-stop-improving.md)
- [Another experiment's arm refused the device file](bug-other-experiments-arm.md)
- [After an outage, the attackers' early votes decided a trial](bug-outage-decides-trial.md)
- [The validation set was copied from an unfinished import](bug-partial-validation-set.md)
- [A re-encoding cleared the quality alert](bug-reencoding-clears-alert.md)
- [One weight made the gate reject all training](bug-related-weight-blocks-training.md)
- [A rollback to the same weights cleared the alert](bug-rollback-clears-alert.md)
- [The alert ended while its weights stayed in service](bug-same-weights-clear-alert.md)
- [A second comparison blocked the upload queue](bug-second-comparison-blocks-queue.md)
- [A small fleet raised no quality alert](bug-small-fleet-has-no-alert.md)
- [Stale comparisons voted](bug-stale-comparisons-vote.md)
- [An upload read `counted` although no version tallied it](bug-training-delta-on-an-old-version.md)
- [A trial without a usable validation set stopped retention](bug-trial-blocks-retention.md)
- [A trial replaced weights that were validated during it](bug-trial-replaces-newer-weights.md)
- [An interval with `--device-count` was too narrow](bug-uncounted-arm-interval.md)
- [A campaign that no reader could decode](bug-undecodable-campaign.md)
- [A clock that was ahead ended a campaign for good](bug-wrong-clock-ends-campaigns.md)
- [The audit guessed a trial's threshold](bug-audit-guesses-voter-limit.md)
- [A counter described the end of its session, and not its tiles](bug-counter-describes-session-end.md)
- [One wrong clock still changed data and answers](bug-one-wrong-clock-changes-answers.md)
- [With many counters or a fixed model, 5% of the devices won a trial](bug-settings-weaken-trials.md)
- [Two wrong clocks of five set the epoch below lost versions](bug-two-wrong-clocks-lower-the-epoch.md)
- [One wrong clock of three lets erased devices upload](bug-wrong-clock-admits-erased-uploads.md)
- [One wrong clock of three removes counters from the report](bug-wrong-clock-hides-counters.md)
- [Counters omitted returning shoppers' taps and first sessions](bug-counters-omit-returning-shoppers.md)
- [The rule for weights of skips could undo a trial](bug-skip-rule-overrides-trial.md)
- [Counters and fixed models let orders decide beside a trial](bug-settings-let-orders-decide.md)
- [An erasure without a bound was repeated on later uploads](bug-unbounded-erasure-repeated.md)
- [Folds waited minutes for a new validation set](bug-fold-waits-for-validator.md)

</details>

## The catalog

- [A product is stored as the rows that the shop stated](catalog-rows.md)
- [Storing and changing the catalog](catalog-storage.md)
- [Catalog readers](catalog-readers.md)
- [Long writes and the changes that arrive during them](catalog-concurrency.md)
- [The cost of a region](catalog-regional-cost.md)
- [A variant's SKU names its product on the server](catalog-sku-index.md)
- [Changes that arrive late or twice](catalog-source-versions.md)
- [Imports in parts](catalog-streaming-imports.md)
- [Appending orders and views](sequence-appends.md)
- [Item vectors without a download](item-encoder.md)
- [Item signals](item-signals.md)
- [The shop's vectors](shop-vectors.md)
- [Related items](related-items.md)
- [An independent test of the catalog and device fixes of 0.5.0](independent-shop-test.md)
- [Leads about the catalog and its files](leads-catalog.md)
- [A product records which columns modified its price or stock](catalog-modifier-columns.md)
- [One representation of a product](catalog-one-representation.md)
- [One resolver for every writer](catalog-resolver.md)
- [The model-based test of the catalog's writers](catalog-model-test.md)

<details><summary>Bugs</summary>

- [An added variant had the wrong regional stock and price](bug-added-variant-regional-offers.md)
- [A BigCommerce export's variants and images became products](bug-bigcommerce-subset-accepted.md)
- [A clock that was ahead hid items for good](bug-clock-jump-expires-items.md)
- [Earlier changes overrode an import if clocks differed](bug-clock-skew-overrides-import.md)
- [The report took types of device for identifiers](bug-device-type-as-identifier.md)
- [Devices without an experiment unit vanished from a report](bug-devices-without-a-unit.md)
- [The report added different dollars](bug-dollar-currencies-added.md)
- [A part of a shop's export published its drafts](bug-draft-published.md)
- [`evaluate` scored a regional catalog 0](bug-evaluation-ignores-regions.md)
- [Reports ignored columns that say what a row is](bug-event-columns-ignored.md)
- [An event log lost its times](bug-event-log-loses-times.md)
- [The report dropped part of an exchange's refund](bug-exchange-refund-dropped.md)
- [A fallback overwrote a field whose column was absent](bug-fallback-overwrites-field.md)
- [An XML update cleared the fields that an item omitted](bug-feed-update-clears-fields.md)
- [A parent column of floats split and merged products](bug-float-parent-identifier.md)
- [Scheduling a sale raised today's price](bug-future-sale-raises-price.md)
- [A gift card's row voided a purchase](bug-gift-card-voids-purchase.md)
- [A stock row of a hidden product sold out its other variants](bug-hiding-erases-variant-stock.md)
- [A hung cache write held the catalog's commit lease](bug-hung-cache-holds-lease.md)
- [An import into an erased store reused version 1 and its receipts](bug-import-before-restore.md)
- [An import printed the counts of its file](bug-import-counts.md)
- [An import kept the offers of a deleted region](bug-import-keeps-deleted-region.md)
- [An import kept an ended sale for good](bug-import-keeps-ended-sale.md)
- [An import undid a change that was confirmed while its process started](bug-import-undoes-change-at-startup.md)
- [A simple WooCommerce product got a leftover variation's price](bug-leftover-variations.md)
- [A line break in a value created two wrong items](bug-line-break-splits-row.md)
- [An update of the list price replaced the selling price](bug-list-price-becomes-price.md)
- [Extending a sale revived another variant's ended one](bug-new-dates-revive-variant-sale.md)
- [`NULL` was not empty in every column](bug-null-cells.md)
- [Another option value overwrote a product's only variant](bug-option-value-overwrites-variant.md)
- [An order's total counted for each of its lines](bug-order-total-repeated.md)
- [Cancellations after row 100, or in a second column, were ignored](bug-orders-judged-by-a-sample.md)
- [The new reader rules misread files that 0.3.0 read](bug-ordinary-files-misread.md)
- [An older import undid confirmed changes](bug-overlapping-imports.md)
- [A parent row counted as a variant](bug-parent-row-counts-as-variant.md)
- [The date 0001-01-01 expired a product](bug-placeholder-date-expires-product.md)
- [A placeholder session joined unrelated views](bug-placeholder-session.md)
- [A placeholder or a name voided an order](bug-placeholder-voids-order.md)
- [A column `price_usd` was shown in EUR](bug-price-column-currency.md)
- [A request's price gave all variants the sale of one](bug-price-copies-sale.md)
- [Variants' prices were compared across currencies](bug-prices-compared-across-currencies.md)
- [A draft that its own row published had no price](bug-published-draft-without-price.md)
- [A recall hid an unrelated product](bug-recall-hides-unrelated-product.md)
- [A recall in a file's spelling of a SKU hid nothing](bug-recall-misses-sku-spelling.md)
- [A refund in a row of its own was not subtracted](bug-refund-rows-ignored.md)
- [Refunds missed their orders, or voided others](bug-refunds-miss-their-orders.md)
- [A JSON array of regions hid an item everywhere](bug-region-array-misread.md)
- [An update offered a variant in another variant's region](bug-region-order-shares-variants.md)
- [A regional catalog had no validation set](bug-regional-catalog-not-validated.md)
- [Showing a product in a region restocked its variants](bug-regional-hiding-restocks-variants.md)
- [A stock feed showed a regional product everywhere](bug-regional-product-shown-everywhere.md)
- [A regional product stayed hidden after an import gave it a default price](bug-regional-product-stays-hidden.md)
- [A regional row without a SKU was ignored](bug-regional-row-without-sku.md)
- [A regional sale hid the item's sale outside its own dates](bug-regional-sale-masks-sale.md)
- [Reinstated devices outgrew a commit](bug-reinstated-rows-accumulate.md)
- [`import-related` kept the wrong rows](bug-related-items-lose-scores.md)
- [A refund that each item's row repeats was subtracted several times](bug-repeated-refund.md)
- [A repeated upsert stored other values](bug-repeated-upsert-differs.md)
- [An import restarted an ended sale](bug-replay-revives-ended-sale.md)
- [An item that was sent back gave all variants the lowest price](bug-resent-item-reprices-variants.md)
- [One returned item voided the delivered ones](bug-returned-item-voids-order.md)
- [An item that was removed and added again lost its imported relations](bug-returning-item-loses-relations.md)
- [A sale of 69.00 USD became 69.00 JPY](bug-sale-outlives-currency.md)
- [A sale period was misread](bug-sale-period-misread.md)
- [A second stock column was ignored](bug-second-stock-column.md)
- [A price increase did not reach the tile](bug-selling-price-not-updated.md)
- [An update lost a product's only listed variant](bug-single-variant-lost.md)
- [A change that was answered as skipped took effect](bug-skipped-change-takes-effect.md)
- [A recall by SKU ended without being lifted](bug-sku-recall-ends.md)
- [A sold-out row's unreadable price cleared the stored one](bug-sold-out-row-clears-price.md)
- [Identifiers that a spreadsheet rewrote added duplicate products](bug-spreadsheet-identifiers.md)
- [A file without a stock column restocked items](bug-status-restocks-item.md)
- [The status "out of stock" removed an item](bug-stock-status-removes-item.md)
- [The report ignored the time of day](bug-time-of-day-ignored.md)
- [A truncated file was imported](bug-truncated-catalog-file.md)
- [A product ranked by its best variant's sales alone](bug-units-sold-not-summed.md)
- [An update's unknown variants replaced the stored ones](bug-unknown-variant-overwrites-others.md)
- [An update ignored an unpublished row without naming it](bug-unmatched-unpublished-row.md)
- [A variation without a price kept a sold-out product on sale](bug-unpriced-variation-on-sale.md)
- [An update put an unpublished variation on sale](bug-unpublished-variation-on-sale.md)
- [Readers dropped values without naming them](bug-unread-values-not-named.md)
- [One row's currency cleared or replaced another's](bug-update-clears-currency.md)
- [Correcting next week's sale price started the sale](bug-update-clears-sale-dates.md)
- [An update dropped changes without naming them](bug-update-drops-changes-silently.md)
- [An update duplicated a product, or cleared its variations' prices](bug-update-duplicates-product.md)
- [An update with one row of a product misread it](bug-update-omits-parent-row.md)
- [`--time-zone` shifted a column in UTC](bug-utc-column-shifted.md)
- [A dearer variant was served for seconds after a sale's boundary](bug-variant-choice-late.md)
- [A supplemental feed's row changed all variants](bug-variant-row-changes-product.md)
- [An update skipped WooCommerce variations without their parent's row](bug-variation-without-parent-row.md)
- [TypeScript did not normalize a view's category and brand](bug-view-category-not-normalized.md)
- [A Wix price update dropped surcharges and discounts](bug-wix-price-drops-adjustments.md)
- [Variations became products without a Type column](bug-woocommerce-export-without-type.md)
- [12,800 JPY became 12.800 JPY](bug-yen-divided-by-1000.md)
- [`--append` took a file of other sessions for a repetition](bug-append-drops-other-sessions.md)
- [A new product's changes by SKU stayed pending in one request](bug-batched-sku-change-stays-pending.md)
- [`catalog check` crashes if its output is ASCII](bug-check-crashes-on-ascii-output.md)
- [Concurrent recalls stopped removals for a minute](bug-concurrent-recalls-block-catalog.md)
- [An update cleared offers and attributes for a value that was no null object](bug-empty-cell-clears-offers.md)
- [An expired variant stayed on sale beside a regional one](bug-expired-variant-stays-on-sale.md)
- [A price update of a plain file or a feed shows unpublished products](bug-feed-update-publishes-hidden-product.md)
- [A 16-bit grey PNG got a white preview](bug-grey-preview-is-white.md)
- [A feed with versions filled the store](bug-histories-never-compacted.md)
- [After an import, a late removal deleted a newer product](bug-import-breaks-version-order.md)
- [An import hung when a worker was killed within its result](bug-import-hangs-after-worker-kill.md)
- [An import left vectors of two embedding models](bug-import-mixes-embedding-versions.md)
- [An import applied concurrent changes three times](bug-import-repeats-changes.md)
- [An item that was sent back during an import repriced all variants](bug-import-spreads-restated-price.md)
- [An import that regrouped variants undid their changes](bug-import-undoes-change-of-regrouped-sku.md)
- [An import undid a removal that arrived out of order](bug-import-undoes-reordered-change.md)
- [An order file's line number was read as the item](bug-item-number-outranks-sku.md)
- [A large request lost a concurrent change, and misreported its own](bug-large-request-conflicts.md)
- [A change by SKU was lost if the SKU moved between products](bug-late-change-of-moved-sku.md)
- [A late change overrode an import that had changed no field](bug-late-change-overrides-import.md)
- [A Merchant update of an offer changes the product whose group has that number](bug-merchant-offer-id-names-group.md)
- [A new SKU became an alias of the only variant](bug-new-sku-becomes-alias.md)
- [A new variant kept another variant's sale, price or stock](bug-new-variant-takes-foreign-values.md)
- [A refund of one unit voided a purchase of three](bug-partial-refund-voids-purchase.md)
- [A product's null kept one variant's limit](bug-product-null-keeps-variant-limit.md)
- [An update of a product's own row neither starts nor ends its sale](bug-product-row-update-loses-sale.md)
- [A product's sale took the dates or the price of one variant](bug-product-sale-takes-variant-dates.md)
- [An update of quantities ignores the shop's stock policy](bug-quantity-update-ignores-stock-policy.md)
- [A recall of a shared SKU could miss a product](bug-recall-misses-shared-sku.md)
- [A refund's `parent_id` 1 did not name the order 0001](bug-refund-parent-without-zeros.md)
- [An order file's refunded quantity was ignored](bug-refunded-quantity-ignored.md)
- [A regrouped product lacked its SKUs on devices](bug-regrouped-product-lacks-skus.md)
- [A SKU that had been an `item_id` could not be removed](bug-removal-of-former-item-id.md)
- [A returning product made an old change of its former SKU apply again](bug-returning-product-repeats-sku-changes.md)
- [A large sale's end delayed an expiration](bug-sale-end-delays-expiration.md)
- [Two WooCommerce products with one SKU get each other's variations](bug-shared-parent-sku.md)
- [Showing a hidden product restocked its sold-out variant](bug-showing-product-restocks-variant.md)
- [A WooCommerce product that becomes simple keeps its former variations](bug-simple-product-keeps-variations.md)
- [The SKU of a skipped row named the whole product](bug-skipped-sku-names-product.md)
- [A change by SKU with its product's version was dropped](bug-sku-change-with-equal-version.md)
- [An update by SKU changes the product whose ID equals that SKU](bug-sku-column-changes-other-product.md)
- [A column of SKUs was read as `item_id`s](bug-sku-column-read-as-item-ids.md)
- [A SKU outranked an `item_id` in orders, views and related items](bug-sku-outranks-item-id.md)
- [A change by SKU was lost if its product's `skus` overtook an import](bug-skus-overtake-import.md)
- [Typed values lost their meaning as text](bug-typed-values-read-as-text.md)
- [An update deleted the other variants of a product from a request](bug-update-deletes-variants.md)
- [The removal of a variant reached devices about 5 s late](bug-variant-removal-arrives-late.md)
- [A variant that waited for its price was shown without one](bug-waiting-variant-shown-without-price.md)
- [One product with many variants and regions blocked all catalog writes](bug-wide-product-blocks-catalog.md)
- [A Wix percentage gave a price of 1699.15 JPY](bug-wix-discount-has-fraction-of-yen.md)
- [A Wix price update drops surcharges that are all equal](bug-wix-equal-surcharges.md)
- [A Wix update changes the wrong variant if the variants have no SKU](bug-wix-variants-without-sku.md)
- [Changes of a SKU that two products had were lost, or reached the wrong one](bug-changes-of-shared-skus.md)
- [An import lost the change of a SKU that a request had just moved](bug-journal-misses-moved-sku.md)
- [A change that is older than an item's last 16 can give another result](bug-late-change-beyond-window.md)
- [A null object beside one of its values cleared nothing](bug-null-object-beside-value.md)
- [`skus` did not return a variant that was removed while it waited for a price](bug-removed-variant-keeps-waiting.md)
- [An item that was sent back ended its other variants' sales](bug-resent-dates-end-other-sales.md)
- [A change by SKU reached only the first variant with that SKU](bug-sku-of-several-variants.md)
- [`#N/A` in `item_group_id` merged all ungrouped products](bug-placeholder-group.md)
- [A quotation mark merged the rows of a tab-separated file](bug-quotation-mark-merges-rows.md)
- [Repeated rows of a shop's export became variants that no change reached](bug-repeated-export-rows.md)
- [An update with the columns `sku,stock,price` changed nothing](bug-sku-file-skipped.md)
- [After the upgrade, one vector of another dimension locked out the right ones](bug-unrecorded-vector-dimension.md)
- [An import applied its file to a state that had later changes](bug-import-applied-after-later-changes.md)
- [Two new refusals hit files that 0.5.0 imported rightly](bug-option-titles-refused.md)
- [A SKU's change was lost beside an import, or reached the wrong product](bug-sku-owners-beside-import.md)
- [A report took Shopify's point-of-sale terminal for the device](bug-terminal-read-as-device.md)
- [Three levels of `parent_id` listed a product without a price](bug-three-parent-levels.md)
- [A node with a wrong clock deleted replaced blobs at once](bug-wrong-clock-prunes-cache.md)

</details>

## Libraries and ranking

- [The wire format of the item library](library-protocol.md)
- [Storing and serving the item library](library-server.md)
- [Retrieving and ranking from a library](library-retrieval.md)
- [The library on the device](device-library.md)
- [Compact syncs and packs](packs.md)
- [What goes on a page](page-planning.md)
- [Previews](previews.md)
- [How a slate is assembled](slates.md)
- [Personal slates](personal-slates.md)
- [Ranked product pages](ranked-product-pages.md)
- [Surfaces](surfaces.md)
- [The re-ranker: features, training and the prior](reranker.md)
- [Model shapes](model-shapes.md)
- [A model that uses 50 million uploads](sequence-model.md)
- [Taps, views and the first weights](taps-and-views.md)
- [Where a realistic catalog loses its hits](realistic-hit-rate.md)
- [How a variant's SKU reaches the device](device-skus.md)

<details><summary>Bugs</summary>

- [A device downloaded one pack of details for ever](bug-details-pack-repeats.md)
- [Details waited for a pack that could not come](bug-details-wait-for-pack.md)
- [A discarded plan counted as done](bug-discarded-plan.md)
- [A block that had been hidden showed an outdated price](bug-hidden-block-keeps-price.md)
- [Long image URLs gave a library of under 1,024 items](bug-long-urls-shrink-library.md)
- [A region with a non-ASCII name got no packs](bug-non-ascii-region-packs.md)
- [A compact response could exceed 4 MiB](bug-oversized-compact-response.md)
- [With the app's own I/O, the library ignored the metered budget](bug-own-io-ignores-metered-budget.md)
- [With the app's own I/O, a slow link stopped all syncs](bug-own-io-slow-link.md)
- [Packs were dropped before their ten minutes](bug-pack-retention.md)
- [Short runs exceeded the metered budget](bug-pack-spending-not-stored.md)
- [Without BackgroundRunner, previews stopped all photos](bug-photos-wait-for-previews.md)
- [One image crashed every build of previews](bug-preview-image-crash.md)
- [A build deleted the published preview index](bug-preview-index-deleted.md)
- [Large images multiplied the memory of a build](bug-preview-memory.md)
- [Devices kept a corrupt preview pack](bug-preview-pack-digest.md)
- [Restocked best sellers stayed out of a full library](bug-restocked-best-sellers-wait.md)
- [A slate was nearly empty after most best sellers had gone](bug-short-slate.md)
- [A signed image URL got no preview](bug-signed-image-url.md)
- [A device without room for four blocks downloaded them at every sync](bug-small-library-downloaded-again.md)
- [One thin image crashed a build of previews](bug-thin-image.md)
- [Unavailable items filled the library](bug-unavailable-items-fill-library.md)
- [After an unsaved install, the Python SDK applied an old pack or a second response](bug-unsaved-install-keeps-packs.md)
- [A cached product page lost related items after a restart](bug-withdrawals-not-stored.md)
- [Similar tiles came from another category](bug-category-bucket-collision.md)
- [A library with room lacked the dozen of most categories](bug-category-dozen.md)
- [A shop could not switch to an embedding model of another dimension](bug-embedding-dimension-is-permanent.md)
- [With many regions, libraries followed the catalog only after minutes](bug-planning-lags-with-many-regions.md)
- [A restock in nine regions made their devices discard their libraries](bug-restock-discards-libraries.md)

</details>

## Devices and SDKs

- [What the device stores, and when it takes effect](device-state.md)
- [A second client, and keeping it equal to the first](typescript-client.md)
- [The item library in Hermes](typescript-library.md)
- [Side channels of the TypeScript SDK](typescript-side-channels.md)
- [The React Native package](react-native.md)
- [Native hosts around one core](native-hosts.md)
- [Compiled loops in the native hosts](native-kernels.md)
- [What bounds the devices' slowest events and their start](native-tails.md)
- [The native hosts against a hostile server](native-hostile-server.md)
- [Event to new order, and the first tile](event-latency.md)
- [The storefront's photos and dwells](storefront-state.md)
- [Leads about devices](leads-devices.md)
- [What a grant, a withdrawal and a logout do to each piece of state](consent-and-logout-rules.md)
- [Confirming a code without decoding the library](product-identity.md)

<details><summary>Bugs</summary>

- [Boosts and short sessions switched off the reaction to a dwell](bug-boosts-override-dwell.md)
- [The TypeScript checksum missed zeroed runs](bug-checksum-misses-zeroed-runs.md)
- [A frozen tab undid a withdrawal after the storage was cleared](bug-cleared-storage-revives-consent.md)
- [A closed device overwrote its successor's account](bug-closed-device-commits.md)
- [An upload left while the consent switch showed off](bug-consent-changes-while-opening.md)
- [The dashboard and the storefront showed misleading states](bug-dashboard-misleads.md)
- [A changed clock or a sleep shifted sales](bug-device-clock-shifts-sales.md)
- [Displayed tiles kept an ended sale, a withdrawn label or an unconfirmed price](bug-displayed-tiles-outdated.md)
- [An eviction followed by a new tab refilled the budget](bug-eviction-before-new-tab.md)
- [A file that was lost while the app ran did not heal](bug-file-lost-while-app-runs.md)
- [The first list of photos took four times the metered budget](bug-first-photos-exceed-budget.md)
- [A frozen tab stopped the installs of every other tab](bug-frozen-tab-blocks-storage.md)
- [A kill or a full disk undid a logout](bug-interrupted-logout.md)
- [An item's number stood for its identity](bug-item-number-as-identity.md)
- [A killed simulated app reported an install that it had not stored](bug-killed-app-reports-install.md)
- [A killed simulated app showed a viewport](bug-killed-app-shows-viewport.md)
- [The React Native list lost dwells after a return, and invented some in the background](bug-list-dwell-after-return.md)
- [A list took its tiles before the session or the shopper's sync](bug-list-fills-too-early.md)
- [A logout during the first install kept the slate](bug-logout-during-first-install.md)
- [An item that changed its slot lost its tile](bug-moved-item-loses-tile.md)
- [A logout in a tab of 0.3.0 left a newer tab's history on the disk](bug-older-tab-leaves-edits.md)
- [A tab of 0.2.0 left wrong prices and deleted an upload](bug-older-tab-misreads-storage.md)
- [Rapid navigation lost training events and hidden items](bug-rapid-navigation-loses-edits.md)
- [A hidden or ordered item kept its tile](bug-refresh-keeps-hidden-tile.md)
- [A product page's related items did not lead the feed on the next page](bug-related-items-not-stored.md)
- [A reloaded product page got none of its related items first](bug-reloaded-product-page.md)
- [Re-ranking misses 10 ms in throttled Chromium (open)](bug-reranking-misses-10-ms.md)
- [Over 64 changes removed every tile outside the library](bug-short-withdrawal-list.md)
- [A corrupt SQLite page refilled the budget or stopped syncs](bug-sqlite-corruption-on-phones.md)
- [A storage fault kept recalled items on screen](bug-storage-faults-block-syncs.md)
- [A suspension during an install silenced the device](bug-suspension-during-install.md)
- [Merging two tabs' histories lost impressions of campaigns](bug-tabs-lose-impressions.md)
- [A tab showed another tab's region](bug-tabs-mix-regions.md)
- [Tabs that saved at once overwrote each other's history](bug-tabs-overwrite-history.md)
- [Two tabs that switched to the same shopper logged each other out](bug-tabs-switch-identity-at-once.md)
- [Two tabs trained on the same events](bug-tabs-train-twice.md)
- [A tile outside the library kept an old price](bug-tile-outlives-price.md)
- [A tile outside the library outlived its recall or sale](bug-tile-outlives-recall.md)
- [A tile outside the library kept the previous region's price](bug-tile-outlives-region.md)
- [On a slow phone, the training pause showed whether a session had events](bug-training-pause-on-slow-phones.md)
- [With the app's own I/O, the duration of training revealed behaviour](bug-training-time-with-own-io.md)
- [BackgroundRunner sent an upload after a logout or a withdrawal](bug-upload-sent-after-erasure.md)
- [A tile had the price of a sold-out or dearer variant](bug-variants-not-stored.md)
- [The feed showed the item that the previous page had viewed](bug-view-forgotten-by-next-page.md)
- [The session's WebSocket sent the shop's cookies](bug-websocket-sends-cookies.md)
- [One name hid the product of another](bug-colliding-names.md)
- [The dashboard's rates lagged, and it called a hung node isolated](bug-dashboard-rates-and-states.md)
- [A dead address or connection was used forever](bug-dead-address-used-forever.md)
- [Python 0.4.0 discarded the storage of 0.5.0](bug-downgrade-discards-storage.md)
- [An erased slate's photos were still fetched and cached](bug-erased-slate-photos.md)
- [An erasure deleted photos that had been fetched again](bug-erasure-deletes-refetched-photos.md)
- [Events from before the grant of consent shaped uploads](bug-events-before-consent-in-uploads.md)
- [A burial withholds related items before it starts](bug-future-burial-withholds-related-items.md)
- [The marker of an interrupted erasure said too little](bug-interrupted-erasure-markers.md)
- [An offline device shows an expired product](bug-offline-device-shows-expired-product.md)
- [A product's old row shadowed its new one](bug-old-row-shadows-product.md)
- [The next shopper got the previous one's personal slate](bug-previous-shoppers-personal-slate.md)
- [Python did not find items whose identifiers share a code](bug-shared-identifier-code.md)
- [Tiles were no longer skips after a department or a long press](bug-skips-lost-after-department-or-press.md)
- [A SKU took the place of an equal `item_id`](bug-sku-shadows-identifier.md)
- [SKUs and orders missed tiles outside the library](bug-skus-outside-the-library.md)
- [The storefront kept a previous shopper's data, and lost the home feed](bug-storefront-state.md)
- [A surface's list was empty after a refresh, or repeated its tiles](bug-surface-list-restarts.md)
- [Tabs exceeded a campaign's daily cap](bug-tabs-exceed-daily-cap.md)
- [A tap counted as interest in its neighbours](bug-tap-credits-neighbours.md)
- [A surface was empty although the device held its items](bug-term-collision-empties-surface.md)
- [A tile outside the library missed the start of its sale](bug-unheld-tile-misses-sale.md)
- [Leaving a page just after a session lost its upload](bug-upload-lost-on-leaving.md)
- ["New device" reloaded each tab several times, and could replace the device twice](bug-storefront-reloads.md)
- [Python dropped the scope of a link-local address](bug-link-local-address.md)
- [Swift on Linux read far into an oversized response, and could crash](bug-swift-reads-oversized-response.md)
- [Swift on Linux took a proxy's status for the gateway's](bug-swift-takes-proxy-status.md)
- [An unknown name with the code of a long SKU hid a wrong product](bug-sku-code-hides-product.md)
- [A tile that moved during a press credited the neighbours](bug-press-ends-rest.md)
- [A pull to refresh left a small shop's home feed blank](bug-refresh-empties-home-feed.md)
- [A product returned after the order of a sold-out variant](bug-sold-out-variant-returns.md)
- [A product outlasted its last variant where another region still sold it](bug-default-region-outlasts-its-variants.md)
- [Expiration dates did not reach devices after an upgrade](bug-upgrade-lacks-expiration-dates.md)
- [A shop-wide sale removed the tiles of available items](bug-sale-removes-tiles.md)
- [A stored lag above the revision stopped Python's syncs](bug-lag-exceeds-revision.md)

</details>

## Tests and releases

- [An independent check of the promises](independent-check.md)
- [Fault runs against the fixes of 0.5.0](fault-runs-0.5.0.md)
- [The device against a hostile server](hostile-server.md)
- [Checks that had become weaker](restored-checks.md)
- [Did a test or a promise become weaker in 0.5.0?](test-strictness.md)
- [Checking 3 million devices without keeping their history](checker.md)
- [Deterministic simulation](deterministic-simulation.md)
- [The fault campaign](fault-campaign.md)
- [Simulating millions of devices](fleet-simulator.md)
- [Simulating and checking the item library](library-simulation.md)
- [Judging a feed without real shoppers](shopper-model.md)
- [Trying workloads that the simulator had not seen](workload-trials.md)
- [CI in ten minutes](parallel-ci.md)
- [Results of earlier releases](earlier-results.md)
- [The simulator stays in the server's distribution](one-distribution.md)
- [Results of release 0.1.0](results-0.1.0.md)
- [Results of release 0.2.0](results-0.2.0.md)
- [Review of the catalog's new writer](review-catalog-writer.md)
- [Review of the common time, batched commands and the receipt key's check](review-clocks-and-commands.md)
- [Did the changes to consent, counters and trials weaken a test?](review-consent-and-counters.md)
- [Review of the changes to the file readers](review-file-readers.md)
- [Review of product identity, library repairs and a worker's caches](review-identity-and-plans.md)
- [Review of the evidence of an outage](review-outage-evidence.md)
- [Review of taps, the storefront, the dashboard and dead addresses](review-browser-and-addresses.md)
- [A review of the retry budget](review-retry-budget.md)
- [A review of the server's speed changes](review-speed-changes.md)
- [A review of the proofs behind the assumptions](review-proofs.md)
- [A review of the promises that became weaker](review-promises.md)
- [Review of the fixes to the device SDKs and to learning](review-devices.md)
- [Review of the failover, the lease and the retry budget](review-failover.md)
- [A review of the fixes to the store and recovery](review-store.md)
- [A review of the fixes of the catalog and its readers](review-catalog-fixes.md)
- [A review of the last changes of 0.5.1](review-late-changes.md)
- [Timing a TypeScript call in the hostile server's check](hostile-server-thread-time.md)

<details><summary>Bugs</summary>

- [The hostile server reported a retry that it had caused](bug-checker-blocked-websocket.md)
- [The independent check read the final libraries before they were planned](bug-checker-final-read-before-planning.md)
- [The checker forgot a damaged copy that an old disk brought back](bug-checker-old-disk-revives-damage.md)
- [The independent check's client installed an older revision](bug-checker-older-revision.md)
- [The independent check's operator queued behind its own clients](bug-checker-operator-in-busy-loop.md)
- [The simulator's checker reported P2 for a pack that was listed under a new name](bug-checker-pack-names.md)
- [The checker replayed a response that the device had not installed](bug-checker-replays-other-response.md)
- [The independent check refused an old title that awaited the item's whole row](bug-checker-title-after-region-change.md)
- [A planted violation showed only in some histories](bug-checker-uncertain-history.md)
- [The fleet's report assumed the time of a fault](bug-report-assumes-fault-time.md)
- [Two tests failed on a starved machine although the product was right](bug-tests-that-depend-on-load.md)
- [The simulator lagged on an idle host](bug-simulator-lag.md)
- [Three browser tests replaced a method that the bundle had renamed](bug-tests-replace-mangled-method.md)

</details>
