import pytest

from fixtures.aggregation import create_upload
from fixtures.filed_logs import LogWriter
from splitrank.protocol.refusals import RefusalCode
from splitrank.store.interface import get_prefix_range
from tests.admin.test_resumed_epochs import harness, load_images, read_images, resume_store

__all__ = ["harness"]


@pytest.mark.virtual_time
@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="without the digest of a folded batch, any batch with as many uploads passes for it",
)
@pytest.mark.parametrize("harness", [2], indirect=True)
async def test_retry_of_an_upload_that_release_0_4_has_folded_is_not_accepted_again(harness):
    """The log group resumes from an old disk, whose last batch was never committed."""
    control, log_groups = harness.stores.control, harness.stores.groups[1:]
    first_images = await read_images(log_groups)
    await LogWriter(harness.stores).append_batches([[create_upload(1)]])
    replaced_images = await read_images(log_groups)
    await load_images(log_groups, first_images)
    await harness.restart_aggregator()
    position = await harness.submit(upload := create_upload(1))
    await harness.publish()
    digest_range = get_prefix_range("versions/latest/folded-batches")  # Release 0.4.0 wrote none.
    await control.commit(expected={}, puts={}, deleted_ranges=[digest_range])
    await load_images(log_groups, replaced_images)
    await resume_store(harness)
    assert await harness.submit(upload) in (position, RefusalCode.EXPIRED)
