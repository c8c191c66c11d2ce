"""Suspends each operation before a store call, runs other operations, resumes it and checks the promises.

The environment variable INTERLEAVINGS selects the cases: a seed for a sample (default 0), `all`, or the
`CALL_INDEX:OPERATIONS` that a failure names.
"""

import contextlib
import itertools
import os
import time
from random import Random

import pytest

from fixtures.aggregation import FAST_BATCHING, Suspension, intercept_stores
from fixtures.catalog import create_items
from fixtures.etcd import EtcdCluster
from splitrank.cluster.launcher import LocalCluster
from splitrank.store.fencing import FENCE_PREFIX
from splitrank.store.sqlite import SqliteStore
from splitrank.store.stores import Stores
from tests.admin.interleavings.cluster import Cluster
from tests.admin.interleavings.operations import ITEM_COUNT, Process

SELECTION = os.environ.get("INTERLEAVINGS", "0")
SAMPLE_SIZE = 10
ETCD_PART_COUNT = 3  # One test of all cases would be the longest of the suite.
SETTINGS = {"aggregation": {**FAST_BATCHING, "shard_count": 2}}

LOG_OPERATIONS = ["append_uploads", "append_to_empty_log", "publish_now", "publish_when_due", "create_backup"]
LOG_OPERATIONS += ["erase_device"]
OPERATIONS = [
    *LOG_OPERATIONS,
    *("publish_weights", "roll_back", "disable_training", "disable_reranking"),
    *("set_arm", "stop_experiment", "set_campaign", "delete_campaign"),
    *("import_delta", "import_snapshot", "remove_item", "reencode_catalog"),
    *("compact_catalog", "plan_pages", "import_orders", "drop_spaces", "collect_blobs"),
    *("create_credential", "revoke_credential", "revoke_device", "reinstate_device", "reconcile_access"),
]
TRAFFIC = "append_uploads,publish_now,append_uploads,append_to_empty_log,remove_item,disable_reranking"
SEQUENCES = [
    "reencode_catalog,drop_spaces,collect_blobs,remove_item",
    "reencode_catalog,reencode_catalog,drop_spaces,collect_blobs",
    "append_uploads,pass_day,pass_day,pass_day,append_uploads",
    "erase_stores",
    "erase_stores,abandon_restore",
    "erase_stores,restore_backup",
    f"erase_stores,restore_backup,{TRAFFIC}",
]
INTERRUPTIONS = {
    "live": OPERATIONS + SEQUENCES,
    "erased": [
        *("restore_backup", "abandon_restore", "import_delta", "collect_blobs", "compact_catalog"),
        *("reencode_catalog", "publish_when_due", "append_uploads", "disable_reranking", "erase_stores"),
        f"restore_backup,{TRAFFIC}",
        f"import_delta,{TRAFFIC}",
        f"erase_stores,restore_backup,{TRAFFIC}",
    ],
}
SCENARIOS = [
    *(("live", operation, 3) for operation in OPERATIONS),
    *(("live", operation, 1) for operation in LOG_OPERATIONS),
    *(("erased", operation, count) for operation in ("restore_backup", "import_delta") for count in (1, 3)),
]

pytestmark = [pytest.mark.slow, pytest.mark.timeout(7200 if SELECTION == "all" else 600)]


@pytest.fixture(autouse=True)
def set_limits(monkeypatch):
    """No timer may fire, so that an operation makes the same calls in every run."""
    for name, value in {
        "store.leases.LEASE_TIMEOUT_SECONDS": 3600,
        "versions.precedence._LEASE_DELAY_SECONDS": 3600,
        "catalog.blobs._MAX_INLINE_BYTES": 0,
        "aggregation.shard.REPLY_DEADLINE_SECONDS": 120,
        "aggregation.shard._LOADING_DEADLINE_SECONDS": 120,
        "aggregation.shard._USAGE_INTERVAL_SECONDS": 3600,
        "aggregation.shard._RETRY_DELAY_SECONDS": 0,
        "aggregation.shard.MAX_SEGMENT_BATCH_COUNT": 2,
    }.items():
        monkeypatch.setattr(f"splitrank.{name}", value)
    restore_times = itertools.count(time.time() + 3600, 100)  # So that no version waits for the clock.
    monkeypatch.setattr("splitrank.admin.backup.get_unix_time", restore_times.__next__)


async def run_operations(cluster, names):
    for name in names.split(","):
        await Process(cluster).run_operation(name)


async def create_state(cluster, state_name):
    """Give each job work to do, and make a backup whose blobs and log head a suspended job could mistake."""
    await Process(cluster).operator.import_catalog(create_items(ITEM_COUNT))
    await Process(cluster).operator.revoke_devices(["found"])
    await Process(cluster).set_arm("first")
    await Process(cluster).set_campaign("first")
    await Process(cluster).operator.set_campaign("obsolete", item_ids=["item-4"])
    await run_operations(cluster, "append_erasable_uploads,reencode_catalog,drop_spaces,append_uploads")
    await run_operations(cluster, "create_backup,compact_catalog,reencode_catalog,pass_day")
    await run_operations(cluster, "append_erasable_uploads,publish_weights")
    assert (len(cluster.ledger.manifests), len(cluster.positions), len(cluster.backups)) == (8, 6, 1)
    if state_name == "erased":
        await cluster.erase_stores()
    return await cluster.save_state()


async def count_store_calls(cluster, state, operation):
    await cluster.load_state(state)
    counter = Suspension(None, None)
    await getattr(Process(cluster, intercept_stores(cluster.stores, counter)), operation)()
    assert await cluster.save_state() != state, f"{operation} had no effect"
    return counter.call_count


async def run_interleaving(cluster, state, operation, call_index, interruption):
    async def read_data():
        groups = await cluster.read_entries()
        return [entry for entries in groups for entry in entries if not entry[0].startswith(FENCE_PREFIX)]

    async def interrupt():
        nonlocal data_at_resumption
        await cluster.record_manifests()
        await cluster.expire_leases()
        await run_operations(cluster, interruption)
        data_at_resumption = await read_data()

    await cluster.load_state(state)
    data_at_resumption, was_live = None, bool(cluster.ledger.manifests)
    try:
        stores = intercept_stores(cluster.stores, Suspension(call_index, interrupt))
        await Process(cluster, stores).run_operation(operation)
        assert data_at_resumption is not None, "the operation ended before the suspension"
        if was_live and call_index and "erase_stores" in interruption:
            assert await read_data() == data_at_resumption, "a decision outlived the data that it rested on"
        await cluster.check_promises()
    except Exception as error:
        error.add_note(f"replay this test with INTERLEAVINGS={call_index}:{interruption}")
        raise


def select_cases(call_count, interruptions, scenario):
    if ":" in SELECTION:
        call_index, interruption = SELECTION.split(":")
        return [(int(call_index), interruption)]
    cases = list(itertools.product(range(call_count), interruptions))
    return cases if SELECTION == "all" else Random(f"{SELECTION} {scenario}").sample(cases, SAMPLE_SIZE)


@pytest.mark.parametrize(("state_name", "operation", "group_count"), SCENARIOS)
async def test_suspended_operation_keeps_the_promises(tmp_path, state_name, operation, group_count):
    config = LocalCluster.create(tmp_path, settings=SETTINGS).config
    stores = Stores(tuple(SqliteStore(tmp_path / f"{index}.sqlite3") for index in range(group_count)))
    async with contextlib.AsyncExitStack() as exit_stack:
        exit_stack.push_async_callback(stores.close)
        cluster = Cluster(config, stores, tmp_path)
        state = await create_state(cluster, state_name)
        call_count = await count_store_calls(cluster, state, operation)
        cases = select_cases(call_count, INTERRUPTIONS[state_name], (state_name, operation, group_count))
        for case in cases:
            await run_interleaving(cluster, state, operation, *case)
        print(f"{len(cases)} interleavings")


async def test_backup_holds_the_uploads_of_a_version_that_was_published_during_it(tmp_path):
    config = LocalCluster.create(tmp_path, settings=SETTINGS).config
    async with Stores(tuple(SqliteStore(tmp_path / f"{index}.sqlite3") for index in range(2))) as stores:
        cluster = Cluster(config, stores, tmp_path)
        state = await create_state(cluster, "live")
        for call_index in range(await count_store_calls(cluster, state, "create_backup")):
            await run_interleaving(cluster, state, "create_backup", call_index, "append_uploads,publish_now")


@pytest.mark.parametrize("part_index", range(ETCD_PART_COUNT))
async def test_suspended_restore_keeps_the_promises_on_etcd(tmp_path, part_index):
    async with EtcdCluster(tmp_path, settings={**SETTINGS, "store": {"log_group_count": 1}}) as etcd:
        cluster = Cluster(etcd.configs[0], etcd.stores, tmp_path)
        state = await create_state(cluster, "erased")
        call_count = await count_store_calls(cluster, state, "restore_backup")
        cases = select_cases(call_count, [f"restore_backup,{TRAFFIC}"], "etcd")[part_index::ETCD_PART_COUNT]
        for case in cases:
            await run_interleaving(cluster, state, "restore_backup", *case)
        print(f"{len(cases)} interleavings")
