"""Changes with a `source_version` have the result of that order, however they are delivered."""

import asyncio
import json
from functools import partial
from random import Random

import msgspec
import pytest

from fixtures.catalog import create_item, create_items, open_catalog, pause_build, start_epoch
from fixtures.catalog_files import StoredCatalog
from fixtures.seeds import list_seeds
from splitrank.admin.catalog_api import CatalogChangesBody
from splitrank.catalog.differences import StoredItems, create_change, list_operations, resolve_batch
from splitrank.catalog.head import EPOCH_SHIFT, HEAD_KEY, encode_head, read_head
from splitrank.catalog.import_sources import ItemList
from splitrank.catalog.item import CatalogError, CatalogItem, get_current_price
from splitrank.catalog.maintenance import GarbageCollector
from splitrank.catalog.patches import ItemPatch, VariantMode
from splitrank.catalog.readers.files import read_catalog
from splitrank.catalog.rules import ChangeRules
from splitrank.catalog.source import apply_entries
from splitrank.catalog.validation import validate_patch
from splitrank.catalog.writer import CatalogWriter
from splitrank.membership.heartbeats import Heartbeat
from splitrank.store.compatibility import HEARTBEAT_PREFIX, ClusterFormat, OutdatedNodeError

ITEM_IDS = [f"item-{index}" for index in range(6)]
REGIONS = ("", "DE", "FR")


async def send_change(writer, **body):
    change = msgspec.json.decode(json.dumps(body), type=CatalogChangesBody).create_change()
    return await writer.submit_change(change)


async def send_events(writer, *events):
    """An event with `is_removal` is a removal, and any other an upsert."""
    removals = [
        {name: each[name] for name in ("item_id", "source_version")}
        for each in events
        if "is_removal" in each
    ]
    return await send_change(
        writer, upserts=[each for each in events if "is_removal" not in each], removals=removals
    )


def create_event(source_version, item_id="item-0", **fields):
    return {"item_id": item_id, "source_version": source_version, **fields}


async def read_item(writer, item_id="item-0"):
    return (await writer.find_items([item_id])).get(item_id)


def draw_events(random, count):
    """Return a shop's stream. Only item-0 and item-1 have variants, until they are first removed."""
    events, skus = [], {f"item-{index}": [f"{index}-S", f"{index}-M"] for index in range(2)}
    for version in range(1, count + 1):
        item_id, region = random.choice(ITEM_IDS), random.choice(REGIONS[1:])
        price, is_available = f"{100 + version}.00", random.random() < 0.6
        offer_fields = [
            {"price": price},
            {"available": is_available},
            {"sale_price": random.choice([None, f"{version / 10:.2f}"])},
            {"offers": {region: {"price": price}}},
        ]
        product_fields = [
            {"title": f"Title {version}", "price": price, "available": True},
            {"title": f"Title {version}"},
            {"attributes": {random.choice("ab"): random.choice([None, str(version)])}},
            {"offers": random.choice([None, {region: None}])},
        ]
        if random.random() < (0.08 if item_id in skus else 0.12):
            name = random.choice([item_id, *(old_skus := skus.pop(item_id, ()))])
            if name != item_id and len(old_skus) > 1:
                skus[item_id] = [each for each in old_skus if each != name]
            events.append(create_event(version, name, is_removal=True))
        elif item_id in skus:
            name = random.choice([item_id, *skus[item_id]])
            fields = offer_fields if name != item_id else [offer_fields[0], *product_fields[1:3]]
            events.append(create_event(version, name, **random.choice(fields)))
        else:
            regional_stock = {"offers": {region: {"available": is_available}}}
            fields = random.choice([*offer_fields, *product_fields, regional_stock])
            events.append(create_event(version, item_id, **fields))
    return events


class Shop:
    """The manual's rules for events in the order of their versions. It shares no code with the catalog."""

    def __init__(self, events=()):
        self.products = {}
        for index, item_id in enumerate(ITEM_IDS[:5]):
            skus = [f"{index}-S", f"{index}-M"] if index < 2 else [""]
            variants = {sku: {"price": "90.00", "offers": {}} for sku in skus}
            self.products[item_id] = {"title": "First", "attributes": {}, "variants": variants}
        for event in events:
            self.apply_event(event)

    def apply_event(self, event):
        name = event["item_id"]
        item_id = name if name in ITEM_IDS else f"item-{name[0]}"
        if "is_removal" in event:
            if name != item_id:
                del self.products[item_id]["variants"][name]
            else:
                self.products.pop(item_id, None)
            return
        product = self.products.setdefault(item_id, {"attributes": {}, "variants": {"": {"offers": {}}}})
        if not product["variants"] and event.keys() >= {"title", "price"}:
            product["variants"][""] = product.get("stated", {"offers": {}})
        product["title"] = event.get("title", product.get("title"))
        product["attributes"] |= event.get("attributes", {})
        # A later variant takes what was stated for its product while that had none.
        variants = product["variants"].values() or [product.setdefault("stated", {"offers": {}})]
        for variant in variants if name == item_id else [product["variants"][name]]:
            variant |= {key: event[key] for key in ("price", "sale_price", "available") if key in event}
            if event.get("available") is False:
                for offer in variant["offers"].values():
                    offer["available"] = None if offer.get("available") else offer.get("available")
            if event.get("offers", {}) is None:
                variant["offers"] = {}
            for region, offer in (event.get("offers") or {}).items():
                variant["offers"][region] = variant["offers"].get(region, {}) | offer if offer else {}

    def describe_products(self):
        def list_prices(product, region):
            for variant in product["variants"].values():
                offer = variant["offers"].get(region, {})
                if variant.get("available", True) if offer.get("available") is None else offer["available"]:
                    yield offer.get("price") or variant.get("sale_price") or variant.get("price", "")

        return {
            item_id: (
                product["title"],
                {name: value for name, value in product["attributes"].items() if value},
                [
                    min(list_prices(product, region), key=lambda text: float(text or 0), default=None)
                    for region in REGIONS
                ],
            )
            for item_id, product in self.products.items()
            if product["title"]
        }

    def export_patches(self):
        """Return the products as a file with every column states them."""

        def create_values(variant):
            offers = {
                region: {name: variant["offers"].get(region, {}).get(name) for name in ("price", "available")}
                for region in REGIONS[1:]
            }
            return {name: variant.get(name) for name in ("price", "sale_price", "available")} | {
                "offers": offers
            }

        patches = {}
        for item_id, product in self.products.items():
            attributes = {name: product["attributes"].get(name) or "" for name in "ab"}
            values, variants = {"title": product["title"], "attributes": attributes}, product["variants"]
            rows = tuple(
                ItemPatch(item_id, create_values(each) | {"skus": (sku,)}) for sku, each in variants.items()
            )
            patches[item_id] = (
                ItemPatch(item_id, values | create_values(variants[""]) | {"skus": ()}, is_import=True)
                if "" in variants
                else ItemPatch(
                    item_id,
                    values | {"skus": tuple(sorted(variants))},
                    variants=rows,
                    variant_mode=VariantMode.REMOVE,
                )
            )
        return patches


def import_shop(writer, shop, report_progress=None, **options):
    patches = shop.export_patches()
    items = [CatalogItem(key, "Listed") for key, each in shop.products.items() if each["title"]]
    return writer.import_items(
        ItemList(items, lambda item, _: patches[item.item_id]), report_progress, **options
    )


async def describe_catalog(catalog):
    served = [await catalog.get_served_items(region=region) for region in REGIONS]
    return {
        item_id: (
            item.title,
            dict(item.attributes),
            [get_current_price(each[item_id].offer, 0) if item_id in each else None for each in served],
        )
        for item_id, item in (await catalog.writer.find_items(ITEM_IDS)).items()
    }


@pytest.mark.virtual_time
@pytest.mark.parametrize("seed", list_seeds(12))
async def test_catalog_converges_in_any_order_of_delivery(tmp_path, monkeypatch, seed):
    random = Random(seed)
    if seed % 2:
        monkeypatch.setattr("splitrank.catalog.changes.MAX_SMALL_CHANGE_ITEM_COUNT", 2)
    monkeypatch.setattr("splitrank.catalog.source_versions.MAX_RECENT_COUNT", [0, 3, 16][seed % 3])
    events = draw_events(random, 60)
    deliveries = events + random.choices(events, k=30)
    displacement = random.choice([3, 15, 1000])
    deliveries.sort(key=lambda event: event["source_version"] + random.uniform(0, displacement))
    import_version = 0

    async with open_catalog(tmp_path) as catalog:
        writers = [catalog.writer, CatalogWriter(catalog.store, tmp_path / "other")]
        await import_shop(catalog.writer, Shop())
        backup = await catalog.store.get_range("catalog/", "catalog0", 10_000), [*deliveries], 0

        async def deliver_events():
            batches = [[deliveries.pop(0) for _ in deliveries[: random.randint(1, 4)]] for _ in writers]
            await asyncio.gather(
                *(send_events(writer, *batch) for writer, batch in zip(writers, batches, strict=True))
            )

        while deliveries:
            await deliver_events()
            match random.choices(
                ["", "restart", "compact", "import", "back up", "restore"], [8, 2, 2, 2, 1, 0.5]
            )[0]:
                case "restart":
                    writers[1] = CatalogWriter(catalog.store, tmp_path / "other")
                case "compact":
                    await asyncio.gather(writers[1].compact(), deliver_events())
                    await GarbageCollector(catalog.store, 0).collect_garbage()
                case "import":
                    version = random.randint(import_version, min(import_version + 25, len(events)))
                    shop = Shop(events[:version])
                    if all(each["title"] and each["variants"] for each in shop.products.values()):
                        import_version = version
                        await asyncio.gather(
                            import_shop(writers[1], shop, source_version=version), deliver_events()
                        )
                case "back up":
                    backup = (
                        await catalog.store.get_range("catalog/", "catalog0", 10_000),
                        [*deliveries],
                        import_version,
                    )
                case "restore":  # The consumer returns to its position at the time of the backup.
                    revision = (await read_head(catalog.store)).revision
                    await catalog.store.commit(expected={}, puts=dict(backup[0]))
                    await start_epoch(catalog.store, catalog.writer, (revision >> EPOCH_SHIFT) + 1)
                    deliveries, import_version = [*backup[1]], backup[2]
        assert await describe_catalog(catalog) == Shop(events).describe_products()
        head = await read_head(catalog.store)
        result = await send_events(catalog.writer, *events)
        assert {*result.outdated_item_ids} == {event["item_id"] for event in events}
        assert await read_head(catalog.store) == head


async def test_older_change_is_skipped_and_named(tmp_path):
    async with open_catalog(tmp_path, create_items(3)) as catalog:
        older = {
            "upserts": [{"item_id": f"item-{index}", "title": "Old", "price": "5.00"} for index in range(3)]
        }
        assert not (await send_change(catalog.writer, **older, source_version=1)).outdated_item_ids
        newer = {"upserts": [{"item_id": "item-0", "price": "12.00"}], "removed_item_ids": ["item-1"]}
        revision = (await send_change(catalog.writer, **newer, source_version=2)).revision
        await catalog.writer.compact()
        result = await send_change(catalog.writer, **older, source_version=1)
        assert (result.outdated_item_ids, result.revision) == (ITEM_IDS[:3], revision)
        served = await catalog.get_served_items()
    assert {key: each.offer.price for key, each in served.items()} == {"item-0": "12.00", "item-2": "5.00"}


@pytest.mark.parametrize("step", [1, -1])
async def test_removal_beats_an_upsert_with_the_same_version(tmp_path, step):
    async with open_catalog(tmp_path, create_items(2)) as catalog:
        for event in 2 * [create_event(5, title="Deleted"), create_event(5, is_removal=True)][::step]:
            await send_events(catalog.writer, event)
        assert await read_item(catalog.writer) is None


async def test_late_change_sets_the_fields_that_no_newer_one_has(tmp_path):
    async with open_catalog(tmp_path, create_items(1)) as catalog:
        result = await send_events(
            catalog.writer, *(create_event(9, each, price="9.00") for each in ITEM_IDS[:2])
        )
        assert (result.pending_item_ids, result.unknown_item_ids) == (["item-1"], [])
        assert not (await send_events(catalog.writer, create_event(8, available=False))).outdated_item_ids
        result = await send_events(catalog.writer, create_event(7, "item-1", title="New", price="7.00"))
        assert (result.outdated_item_ids, result.added_count) == (["item-1"], 1)
        first, second = (await catalog.writer.find_items(ITEM_IDS)).values()
    assert {(each.title, each.price, each.available) for each in (first, second)} == {
        (create_item(0).title, "9.00", False),
        ("New", "9.00", True),
    }


@pytest.mark.parametrize("recent_count", [0, 16])
async def test_older_sale_does_not_start_after_a_change_of_currency(tmp_path, monkeypatch, recent_count):
    monkeypatch.setattr("splitrank.catalog.source_versions.MAX_RECENT_COUNT", recent_count)
    async with open_catalog(tmp_path, [create_item(0, currency="USD")]) as catalog:
        await send_events(catalog.writer, create_event(2, price="1500", currency="JPY"))
        await send_events(catalog.writer, create_event(1, sale_price="8.00"))
        assert await read_item(catalog.writer) == create_item(0, price="1500", currency="JPY")


@pytest.mark.parametrize("seed", list_seeds(30))
def test_recent_changes_have_the_result_of_plain_changes_in_order(tmp_path, seed):
    """It covers the rules that depend on the stored state: sale dates, stock of variants, and file rows."""
    random, catalog = Random(seed), StoredCatalog(tmp_path)
    header, now = "item_group_id,item_id,title,price,availability,published\n", catalog.unix_time
    catalog.import_file(
        header
        + "p,A,P,50,in stock,true\np,B,P,60,in stock,true\np,C,P,70,in stock,true\nq,q,Q,70,in stock,true\n"
    )
    rules = ChangeRules(requires_description=True, unix_time=now)

    def draw_operations(index):
        price, is_available = str(100 + index), random.random() < 0.5
        if random.random() < 0.25:
            stock, is_published = random.choice(["in stock", "out of stock"]), random.random() < 0.5
            catalog.path.write_text(f"{header}p,{random.choice('BCD')},P,{price},{stock},{is_published}\n")
            return list_operations(read_catalog(catalog.path).create_patches(), [])
        values = [
            {"price": price},
            {"available": is_available},
            {"sale_price": random.choice([None, str(index + 1)])},
            {"sale_price": str(index + 1), "sale_end": now + random.choice([-5, 5])},
        ]
        values += [
            {"offers": {"DE": random.choice([None, *values])}},
            {"regions": random.choice([(), ("DE",)])},
        ]
        return list_operations([validate_patch(random.choice("pqA"), random.choice(values))], [])

    def list_offers(changes):
        batch = resolve_batch(StoredItems(catalog.entries), changes, 2, rules)
        assert not any(isinstance(outcome, CatalogError) for outcome in batch.outcomes)
        entries = apply_entries(dict(catalog.entries), batch.entries)
        return {key: [*map(entry.item.resolve_offer, REGIONS)] for key, entry in entries.items()}

    steps = [[*draw_operations(index)] for index in range(16)]
    versioned = [
        create_change((each._replace(source_version=index) for each in step), allows_skus=True)
        for index, step in enumerate(steps)
    ]
    expected = list_offers([create_change(step, allows_skus=True) for step in steps])
    assert list_offers(random.sample(2 * versioned, 32)) == expected


async def test_writes_without_a_version_follow_those_that_have_arrived(tmp_path):
    async with open_catalog(tmp_path, create_items(3)) as catalog:
        events = [create_event(5, each, price="5.00") for each in ITEM_IDS[:3]]
        await send_events(catalog.writer, *events)
        await catalog.writer.import_items(create_items(2))
        await send_change(catalog.writer, upserts=[{"item_id": "item-1", "price": "2.00"}])
        late_events = [create_event(4, each, title="Late", price="4.00") for each in ITEM_IDS[:3]]
        assert (await send_events(catalog.writer, *events, *late_events)).outdated_item_ids == ITEM_IDS[:3]
        await send_events(catalog.writer, create_event(6, brand="Newer"))
        assert await catalog.writer.find_items(ITEM_IDS) == {
            "item-0": create_item(0, brand="Newer"),
            "item-1": create_item(1, price="2.00"),
        }


@pytest.mark.parametrize("is_prepared", [False, True])
async def test_only_new_changes_take_precedence_over_a_running_import(tmp_path, is_prepared):
    old_events = [create_event(1, each, price="1.00") for each in ITEM_IDS[:4]]
    imported = [create_item(index, price="50.00") for index in range(6)]

    async def send_changes():
        await send_events(catalog.writer, *old_events)
        await send_change(catalog.writer, upserts=[{"item_id": "item-2", "price": "3.00"}])
        new_events = [create_event(2, each, price="2.00") for each in ("item-1", "item-4")]
        await send_events(catalog.writer, *new_events, create_event(2, "item-5", is_removal=True))

    async with open_catalog(tmp_path, create_items(4)) as catalog:
        await send_events(catalog.writer, *old_events)
        importer = CatalogWriter(catalog.store, tmp_path / "other")
        if is_prepared:
            async with pause_build(partial(importer.import_items, imported)):
                await send_changes()
        else:
            async with importer.start_import():
                await send_changes()
                await importer.import_items(imported)
        served = await catalog.get_served_items()
    assert [served[each].offer.price for each in ITEM_IDS[:5]] == ["50.00", "2.00", "3.00", "50.00", "2.00"]
    assert len(served) == 5


async def test_import_with_a_version_replaces_the_histories_up_to_it(tmp_path):
    async with open_catalog(tmp_path, create_items(3)) as catalog:
        writer = catalog.writer
        await send_events(writer, create_event(5, price="5.00"), create_event(20, "item-1", price="20.00"))
        assert (await writer.import_items(create_items(2), source_version=10)).outdated_item_ids == ["item-1"]
        result = await send_events(writer, create_event(10, "item-2", title="Removed by the import"))
        assert result.outdated_item_ids == ["item-2"]
        with pytest.raises(CatalogError, match="source_version 9 is below 10"):
            await writer.import_items(create_items(3), source_version=9)
        await writer.compact()
        histories = await writer._builder.load_histories(await read_head(catalog.store))
        assert histories.entries.keys() == {"item-1"}
        assert [each.price for each in (await writer.find_items(ITEM_IDS)).values()] == ["10.00", "20.00"]
        await writer.reset_source_versions()
        assert (await send_events(writer, create_event(0, "item-1", price="1.00"))).updated_count == 1


async def test_history_holds_only_the_last_change_of_each_field(tmp_path, monkeypatch):
    monkeypatch.setattr("splitrank.catalog.source_versions.MAX_HISTORY_LENGTH", 3)
    monkeypatch.setattr("splitrank.catalog.source_versions.MAX_RECENT_COUNT", 0)
    async with open_catalog(tmp_path, create_items(1)) as catalog:
        events = [create_event(2 * index, price=str(index)) for index in range(1, 50)]
        await send_events(catalog.writer, create_event(1, brand="Brand"), *events)
        assert (await send_events(catalog.writer, create_event(0, title="Oldest"))).updated_count == 1
        await send_events(catalog.writer, create_event(100, url="/item"))
        result = await send_events(catalog.writer, create_event(0, title="Repeated", image="/image"))
        assert (result.outdated_item_ids, result.updated_count) == (["item-0"], 0)


async def test_version_is_refused_until_every_node_can_keep_it(tmp_path):
    async def register_node(protocol_version):
        heartbeat = msgspec.msgpack.encode(Heartbeat(0.0, True, protocol_version=protocol_version))
        await catalog.store.commit(expected={}, puts={HEARTBEAT_PREFIX + "node-2": heartbeat})

    async with open_catalog(tmp_path, create_items(2)) as catalog:
        head = msgspec.structs.replace(await read_head(catalog.store), format_version=6)
        await catalog.store.commit(expected={}, puts={HEAD_KEY: encode_head(head)})
        await register_node(ClusterFormat.RELEASE_0_4)
        await send_change(catalog.writer, removed_item_ids=["item-1"])
        with pytest.raises(OutdatedNodeError, match="node-2"):
            await send_events(catalog.writer, create_event(1, price="1.00"))
        assert (await read_head(catalog.store)).format_version == 6
        assert await catalog.writer.find_items(ITEM_IDS) == {"item-0": create_item(0)}
        await register_node(ClusterFormat.RELEASE_0_5)
        assert (await send_events(catalog.writer, create_event(1, price="1.00"))).updated_count == 1
        assert (await read_head(catalog.store)).format_version == 7
