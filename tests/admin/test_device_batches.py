import asyncio

from splitrank.access.change_log import current_actor
from splitrank.admin.device_batches import DeviceBatcher
from splitrank.runtime.authorization import (
    Authorization,
    RevokedCredentialError,
    check_authorization,
    current_authorization,
)


async def test_revoked_credential_shares_no_batch_with_its_successor_of_the_same_name():
    batcher, committed_ids = DeviceBatcher(), set()

    async def commit_devices(device_ids):
        await asyncio.sleep(0)
        check_authorization()
        committed_ids.update(device_ids)

    async def submit_request(secret, device_id):
        current_actor.set("credential:backend")
        current_authorization.set(Authorization(secret, lambda: secret == "new", lambda: asyncio.sleep(0)))
        return await batcher.run_action("revoke", {device_id}, commit_devices)

    requests = [("new", b"a"), ("new", b"b"), ("old", b"c")]
    results = await asyncio.gather(*(submit_request(*each) for each in requests), return_exceptions=True)
    assert committed_ids == {b"a", b"b"} and isinstance(results[2], RevokedCredentialError)
