"""An item that is removed and added again keeps what imports of relations, orders and views gave it."""

import asyncio
from random import Random

import numpy as np
import pytest

from fixtures.catalog import IndexClient, create_item, open_catalog
from fixtures.seeds import list_seeds
from splitrank.catalog.product_pages import describe_related_items
from splitrank.catalog.view import IMPORTED_RELATIONS, PRIORS, REMOVALS

ITEMS = {f"item-{index}": create_item(index, title="", sales_rank=None) for index in range(12)}
RELATED_ITEMS = {"item-0": ["item-1", "item-2", "item-8"], "item-1": ["item-0", "item-3"]}
ORDERS = [
    (f"{buyer}-{index}", f"item-{index + each}")
    for index in (4, 6, 7)
    for buyer in range(9)
    for each in (0, 1)
]


async def read_relations(catalog):
    """Return each item's popularity and related items, which a device and a product page must agree on."""
    await catalog.sync_client(client := IndexClient())
    columns, (_, view) = client.cache.library.columns, await catalog.writer.load_view()
    item_ids, relations = {item.item_number: key for key, item in client.get_items().items()}, {}
    for item_number, item_id in item_ids.items():
        (slot,) = np.flatnonzero(columns["item_number"] == item_number)
        slots = [each for each in columns["related_slots"][slot] if each < len(columns["item_number"])]
        related_ids = [item_ids[each] for each in columns["item_number"][slots].tolist() if each in item_ids]
        assert related_ids == [each.item_id for each in describe_related_items(view, item_id)]
        relations[item_id] = (
            columns["popularity"][slot],
            related_ids if item_id in RELATED_ITEMS else {*related_ids},
        )
    return relations


@pytest.mark.parametrize("seed", list_seeds(6))
async def test_relations_survive_removals_imports_and_compactions(tmp_path, seed):
    random = Random(seed)
    async with open_catalog(tmp_path, [*ITEMS.values()]) as catalog:
        writer = catalog.writer
        await writer.import_sequences(random.choice(["orders", "views"]), ORDERS)
        await writer.import_related_items(RELATED_ITEMS)
        expected = await read_relations(catalog)
        assert expected["item-7"][1] == {"item-6", "item-8"} and expected["item-7"][0] > expected["item-9"][0]
        for _ in range(8):
            items = random.sample([*ITEMS.values()], 8)
            if random.random() < 0.3:
                await writer.import_items(items)
            else:
                await writer.apply_changes(items, ITEMS.keys() - {item.item_id for item in items})
            for run_step in random.sample([writer.compact, writer.relate_items], random.randrange(3)):
                await run_step()
        await writer.apply_changes([*ITEMS.values()], [])
        await writer.relate_items()
        relations = await read_relations(catalog)
        for item_id, (popularity, related_ids) in expected.items():
            assert relations[item_id][1] == related_ids
            assert item_id in RELATED_ITEMS or not related_ids or relations[item_id][0] == popularity


async def test_relations_that_are_deleted_do_not_return(tmp_path):
    async with open_catalog(tmp_path, [*ITEMS.values()]) as catalog:
        writer = catalog.writer
        await writer.import_related_items(RELATED_ITEMS)
        await writer.apply_changes([], ["item-0"])
        await writer.apply_changes([ITEMS["item-0"]], [])
        await asyncio.gather(writer.import_related_items(None), writer.relate_items())
        assert not any(related_ids for _, related_ids in (await read_relations(catalog)).values())


async def test_compaction_keeps_a_removed_item_only_while_a_relation_holds_it(tmp_path):
    async with open_catalog(tmp_path, [*ITEMS.values()]) as catalog:
        writer = catalog.writer

        async def list_kept_numbers():
            await writer.compact()
            _, view = await writer.load_view()
            keys = [view.get_chain(name).list_keys() for name in (REMOVALS, PRIORS, *IMPORTED_RELATIONS)]
            return np.setdiff1d(np.concatenate(keys), view.list_item_numbers())

        await writer.import_related_items(RELATED_ITEMS)
        await writer.apply_changes([], ["item-0", "item-2", "item-9"])
        assert len(await list_kept_numbers()) == 2
        await writer.import_related_items({"item-4": ["item-5"]})
        assert len(await list_kept_numbers()) == 0
