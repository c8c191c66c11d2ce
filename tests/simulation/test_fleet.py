"""The state that simulated devices start with, and the baselines that they are compared with."""

import pytest

from fixtures.scripted_gateway import VirtualPhone
from splitrank.device.cache import load_cache
from splitrank.device.pool import MAX_SLATE_COUNT
from splitrank.simulation.fleet.app import SimulatedStorage
from splitrank.simulation.fleet.catalog_view import CatalogNotice, CatalogView
from splitrank.simulation.shop.synthetic import SyntheticCatalog
from splitrank.simulation.workload import CatalogConfig


@pytest.mark.parametrize("slate_count", [0, 1, MAX_SLATE_COUNT])
def test_copied_cache_holds_the_newest_slates(slate_count):
    phone = VirtualPhone()
    phone.device.start_session()
    phone.run_for(600)
    cache, storage = phone.device.client.cache, SimulatedStorage()
    storage.set_cache(cache, slate_count)
    bodies = [slate.body for slate in load_cache(storage.load()).slates]
    assert len(bodies) == slate_count and bodies == [slate.body for slate in cache.slates[:slate_count]]


def test_popularity_baseline_skips_removed_items_and_wraps():
    view = CatalogView(SyntheticCatalog(CatalogConfig(item_count=5, category_count=1), 1, 0).inventory)
    order = view.inventory.popularity_order.tolist()
    view.apply_notice(CatalogNotice(0.0, 2, 0, order[:2]))
    assert view.list_popular_items(0, 2) == (order[2:4], 4)
    assert view.list_popular_items(4, 2) == ([order[4], order[2]], 8)
    view.apply_notice(CatalogNotice(0.0, 3, 0, order[2:]))
    assert view.list_popular_items(0, 2)[0] == []
