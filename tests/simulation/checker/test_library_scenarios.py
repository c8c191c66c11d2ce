"""Disruptions of a library, with the product's catalog and device code.

Each ends in the right tiles. With one mutation of the server or the device, the checker must fail it.
"""

import pytest
from msgspec.structs import replace

from fixtures.recorded_run import InMemoryCluster, RecordedPhone
from fixtures.scripted_gateway import START_TIME, VirtualClock, create_token
from splitrank.candidates.local import LocalCatalog
from splitrank.catalog.item import Offer
from splitrank.device.cache import Cache
from splitrank.device.library import Library
from splitrank.device.storage import StorageError
from splitrank.protocol.versions import VersionKind
from splitrank.simulation.checker.part import PartChecker
from splitrank.simulation.checker.records import CatalogChange, OfferState, RegionChange, RunSettings
from splitrank.simulation.checker.verdict import evaluate_run
from splitrank.simulation.shop.synthetic import SyntheticCatalog
from splitrank.simulation.workload import CatalogConfig

pytestmark = pytest.mark.slow

DAY_SECONDS = 86400
ITEMS = [
    replace(item, offers=(Offer("DE", f"{index % 90 + 5}.50", "EUR", available=index % 3 > 0),))
    for index, item in enumerate(
        SyntheticCatalog(CatalogConfig(item_count=9000, category_count=20), 1).create_items()
    )
]


class Scenario:
    def __init__(self):
        self.clock, self.catalog = VirtualClock(), LocalCatalog(ITEMS)
        self.cluster = InMemoryCluster(self.clock, catalog=self.catalog)
        self.checker = PartChecker(
            RunSettings(start_time=0.0, end_time=30.0 * DAY_SECONDS, window_seconds=DAY_SECONDS)
        )
        self.phone = RecordedPhone(0, self.checker, self.cluster, loss_fraction=0)
        self.items = {}
        self._record_change(ITEMS, [])

    @property
    def state(self):
        return self.phone.device.client.cache.state

    def _record_change(self, upserts, removed_ids):
        changed = upserts + [
            replace(self.items[item_id], available=False, offers=()) for item_id in removed_ids
        ]
        self.items |= {item.item_id: item for item in changed}
        offers = tuple(
            OfferState(item.item_id, offer.available, offer.price, offer.sale_price, offer.region)
            for item in changed
            for offer in map(item.resolve_offer, ("", "DE"))
        )
        self.checker.record(CatalogChange(self.clock.now, self.catalog.revision, offers))

    def change_catalog(self, offset, **changes):
        """Change one in 20 items, and remove as many."""
        upserts = [replace(item, **changes) for item in ITEMS[offset::20]]
        removed_ids = [item.item_id for item in ITEMS[offset + 10 :: 20]]
        self.catalog.apply_changes(upserts, removed_ids)
        self._record_change(upserts, removed_ids)

    def sync(self):
        self.phone.device.client.request_sync()
        self.phone.send_due_requests()

    def lose_sync(self):
        self.phone.loss_fraction = 1
        self.sync()
        self.phone.loss_fraction = 0
        self.phone.restart()

    def fill_library(self):
        for _ in range(60):
            self.sync()
            self.phone.show_tiles(4)
            if self.state.vector_block_count == self.state.total_block_count:
                return
        pytest.fail("the library is not full after an hour's syncs")

    def list_wrong_tiles(self):
        """Compare tiles with the catalog directly, without the checker."""
        tiles, wrong_tiles = self.phone.show_tiles(300), []
        assert len(tiles) == 300 and all(tile.is_reranked for tile in tiles)
        for tile in tiles:
            offer = self.items[tile.item_id].resolve_offer(self.cluster.region.decode())
            is_on_sale = offer.sale_price and offer.sale_start <= self.clock.get_unix_time() < offer.sale_end
            expected_price = offer.sale_price if is_on_sale else offer.price
            if (tile.price, tile.currency, True) != (expected_price, offer.currency, offer.available):
                wrong_tiles.append(tile)
        return wrong_tiles

    def list_failed_checks(self):
        checks = evaluate_run([self.checker.summarize(self.cluster.manifests)], self.cluster.manifests).checks
        assert all(checks[name].checked_count for name in ("D1", "D6", "S5", "P2"))
        return {name: check.examples for name, check in checks.items() if check.violation_count}


def interrupt_fill(scenario, mutate):
    def refuse_commit(changes):
        raise StorageError("the app was killed")

    scenario.phone.device.client.request_sync()
    scenario.phone.send_due_requests(max_wait_seconds=0)  # The packs are due a little later.
    assert 0 < scenario.state.block_count < scenario.state.total_block_count
    scenario.lose_sync()
    scenario.phone.storage.commit = refuse_commit
    scenario.sync()
    del scenario.phone.storage.commit
    scenario.phone.restart()
    scenario.change_catalog(0, price="1.00")
    apply_updates = Library.apply_updates
    mutate(Library, "apply_updates", lambda library, updates: apply_updates(library, list(updates)[:2]))


def corrupt_block(scenario, mutate):
    mutate(Cache, "limit_blocks", lambda cache, block_count: cache)  # The cursor still claims the block.
    scenario.fill_library()
    records = scenario.phone.storage.records
    record = bytearray(records["vectors/3"])
    record[len(record) // 2] ^= 1
    records["vectors/3"] = bytes(record)
    scenario.phone.restart()
    scenario.phone.show_tiles(4)
    scenario.change_catalog(0, price="1.00")


def miss_overlay(scenario, mutate):
    scenario.fill_library()
    scenario.change_catalog(0, price="1.00")
    scenario.lose_sync()
    sent_revision, answer_sync = scenario.catalog.revision, scenario.catalog.answer_sync
    scenario.change_catalog(1, price="2.00")

    def assume_delivery(request, *arguments, **fields):
        revision = max(request.catalog_revision, sent_revision)
        return answer_sync(replace(request, catalog_revision=revision), *arguments, **fields)

    mutate(scenario.catalog, "answer_sync", assume_delivery)


def change_region(scenario, mutate):
    scenario.fill_library()
    scenario.cluster.region, answer_sync = b"DE", scenario.catalog.answer_sync
    scenario.checker.record(RegionChange(0, "DE"))
    scenario.phone.device.set_token(create_token(1, nonce_byte=1))

    def keep_region(request, claims, *arguments, **fields):
        return answer_sync(request, claims._replace(region=b""), *arguments, **fields)

    mutate(scenario.catalog, "answer_sync", keep_region)


def roll_back_feature_space(scenario, mutate):
    scenario.fill_library()
    scenario.cluster.release(VersionKind.FEATURE_SPACE, feature_space=scenario.catalog.reencode())
    scenario.fill_library()
    scenario.change_catalog(0, title="Renamed product")
    scenario.cluster.roll_back(1)
    mutate(Library, "drop_vectors", lambda library: library)


def spend_week_offline(scenario, mutate):
    scenario.change_catalog(
        0, sale_price="0.50", sale_start=START_TIME + DAY_SECONDS, sale_end=START_TIME + 3 * DAY_SECONDS
    )
    scenario.fill_library()
    is_mutated = mutate(
        Library, "is_on_sale", lambda library, slots, now: library.columns["sale_start"][slots] <= now
    )
    for day in range(1, 8):
        scenario.clock.now += DAY_SECONDS
        scenario.change_catalog(day, price=f"{day}.00")
        scenario.cluster.fold()
        scenario.phone.restart()
        prices = {tile.price for tile in scenario.phone.show_tiles(200)}
        assert is_mutated or ("0.50" in prices) == (day < 3)
    scenario.cluster.release(VersionKind.FEATURE_SPACE, feature_space=scenario.catalog.reencode())


EXPECTED_CHECKS = {
    interrupt_fill: "D6",
    corrupt_block: "D6",
    miss_overlay: "S5",
    change_region: "S5",
    roll_back_feature_space: "D1",
    spend_week_offline: "D6",
}


@pytest.fixture
def scenario():
    return Scenario()


@pytest.mark.parametrize("disrupt", EXPECTED_CHECKS)
def test_disruption_ends_in_the_right_tiles(scenario, disrupt):
    disrupt(scenario, lambda *arguments: False)
    scenario.sync()
    assert scenario.list_wrong_tiles() == []
    scenario.fill_library()
    assert scenario.list_wrong_tiles() == []
    assert scenario.list_failed_checks() == {}


@pytest.mark.parametrize(("disrupt", "expected_check"), EXPECTED_CHECKS.items())
def test_checker_detects_the_mutation(scenario, disrupt, expected_check, monkeypatch):
    disrupt(scenario, lambda *arguments: monkeypatch.setattr(*arguments) or True)
    scenario.fill_library()
    assert set(scenario.list_failed_checks()) == {expected_check}
