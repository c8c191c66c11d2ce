"""After any history, a device shows current offers, and its library converges to that of a new device."""

import asyncio
import dataclasses
import operator
import random
from collections import Counter
from functools import lru_cache

import numpy as np
import pytest
from msgspec.structs import replace

from fixtures.catalog import CompactClient, create_item, create_items, create_model, start_epoch
from fixtures.libraries import REGIONS, draw_changes, read_expected_library
from fixtures.seeds import list_seeds
from splitrank.candidates.assembler import SyncAssembler
from splitrank.candidates.encoding_budget import EncodingBudget, EncodingPendingError
from splitrank.candidates.pack_listing import PackLister
from splitrank.candidates.replica import CatalogReplica
from splitrank.catalog.writer import CatalogWriter
from splitrank.device.cache import apply_sync_response
from splitrank.device.library import TEXT_NAMES
from splitrank.protocol.displays import decode_display
from splitrank.protocol.messages import BLOCK_SIZE, MAX_PACK_BYTES
from splitrank.protocol.sync_body import decode_sync_body
from splitrank.store.sqlite import SqliteStore

ITEM_IDS = [f"item-{index}" for index in range(2100)]
OFFER_COLUMNS = "item_number", "availability", "price_bucket", "sale_price_bucket", "sale_start", "sale_end"
BUSY_SEED_COUNT = 2
COVERED_FIELDS = "applied_pack_count", "hidden_block_count", "detail_lag"
# With these limits, a library of 7 blocks takes every path of a large one.
SMALL_LIMITS = {
    "catalog.plan_candidates.MAX_LIBRARY_BYTES": 125_000,
    "catalog.plans._PLANNING_COST_PER_CHANGE": 20,
    "candidates.offers._CHUNK_ROW_COUNT": 32,
    "candidates.offers._MIN_RESTOCKED_COUNT": -30,
    "candidates.pack_listing.PACK_BOUNDARIES": (0, 2, 5, 6, 255),
    "candidates.packs.PACK_BOUNDARIES": (0, 2, 5, 6, 255),
    "candidates.packs._MIN_TAIL_ROW_COUNT": 2000,
}


async def wait_for_encoding(function, *arguments):
    while True:
        try:
            return function(*arguments)
        except EncodingPendingError as error:
            await error.future


class Shop:
    def __init__(self, rng, directory):
        self._rng, self._directory, self._epoch = rng, directory, 0
        self.store = SqliteStore(directory / "store.sqlite3")
        self.writer = CatalogWriter(self.store, directory / "writer")
        self.space_index = 0  # Of the served feature space, from the newest.

    async def create_backup(self):
        self._backup = await self.store.get_range("a", "z", 10_000)

    async def _resume_store(self):
        """The survivors are intact, or as old as the backup."""
        if self._rng.random() < 0.5:
            await self.create_backup()
        await self._restore_backup(keeps_libraries=True)

    async def _restore_backup(self, **options):
        await self.store.commit(expected={}, puts={}, deleted_ranges=[("a", "z")])
        for key, value in self._backup:
            await self.store.commit(expected={}, puts={key: value})
        self._epoch += 1
        self.writer = CatalogWriter(self.store, self._directory / f"writer-{self._epoch}")
        await start_epoch(self.store, self.writer, self._epoch, **options)

    async def import_views(self):
        views = [(index // 4, self._rng.choice(ITEM_IDS)) for index in range(4000)]
        await self.writer.import_sequences("views", views)

    async def change_catalog(self):
        rng, writer = self._rng, self.writer
        if rng.random() < 0.06:
            await self._resume_store()
            writer = self.writer
        items = await writer.find_items(ITEM_IDS)
        if (draw := rng.random()) < 0.5:
            await writer.apply_changes(*draw_changes(rng, items))
        elif draw < 0.55:
            indexes = rng.sample(range(len(ITEM_IDS)), rng.choice([1800, 2080]))
            imported = [items.get(ITEM_IDS[index]) or create_item(index) for index in indexes]
            imported[:50] = [replace(item, sales_rank=rng.randrange(1, 3000)) for item in imported[:50]]
            await writer.import_items(imported)
        elif draw < 0.57:
            await self.import_views()
        elif draw < 0.68:
            table = {item_id: rng.sample(ITEM_IDS, 3) for item_id in rng.sample(ITEM_IDS, 200)}
            await writer.import_related_items(rng.choice([table, table, None]))
        elif draw < 0.82:
            await writer.plan_libraries(20)
        elif draw < 0.87:
            await writer.relate_items()
        elif draw < 0.92:
            await writer.compact()
        elif draw < 0.94:
            await writer.reencode()
        elif draw < 0.97:
            self.space_index ^= 1  # A rollback.
        else:
            await rng.choice([self.create_backup, self._restore_backup])()


class Gateway:
    def __init__(self, store, directory, is_busy):
        self.is_busy = is_busy
        self.replica = CatalogReplica(store, directory)
        self.assembler = SyncAssembler(PackLister(self.replica.packs))

    async def follow_shop(self, shop):
        await self.replica.refresh()
        spaces = (await shop.writer.get_summary()).feature_spaces
        self.index = self.replica.get_index(spaces[shop.space_index % len(spaces)])


async def sync_client(rng, client, gateways, is_disturbed):
    """Return the response, or None if it was lost."""
    await asyncio.sleep(0.5)  # Packs are encoded meanwhile.
    revision = client.cache.state.catalog_revision
    gateway = rng.choice([each for each in gateways if each.index.revision >= revision])

    def draw_event(probability):
        return is_disturbed and rng.random() < probability

    if draw_event(0.05):  # As after a plain sync of an SDK up to 0.4.0, or a first notice of schedules.
        state = replace(client.cache.state, continuation=b"")
        client.cache, client.packs = dataclasses.replace(client.cache, state=state), ()
    client.max_pack_bytes = rng.choice([0, 20_000]) if draw_event(0.2) else MAX_PACK_BYTES
    request, index, assembler = client.create_request(), gateway.index, gateway.assembler
    lacks_vectors = (
        request.vector_block_count < request.block_count or request.feature_space != index.feature_space
    )
    assembler.lister.early_requests_per_second = 0 if gateway.is_busy and lacks_vectors else 1
    assembler.lister.is_overloaded = draw_event(0.25)
    inputs = request, client.claims, create_model(index.feature_space), b"", 60 * request.slate_counter
    max_bytes = rng.choice([1100, 2500, 5000]) if draw_event(0.9) else 11_000
    content = await wait_for_encoding(assembler.answer_sync, index, *inputs, max_bytes)
    if draw_event(0.1):
        return None
    body = decode_sync_body(content, client.packs)
    client.cache, client.packs = apply_sync_response(client.cache, body, 0.0), []
    for pack in body.response.packs:
        content = await wait_for_encoding(rng.choice(gateways).replica.packs.read_pack, pack.path)
        if content is None or draw_event(0.3):
            break
        client.packs.append(content)
    check_library(client, index)
    return body.response


read_cached_library = lru_cache(maxsize=8)(read_expected_library)


def check_library(client, index):
    state, library = client.cache.state, client.cache.library
    expected = read_cached_library(index.state, index.feature_space, client.claims.region.decode())
    expected = expected.resize_blocks(library.block_count)
    is_shown, is_expected = (each.columns["availability"] == 1 for each in (library, expected))
    slots = np.flatnonzero(is_shown if state.detail_lag else is_shown | is_expected)
    for name in OFFER_COLUMNS if state.detail_lag else library.columns:
        checked_slots = slots[slots < BLOCK_SIZE * state.vector_block_count] if name == "vector" else slots
        if name in ("sale_start", "sale_end"):  # A period outlasts its sale price.
            checked_slots = slots[expected.columns["sale_price_bucket"][slots] > 0]
        assert np.array_equal(*(each.columns[name][checked_slots] for each in (library, expected))), name
    assert library.columns["vector"][slots[slots < BLOCK_SIZE * state.vector_block_count]].any(axis=1).all()
    for name in () if state.detail_lag else TEXT_NAMES:
        is_different = np.array(list(map(operator.ne, library.texts[name], expected.texts[name])))
        for slot in slots[is_different[slots // BLOCK_SIZE]].tolist():
            assert library.get_text(name, slot) == expected.get_text(name, slot)


def disturb_client(rng, client, backups):
    if (draw := rng.random()) < 0.01:
        client.claims = client.claims._replace(region=rng.choice(REGIONS).encode())
    elif draw < 0.07:
        client.cache = client.cache.limit_blocks(rng.randrange(7))  # A corrupt block.
    elif draw < 0.4:
        client.max_block_count = rng.choice([4, 5, 255, 255])
    elif draw < 0.45:
        client.cache, backups[client] = backups.get(client, client.cache), client.cache
        client.packs = ()


@pytest.mark.slow
@pytest.mark.virtual_time
@pytest.mark.parametrize(
    ("seed", "is_busy"),
    [*((seed, False) for seed in list_seeds(4)), *((seed, True) for seed in list_seeds(BUSY_SEED_COUNT))],
)
async def test_offers_are_always_current_and_the_library_converges(seed, is_busy, tmp_path, monkeypatch):
    """A gateway that `is_busy` lists no pack of vectors, so they arrive in syncs."""
    rng, budget_rng = random.Random(seed), random.Random(-seed - 1)  # Only the gateway uses the second.
    monkeypatch.setattr(EncodingBudget, "is_exhausted", property(lambda _: budget_rng.random() < 0.2))
    monkeypatch.setattr("splitrank.candidates.library._OFFER_PRECISION_BITS", (rng.randrange(1, 4), 0))
    monkeypatch.setattr(
        "splitrank.candidates.pack_listing._MAX_BACKLOG_BYTES", 60_000 if seed % 3 else 10_000
    )
    monkeypatch.setattr("splitrank.device.library.decode_display", lru_cache(maxsize=None)(decode_display))
    for name, value in SMALL_LIMITS.items():
        monkeypatch.setattr(f"splitrank.{name}", value)
    shop, backups, counts = Shop(rng, tmp_path), {}, Counter()
    await shop.writer.import_items(create_items(1400 + 600 * (seed % 2)))
    await shop.import_views()
    await shop.create_backup()
    gateways = [Gateway(shop.store, tmp_path / f"gateway-{index}", is_busy) for index in range(2)]
    clients = [CompactClient(region=region) for region in ("", "DE") * 8]
    for step in range(20):
        for _ in range(3):
            await shop.change_catalog()
        for gateway in rng.sample(gateways, rng.choice([1, 2]) if step else 2):
            await gateway.follow_shop(shop)
        for client in rng.sample(clients, 6):
            for _ in range(rng.choice([2, 12, 12])):
                disturb_client(rng, client, backups)
                if response := await sync_client(rng, client, gateways, is_disturbed=True):
                    counts.update({name: getattr(response, name) > 0 for name in COVERED_FIELDS})
                    if client.is_current():
                        break
    if is_busy and seed >= BUSY_SEED_COUNT:  # A fifth of the further seeds hide no block.
        del counts["hidden_block_count"]
    assert all(counts.values()), counts
    for client in clients:
        for _ in range(30):
            await sync_client(rng, client, gateways, is_disturbed=False)
            if client.is_current():
                break
        assert client.is_current()
    await shop.store.close()
