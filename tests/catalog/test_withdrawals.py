"""Each removal or expiration, also of one variant, raises the revision that gateways adopt at once."""

import pytest
from msgspec.structs import replace

from fixtures.catalog import create_item, open_catalog
from splitrank.catalog.differences import create_change, list_operations
from splitrank.catalog.head import HEAD_KEY, decode_head
from splitrank.catalog.patches import ItemPatch

SKUS = ("L", "M", "S")
CHANGES = {
    "only variant in stock": ("S", None, True),
    "sold-out variant": ("M", None, True),
    "shorter list": ("item-0", {"skus": ("L", "M")}, True),
    "other list": ("item-0", {"skus": ("L", "M", "XL"), "price": "9"}, True),
    "list of equal variants": ("item-1", {"skus": ("A",)}, True),
    "expired item": ("item-2", {"expiration_date": 1}, True),
    "expired offer": ("item-2", {"offers": {"DE": {"expiration_date": 1}}}, True),
    "expired product": ("item-0", {"expiration_date": 1}, True),
    "expired variant": ("S", {"expiration_date": 1}, True),
    "price": ("S", {"price": "6"}, False),
    "first change of a variant": ("A", {"price": "6"}, False),
    "longer list": ("item-0", {"skus": (*SKUS, "XL")}, False),
    "future date": ("S", {"expiration_date": 2**32 - 1}, False),
    "item that had expired": ("item-3", {"price": "6"}, False),
}


@pytest.mark.parametrize("other_count", [0, 120], ids=["small request", "large request"])
async def test_withdrawals_and_no_other_changes_raise_the_withdrawal_revision(tmp_path, other_count):
    items = list(map(create_item, range(130)))
    items[:2] = replace(items[0], skus=SKUS), replace(items[1], skus=("A", "B"))
    items[3] = replace(items[3], expiration_date=1)

    async def submit_change(upserts, removed_ids):
        change = create_change(list_operations(upserts, removed_ids), allows_skus=True)
        revision = (await catalog.writer.submit_change(change)).revision
        return decode_head(await catalog.store.get_value(HEAD_KEY)).withdrawal_revision >= revision

    async with open_catalog(tmp_path, items) as catalog:
        results = {}
        for name, (item_id, values, _) in CHANGES.items():
            await catalog.writer.import_items(items)
            await submit_change([ItemPatch(sku, {"available": False}) for sku in "LM"], [])
            upserts = [ItemPatch(f"item-{10 + index}", {"price": "1"}) for index in range(other_count)]
            upserts += [ItemPatch(item_id, values)] if values else []
            results[name] = await submit_change(upserts, [] if values else [item_id])
    assert results == {name: is_withdrawal for name, (_, _, is_withdrawal) in CHANGES.items()}


async def test_import_that_omits_a_variant_raises_the_withdrawal_revision(tmp_path):
    items = [replace(create_item(0), skus=SKUS), *map(create_item, range(1, 5))]
    async with open_catalog(tmp_path, items) as catalog:
        result = await catalog.writer.import_items([replace(items[0], skus=SKUS[1:]), *items[1:]])
        assert decode_head(await catalog.store.get_value(HEAD_KEY)).withdrawal_revision >= result.revision > 1
