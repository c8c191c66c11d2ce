import asyncio

import pytest

from fixtures.admin import create_headers, serve_api
from fixtures.aggregation import cancel_task
from fixtures.cluster import create_items
from fixtures.waiting import wait_until
from splitrank.access.change_log import ChangeLog, Stream, current_scope, merge_change_logs, read_entries
from splitrank.access.credentials import Scope
from splitrank.admin.operator import open_operator
from splitrank.cluster.launcher import LocalCluster
from splitrank.store.interface import StoreUnavailableError, get_prefix_range
from splitrank.store.sqlite import SqliteStore


@pytest.fixture
async def operator(tmp_path, monkeypatch):
    monkeypatch.setenv("SUDO_USER", "operator")
    async with open_operator(LocalCluster.create(tmp_path).config) as operator:
        await operator.import_catalog(create_items(40))
        yield operator


async def test_log_has_the_actor_and_outcome_of_each_command(operator):
    headers = create_headers((await operator.create_credential("deploy", [Scope.OPERATION])).secret)
    async with serve_api(operator) as client, operator.run_command("unfinished"):
        await client.patch("/v1/switches", json={"is_training_enabled": False}, headers=headers)
        await client.post("/v1/rollback", json={"version": 7})
        entries = await (await client.get("/v1/changes")).json()
    assert [(each["actor"], each["action"], each["detail"], each["outcome"]) for each in entries] == [
        ("user:operator", "catalog import", "40 items", "done"),
        ("user:operator", "credential create", "deploy: operation", "done"),
        ("user:operator", "unfinished", "", "started"),
        ("credential:deploy", "switch", "is_training_enabled=False", "done"),
        ("credential:admin", "rollback", "to version 7", "failed"),
    ]


async def test_item_changes_are_bounded_and_displace_no_command(operator, monkeypatch):
    monkeypatch.setattr("splitrank.access.change_log.MAX_ENTRY_COUNT", 3)
    for index in range(6):
        await operator.apply_catalog_changes(removed_item_ids=[f"item-{index}"])
    details = [entry.detail for entry in await read_entries(operator.stores.control, 100)]
    assert details == ["40 items", "remove item-3", "remove item-4", "remove item-5"]
    assert len(await operator.stores.control.get_range(*get_prefix_range("changes/"), 100)) == 7


async def test_listener_merges_item_changes_and_writes_them_when_it_stops(operator, monkeypatch):
    monkeypatch.setattr("splitrank.access.change_log._FLUSH_INTERVAL_SECONDS", 600)
    task = asyncio.create_task(operator.change_log.buffer_item_changes())
    for index in range(2):
        await operator.apply_catalog_changes(removed_item_ids=[f"item-{index}"])
    await cancel_task(task)
    (entry,) = await wait_until(lambda: read_entries(operator.stores.control, 100, Stream.ITEMS))
    assert entry.detail == "2 requests: remove item-0; remove item-1"


@pytest.mark.parametrize("is_applied", [False, True])
async def test_listener_writes_each_entry_once_after_an_outage(operator, monkeypatch, is_applied):
    monkeypatch.setattr("splitrank.access.change_log._FLUSH_INTERVAL_SECONDS", 0.01)
    store, failure_count = operator.stores.control, 0
    commit = store.commit

    async def fail_first_entries(**arguments):
        nonlocal failure_count
        if failure_count >= 3 or not any(key.startswith("changes/") for key in arguments["puts"]):
            return await commit(**arguments)
        failure_count += 1
        if is_applied:
            await commit(**arguments)
        raise StoreUnavailableError("timeout")

    async def list_details():
        return [entry.detail for entry in await read_entries(store, 100, Stream.ITEMS)]

    monkeypatch.setattr(store, "commit", fail_first_entries)
    task = asyncio.create_task(operator.change_log.buffer_item_changes())
    for index in range(4):
        await operator.apply_catalog_changes(removed_item_ids=[f"item-{index}"])

        async def has_entry(index=index):
            return f"remove item-{index}" in await list_details()

        await wait_until(has_entry, 10)
    await cancel_task(task)
    assert await list_details() == [f"remove item-{index}" for index in range(4)]


async def test_failed_write_logs_the_command_in_plain_text(operator, monkeypatch, caplog):
    async def refuse_commit(**_):
        raise StoreUnavailableError("the store is rebuilding")

    with monkeypatch.context() as patch:
        patch.setattr(operator.stores.control, "commit", refuse_commit)
        await operator.change_log.record_result(operator.stores.control, "store add-node", "10.0.0.4")
    assert caplog.messages == [
        "'store add-node 10.0.0.4' by user:operator succeeded, but the change log may lack it: "
        "the store is rebuilding"
    ]


@pytest.mark.parametrize(
    ("method", "path", "body", "is_applied"),
    [
        ("DELETE", "/v1/campaigns/absent", None, False),
        ("DELETE", "/v1/credentials/absent", None, False),
        ("POST", "/v1/devices/reinstate", {"devices": ["phone"]}, True),
        ("PATCH", "/v1/switches", {"is_training_enabled": True}, True),
    ],
)
async def test_requests_displace_no_applied_command_of_another_scope(
    operator, monkeypatch, method, path, body, is_applied
):
    monkeypatch.setattr("splitrank.access.change_log.MAX_ENTRY_COUNT", 10)
    async with serve_api(operator) as client:
        await client.put("/v1/campaigns/hidden", json={"item_ids": ["item-1"], "action": "bury"})
        expected_entries = await read_entries(operator.stores.control, 10)
        for _ in range(12):
            assert (await client.request(method, path, json=body)).ok == is_applied
    assert (await read_entries(operator.stores.control, 100))[:2] == expected_entries


async def test_log_of_a_small_store_stays_within_its_share_of_the_quota(tmp_path):
    quota_bytes = 16 << 20
    async with SqliteStore(tmp_path / "store", quota_bytes) as store:
        for _ in range(100):
            async with ChangeLog("node").record_command(store, "device reinstate", "\U0001f600" * 4000):
                pass
        entries = await store.get_range(*get_prefix_range("changes/"), 1000)
    assert 0 < sum(len(value) for _, value in entries) < 0.01 * quota_bytes


async def test_log_keeps_the_last_10000_changes_of_a_scope_in_a_store_of_1_gib(tmp_path):
    log = ChangeLog("node")

    async def record_changes(start):
        current_scope.set(Scope.OPERATION)
        for index in range(start, 10_000, 100):
            async with log.record_command(store, "switch", f"{index} " + "x" * 1000):
                pass

    async with SqliteStore(tmp_path / "store", 1 << 30) as store:
        await asyncio.gather(*map(record_changes, range(100)))
        details = [entry.detail for entry in await read_entries(store, 10_000)]
        async with SqliteStore(tmp_path / "backup", 1 << 30) as backup:
            await merge_change_logs(backup, store)
            await merge_change_logs(backup, store)
            assert len(await read_entries(backup, 20_000)) == 10_000
    assert sorted(int(detail.split()[0]) for detail in details) == list(range(10_000))
    assert all(len(detail) > 1000 for detail in details[-1000:])
    assert sum(map(len, details)) < 4 << 20
