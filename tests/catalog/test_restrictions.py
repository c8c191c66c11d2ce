"""Recalls and expiration dates."""

import asyncio
import random
import time
from functools import partial

import msgspec
import pytest
from msgspec.structs import replace

from fixtures.catalog import IndexClient, create_item, create_items, open_catalog, pause_build
from fixtures.clocks import override_clock
from fixtures.cluster import run_cluster
from fixtures.seeds import list_seeds
from fixtures.waiting import wait_until
from splitrank.candidates.local import LocalCatalog
from splitrank.catalog.changes import ChangeWriter
from splitrank.catalog.head import HEAD_KEY, encode_head, read_head
from splitrank.catalog.import_sources import ItemList
from splitrank.catalog.item import Offer, Variant
from splitrank.catalog.maintenance import GarbageCollector
from splitrank.catalog.patches import ItemPatch
from splitrank.catalog.product_pages import describe_related_items
from splitrank.catalog.readers.files import read_catalog
from splitrank.catalog.variants import resolve_item
from splitrank.catalog.writer import CatalogWriter
from splitrank.membership.heartbeats import Heartbeat, get_heartbeat_key, send_heartbeat
from splitrank.store.compatibility import OutdatedNodeError


async def test_recall_outlasts_every_write_until_it_is_lifted(tmp_path):
    items = [create_item(index, offers=(Offer("DE", available=True),)) for index in range(4)]
    recalled_ids = ["item-0", "item-3", *(f"absent-{index}" for index in range(500))]
    async with open_catalog(tmp_path, items[:3]) as catalog:
        writer, client = catalog.writer, IndexClient(region="DE")
        await catalog.sync_client(client)
        assert (await writer.set_recalls(recalled_ids, is_recalled=True)).unknown_item_ids == recalled_ids[1:]
        assert (await writer.import_items(items)).recalled_item_ids == ["item-0", "item-3"]
        for write in (
            partial(writer.apply_changes, [], ["item-0"]),
            writer.compact,
            GarbageCollector(catalog.store, 0, 0).collect_garbage,
            partial(CatalogWriter(catalog.store, tmp_path / "other").apply_changes, items, []),
            partial(writer.apply_changes, [ItemPatch("item-0", {"available": True, "price": "1.00"})], []),
            writer.reencode,
        ):
            await write()
            await catalog.sync_client(client)
            assert client.get_items().keys() == {"item-1", "item-2"}
        await writer.set_recalls(recalled_ids[:1] + recalled_ids[2:], is_recalled=False)
        await catalog.sync_client(client)
        assert client.get_items()["item-0"].offer.price == "1.00"
        assert (await writer.list_recalls(), (await writer.get_summary()).item_count) == (["item-3"], 3)


async def test_recall_of_a_sku_hides_its_product_until_all_of_its_recalls_are_lifted(tmp_path):
    items = [create_item(index, skus=(f"large-{index}", f"small-{index}")) for index in range(3)]
    async with open_catalog(tmp_path, items[:2]) as catalog:
        result = await catalog.writer.set_recalls(["large-0", "small-0", "small-2"], is_recalled=True)
        assert (result.updated_count, result.unknown_item_ids) == (1, ["small-2"])
        await catalog.writer.import_items(items)
        for sku, expected_ids in [("large-0", {"item-1"}), ("small-0", {"item-0", "item-1"})]:
            await catalog.writer.set_recalls([sku], is_recalled=False)
            assert (await catalog.get_served_items()).keys() == expected_ids


@pytest.mark.parametrize("seed", list_seeds(6))
async def test_recalls_match_a_model_through_random_writes(tmp_path, seed):
    rng, item_ids, skus = random.Random(seed), ["item-1", "item-2", "item-3"], ["sku-1", "sku-2", "sku-3"]
    stored_skus, products_by_name = {}, {}
    async with open_catalog(tmp_path, create_items(1)) as catalog:
        writer = catalog.writer
        for _ in range(40):
            written = {each: tuple(rng.sample(skus, rng.randrange(2))) for each in rng.sample(item_ids, 2)}
            items = [create_item(int(key[-1]), skus=value) for key, value in written.items()]
            name = rng.choice([*skus, *skus, "item-1"])
            match rng.randrange(6):
                case 0:
                    await writer.import_items([create_item(0), *items])
                    stored_skus = written
                case 1:
                    await writer.apply_changes(items, [])
                    stored_skus |= written
                case 2:
                    await writer.apply_changes([], [*written, *map(str, range(rng.choice([0, 200])))])
                    stored_skus = {key: value for key, value in stored_skus.items() if key not in written}
                case 3:
                    await writer.set_recalls([name], is_recalled=True)
                    products_by_name.setdefault(name, {name})
                case 4:
                    await writer.set_recalls([name], is_recalled=False)
                    products_by_name.pop(name, None)
                case 5:
                    await writer.compact()
                    writer = CatalogWriter(catalog.store, tmp_path / "other")
            for name, products in products_by_name.items():
                products.update(key for key, value in stored_skus.items() if name in value)
            expected_ids = {"item-0", *stored_skus}.difference(*products_by_name.values())
            assert (await catalog.get_served_items()).keys() == expected_ids
            assert await writer.list_recalls() == sorted(products_by_name)


async def test_product_of_a_large_import_stays_recalled_without_its_sku(tmp_path, monkeypatch):
    monkeypatch.setattr("splitrank.catalog.prepared.SMALL_DELTA_BYTES", 0)
    async with open_catalog(tmp_path, create_items(1)) as catalog:
        await catalog.writer.set_recalls(["white"], is_recalled=True)
        for skus in [("white",), ()]:
            await catalog.writer.import_items([create_item(0), create_item(1, skus=skus)])
            assert (await catalog.get_served_items()).keys() == {"item-0"}


async def test_item_id_takes_precedence_over_the_sku_of_another_product(tmp_path):
    items = [create_item(0, skus=("item-1",)), create_item(1, skus=("white",)), create_item(2)]
    async with open_catalog(tmp_path, items) as catalog:
        result = await catalog.writer.set_recalls(["item-1"], is_recalled=True)
        assert (result.recalled_item_ids, result.exempt_item_ids) == (["item-1"], ["item-0"])
        # The recalled product becomes a variant of a new one.
        await catalog.writer.import_items([items[0], items[2], create_item(3, skus=("item-1",))])
        assert (await catalog.get_served_items()).keys() == {"item-0", "item-2"}


async def test_recall_in_the_previous_format_gets_its_product_after_the_upgrade(tmp_path):
    items = [create_item(0), create_item(1, skus=("white",))]
    async with open_catalog(tmp_path, items) as catalog:
        store, writer = catalog.store, catalog.writer
        head = msgspec.structs.replace(await read_head(store), format_version=5)
        heartbeat = msgspec.msgpack.encode(Heartbeat(0.0, True, protocol_version=3))
        await store.commit(
            expected={}, puts={HEAD_KEY: encode_head(head), get_heartbeat_key("old"): heartbeat}
        )
        await writer.set_recalls(["white"], is_recalled=True)
        await writer.import_items([*items, create_item(2)])
        head = await read_head(store)
        assert (head.format_version, msgspec.msgpack.decode(head.recalls.content)) == (5, ["white"])
        await send_heartbeat(store, "old", is_ready=True)
        for _ in range(2):
            await writer.import_items(create_items(2))
            await writer.compact()
            assert (await catalog.get_served_items()).keys() == {"item-0"}
        await writer.set_recalls(["white"], is_recalled=False)
        assert (await catalog.get_served_items()).keys() == {"item-0", "item-1"}


@pytest.mark.parametrize("prefix", ["item", "sku"])
async def test_import_respects_the_recalls_that_start_and_end_during_it(tmp_path, prefix):
    even_names, odd_names = [f"{prefix}-0", f"{prefix}-2"], [f"{prefix}-1", f"{prefix}-3"]
    async with open_catalog(tmp_path, create_items(2)) as catalog:
        await catalog.writer.set_recalls(even_names, is_recalled=True)
        items = [create_item(index, price="1.00", skus=(f"sku-{index}",)) for index in range(4)]
        async with pause_build(partial(CatalogWriter(catalog.store, tmp_path).import_items, items)):
            await catalog.writer.set_recalls(even_names, is_recalled=False)
            await catalog.writer.set_recalls(odd_names, is_recalled=True)
        served = await catalog.get_served_items()
    assert {item_id: item.offer.price for item_id, item in served.items()} == {
        "item-0": "1.00",
        "item-2": "1.00",
    }


async def test_items_variants_and_offers_of_a_file_expire_at_their_dates(tmp_path):
    path = tmp_path / "products.csv"
    path.write_text(
        "id,item_group_id,title,region,expiration_date\n"
        "ticket,,Ticket,,2090-01-01\n"
        "lasting,,Lasting,,9999-12-31\n"
        "lasting,,,DE,2090-01-01\n"
        "small,shirt,Shirt,,2090-01-01\n"
        "large,shirt,Shirt,,2090-01-02\n"
    )
    first_date = 3_786_998_400  # The end of 2090-01-01.
    async with open_catalog(tmp_path, create_items(1)) as catalog:
        file, client = read_catalog(path), IndexClient(region="DE")
        await catalog.writer.import_items(ItemList(file.items, file.create_import_patch))
        for unix_time, expected_ids in [
            (first_date - 1, {"ticket", "lasting", "shirt"}),
            (first_date, {"shirt"}),
            (first_date + 86400, set()),
        ]:
            with override_clock(get_unix_time=partial(float, unix_time)):
                await catalog.writer.compact()
                await catalog.writer.expire_items()
            await catalog.sync_client(client)
            assert client.get_items().keys() == expected_ids
        await catalog.writer.apply_changes([ItemPatch("ticket", {"expiration_date": None})], [])
        assert (await catalog.get_served_items()).keys() == {"ticket", "lasting"}


@pytest.mark.slow
async def test_running_cluster_hides_an_item_at_its_expiration_date(tmp_path):
    async with run_cluster(tmp_path, create_items(10)) as (_, operator):
        expiration_date = int(time.time()) + 3
        await operator.apply_catalog_changes([ItemPatch("item-1", {"expiration_date": expiration_date})])

        async def has_expired():
            return (await operator.catalog.get_summary()).item_count == 9

        await wait_until(has_expired)
        assert time.time() >= expiration_date


async def test_items_return_when_a_clock_that_was_ahead_is_corrected(tmp_path):
    date = int(time.time()) + 86400
    async with open_catalog(tmp_path, [create_item(0, expiration_date=date), create_item(1)]) as catalog:
        with override_clock(get_unix_time=partial(float, date)):
            await catalog.writer.expire_items()
        assert (await catalog.get_served_items()).keys() == {"item-1"}
        await catalog.writer.compact()
        await catalog.writer.expire_items()
        assert (await catalog.get_served_items()).keys() == {"item-0", "item-1"}


async def test_device_gets_the_cheapest_variant_after_a_sale_ends(tmp_path):
    path, sale_end = tmp_path / "products.csv", int(time.time()) + 86400
    path.write_text(f"id,sku,title,price,sale_price,sale_end\na,S,A,100,40,{sale_end}\na,M,A,60,,\n")
    async with open_catalog(tmp_path, create_items(1)) as catalog:
        file = read_catalog(path)
        await catalog.writer.import_items(ItemList(file.items, file.create_import_patch))
        for unix_time, expected in [(sale_end - 1, "40"), (sale_end, "60"), (sale_end - 1, "40")]:
            with override_clock(get_unix_time=partial(float, unix_time)):
                await catalog.writer.expire_items()
            offer = (await catalog.get_served_items())["a"].offer
            assert (offer.sale_price or offer.price) == expected


async def test_import_replays_a_change_as_of_its_own_time(tmp_path):
    sale_end = int(time.time()) + 3600
    items = [create_item(0, sale_price="6.00", sale_end=sale_end)]
    async with open_catalog(tmp_path, items) as catalog, catalog.writer.start_import():
        await catalog.writer.apply_changes([ItemPatch("item-0", {"sale_price": "5.00"})], [])
        with override_clock(get_unix_time=partial(float, sale_end + 1)):
            await catalog.writer.import_items([*items, create_item(1)])
        item = (await catalog.writer.find_items(["item-0"]))["item-0"]
    assert (item.sale_price, item.sale_end) == ("5.00", sale_end)


async def test_import_replays_an_update_of_one_variant(tmp_path):
    def read_file(content):
        (tmp_path / "products.csv").write_text(content)
        return read_catalog(tmp_path / "products.csv")

    file = read_file("id,sku,title,price,stock\na,S,A,40 EUR,1\na,M,A,60 EUR,1\n")
    async with open_catalog(tmp_path, create_items(1)) as catalog:
        await catalog.writer.import_items(ItemList(file.items, file.create_import_patch))
        async with catalog.writer.start_import():
            await catalog.writer.apply_changes(read_file("id,sku,stock\na,S,0\n").create_patches(), [])
            file = read_file("id,sku,title,price,stock\na,S,A,41 EUR,1\na,M,A,61 EUR,1\n")
            await catalog.writer.import_items(ItemList(file.items, file.create_import_patch))
        assert (await catalog.get_served_items())["a"].offer.price == "61"


@pytest.mark.parametrize("other_count", [0, 200])
async def test_update_raises_the_format_for_an_unlisted_variant(tmp_path, other_count):
    async def update_file(content):
        (path := tmp_path / "products.csv").write_text(content)
        others = [ItemPatch(f"absent-{index}", {"price": "1"}) for index in range(other_count)]
        await catalog.writer.apply_changes([*read_catalog(path).create_patches(), *others], [])

    async with open_catalog(tmp_path, create_items(1)) as catalog:
        head = msgspec.structs.replace(await read_head(catalog.store), format_version=6)
        await catalog.store.commit(expected={}, puts={HEAD_KEY: encode_head(head)})
        await update_file("id,sku,title,price\na,S,A,40\na,M,A,60\n")
        await update_file("id,sku,published\na,S,0\n")
        await update_file("id,sku,price\na,S,30\n")
        assert (await catalog.get_served_items())["a"].offer.price == "60"


async def test_variants_are_stored_only_once_every_node_reads_them(tmp_path):
    (path := tmp_path / "products.csv").write_text("id,sku,title,price\na,S,A,40\na,M,A,60\n")
    async with open_catalog(tmp_path, create_items(1)) as catalog:
        store, patches = catalog.store, read_catalog(path).create_patches()
        head = msgspec.structs.replace(await read_head(store), format_version=5)
        heartbeat = msgspec.msgpack.encode(Heartbeat(0.0, True, protocol_version=3))
        await store.commit(
            expected={}, puts={HEAD_KEY: encode_head(head), get_heartbeat_key("old"): heartbeat}
        )
        await catalog.writer.apply_changes([ItemPatch("item-0", {"price": "1.00"})], [])
        with pytest.raises(OutdatedNodeError):
            await catalog.writer.apply_changes(patches, [])
        await send_heartbeat(store, "old", is_ready=True)
        await catalog.writer.apply_changes(patches, [])
        assert (await read_head(store)).format_version == 7


@pytest.mark.parametrize("absent_count", [0, 200], ids=["small", "large"])
async def test_product_stays_recalled_if_one_batch_adds_and_drops_its_sku(tmp_path, absent_count):
    async with open_catalog(tmp_path, create_items(2)) as catalog:
        writer, absent_ids = catalog.writer, [f"absent-{index}" for index in range(absent_count)]
        await writer.set_recalls(["white"], is_recalled=True)
        upserts = [create_item(1, skus=skus) for skus in [(), ("white",), ()]]
        results = await asyncio.gather(*(writer.apply_changes([each], absent_ids) for each in upserts))
        assert results[1].revision == results[2].revision
        await writer.apply_changes([create_item(1, price="1.00")], [])
        assert (await catalog.get_served_items()).keys() == {"item-0"}


async def test_first_import_after_an_upgrade_applies_the_sale_after_a_regional_one(tmp_path):
    item = create_item(
        0, price="100", sale_price="80", offers=(Offer("DE", sale_price="60", sale_end=10**9),)
    )
    async with open_catalog(tmp_path, create_items(1)) as catalog:
        head = replace(await read_head(catalog.store), format_version=5)
        await catalog.store.commit(expected={}, puts={HEAD_KEY: encode_head(head)})
        await catalog.writer.import_items([item])
        assert (await catalog.get_served_items(region="DE"))["item-0"].offer.sale_price == "80"


@pytest.mark.parametrize(("name", "hidden_id"), [("'4711", "item-0"), ("4711.0", "item-0"), ("12.0", "12.0")])
async def test_recall_accepts_a_sku_as_a_file_spells_it(tmp_path, name, hidden_id):
    items = [create_item(0, skus=("12", "4711")), create_item(1, item_id="12.0")]
    async with open_catalog(tmp_path, items) as catalog:
        result = await catalog.writer.set_recalls([name], is_recalled=True)
        assert (result.recalled_item_ids, result.unknown_item_ids) == ([hidden_id], [])
        assert (await catalog.get_served_items()).keys() == {"item-0", "12.0"} - {hidden_id}
        await catalog.writer.set_recalls([name], is_recalled=False)
        assert len(await catalog.get_served_items()) == 2 and not await catalog.writer.list_recalls()


@pytest.mark.parametrize("is_removed", [False, True])
def test_item_that_returns_is_related_again(is_removed):
    catalog = LocalCatalog(create_items(3), related_items={"item-0": ["item-1", "item-2"]})
    catalog.apply_changes(*([], ["item-1"]) if is_removed else ([create_item(1, available=False)], []))
    catalog.apply_changes([create_item(1)])
    catalog.relate_items()
    assert [each.item_id for each in describe_related_items(catalog.view, "item-0")] == ["item-1", "item-2"]


async def test_recall_of_a_float_identifier_leaves_the_integer_one_visible(tmp_path):
    items = [create_item(0, item_id="12.0"), create_item(1, item_id="12"), create_item(2, item_id="13.0")]
    async with open_catalog(tmp_path, items) as catalog:
        await catalog.writer.set_recalls(["12.0", "13.0"], is_recalled=True)
        await catalog.writer.apply_changes(
            [ItemPatch("12", {"price": "1"}), create_item(2, item_id="13")], ["13.0"]
        )
        assert (await catalog.get_served_items()).keys() == {"12"}
        await catalog.writer.set_recalls(["12.0", "13.0"], is_recalled=False)
        assert (await catalog.get_served_items()).keys() == {"12.0", "12", "13"}


def create_product(index, sale_end, expiration_date=None):
    variants = (
        Variant(price="100", sale_price="40", sale_end=sale_end, expiration_date=expiration_date),
        Variant(price="60", expiration_date=expiration_date),
    )
    return resolve_item(create_item(index, variant_rows=variants), time.time())


async def test_expiration_does_not_wait_for_all_products_that_change_their_variant(tmp_path, monkeypatch):
    monkeypatch.setattr("splitrank.catalog.changes._MAX_REFRESHED_VARIANT_COUNT", 2, raising=False)
    date = int(time.time()) + 86400
    items = [create_product(index, date) for index in range(4)]
    async with open_catalog(tmp_path, [*items, create_item(4, expiration_date=date + 1)]) as catalog:
        commits, commit_changes = [], ChangeWriter._commit_large_changes

        async def record_commit(writer, changes):
            commits.append(changes[0].refreshed_item_ids)
            return await commit_changes(writer, changes)

        monkeypatch.setattr(ChangeWriter, "_commit_large_changes", record_commit)
        with override_clock(get_unix_time=lambda: float(date + len(commits))):  # A commit takes a second.
            await catalog.writer.expire_items()
        assert ["item-4" in each for each in commits] == [False, True, False, False]
        assert [each.offer.price for each in (await catalog.get_served_items()).values()] == ["60"] * 4


async def test_product_that_waits_for_its_new_variant_expires_in_the_next_commit(tmp_path, monkeypatch):
    monkeypatch.setattr("splitrank.catalog.changes._MAX_REFRESHED_VARIANT_COUNT", 2)
    date = int(time.time()) + 86400
    items = [*(create_product(index, date) for index in range(9)), create_product(9, date, date + 1)]
    async with open_catalog(tmp_path, items) as catalog:
        is_served, commit_changes = [], ChangeWriter._commit_large_changes

        async def record_commit(writer, changes):
            result = await commit_changes(writer, changes)
            is_served.append("item-9" in await catalog.get_served_items())
            return result

        monkeypatch.setattr(ChangeWriter, "_commit_large_changes", record_commit)
        with override_clock(get_unix_time=lambda: float(date + len(is_served))):  # A commit takes a second.
            await catalog.writer.expire_items()
        assert is_served.index(False) == 1
