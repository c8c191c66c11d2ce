import asyncio
import time

import aiohttp
import pytest

from fixtures.clocks import override_clock
from fixtures.cluster import run_cluster
from fixtures.waiting import wait_until
from splitrank.access.records import AccessRecords
from splitrank.access.revocations import RevocationFollower, revoke_devices
from splitrank.errors import SplitRankError
from splitrank.protocol.messages import UPLOADS_PATH, UploadKind, UploadRequest
from splitrank.protocol.token_format import get_device_id, parse_token
from splitrank.protocol.wire import encode_message
from splitrank.store.sqlite import SqliteStore
from splitrank.versions.audit import audit_version


async def test_revocations_expire_are_never_shortened_and_are_bounded(tmp_path, monkeypatch):
    monkeypatch.setattr("splitrank.access.revocations._MAX_BUCKET_LENGTH", 2)
    permanent, temporary, excess = (bytes([index] + 15 * [0]) for index in range(3))
    async with SqliteStore(tmp_path / "store") as store:
        records, follower = AccessRecords(store, tmp_path / "access"), RevocationFollower(store)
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


@pytest.mark.slow
async def test_erased_device_is_refused_everywhere_and_its_later_retry_gets_the_first_receipt(tmp_path):
    async with run_cluster(tmp_path, node_count=3) as (cluster, operator), aiohttp.ClientSession() as session:
        erased, other = (parse_token(operator.issue_token(name)) for name in ("erased", "other"))

        async def upload_everywhere(token, expected_status):
            await asyncio.sleep(0.3)
            body = encode_message(UploadRequest(token, bytes(range(16)), 1, UploadKind.DELTA, b"\3"))
            responses = [await session.post(url + UPLOADS_PATH, data=body) for url in cluster.gateway_urls]
            bodies = {await response.read() for response in responses}
            return {response.status for response in responses} == {expected_status} and bodies

        receipts = await wait_until(lambda: upload_everywhere(erased, 200))
        assert (await operator.erase_devices(["erased"])).upload_count == 1
        assert b"revoked" in (await wait_until(lambda: upload_everywhere(erased, 401))).pop()
        await wait_until(lambda: upload_everywhere(other, 200))
        entries = await operator.stores.control.get_range("", "~", 10_000)
        assert [key[:15] for key, value in entries if get_device_id(erased) in value] == ["access/devices-"]

        await operator.reinstate_devices(["erased"])
        assert await wait_until(lambda: upload_everywhere(erased, 200)) == receipts
        report = await audit_version(operator.stores, (await operator.publish()).model.version)
        assert (report.is_match, report.counted_upload_count) == (True, 2)
