import pytest

from fixtures.aggregation import create_device_id, create_upload
from fixtures.cluster import create_items
from splitrank.aggregation.final_batches import erase_device_digests
from splitrank.protocol.messages import OutcomeStatus
from splitrank.runtime.secrets import SecretFiles
from tests.admin.test_epochs import fetch_receipt, fetch_statuses, operator, recover_image

__all__ = ["operator"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the store keeps only 8 bits of each device")
async def test_receipt_of_release_0_3_for_a_kept_batch_still_gets_its_outcome(operator, monkeypatch):
    """It stays pending. journal/bug-replaced-batch-reads-counted.md shows why the server cannot know it."""
    monkeypatch.setattr("splitrank.aggregation.client.compute_upload_tag", lambda *_: b"")
    receipt_key = SecretFiles(operator.config.secrets_directory).receipt_key.read_bytes()
    control, device_id = operator.stores.control, create_device_id(0)
    await operator.import_catalog(create_items())
    receipts = [await fetch_receipt(operator, create_upload(device_id=device_id))]
    await recover_image(operator, await control.get_range("", "~", 10_000))
    if await fetch_statuses(operator, receipt_key, device_id, receipts) != [OutcomeStatus.COUNTED]:
        pytest.fail("the whole digest must show that the upload was counted")
    await erase_device_digests(control, {0: {device_id: 1}})  # As their expiry does.
    assert await fetch_statuses(operator, receipt_key, device_id, receipts) == [OutcomeStatus.COUNTED]
