"""Every operator command and background job that writes to the store, as one process runs it."""

import contextlib
import copy
import os
from asyncio import create_task

import numpy as np

from fixtures.aggregation import (
    DAY_SECONDS,
    advance_cluster_time,
    cancel_task,
    create_aggregator,
    create_table,
    create_upload,
    intercept_stores,
    is_writing,
)
from fixtures.catalog import create_item, create_items
from splitrank.access.credentials import Scope
from splitrank.access.records import AccessRecord
from splitrank.admin.backup import create_backup
from splitrank.admin.operator import Operator
from splitrank.aggregation.encoding import decode_versioned, encode_versioned
from splitrank.aggregation.transport import AppendReply
from splitrank.aggregation.verdicts import UploadStatus
from splitrank.aggregation.version_records import LATEST_KEY
from splitrank.catalog.maintenance import GarbageCollector
from splitrank.errors import SplitRankError
from splitrank.model.shapes import DEFAULT_SHAPE, get_layout
from splitrank.protocol.digests import compute_digest
from splitrank.protocol.messages import UploadKind
from splitrank.protocol.receipts import LogPosition
from splitrank.protocol.token_format import compute_shard
from splitrank.store.interface import StoreUnavailableError
from splitrank.versions.clock import ClockDriver
from splitrank.versions.lineage import read_parent
from splitrank.versions.publisher import publish_if_due
from tests.admin.interleavings.cluster import Backup, ignore_progress

ITEM_COUNT = 12
WEIGHTS = 2 * get_layout(DEFAULT_SHAPE).priors
ERASED_DEVICE = next(name for name in "abcdefgh" if compute_shard(compute_digest(name.encode()), 2) == 0)


class Process:
    def __init__(self, cluster, stores=None):
        self.cluster = cluster
        self.operator = Operator(cluster.config, stores or cluster.stores)
        self.ledger = cluster.ledger  # Erasing the stores may lose what this process has written.

    async def run_operation(self, name):
        """An operation may be refused, but only with an error that the command line can show."""
        with contextlib.suppress(SplitRankError):
            await getattr(self, name)()
        await self.cluster.record_manifests()

    async def import_delta(self):
        await self.operator.import_catalog(create_items(ITEM_COUNT)[2:])
        self.ledger.removed_item_ids |= {"item-0", "item-1"}

    async def import_snapshot(self):
        await self.operator.import_catalog(
            [create_item(index, price="1.00") for index in range(2, ITEM_COUNT)]
        )
        self.ledger.removed_item_ids |= {"item-0", "item-1"}

    async def remove_item(self):
        await self.operator.apply_catalog_changes(removed_item_ids=["item-0"])
        self.ledger.removed_item_ids.add("item-0")

    async def reencode_catalog(self):
        self.ledger.manifests.add(await self.operator.reencode_catalog())

    async def compact_catalog(self):
        await (await self.operator.start_command()).catalog.compact()

    async def plan_pages(self):
        stores, catalog, _ = await self.operator.start_command()
        model = (await read_parent(self.cluster.config.aggregation, stores.control)).manifest.model
        await catalog.apply_model(model.feature_space, np.linspace(0, 1, len(WEIGHTS), dtype=np.float32))

    async def import_orders(self):
        await self.operator.import_orders([("buyer", "item-0"), ("buyer", "item-2")])

    async def drop_spaces(self):
        await (await self.operator.start_command()).catalog.record_served_space()

    async def collect_blobs(self):
        await GarbageCollector((await self.operator.start_command()).stores.control, 0, 0).collect_garbage()

    async def publish_now(self):
        self.ledger.manifests.add(await self.operator.publish())

    async def publish_when_due(self):
        stores = (await self.operator.start_command()).stores
        clock = ClockDriver(stores.control, time_scale=1)
        await clock.observe_clock()
        if (cluster_time := await clock.advance_clock()) is not None:
            await publish_if_due(self.cluster.config.aggregation, stores, cluster_time + DAY_SECONDS)

    async def publish_weights(self):
        self.ledger.manifests.add(await self.operator.publish_weights(WEIGHTS))

    async def roll_back(self):
        self.ledger.manifests.add(await self.operator.roll_back(1))

    async def disable_training(self):
        await self.operator.set_controls(is_training_enabled=False)
        self.ledger.controls["is_training_enabled"] = False

    async def disable_reranking(self):
        await self.operator.set_controls(is_reranking_enabled=False)
        self.ledger.controls["is_reranking_enabled"] = False

    async def create_credential(self):
        await self.operator.create_credential("backend", [Scope.TOKENS])
        self.ledger.is_valid_by_credential["backend"] = True

    async def revoke_credential(self):
        await self.operator.revoke_credential("admin")
        self.ledger.is_valid_by_credential["admin"] = False

    async def revoke_device(self):
        await self.operator.revoke_devices(["stolen"])
        self.ledger.is_revoked_by_device[compute_digest(b"stolen")] = True

    async def reinstate_device(self):
        await self.operator.reinstate_devices(["found"])
        self.ledger.is_revoked_by_device[compute_digest(b"found")] = False

    async def erase_device(self):
        await self.operator.erase_devices([ERASED_DEVICE])
        self.ledger.erased_device_ids.add(compute_digest(ERASED_DEVICE.encode()))

    async def reconcile_access(self):
        """The node's copy has a record that the store lacks, and that any change supersedes."""
        records = self.operator.get_access_records((await self.operator.start_command()).stores)
        records.save_copy("credentials", AccessRecord(revision=1))
        await records.reconcile_copies()

    async def append_erasable_uploads(self):
        await self.append_uploads(device_id=compute_digest(ERASED_DEVICE.encode()))

    async def set_arm(self, name="second"):
        await self.operator.feed.set_arm("test", name, fraction=0.1, frozen_version=1)
        self.ledger.arm_names.add(name)

    async def stop_experiment(self):
        self.ledger.stopped_names.add((await self.operator.feed.stop_experiment("test")).name)

    async def set_campaign(self, name="second"):
        await self.operator.set_campaign(name, item_ids=["item-3"])
        self.ledger.campaigns[name] = True

    async def delete_campaign(self):
        await self.operator.feed.delete_campaign("obsolete")
        self.ledger.campaigns["obsolete"] = False

    async def append_uploads(self, shard=0, device_id=None):
        """Start an aggregator, which applies retention, appends two batches, seals them and gets a retry."""
        config, stores = self.cluster.config, self.operator.stores
        base_version = await Operator(config, self.cluster.stores).get_latest_version()
        aggregator = create_aggregator(config, stores, shard)
        uploads = [
            create_upload(base_version, device_id=device_id, payload=b"\1", kind=kind)
            for kind in (UploadKind.DELTA, UploadKind.TRAINING_DELTA)
        ]
        positions = {}
        task = create_task(aggregator.run())
        try:
            for upload in (*uploads, uploads[0]):
                reply = await aggregator.submit_uploads(create_table([upload]))
                reply = decode_versioned(encode_versioned(reply), AppendReply)  # As a gateway gets it.
                if not reply.error and reply.verdicts[0] in (UploadStatus.ACCEPTED, UploadStatus.DUPLICATE):
                    position = LogPosition(reply.epoch.number, shard, reply.sequences[0], base_version)
                    assert positions.setdefault(upload, position) == position
        finally:
            await cancel_task(task)
        self.ledger.positions += positions.values()
        self.cluster.positions += positions.values()

    async def append_to_empty_log(self):
        await self.append_uploads(shard=1)

    async def create_backup(self):
        backup = Backup(self.cluster.directory / f"{os.urandom(8).hex()}.backup", copy.deepcopy(self.ledger))
        await create_backup(self.operator, backup.path, ignore_progress)
        if self.ledger is not self.cluster.ledger:  # Only a backup that began after the restore may succeed.
            backup = backup._replace(ledger=copy.deepcopy(self.cluster.ledger))
        self.cluster.backups.append(backup)

    async def restore_backup(self):
        await self.cluster.restore_backup(self.operator, self.cluster.backups[0])

    async def erase_stores(self):
        await self.cluster.erase_stores()

    async def abandon_restore(self):
        async def fail_publication(name, keywords, call):
            if is_writing(keywords, LATEST_KEY):
                raise StoreUnavailableError("injected")
            return await call()

        await Process(self.cluster, intercept_stores(self.cluster.stores, fail_publication)).restore_backup()

    async def pass_day(self):
        await self.publish_now()
        await advance_cluster_time(self.cluster.stores.control, DAY_SECONDS)
        await self.publish_now()
