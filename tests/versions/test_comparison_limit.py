"""A device has one comparison in a round, whatever happens to the cluster during that round."""

from collections import Counter
from random import Random

import pytest

from fixtures.aggregation import DAY_SECONDS, create_comparison, erase_stores
from fixtures.seeds import list_seeds
from fixtures.validation import ITEMS, NEXT_ITEM_DELTA, create_directed_uploads
from splitrank.admin.backup import create_backup, restore_backup
from splitrank.admin.operator import Operator
from splitrank.model.quality_signal import is_in_cohort
from splitrank.protocol.digests import compute_digest
from splitrank.protocol.receipts import LogPosition
from splitrank.versions.manifests import read_manifests
from splitrank.versions.releases import publish_feature_space

pytestmark = pytest.mark.slow

DEVICE_NAMES = [f"phone-{index}" for index in range(24)]


@pytest.mark.parametrize("round_days", [1, 5])
@pytest.mark.parametrize("seed", list_seeds(2))
@pytest.mark.virtual_time
async def test_second_comparison_in_a_round_is_never_acknowledged(start_harness, tmp_path, seed, round_days):
    harness = await start_harness(
        with_aggregator=False,
        node_count=3,
        shard_count=2,
        comparison_round_seconds=round_days * DAY_SECONDS,
        max_pending_uploads_per_device=99,
        max_daily_uploads_per_device=99,
    )
    await erase_stores(harness.stores)
    operator, random = Operator(harness.config, harness.stores), Random(seed)
    await operator.import_catalog(ITEMS)
    harness.start_aggregator()
    await harness.submit_all(create_directed_uploads(1, -NEXT_ITEM_DELTA, 300))
    receipt_counts, models = Counter(), []
    for step, action in enumerate(random.sample(["space", "erase", "restore", *21 * [None]], 24)):
        await harness.stop_aggregator(step % 2)
        await harness.advance_cluster_time(random.uniform(0.3, 1.1) * DAY_SECONDS)
        latest = (await harness.publish()).model
        if action == "space":
            await publish_feature_space(harness.config, harness.stores, latest.feature_space)
        elif action == "erase":
            await operator.erase_devices(DEVICE_NAMES[::2])
        elif action == "restore":
            await create_backup(operator, tmp_path / "backup", lambda *_: None)
            await erase_stores(harness.stores)
            await restore_backup(operator, tmp_path / "backup", lambda *_: None)
        harness.start_aggregator(1 - step % 2)
        models += [each.model for each in await read_manifests(harness.stores.control, latest.version, 200)]
        votes = [
            (model, device_id)
            for model in models[-4:]
            for device_id in (compute_digest(name.encode()) for name in DEVICE_NAMES)
            if is_in_cohort(device_id, model.version, model.cohort_seed, model.comparison_fraction)
        ]
        answers = await harness.submit_all(
            [create_comparison(model.version, device_id, False) for model, device_id in votes]
        )
        receipt_counts.update(
            (model.cohort_seed, device_id)
            for (model, device_id), answer in zip(votes, answers, strict=True)
            if isinstance(answer, LogPosition)
        )
    assert set(receipt_counts.values()) == {1}
