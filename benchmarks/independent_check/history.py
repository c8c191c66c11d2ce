"""What clients, devices and the operator sent and got back. Times are the harness's Unix seconds."""

from collections import Counter, namedtuple
from dataclasses import dataclass, field

TIME_SCALE = 7200
DAY_SECONDS = 86400 / TIME_SCALE  # The staleness limit and the budget's window, in wall time.
MAX_UPLOADS_PER_VERSION = 4
REGIONS = ("", "US", "DE", "FR")
SURFACE = "similar"  # The one that has counters.
COUNTER_FRACTION = 0.2  # Once set, it never changes.
NEW_DEVICE_PREFIX = "new-device-"
# Every import has these items, and only probes.py changes them. The first is never out of stock.
PROBE_ITEM_IDS = [f"probe-{index}" for index in range(9)]

# `code` is "ok", a refusal code or "no_response". `response` is the first message of an "ok".
Exchange = namedtuple("Exchange", "client start end request code response")
# A response that a library client installed, with its decoded tables.
Install = namedtuple("Install", "client region request response updates groups promoted_updates")
# `lineage` changes when the harness restores the device from a backup.
Display = namedtuple(
    "Display", "client lineage is_offline version is_reranked feature_space region revision detail_lag items"
)
# What a device held during a session. `rules_key` is the digest and the revision of its rules.
HeldState = namedtuple("HeldState", "model_version rules_key is_reranking_enabled")
# `held_states` are those of the upload's session, in order.
Training = namedtuple("Training", "client time upload_id base_version payload held_states")
# A resume from old disks is like a restore, except that the uploads on surviving versions stay valid.
Restore = namedtuple(
    "Restore", "backup_start backup_end backup_version loss_time epoch is_resume", defaults=[False]
)
# `values` maps item identifiers to the fields that were set. `revision` is None if the result is unknown.
CatalogWrite = namedtuple("CatalogWrite", "start end is_import revision values")
SettingsWrite = namedtuple("SettingsWrite", "start is_confirmed frozen_version label")
# Each of `parts` is a received datagram's size, count of parts, nonce and hash.
DatagramExchange = namedtuple("DatagramExchange", "is_validated sent_sizes parts")
# The command ran from `start` to `end`, and the search ended at `time`.
# With `is_undisturbed`, no fault overlapped it, so the search included the unlisted files of every disk.
Erasure = namedtuple("Erasure", "start end time clients upload_count remaining_identifiers is_undisturbed")


@dataclass
class History:
    syncs: list = field(default_factory=list)
    uploads: list = field(default_factory=list)
    app_outcomes: list = field(default_factory=list)  # (app, token, receipt, status, version), from its SDK.
    manifest_reads: list = field(default_factory=list)
    installs: list = field(default_factory=list)
    response_counts: Counter = field(default_factory=Counter)  # By transport.
    datagram_exchanges: list = field(default_factory=list)
    tickets: list = field(default_factory=list)
    pack_downloads: list = field(default_factory=list)  # (name, "intact" or "corrupt" or "failed")
    forbidden_requests: list = field(default_factory=list)  # (revoked or suspended credential, HTTP status)
    device_requests: list = field(default_factory=list)  # (client, path, body) from real devices.
    requests_without_consent: list = field(default_factory=list)  # (client, path)
    displays: list = field(default_factory=list)
    trainings: list = field(default_factory=list)
    discarded_upload_ids: set = field(default_factory=set)  # Unsent at a restore or a consent withdrawal.
    releases: list = field(default_factory=list)  # (version, kind) as confirmed to the operator.
    catalog_writes: list = field(default_factory=list)
    counter_totals: Counter | None = None  # At the end, by source and outcome, or None for ignored ones.
    personal_tile_count: int = 0
    order_import_count: int = 0
    settings_writes: list = field(default_factory=list)
    erasures: list = field(default_factory=list)
    reinstatements: list = field(default_factory=list)  # (start, clients), after each attempted erasure.
    file_names: dict = field(default_factory=dict)  # Those seen on one node's disk, by kind.
    # By client that syncs at nodes which started after that removal. A revoked client has infinity.
    min_revisions: dict = field(default_factory=dict)
    faults: list = field(default_factory=list)
    suspensions: list = field(default_factory=list)  # (command, exit status) of each suspended command.
    restore: Restore | None = None
    resume_count: int = 0  # Each starts an epoch, but may lose nothing.
    drain_time: float = 0.0  # From here on, no fault is active and nothing new is uploaded.
    final_syncs: list = field(default_factory=list)  # One for each gateway.
    stalls: list = field(default_factory=list)  # Each failure to recover.

    def is_version_lost(self, version):
        return self.restore is not None and self.restore.backup_version < version < self.restore.epoch
