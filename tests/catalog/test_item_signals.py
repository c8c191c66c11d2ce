from random import Random

import numpy as np
import pytest

from fixtures.aggregation import create_upload, start_harness  # noqa: F401
from fixtures.catalog import IndexClient, create_item, open_catalog
from splitrank.candidates.local import LocalCatalog
from splitrank.catalog.item_signals import estimate_offsets
from splitrank.catalog.maintenance import ItemSignalUpdater
from splitrank.model.shapes import GROWN_SHAPE
from splitrank.privacy.randomizer import DEFAULT_PRIVACY, randomize_delta
from splitrank.protocol.items import REPORT_KEY_COUNT, compute_report_keys, create_external_item
from splitrank.protocol.versions import ModelShape
from splitrank.versions.releases import publish_shape


@pytest.mark.parametrize("item_count", [0, 1, 30, 1000, 100_000])
def test_noise_alone_moves_almost_no_item(item_count):
    generator = np.random.default_rng(item_count)
    popularities = np.uint8(255 - 8 * np.log2(1 + np.arange(item_count)))
    offsets = estimate_offsets(generator.standard_normal(item_count), popularities)
    assert np.count_nonzero(np.abs(offsets) >= 8) <= item_count / 1000


def test_items_viewed_outside_the_feed_enter_the_library_of_a_catalog_without_ranks():
    catalog = LocalCatalog([create_item(index, sales_rank=None) for index in range(3000)], slot_count=512)
    z_scores = np.random.default_rng(0).standard_normal(REPORT_KEY_COUNT, np.float32)
    viewed_ids = [item_id for item_id, entry in catalog.entries.items() if entry.item_number < 100]
    z_scores[compute_report_keys(np.array(list(map(create_external_item, viewed_ids))))] += 10
    assert np.count_nonzero(catalog.view.get_plan("")[0] < 100) < 40
    catalog.apply_item_signals(z_scores, 3000)
    catalog.plan_libraries()
    assert np.count_nonzero(catalog.view.get_plan("")[0] < 100) == 100


@pytest.mark.slow
async def test_uploads_raise_an_item_on_devices_only_above_the_gate_and_until_reports_end(
    start_harness,  # noqa: F811
    tmp_path,
    monkeypatch,
):
    monkeypatch.setattr("splitrank.catalog.maintenance.SIGNAL_INTERVAL_SECONDS", 0)
    harness, random, client = await start_harness(growth_upload_count=600), Random(0), IndexClient()
    items = [create_item(index, sales_rank=None) for index in range(50)]
    (tmp_path / "catalog").mkdir()
    async with open_catalog(tmp_path / "catalog", items, harness.stores.control) as catalog:
        updater = ItemSignalUpdater(harness.config, harness.stores, catalog.writer)

        async def list_raised_items(manifest):
            await updater.follow_model(manifest)
            await catalog.writer.compact()
            await catalog.sync_client(client)
            columns = client.cache.library.columns
            return columns["item_number"][columns["popularity"] > 128].tolist()

        def create_report(device_id):
            payload = randomize_delta(np.zeros(291), DEFAULT_PRIVACY, device_id, 2, random, {7: 1.0})
            return create_upload(2, device_id=device_id, payload=payload)

        assert await list_raised_items(await publish_shape(harness.config, harness.stores, GROWN_SHAPE)) == []
        for expected in ([], [7]):
            await harness.submit_all([create_report(random.randbytes(16)) for _ in range(300)])
            assert await list_raised_items(await harness.publish()) == expected
        linear = await publish_shape(harness.config, harness.stores, ModelShape(2, (0, 0, 0, 0)))
        assert await list_raised_items(linear) == []
