"""The same changes give the same catalog and the same responses, by every path and in every batching."""

import asyncio
from itertools import permutations
from random import Random

import pytest
from msgspec.structs import replace

from fixtures.catalog import create_item, open_catalog
from fixtures.catalog_requests import PRODUCT_IDS, SKUS, create_request, draw_requests, draw_shop_stream
from fixtures.seeds import list_seeds
from splitrank.catalog import changes
from splitrank.catalog.differences import Change, resolve_batch
from splitrank.catalog.histories import Histories
from splitrank.catalog.item import CatalogError
from splitrank.catalog.rules import ChangeRules
from splitrank.catalog.source import SourceEntry, apply_entries
from splitrank.catalog.stored_items import StoredItems
from splitrank.catalog.writer import CatalogWriter

SKUS_BY_PRODUCT = {"p": ("A", "B"), "q": ("C",)}
ITEMS = [
    create_item(index, item_id=item_id, skus=skus)
    for index, (item_id, skus) in enumerate(SKUS_BY_PRODUCT.items())
]
RULES = ChangeRules(requires_description=True)


async def submit_events(writer, events):
    """Return the response without its revision and order, or the refusal."""
    try:
        result = await writer.submit_change(create_request(*events))
    except CatalogError as error:
        return str(error)
    names = ("unknown_item_ids", "pending_item_ids", "recalled_item_ids")
    return replace(result, revision=0, **{name: sorted(getattr(result, name)) for name in names})


async def describe_catalog(catalog):
    served = [await catalog.get_served_items(region=region) for region in ("", "DE")]
    return (
        await catalog.writer.find_items([*PRODUCT_IDS, *SKUS]),
        (await catalog.writer.get_summary()).item_count,
        [{item_id: item.offer for item_id, item in each.items()} for each in served],
    )


@pytest.mark.virtual_time
@pytest.mark.parametrize("seed", list_seeds(12, regression_seeds=(13, 33)))
async def test_every_path_equals_single_commits(tmp_path, monkeypatch, seed):
    requests = draw_requests(Random(seed), 36, [1.0, 0.0, 0.6][seed % 3])
    upload_delta = changes.upload_delta

    async def send_singly(writer, first, second):
        return [await submit_events(writer, events) for events in (*first, *second)]

    async def send_group(writer, first, second):
        return await asyncio.gather(*(submit_events(writer, events) for events in (*first, *second)))

    async def send_during_preparation(writer, first, second):
        """Another node commits `first` while `second` is prepared as one large batch."""
        responses = []

        async def commit_first(*arguments):
            patch.undo()
            responses.extend(await send_singly(CatalogWriter(writer._store, tmp_path), first, ()))
            return await upload_delta(*arguments)

        with monkeypatch.context() as patch:
            patch.setattr(changes, "MAX_SMALL_CHANGE_ITEM_COUNT", 0)
            patch.setattr(changes, "upload_delta", commit_first)
            later_responses = await send_group(writer, (), second)
        return responses + later_responses

    results = []
    for send_requests in (send_singly, send_group, send_during_preparation):
        (directory := tmp_path / send_requests.__name__).mkdir()
        async with open_catalog(directory, ITEMS) as catalog:
            await catalog.writer.set_recalls(["E"], is_recalled=True)
            results.append([])
            for start in range(0, len(requests), 6):
                # Large removals have a queue of their own.
                second = [
                    [*each, {"item_id": "absent", "price": "1"}] for each in requests[start + 3 : start + 6]
                ]
                results[-1].append(await send_requests(catalog.writer, requests[start : start + 3], second))
                results[-1].append(await describe_catalog(catalog))
    assert results[1] == results[0]
    assert results[2] == results[0]


def resolve_singly(requests):
    """Return the stored items after `requests`, or None if one is refused."""
    entries = {item.item_id: SourceEntry(item.item_id, number, item) for number, item in enumerate(ITEMS)}
    histories = Histories()
    for request in requests:
        batch = resolve_batch(StoredItems(dict(entries), histories), [request], 0, RULES)
        if isinstance(batch.outcomes[0], CatalogError):
            return None
        apply_entries(entries, batch.entries)
        histories.entries.update(batch.histories)
    return {item_id: entry.item for item_id, entry in entries.items()}


@pytest.mark.parametrize("seed", list_seeds(60))
def test_request_equals_its_operations_one_by_one(seed):
    random = Random(seed)
    events = [event for each in draw_requests(random, 6, 1.0) for event in each if "currency" not in event]
    request = create_request(*events)
    assert resolve_singly([request]) == resolve_singly(Change([each]) for each in request.operations)


def describe_variants(items):
    def list_offers(item):
        variants = item.variants or [replace(item, skus=(sku,)) for sku in item.skus]
        return {each.skus: [*map(each.resolve_offer, ("", "DE"))] for each in variants}

    return {item_id: (item.title, item.skus, list_offers(item)) for item_id, item in items.items()}


@pytest.mark.parametrize("seed", list_seeds(150, regression_seeds=(153, 484, 774, 2025, 4929)))
def test_skus_that_move_between_products_have_the_result_of_their_versions(seed):
    random = Random(seed)
    events = draw_shop_stream(random, SKUS_BY_PRODUCT, random.randint(3, 12))
    expected = resolve_singly(
        create_request({name: value for name, value in each.items() if name != "source_version"})
        for each in events
    )
    deliveries = events + random.choices(events, k=3)
    random.shuffle(deliveries)
    actual = resolve_singly(map(create_request, deliveries))
    assert describe_variants(actual) == describe_variants(expected), deliveries


@pytest.mark.parametrize("sku_version", [9, 10])
@pytest.mark.parametrize("order", [*permutations(range(3))])
def test_change_by_sku_needs_no_higher_version_than_its_product(sku_version, order):
    events = [
        {"item_id": "r", "title": "Cap", "price": "20", "skus": ["D", "E"], "source_version": 10},
        {"item_id": "D", "available": False, "source_version": sku_version},
        {"item_id": "E", "price": "25", "source_version": sku_version},
    ]
    for requests in ([create_request(events[index]) for index in order], [create_request(*events)]):
        variants = resolve_singly(requests)["r"].variants
        expected_price = "25" if sku_version == 10 else "20"
        assert [(each.price, each.available) for each in variants] == [("20", False), (expected_price, True)]


@pytest.mark.parametrize("step", [1, -1])
def test_removal_of_a_variant_beats_its_price_with_the_same_version(step):
    events = [{"item_id": "A", "price": "5"}, {"item_id": "A", "is_removal": True}][::step]
    items = resolve_singly(create_request(each | {"source_version": 5}) for each in events)
    assert items["p"].removed_skus == {"A"}


def test_change_beyond_the_window_does_not_end_a_newer_sale(monkeypatch):
    monkeypatch.setattr("splitrank.catalog.source_versions.MAX_RECENT_COUNT", 0)
    events = [(2, {"sale_end": 10**9}), (3, {"sale_price": "5"}), (1, {"brand": "Late"})]
    items = resolve_singly(
        create_request({"item_id": "q", "source_version": key, **each}) for key, each in events
    )
    assert (items["q"].brand, items["q"].sale_price, items["q"].sale_end) == ("Late", "5", None)
