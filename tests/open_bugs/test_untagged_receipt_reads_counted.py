import zlib

import pytest

from fixtures.aggregation import create_device_id, create_upload
from fixtures.cluster import create_items
from splitrank.aggregation.final_batches import erase_device_digests
from splitrank.protocol.messages import OutcomeStatus
from splitrank.runtime.secrets import SecretFiles
from splitrank.store.interface import get_prefix_range
from tests.admin.test_epochs import fetch_receipt, fetch_statuses, operator, recover_image

__all__ = ["operator"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the store keeps only 8 bits of each device")
async def test_receipt_of_release_0_3_for_a_replaced_batch_stays_lost(operator, monkeypatch):
    """journal/bug-replaced-batch-reads-counted.md has the proof that no fix is possible."""
    monkeypatch.setattr("splitrank.aggregation.client.compute_upload_tag", lambda *_: b"")
    receipt_key = SecretFiles(operator.config.secrets_directory).receipt_key.read_bytes()
    control, receipts, images = operator.stores.control, [], []
    await operator.import_catalog(create_items())
    kept_id, device_ids = create_device_id(0), iter(lambda: create_device_id(0), None)
    lost_id = next(each for each in device_ids if zlib.crc32(each) % 256 == zlib.crc32(kept_id) % 256)
    for device_id in (kept_id, lost_id):
        await control.commit(expected={}, puts={}, deleted_ranges=[get_prefix_range("shards/")])
        receipts.append(await fetch_receipt(operator, create_upload(device_id=device_id)))
        images.append(await control.get_range("", "~", 10_000))
    await recover_image(operator, images[0])
    if await fetch_statuses(operator, receipt_key, lost_id, receipts[1:]) != [OutcomeStatus.LOST]:
        pytest.fail("the whole digest must show the loss")
    await erase_device_digests(control, {0: {kept_id: 1}})  # As their expiry does.
    assert await fetch_statuses(operator, receipt_key, lost_id, receipts[1:]) == [OutcomeStatus.LOST]
