"""Gateways hide an expired offer within a second, whether or not its expiration has been committed."""

import asyncio
import itertools
import math
from random import Random

import numpy as np
import pytest
from msgspec.structs import replace

from fixtures.catalog import CompactClient, IndexClient, create_item, open_catalog
from fixtures.seeds import list_seeds
from fixtures.virtual_shop import open_shop
from splitrank.admin.lookup_api import CatalogLookups
from splitrank.admin.operator import open_operator
from splitrank.candidates.encoding_budget import EncodingPendingError
from splitrank.candidates.replica import CatalogReplica
from splitrank.catalog import indexing
from splitrank.catalog.expired_offers import OFFER_ENDS
from splitrank.catalog.item import Offer
from splitrank.catalog.rebuilds import Rebuilder
from splitrank.cluster.launcher import LocalCluster
from splitrank.device.candidates import build_candidate_set
from splitrank.environment import get_unix_time
from splitrank.simulation.virtual.machines import get_node_host

pytestmark = pytest.mark.virtual_time

_REGIONS = "", "DE", "FR"


def draw_item(rng, index, *, has_offers):
    def draw_date():
        return rng.choice([None, int(get_unix_time()) + rng.randint(1, 12)])

    offers = [Offer(region, expiration_date=draw_date()) for region in _REGIONS[1:] if has_offers]
    return replace(
        create_item(index, price=f"{rng.randint(1, 3)}.00"),
        available=rng.random() < 0.9,
        expiration_date=draw_date(),
        regions=rng.choice([(), (), ("DE",)]) if has_offers else (),
        offers=tuple(offer for offer in offers if offer.expiration_date),
    )


def is_offered(item, region, unix_time):
    dates = item.expiration_date, item.get_offer(region).expiration_date
    is_visible = not item.regions or region in item.regions
    return item.available and is_visible and unix_time < min(date or math.inf for date in dates)


def omit_offer_ends(monkeypatch):
    """Write only the tables that release 0.5.0 writes."""
    index_availabilities = indexing._index_availabilities
    monkeypatch.setattr(
        indexing,
        "_index_availabilities",
        lambda changes: {
            name: table
            for name, table in index_availabilities(changes).items()
            if not name.startswith(OFFER_ENDS)
        },
    )


async def sync_client(client, replica):
    while True:
        try:
            return client.sync(replica.get_index(replica.newest_space))
        except EncodingPendingError as error:
            await error.future


@pytest.mark.parametrize(("seed", "has_ends"), [*((seed, True) for seed in list_seeds(3)), (0, False)])
async def test_devices_show_exactly_the_unexpired_offers(tmp_path, monkeypatch, seed, has_ends):
    """Without `has_ends`, the catalog has only the tables that release 0.5.0 writes."""
    rng = Random(seed)
    if not has_ends:
        omit_offer_ends(monkeypatch)
    items = {index: draw_item(rng, index, has_offers=has_ends) for index in range(40)}
    async with open_catalog(tmp_path, list(items.values())) as catalog:
        replica = CatalogReplica(catalog.store, tmp_path / "worker", 1000, get_served_time=get_unix_time)
        task, clients = (
            asyncio.create_task(replica.run()),
            [IndexClient(region=each) for each in _REGIONS * 2],
        )
        provisional_count = 0
        for _ in range(25):
            if (draw := rng.random()) < 0.15:
                await catalog.writer.expire_items()
            elif draw < 0.5:
                changed = {
                    index: draw_item(rng, index, has_offers=has_ends) for index in rng.sample(range(40), 9)
                }
                await catalog.writer.apply_changes(list(changed.values()), [])
                items |= changed
            await asyncio.sleep(1.9 - get_unix_time() % 1)
            state = replica.get_index(replica.newest_space).state
            provisional_count += state.row_revision > state.revision
            for client in (*rng.sample(clients, 3), IndexClient(region=rng.choice(_REGIONS))):
                await sync_client(client, replica)
                region = client.claims.region.decode()
                expected = {
                    each.item_id for each in items.values() if is_offered(each, region, get_unix_time())
                }
                assert client.cache.state.catalog_revision == replica.revision
                assert client.get_items().keys() == expected
        task.cancel()
        assert provisional_count > 10


@pytest.mark.parametrize("fault", ["outage", "outage_with_a_wrong_clock", "lost_node"])
async def test_expiration_waits_for_no_store_node(tmp_path, fault):
    async with open_shop(tmp_path, gateway_node_count=1) as shop:
        node, client = shop.nodes[3], IndexClient()

        async def is_shown(item_id):
            request = client.create_request()
            fields = {name: getattr(request, name) for name in request.__struct_fields__ if name != "token"}
            response = await shop.post_sync(node, shop.encode_sync("phone", **fields), "")
            client.install_response(response.body, None, 0)
            return item_id in client.get_items()

        for index, store_node in enumerate(shop.nodes[: 3 if fault == "lost_node" else 1]):
            date, item_id = int(get_unix_time()) + 15, f"item-{index}"
            await shop.operator.apply_catalog_changes([replace(create_item(index), expiration_date=date)], [])
            await asyncio.sleep(date - 2 - get_unix_time())
            if fault == "lost_node":  # One of them holds the lease on maintenance.
                get_node_host(store_node).is_connected = False
            else:
                for each, role in itertools.product(shop.nodes[:3], ("supervisor", "etcd")):
                    shop.get_process(each, role).suspend()
            if fault == "outage_with_a_wrong_clock":
                get_node_host(node).clock_skew_seconds += 600
            await asyncio.sleep(1.9)
            assert await is_shown(item_id)
            await asyncio.sleep(1.1)
            assert not await is_shown(item_id)
            get_node_host(store_node).is_connected = True


async def test_lookups_omit_an_offer_whose_expiration_is_not_committed(tmp_path):
    date = int(get_unix_time()) + 100
    async with open_operator(LocalCluster.create(tmp_path).config) as operator:
        await operator.import_catalog(
            [replace(create_item(0), expiration_date=date), *map(create_item, (1, 2))]
        )
        await operator.import_related_items({"item-1": ["item-0", "item-2"]})
        lookups = CatalogLookups(operator)
        for expected in (["item-0", "item-2"], ["item-2"]):
            assert [
                each.item_id for each in (await lookups.describe_pages(["item-1"], ""))["item-1"]
            ] == expected
            candidates = (await lookups.get_catalog()).list_candidates(["item-1"])
            assert [each.item_id for each in candidates] == ["item-1", *expected]
            await asyncio.sleep(date + 0.01 - get_unix_time())


@pytest.mark.parametrize("seed", list_seeds(2))
async def test_dates_that_an_earlier_release_stored_reach_devices(tmp_path, monkeypatch, seed):
    rng = Random(seed)
    items = {index: draw_item(rng, index, has_offers=True) for index in range(40)}
    omit_offer_ends(monkeypatch)
    async with open_catalog(tmp_path, list(items.values())) as catalog:
        monkeypatch.undo()
        replica = CatalogReplica(catalog.store, tmp_path / "worker", 1000, get_served_time=lambda: 0)
        task, clients = asyncio.create_task(replica.run()), [CompactClient(region=each) for each in _REGIONS]
        commit_rebuild = Rebuilder.commit_rebuild

        async def commit_after_changes(*arguments):
            changed = {index: draw_item(rng, index, has_offers=True) for index in range(15)}
            await catalog.writer.apply_changes(list(changed.values()), [])
            items.update(changed)
            await commit_rebuild(*arguments)

        async def sync_clients():
            await asyncio.sleep(0.3)
            for client in clients * 3:
                await sync_client(client, replica)

        await sync_clients()
        monkeypatch.setattr(Rebuilder, "commit_rebuild", commit_after_changes)
        await catalog.writer.index_offer_ends()
        await sync_clients()
        for client, region in zip(clients, _REGIONS, strict=True):
            candidates = build_candidate_set(client.cache, 0)
            for unix_time in get_unix_time() + np.arange(13):
                rows = np.flatnonzero(candidates.match_unexpired_rows(unix_time)[0])
                item_ids = {client.cache.library.get_display(row).item_id for row in rows.tolist()}
                assert item_ids == {
                    each.item_id for each in items.values() if is_offered(each, region, unix_time)
                }
        task.cancel()
