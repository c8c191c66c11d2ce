import asyncio
import time
from random import Random

import aiohttp
import numpy as np
import pytest

from fixtures.aggregation import create_table, create_upload
from fixtures.clocks import override_clock
from fixtures.cluster import run_cluster
from fixtures.waiting import wait_until
from splitrank.access import revocations
from splitrank.access.formats import DEVICE_DTYPE
from splitrank.access.records import AccessRecords, read_stored_record
from splitrank.access.revocations import RevocationFollower, record_erasures, revoke_devices
from splitrank.aggregation.encoding import encode_versioned
from splitrank.aggregation.log import ShardLog
from splitrank.aggregation.revoked_devices import RevokedDevices
from splitrank.errors import SplitRankError
from splitrank.membership.heartbeats import read_latest_time, send_heartbeat
from splitrank.protocol.messages import SYNC_PATH, UPLOADS_PATH, SyncRequest, UploadKind, UploadRequest
from splitrank.protocol.token_format import compute_shard, get_device_id, parse_token
from splitrank.protocol.wire import encode_message
from splitrank.runtime.secrets import SecretFiles
from splitrank.store.interface import StoreUnavailableError
from splitrank.store.sqlite import SqliteStore
from splitrank.store.stores import Stores
from splitrank.store.views import StoreView
from splitrank.versions.audit import audit_version
from splitrank.versions.clock import CLOCK_KEY, ClusterTime, read_cluster_time


async def test_revocations_expire_are_never_shortened_and_are_bounded(tmp_path, monkeypatch):
    monkeypatch.setattr(revocations, "_REVOKED_LIST", revocations._REVOKED_LIST._replace(max_bucket_length=2))
    permanent, temporary, excess = (bytes([index] + 15 * [0]) for index in range(3))
    async with SqliteStore(tmp_path / "store") as store:
        records, follower = AccessRecords(store, SecretFiles(tmp_path)), RevocationFollower(store)
        await revoke_devices(records, [permanent], None)
        await revoke_devices(records, [permanent, temporary], 1)
        with pytest.raises(SplitRankError, match="is full"):
            await revoke_devices(records, [excess], 1)
        await follower.refresh()
        assert follower.device_ids == {permanent, temporary}
        later_time = time.time() + 86402
        with override_clock(get_unix_time=lambda: later_time):
            follower.drop_expired_devices()
            assert follower.device_ids == {permanent}
            await revoke_devices(records, [excess], 1)
            await follower.refresh()
        assert follower.device_ids == {permanent, excess}


@pytest.mark.parametrize(
    ("writer_offset", "node_offsets"),
    [
        (-7200, [0]),
        (-7200, [-7200, 0]),
        (-7200, [-7200, 0, 0]),
        (0, [0, 0, 7200]),
    ],
)
async def test_revocation_lasts_its_duration_although_a_clock_is_wrong(tmp_path, writer_offset, node_offsets):
    def shift_clock(seconds):
        return override_clock(get_unix_time=lambda: time.time() + seconds)

    async with SqliteStore(tmp_path / "store") as store:
        for index, offset in enumerate(node_offsets):
            with shift_clock(offset):
                await send_heartbeat(store, f"node-{index}", is_ready=True)
        with shift_clock(writer_offset):
            records = AccessRecords(store, SecretFiles(tmp_path), read_unix_time=read_latest_time)
            await revoke_devices(records, [bytes(16)], 1 / 24)
        for elapsed_seconds, expected in ((3000, {bytes(16)}), (3700, set())):
            with shift_clock(elapsed_seconds):
                await (follower := RevocationFollower(store)).refresh()
            assert follower.device_ids == expected


async def set_cluster_time(store, seconds):
    await store.commit(expected={}, puts={CLOCK_KEY: encode_versioned(ClusterTime(float(seconds), 1))})


@pytest.mark.parametrize(("step_days", "change_count"), [(2, 7), (40, 8), (4000, 30)])
@pytest.mark.parametrize("has_confirmed_time", [True, False])  # Records of release 0.3.0 have none.
async def test_forward_clock_step_ends_no_revocation_or_erasure(
    tmp_path, step_days, change_count, has_confirmed_time
):
    early_id, *later_ids = (bytes([index] + 15 * [0]) for index in range(1 + change_count))
    async with SqliteStore(tmp_path / "store") as store:
        records, follower = (
            AccessRecords(store, SecretFiles(tmp_path), read_cluster_time),
            RevocationFollower(store),
        )
        view = RevokedDevices(log := ShardLog(Stores((store,)), 0), 1)
        if has_confirmed_time:
            await set_cluster_time(store, 1e7)
        await revoke_devices(records, [early_id], 1)
        await record_erasures(records, [early_id], 30)
        await follower.refresh()
        await set_cluster_time(store, 1e7 + 3600)
        stepped_time = time.time() + step_days * 86400
        with override_clock(get_unix_time=lambda: stepped_time):
            for device_id in later_ids:
                await revoke_devices(records, [device_id], 1)
                await record_erasures(records, [device_id], 30)
            await follower.refresh()
            follower.drop_expired_devices()
            await log.replace_barrier()
            await view.follow_barrier()
        follower.drop_expired_devices()
        assert (
            follower.device_ids
            == set(await revocations.list_erased_devices(records))
            == {early_id, *later_ids}
        )
        assert await view.find_rows(create_table([create_upload(device_id=early_id)])) == [0]


@pytest.mark.parametrize(
    ("list_devices", "name", "first_day"),
    [(revoke_devices, "devices-0", 32), (record_erasures, "erased-0", 3)],
)
async def test_expired_rows_are_deleted_once_cluster_time_has_advanced_too(
    tmp_path, list_devices, name, first_day
):
    async with SqliteStore(tmp_path / "store") as store:
        records, start_time = AccessRecords(store, SecretFiles(tmp_path), read_cluster_time), time.time()
        for day in range(40):
            await set_cluster_time(store, min(day, 32) * 86400)
            with override_clock(get_unix_time=lambda day=day: start_time + day * 86400):
                await list_devices(records, [bytes([day] + 15 * [0])], 0.5)
        content = (await read_stored_record(store, name)).content
    assert np.frombuffer(content, DEVICE_DTYPE)["device_id"].tolist() == [
        bytes([day] + 15 * [0]) for day in range(first_day, 40)
    ]


async def test_a_million_erasures_reach_the_aggregators_and_no_gateway_worker(tmp_path):
    device_ids = np.frombuffer(Random(0).randbytes(16 * 1_000_100), "V16").tolist()
    async with SqliteStore(tmp_path / "store") as store:
        await record_erasures(AccessRecords(store, SecretFiles(tmp_path)), device_ids[100:], 30)
        follower, log = RevocationFollower(store), ShardLog(Stores((store,)), 2)
        await follower.refresh()
        assert not follower.device_ids

        await log.replace_barrier()
        await (view := RevokedDevices(log, 3)).follow_barrier()
        own_ids = [each for each in device_ids[:200] if compute_shard(each, 3) == 2]
        uploads = create_table([create_upload(device_id=each) for each in own_ids])
        expected_rows = [index for index, each in enumerate(own_ids) if each not in device_ids[:100]]
        assert await view.find_rows(uploads) == expected_rows != []
        later_time = time.time() + 31 * 86400
        with override_clock(get_unix_time=lambda: later_time):
            assert await view.find_rows(uploads) == []


@pytest.mark.slow
async def test_erased_device_syncs_and_gets_its_receipt_but_cannot_upload(tmp_path):
    async with run_cluster(tmp_path, node_count=3) as (cluster, operator), aiohttp.ClientSession() as session:
        erased, revoked = (parse_token(operator.issue_token(name)) for name in ("erased", "revoked"))

        async def send_everywhere(path, body, expected_status):
            await asyncio.sleep(0.3)
            responses = [await session.post(url + path, data=body) for url in cluster.gateway_urls]
            bodies = {await response.read() for response in responses}
            return {response.status for response in responses} == {expected_status} and bodies

        async def wait_for_upload(token, upload_number, expected_status):
            body = encode_message(
                UploadRequest(token, bytes([upload_number] * 16), 1, UploadKind.DELTA, b"\3")
            )
            return await wait_until(lambda: send_everywhere(UPLOADS_PATH, body, expected_status))

        receipts = await wait_for_upload(erased, 1, 200)
        assert (await operator.erase_devices(["erased"])).upload_count == 1
        await operator.revoke_devices(["revoked"])
        assert b"revoked" in (await wait_for_upload(revoked, 1, 401)).pop()
        assert await send_everywhere(SYNC_PATH, encode_message(SyncRequest(token=erased)), 200)
        assert await wait_for_upload(erased, 1, 200) == receipts
        assert b"upload quota" in (await wait_for_upload(erased, 2, 429)).pop()
        entries = await operator.stores.control.get_range("", "~", 10_000)
        assert [key[:14] for key, value in entries if get_device_id(erased) in value] == ["access/erased-"]

        await operator.reinstate_devices(["erased"])
        await wait_for_upload(erased, 2, 200)
        assert (await audit_version(operator.stores, (await operator.publish()).model.version)).is_match


async def test_first_read_of_all_buckets_takes_few_calls_also_after_a_failure(tmp_path):
    class CountingStore(StoreView):
        call_count = 0

        async def get_value(self, key):
            self.call_count += 1
            return await super().get_value(key)

        async def get_range(self, start_key, end_key, limit):
            self.call_count += 1
            if self.call_count == 3:
                raise StoreUnavailableError("the second range has no answer")
            return await super().get_range(start_key, end_key, limit)

    device_ids, later_id = {bytes([index] * 16) for index in range(128)}, bytes(15) + b"\x07"
    async with SqliteStore(tmp_path / "store") as store:
        records = AccessRecords(store, SecretFiles(tmp_path))
        await revoke_devices(records, device_ids, None)
        await record_erasures(records, [bytes(range(16))], 1)
        follower = RevocationFollower(counting_store := CountingStore(store))
        with pytest.raises(StoreUnavailableError):
            await follower.refresh()
        await follower.refresh()
        assert follower.device_ids == device_ids and counting_store.call_count == 7
        await revoke_devices(records, [later_id], None)
        await follower.refresh()
        assert follower.device_ids == device_ids | {later_id} and counting_store.call_count == 9
