"""Aggregators on real sockets and stores, with faults at chosen store commits."""

import asyncio
import contextlib
import os
import secrets

import numpy as np
from msgspec.structs import replace

from splitrank.aggregation.client import UploadClient
from splitrank.aggregation.encoding import decode_message, encode_message
from splitrank.aggregation.log import ShardLog
from splitrank.aggregation.service import run_aggregator
from splitrank.aggregation.uploads import ROW_STRUCT, UploadTable
from splitrank.aggregation.version_follower import VersionFollower
from splitrank.aggregation.version_records import read_manifests
from splitrank.cluster.launcher import LocalCluster
from splitrank.membership.heartbeats import MembershipFollower
from splitrank.protocol.messages import OutcomeStatus, UploadKind, UploadRequest
from splitrank.protocol.receipts import verify_receipt
from splitrank.protocol.refusals import RefusalCode, RefusalError
from splitrank.runtime.secrets import SecretFiles
from splitrank.store.sqlite import SqliteStore
from splitrank.store.stores import Stores
from splitrank.versions.audit import audit_version
from splitrank.versions.clock import CLOCK_KEY, ClusterTime
from splitrank.versions.releases import publish_initial_version, publish_now

FEATURE_SPACE = b"first space tag."
DAY_SECONDS = 86400
FAST_BATCHING = {"commit_interval_seconds": 0.002, "small_batch_delay_seconds": 0}


def create_upload(base_version=1, *, device_id=None, payload=None, kind=UploadKind.DELTA):
    """Return the arguments of `submit_upload`."""
    payload = bytes([secrets.randbelow(16)]) if payload is None else payload
    return device_id or os.urandom(16), UploadRequest(b"", os.urandom(16), base_version, kind, payload)


def create_device_id(shard):
    return shard.to_bytes(4, "little") + os.urandom(12)


def create_table(uploads):
    rows = [ROW_STRUCT.pack(device_id, u.upload_id, u.base_version, u.kind) for device_id, u in uploads]
    return UploadTable(b"".join(rows), [request.payload for _, request in uploads])


class InterceptedStore:
    """Passes each call of a real store through `intercept(method_name, keywords, call)`."""

    def __init__(self, store, intercept):
        self._store = store
        self.intercept = intercept

    def __getattr__(self, name):
        def call_intercepted(*arguments, **keywords):
            return self.intercept(name, keywords, lambda: getattr(self._store, name)(*arguments, **keywords))

        return call_intercepted


def intercept_stores(stores, intercept):
    return Stores(tuple(InterceptedStore(store, intercept) for store in stores.groups))


def is_writing(keywords, key_fragment):
    return any(key_fragment in key for key in keywords.get("puts", ()))


async def cancel_task(task):
    task.cancel()
    with contextlib.suppress(asyncio.CancelledError):
        await task


class Harness:
    def __init__(self, configs, stores, exit_stack):
        self.configs = configs
        self.config = configs[0]
        self.stores = stores
        self.exit_stack = exit_stack
        self.membership = MembershipFollower(self.config, stores.control)
        self.client = self.create_client()
        self._receipt_key = SecretFiles(self.config.secrets_directory).receipt_key.read_bytes()
        self._aggregators = {}

    def create_client(self):
        client = UploadClient(self.config, self.membership)
        self.exit_stack.push_async_callback(client.close)
        return client

    def start_task(self, coroutine):
        task = asyncio.create_task(coroutine)
        self.exit_stack.push_async_callback(cancel_task, task)
        return task

    def start_aggregator(self, index=0, stores=None):
        self._aggregators[index] = self.start_task(run_aggregator(self.configs[index], stores or self.stores))

    async def stop_aggregator(self, index=0):
        await cancel_task(self._aggregators.pop(index))

    async def submit_once(self, upload, client=None):
        """Return the position on the receipt, or the refusal code."""
        try:
            receipt = await (client or self.client).submit_upload(*upload)
        except RefusalError as error:
            return error.refusal.code
        return verify_receipt(self._receipt_key, upload[0], receipt)

    async def submit(self, upload, client=None):
        """Retry as a device does, until there is a verdict."""
        while (answer := await self.submit_once(upload, client)) is RefusalCode.UNAVAILABLE:
            pass
        return answer

    async def submit_all(self, uploads, client=None):
        async def submit_until_queued(upload):
            while (answer := await self.submit(upload, client)) is RefusalCode.OVERLOADED:
                await asyncio.sleep(0.1)
            return answer

        return await asyncio.gather(*map(submit_until_queued, uploads))

    async def publish(self):
        return await publish_now(self.config, self.stores)

    async def restart_aggregator(self):
        """Afterwards the aggregator has rebuilt its index and knows the latest version."""
        await self.stop_aggregator()
        self.start_aggregator()

    async def advance_cluster_time(self, seconds):
        clock = decode_message(await self.stores.control.get_value(CLOCK_KEY), ClusterTime)
        value = encode_message(replace(clock, seconds=clock.seconds + seconds))
        await self.stores.control.commit(expected={}, puts={CLOCK_KEY: value})

    async def fetch_outcomes(self, positions):
        follower = VersionFollower(self.stores)
        await follower.refresh()
        return [await follower.fetch_outcome(position) for position in positions]

    async def read_logged_ids(self):
        """Return the `upload_id` of every row in every log."""
        upload_ids = []
        for shard in range(self.config.aggregation.shard_count):
            log = ShardLog(self.stores, shard)
            head = await log.read_head()
            async for segment in log.read_segments(head.deleted_sequence, head.sequence):
                upload_ids += [row[1] for row in ROW_STRUCT.iter_unpack(segment.uploads.packed_rows)]
        return upload_ids

    async def assert_counted_once(self, positions):
        """Fold the rest, and check that the versions hold exactly the uploads at `positions`."""
        await self.publish()
        outcomes = await self.fetch_outcomes(positions)
        assert {outcome.status for outcome in outcomes} == {OutcomeStatus.COUNTED}
        expected_counts = np.bincount([outcome.version for outcome in outcomes], minlength=1000)
        for manifest in await read_manifests(self.stores.control, 1, 1000):
            report = await audit_version(self.stores, manifest.model.version)
            assert report.mismatches == []
            assert report.counted_upload_count == expected_counts[report.version]


@contextlib.asynccontextmanager
async def open_harness(
    directory, *, node_count=1, group_count=1, quota_bytes=1 << 30, time_scale=1, **settings
):
    """Yield a harness with version 1. Its nodes share SQLite files, whatever their configuration says."""
    settings = {"time_scale": time_scale, "aggregation": {**FAST_BATCHING, **settings}}
    files = LocalCluster.create(directory, node_count=node_count, settings=settings)
    stores = Stores(tuple(SqliteStore(directory / f"{i}.sqlite3", quota_bytes) for i in range(group_count)))
    async with contextlib.AsyncExitStack() as exit_stack:
        exit_stack.push_async_exit(files)
        exit_stack.push_async_callback(stores.close)
        harness = Harness([node.config for node in files.nodes], stores, exit_stack)
        await publish_initial_version(harness.config, stores, FEATURE_SPACE)
        yield harness
