"""The metrics that a workload's `[pass]` table can bound, each with its definition.

Metrics of the service cover the measured interval, and leave out defective devices and the harness's own
requests. Metrics of tiles come from full clients. Quality is the tap probability under the shopper model.
"""

METRIC_NAMES = (
    "safety_violation_count",  # Of all the checks in checker/findings.py.
    "unresolved_upload_count",  # Acknowledged uploads that are in no version after the drain.
    # How late the simulator ran users' actions. It also counts toward latencies, so above 10 ms it
    # invalidates those that are under ten times as long. A bound on a duration also bounds it: to half of
    # that, within 10 ms to 1 s.
    "generator_lag_p99_ms",
    # From when a sync was due to a usable response, through refusals and retries, without the access
    # network's delays and losses. A sync that never completes is infinite.
    "slate_p99_ms",
    "slate_window_p99_ms",  # The worst p99 of a 5 s block, except blocks in which a fault starts.
    # From session start to an installed slate, on any online device with an empty cache, network included. A
    # session that ends after more than 2 s without one is infinite.
    "first_slate_p99_ms",
    # Wall time from a viewport's last event to the next tiles, without waits for the host's cores, times the
    # slow-device factor, plus the rest of an install in progress.
    "rerank_p99_ms",
    "candidate_count_p1",  # Distinct items of a slate that the device may show.
    # At display online, the time since the last successful sync, or since the first catalog change that it
    # lacked. A session's first request is left out.
    "slate_age_p99_sim_s",
    # Tiles demanded online that were re-ranked, new to the session, and within `max_slate_age_p99_sim_s`
    # (default 120).
    "valid_tile_fraction",
    "fallback_tile_fraction",  # Displayed tiles in server order.
    "empty_feed_fraction",  # Tiles demanded online that the device could not supply.
    "exhausted_feed_fraction",  # The same, without the tiles that precede a device's first response.
    # Tiles displayed online that the session had shown before. A restart of the app begins a new session.
    "repeated_tile_fraction",
    # Tiles re-ranked while the device was offline or its last sync had failed, among those that its library
    # could still supply.
    "offline_rerank_fraction",
    # Long dwells and quick skips that moved their category's retrieved items in their direction, against a
    # replay without the event.
    "reaction_fraction",
    "intent_coverage",  # Intent changes for which the device held an undisplayed item of the new category.
    # Displayed quality, divided by that of a counterfactual shopper with the same intents who sees the listed
    # items in popularity order.
    "feed_lift",
    "rerank_lift",  # Like `feed_lift`, but the other shopper sees the same slates in server order.
    # Quality of the final version divided by that of the first, for held-out users on slates from before the
    # run. A bound gets 1,600 users, with an error of 0.01. Otherwise there are 100, with one of 0.04.
    "model_lift",
    "late_cohort_lift",  # Like `model_lift`, for users of the late cohort.
    # The greatest relative loss from a version to the next, on identical situations sampled from the held-out
    # sessions. Injected versions are left out.
    "version_regression",
    # (`model_lift` - 1), divided by the same in a second run without late uploads, offline devices and
    # misbehaviour. That run takes place only if a bound needs it, and each user then has four sessions.
    "control_gain_ratio",
    # Inserted items' share of delivered slates, divided by their share of the catalog at the time.
    "new_item_exposure_ratio",
    # Over removed items: from the acknowledged removal to the last display online, or 0. Tiles from the cache
    # during a session's first request are left out. The report's `removal_max_sim_s` is the maximum.
    "removal_p99_sim_s",
    # From an acknowledged catalog change to its install on each continuously online device. It is infinite if
    # the device stops without it after 90 s.
    "change_p99_sim_s",
    # Scrolling time from an empty cache to a full library. A fill abandoned after an hour is infinite.
    "library_fill_p99_sim_s",
    # From a publication to its install on continuously online devices. One that stops first is left out
    # within the workload's bound (by default at most 120 s), and is infinite after it.
    "adoption_p99_s",
    "rollback_p99_s",  # Like `adoption_p99_s`, from a rollback request.
    "upload_ack_p99_s",  # From when an upload was due to its acknowledgment, less the time offline.
    "upload_resolution_p99_sim_s",  # From the acknowledgment to the publication that settles the upload.
    # Trained uploads that a version counted. Those deleted with consent or storage, or superseded by a
    # rollback or a new feature space, are left out.
    "upload_included_fraction",
    "late_included_fraction",  # Like `upload_included_fraction`, for late uploads of lag 1 to 3.
    # How well a classifier tells the members of privacy pairs apart by the count, size and timing of
    # requests. It needs 5 pairs; with n, its standard error is 0.4 / sqrt(n).
    "undeclared_channel_auc",
    "upload_epsilon",  # The declared epsilon, or what the measured noise proves if that is greater.
    "device_daily_epsilon",  # The greatest sum of `upload_epsilon` on one device in 24 hours.
    "download_kib_per_scroll_minute",  # HTTP heads and bodies received, without TLS and TCP overhead.
    # The lowest rate of slates over 5 s of an overload, divided by the rate in the 10 s before it.
    "overload_goodput_ratio",
    "retry_amplification",  # Attempts, hedges included, for each sync or upload.
    # From the end of a disturbance, or the start of a permanent fault, to five seconds in which about 1% of
    # syncs and uploads or fewer are slow. Slow is twice the earlier p99, and at least 50 ms (uploads: 500 ms)
    # above it.
    "recovery_s",
    # Peak resident memory of the nodes' processes, divided by that at the start of the measured interval. The
    # report lists batch jobs apart.
    "memory_growth_ratio",
)
