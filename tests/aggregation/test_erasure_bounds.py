from random import Random

import pytest
from msgspec.structs import replace

from fixtures.aggregation import create_table, create_upload, open_harness
from fixtures.seeds import list_seeds
from splitrank.aggregation.erasure_bounds import ErasureBounds
from splitrank.aggregation.log import ShardLog
from splitrank.store.interface import get_prefix_range

pytestmark = pytest.mark.virtual_time


@pytest.mark.parametrize("seed", list_seeds(3))
async def test_merging_expired_bounds_keeps_each_bound_of_a_retained_batch(tmp_path, seed):
    rng, listings, expected_sequences = Random(seed), {}, {}
    async with open_harness(tmp_path, shard_count=1) as harness:
        bounds = ErasureBounds(log := ShardLog(harness.stores, 0))
        for revision in range(1, 41):
            head = await log.read_head()
            next_head = replace(head, deleted_sequence=max(head.sequence - 5, 0))
            head = await log.append_batch(
                head, next_head, create_table([create_upload()]), await log.read_barrier()
            )
            device_id, name = rng.randbytes(16), f"erased-{rng.randrange(3)}"
            listings[device_id] = name, revision
            expected_sequences[device_id] = await bounds.record_bound({name: revision})
            await bounds.merge_expired_bounds()
        listings[b"unrecorded"] = name, revision + 1
        assert await bounds.find_sequences(listings) == {
            device_id: max(sequence, head.deleted_sequence)
            for device_id, sequence in expected_sequences.items()
        }
        assert len(await log.store.get_range(*get_prefix_range(f"{log.key_prefix}erasure-bounds/"), 99)) == 8
