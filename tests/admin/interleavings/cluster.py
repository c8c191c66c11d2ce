"""A cluster's stores, what its operations acknowledged, and the check of one against the other."""

import copy
import shutil
import tempfile
from collections import Counter
from dataclasses import dataclass, field
from operator import lt
from pathlib import Path
from typing import NamedTuple

from fixtures.aggregation import erase_stores
from fixtures.catalog import open_catalog
from fixtures.kernels import fetch_outcome
from splitrank.access.revocations import RevocationFollower
from splitrank.admin.backup import restore_backup
from splitrank.admin.operator import Operator
from splitrank.aggregation.segments import MissingBatchError
from splitrank.aggregation.version_records import read_latest_record
from splitrank.membership.heartbeats import MembershipFollower
from splitrank.protocol.messages import OutcomeStatus
from splitrank.runtime.secrets import SecretFiles
from splitrank.versions.audit import audit_version
from splitrank.versions.follower import VersionFollower
from splitrank.versions.manifests import read_manifests


@dataclass
class Ledger:
    """What has been acknowledged since the stores were last erased, or before the restored backup began."""

    manifests: set = field(default_factory=set)
    positions: list = field(default_factory=list)
    removed_item_ids: set = field(default_factory=set)
    controls: dict = field(default_factory=dict)
    is_valid_by_credential: dict = field(default_factory=dict)
    is_revoked_by_device: dict = field(default_factory=dict)
    erased_device_ids: set = field(default_factory=set)
    arm_names: set = field(default_factory=set)
    campaigns: dict = field(default_factory=dict)  # Whether each exists, by name.
    stopped_names: set = field(default_factory=set)


class Backup(NamedTuple):
    path: Path
    ledger: Ledger


def ignore_progress(stage, fraction):
    pass


class Cluster:
    def __init__(self, config, stores, directory):
        self.config = config
        self.stores = stores
        self.directory = directory
        self.ledger = Ledger()
        self.positions = []  # Of every acknowledged upload, lost ones included.
        self.backups = []

    async def read_entries(self):
        return [await store.get_range("", "~", 100_000) for store in self.stores.groups]

    async def save_state(self):
        return await self.read_entries(), copy.deepcopy((self.ledger, self.positions, self.backups))

    async def load_state(self, state):
        entries_by_group, records = state
        await self.erase_stores()
        self.ledger, self.positions, self.backups = copy.deepcopy(records)
        shutil.rmtree(SecretFiles(self.config.secrets_directory).access_directory, ignore_errors=True)
        SecretFiles(self.config.secrets_directory).epoch.unlink(missing_ok=True)
        for store, entries in zip(self.stores.groups, entries_by_group, strict=True):
            for start in range(0, len(entries), 20):
                await store.commit(expected={}, puts=dict(entries[start : start + 20]))

    async def erase_stores(self):
        await erase_stores(self.stores)
        self.ledger = Ledger()

    async def expire_leases(self):
        puts = {key: b"" for key, _ in (await self.read_entries())[0] if "/leases/" in key}
        await self.stores.control.commit(expected={}, puts=puts)

    async def record_manifests(self):
        """A device may see any version that is in the store, even if its publisher is suspended."""
        if await VersionFollower(self.stores).refresh():
            self.ledger.manifests.update(await read_manifests(self.stores.control, 1, 1000))

    async def restore_backup(self, operator, backup):
        await restore_backup(operator, backup.path, ignore_progress)
        assert not self.ledger.manifests, "the restore replaced published versions"
        self.ledger = copy.deepcopy(backup.ledger)

    async def check_promises(self):
        """Check the stores, and then a restore of each backup that was made after the first."""
        operator = Operator(self.config, self.stores)
        if not await operator.get_latest_version():
            await self.restore_backup(operator, self.backups[0])
        await self._check_stores(operator)
        for backup in self.backups[1:]:
            await self.erase_stores()
            await self.restore_backup(operator, backup)
            await self._check_stores(operator)

    async def _check_stores(self, operator):
        await self._check_catalog((await operator.publish()).model.feature_space)
        manifests = await read_manifests(self.stores.control, 1, 1000)
        assert self.ledger.manifests <= set(manifests), "a published version disappeared or changed"
        await self._check_uploads(manifests)
        membership = MembershipFollower(self.config, self.stores.control)
        await membership.poll_store()
        for name, value in self.ledger.controls.items():
            assert getattr(membership.controls, name) == value
        await self._check_access(operator)
        await self._check_feed_settings(operator)

    async def _check_access(self, operator):
        names = {credential.name for credential in await operator.list_credentials()}
        for name, is_valid in self.ledger.is_valid_by_credential.items():
            assert (name in names) == is_valid
        revocations = RevocationFollower(self.stores.control)
        await revocations.refresh()
        for device_id, is_revoked in self.ledger.is_revoked_by_device.items():
            assert (device_id in revocations.device_ids) == is_revoked
        for device_id in self.ledger.erased_device_ids:
            keys = [
                key for entries in await self.read_entries() for key, value in entries if device_id in value
            ]
            assert all(key.startswith("access/") for key in keys), "an erased device is in a log"

    async def _check_feed_settings(self, operator):
        settings = await operator.feed.read_settings()
        assert self.ledger.arm_names <= {
            arm.name for each in settings.experiments.values() for arm in each.arms
        }
        assert all(settings.experiments[name].stopped_at for name in self.ledger.stopped_names)
        assert self.ledger.campaigns == {name: name in settings.campaigns for name in self.ledger.campaigns}

    async def _check_catalog(self, feature_space):
        with tempfile.TemporaryDirectory(dir=self.directory) as empty_cache_directory:
            async with open_catalog(Path(empty_cache_directory), store=self.stores.control) as catalog:
                assert feature_space in (await catalog.writer.get_summary()).feature_spaces
                served_items = await catalog.get_served_items(feature_space=feature_space)
                assert served_items
                assert self.ledger.removed_item_ids.isdisjoint(served_items)
                await catalog.writer.apply_changes([], ["absent"])  # Reads the stored items.

    async def _check_uploads(self, manifests):
        follower = VersionFollower(self.stores)
        await follower.refresh()
        for position in self.ledger.positions:
            outcome = await fetch_outcome(follower, position)
            assert outcome.status in (OutcomeStatus.COUNTED, OutcomeStatus.STALE)
        # An import into erased stores creates another cluster, which earlier receipts do not belong to.
        is_same_cluster = manifests[0] in self.backups[0].ledger.manifests
        positions = self.positions if is_same_cluster else self.ledger.positions
        receipt_counts = Counter(
            [(await fetch_outcome(follower, position)).version for position in positions]
        )
        record = await read_latest_record(self.stores.control)
        for manifest in manifests:
            upload_count = sum(tally.delta_count + tally.comparison_count for tally in manifest.tallies)
            assert upload_count == receipt_counts[manifest.model.version]
            try:
                assert (await audit_version(self.stores, manifest.model.version)).mismatches == []
            except MissingBatchError:
                (parent,) = (each for each in manifests if each.model.version == manifest.parent_version)
                assert any(map(lt, parent.log_ends, record.expired_log_ends)), "unexpired uploads are missing"
