import asyncio

import pytest

from fixtures.aggregation import erase_stores, open_harness
from fixtures.cluster import create_items
from splitrank.access.revocations import record_erasures
from splitrank.admin.operator import Operator
from tests.admin.test_resumed_epochs import (
    PHONE_ID,
    find_identified_uploads,
    resume_and_repeat_erasures,
    submit_phone_upload,
)


@pytest.mark.virtual_time
async def test_resume_keeps_an_upload_that_follows_the_expiry_of_an_erasure_without_a_bound(tmp_path):
    """An erasure that fails after its first step leaves this state, as does every erasure of 0.4.0."""
    async with open_harness(tmp_path, shard_count=1) as harness:
        await erase_stores(harness.stores)
        harness.operator = Operator(harness.config, harness.stores)
        await harness.operator.import_catalog(create_items(20))
        harness.start_aggregator()
        await record_erasures(harness.operator.get_access_records(harness.stores), [PHONE_ID], days=1e-4)
        await asyncio.sleep(20)
        upload = await submit_phone_upload(harness)
        await resume_and_repeat_erasures(harness)
        assert await find_identified_uploads(harness, [upload]) == [upload]
