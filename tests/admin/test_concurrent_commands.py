"""The work of concurrent commands grows no faster than their number, which has a limit."""

import asyncio
from collections import Counter

import pytest

from fixtures.admin import serve_api
from fixtures.cluster import create_items
from splitrank.access.change_log import read_entries
from splitrank.access.revocations import RevocationFollower, compute_device_ids, list_erased_devices
from splitrank.admin.operator import open_operator
from splitrank.cluster.launcher import LocalCluster
from splitrank.errors import SplitRankError

REQUEST_COUNT = 40
DEVICES = [f"phone-{index}" for index in range(REQUEST_COUNT)]


@pytest.fixture
async def operator(tmp_path):
    cluster = LocalCluster.create(tmp_path)  # It reserves the ports while it exists.
    async with open_operator(cluster.config) as operator:
        await operator.import_catalog(create_items(5))
        yield operator


@pytest.mark.parametrize(
    ("method", "path", "create_body"),
    [
        ("POST", "/v1/devices/revoke", lambda index: {"devices": [DEVICES[index]]}),
        ("POST", "/v1/devices/revoke", lambda index: {"devices": [DEVICES[index]], "days": index + 1}),
        ("POST", "/v1/devices/reinstate", lambda index: {"devices": [DEVICES[index]]}),
        ("POST", "/v1/devices/erase", lambda index: {"devices": [DEVICES[index]]}),
        ("POST", "/v1/credentials", lambda index: {"name": f"job-{index}", "scopes": ["metrics"]}),
        ("PATCH", "/v1/switches", lambda index: {"is_training_enabled": index % 2 == 0}),
        ("PUT", "/v1/campaigns/sale", lambda index: {"item_ids": [f"item-{index}"]}),
        ("POST", "/v1/rollback", lambda _: {"version": 1}),
    ],
)
async def test_concurrent_requests_lose_no_compare_and_set(operator, monkeypatch, method, path, create_body):
    monkeypatch.setattr("splitrank.admin.command_limits._LOCK_TIMEOUT_SECONDS", 600)
    store, outcomes = operator.stores.control, Counter()
    commit = store.commit

    async def count_commit(**arguments):
        outcomes[is_committed := await commit(**arguments)] += 1
        return is_committed

    monkeypatch.setattr(store, "commit", count_commit)
    async with serve_api(operator) as client:
        requests = (client.request(method, path, json=create_body(index)) for index in range(REQUEST_COUNT))
        assert all(response.ok for response in await asyncio.gather(*requests))
    assert outcomes[False] == 0
    assert [entry.outcome for entry in await read_entries(store, 100)] == ["done"] * (REQUEST_COUNT + 1)
    if path.endswith("revoke"):
        await (follower := RevocationFollower(store)).refresh()
        assert follower.device_ids == compute_device_ids(DEVICES)
    if path.endswith("erase"):
        erasures = await list_erased_devices(operator.get_access_records(operator.stores))
        assert erasures.keys() == compute_device_ids(DEVICES)


async def test_concurrent_erasures_share_a_scan_and_report_their_own_uploads(operator, monkeypatch):
    upload_counts = {min(compute_device_ids([each])): index for index, each in enumerate(DEVICES)}
    batches, listed_count, fence_log_groups = [], 0, operator._fence_log_groups

    async def count_listed_request(context):
        nonlocal listed_count
        stores = await fence_log_groups(context)
        listed_count += 1
        return stores

    async def erase_uploads(config, stores, device_ids):
        batches.append(device_ids)
        while listed_count < REQUEST_COUNT:  # A scan takes longer than the arrival of the other requests.
            await asyncio.sleep(0.01)
        return {each: upload_counts[each] for each in device_ids}

    monkeypatch.setattr(operator, "_fence_log_groups", count_listed_request)
    monkeypatch.setattr("splitrank.admin.operator.erase_uploads", erase_uploads)
    results = await asyncio.gather(*(operator.erase_devices([each]) for each in DEVICES))
    assert [each.upload_count for each in results] == list(range(REQUEST_COUNT))
    assert len(batches) <= 2


async def test_full_bucket_refuses_only_its_own_request_of_a_batch(operator, monkeypatch):
    (refused_id,), revoked_ids = compute_device_ids(DEVICES[-1:]), set()

    async def revoke_devices(records, device_ids, days):
        await asyncio.sleep(0.05)
        if refused_id in device_ids:
            raise SplitRankError("the list is full")
        revoked_ids.update(device_ids)

    monkeypatch.setattr("splitrank.access.revocations.revoke_devices", revoke_devices)
    requests = (operator.revoke_devices([each]) for each in DEVICES[-5:])
    *results, error = await asyncio.gather(*requests, return_exceptions=True)
    assert results == [None] * 4 and str(error) == "the list is full"
    assert revoked_ids == compute_device_ids(DEVICES[-5:-1])


async def test_requests_beyond_the_limit_get_429_and_delay_no_other_action(operator, monkeypatch):
    monkeypatch.setattr("splitrank.admin.command_limits.MAX_PENDING_COUNT", 3)
    monkeypatch.setattr("splitrank.admin.command_limits._LOCK_TIMEOUT_SECONDS", 0.05)
    body = {"devices": ["phone"]}
    async with serve_api(operator) as client:
        async with (
            operator.run_command("device revoke", device_count=200),
            operator.run_command("switch", lock_name="switch"),
        ):
            response = await client.post("/v1/devices/revoke", json=body)
            assert (response.status, response.headers["Retry-After"]) == (429, "1")
            assert (await client.patch("/v1/switches", json={"is_training_enabled": False})).status == 429
            assert (await client.post("/v1/devices/reinstate", json=body)).ok
        assert (await client.post("/v1/devices/revoke", json=body)).ok
        assert (await client.patch("/v1/switches", json={"is_training_enabled": False})).ok
