"""The state that simulated devices start with, and the baselines that they are compared with."""

from fixtures.scripted_gateway import GATEWAYS, VirtualPhone, create_token
from splitrank.device import DeviceOptions
from splitrank.device.client import ProtocolClient
from splitrank.simulation.fleet.app import SimulatedStorage
from splitrank.simulation.fleet.catalog_view import CatalogGroundTruth, CatalogNotice
from splitrank.simulation.fleet.snapshots import create_light_state
from splitrank.simulation.shop.synthetic import SyntheticCatalog
from splitrank.simulation.workload import CatalogConfig


def test_storage_of_a_light_client_keeps_the_cursor_the_model_and_the_queue():
    phone = VirtualPhone(SimulatedStorage())
    phone.run_session()
    previous = phone.device.client
    phone.storage.replace_cache(create_light_state(previous.cache)[1])
    options = DeviceOptions(keeps_items=False)
    client = ProtocolClient(
        gateways=GATEWAYS, token=create_token(), storage=phone.storage, has_consent=True, options=options
    )
    assert (client.cache.state, client.cache.model) == (previous.cache.state, previous.cache.model)
    assert client.cache.library.block_count == 0 < client.cache.state.block_count
    assert client.uploader.queue.queued == previous.uploader.queue.queued != ()


def test_popularity_baseline_skips_removed_items_and_wraps():
    view = CatalogGroundTruth(SyntheticCatalog(CatalogConfig(item_count=5, category_count=1), 1, 0).inventory)
    order = view.inventory.popularity_order.tolist()
    view.apply_notice(CatalogNotice(0.0, 2, 0, order[:2]))
    assert view.list_popular_items(0, 2) == (order[2:4], 4)
    assert view.list_popular_items(4, 2) == ([order[4], order[2]], 8)
    view.apply_notice(CatalogNotice(0.0, 3, 0, order[2:]))
    assert view.list_popular_items(0, 2)[0] == []
