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
from splitrank.protocol.items import ITEM_DTYPE, REPORT_KEY_COUNT, compute_report_keys, create_external_item
from splitrank.protocol.versions import ModelShape
from splitrank.versions.releases import publish_shape


def create_records(item_count):
    records, indexes = np.zeros(item_count, ITEM_DTYPE), np.arange(item_count)
    records["popularity"] = 255 - 8 * np.log2(1 + indexes)
    records["identifier_code"], records["category"], records["brand"] = indexes, indexes % 7, indexes % 19
    records["item_number"] = indexes
    return records


@pytest.mark.parametrize("item_count", [0, 1, 30, 1000, 100_000])
def test_noise_alone_moves_almost_no_item(item_count):
    generator = np.random.default_rng(item_count)
    assert not estimate_offsets(generator.standard_normal(item_count), create_records(item_count)).any()


def test_brand_is_raised_although_the_signal_of_each_item_is_below_the_noise():
    records = create_records(20_000)
    is_favoured = records["brand"] == 3
    z_scores = np.random.default_rng(0).normal(0.6 * is_favoured)
    offsets = estimate_offsets(z_scores, records)
    assert np.median(offsets[is_favoured]) > 8 > np.quantile(offsets[~is_favoured], 0.9)


def test_no_report_lifts_an_item_from_the_long_tail_among_the_best_sellers():
    records, z_scores = create_records(20_000), np.random.default_rng(0).standard_normal(20_000)
    z_scores[-1] = 1e6
    popularities = records["popularity"].astype(int) + estimate_offsets(z_scores, records)
    assert 1000 < np.count_nonzero(popularities > popularities[-1]) < 2000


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
