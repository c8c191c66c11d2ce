"""The old values that the independent check accepts during a `detail_lag`, and those that it refuses."""

import pytest

from benchmarks.independent_check import wire
from benchmarks.independent_check.history import CatalogWrite, History
from benchmarks.independent_check.library_checks import CatalogModel
from fixtures.catalog import CompactClient, create_items
from splitrank.candidates.local import LocalCatalog
from splitrank.catalog.patches import ItemPatch

ITEMS = create_items(600)
ITEM = ITEMS[0]
DETAIL_NAMES = ("title", "category", "brand", "image")
INITIAL_VALUES = {"is_present": True} | {name: getattr(ITEM, name) for name in (*DETAIL_NAMES, "price")}
NEW_TITLE, NEW_REGIONS = {"title": "New"}, {"regions": ("DE", "US")}


def list_errors(changes, revision, detail_lag, display=ITEM):
    """Check a device in "US" that shows `display` at the initial price. `changes` is keyed by revision."""
    writes = [
        CatalogWrite(each, each + 0.5, False, each, {ITEM.item_id: values})
        for each, values in ({1: INITIAL_VALUES} | changes).items()
    ]
    fields = wire.Display(ITEM.item_id, *(getattr(display, name) for name in DETAIL_NAMES))
    item = wire.Item(attributes=None, display=fields, price=ITEM.price)
    model = CatalogModel(History(catalog_writes=writes))
    return list(model.list_differences([item], "US", revision, detail_lag))


@pytest.mark.parametrize("name", DETAIL_NAMES)
def test_old_detail_is_accepted_only_while_the_lag_covers_a_change_of_regions(name):
    changes = {10: {name: "New"}, 20: NEW_REGIONS}
    assert list_errors(changes, revision=30, detail_lag=11) == []
    assert list_errors(changes, revision=20, detail_lag=1) == []
    for revision, detail_lag in [(30, 10), (30, 0), (20, 0), (19, 1)]:
        (error,) = list_errors(changes, revision, detail_lag)
        assert f"has the {name}" in error


@pytest.mark.parametrize(
    ("changes", "expected"),
    [
        pytest.param({10: {"price": "1.00"}, 20: NEW_REGIONS}, "has the offer", id="old price"),
        pytest.param({10: {"sale": ("1.00", 99)}, 20: NEW_REGIONS}, "has the offer", id="missing sale"),
        pytest.param({10: {"available": False}, 20: NEW_REGIONS}, "is not available", id="sold out"),
        pytest.param({10: {"is_present": False}, 20: NEW_REGIONS}, "is not available", id="removed"),
        pytest.param({20: {"regions": ("DE",)}}, "is not available", id="left the region"),
        pytest.param({10: NEW_TITLE, 20: {"price": ITEM.price}}, "has the title", id="write of a price"),
        pytest.param({10: NEW_TITLE, 20: {"regions": ()}}, "has the title", id="default regions again"),
        pytest.param({5: NEW_REGIONS, 10: NEW_TITLE, 20: NEW_REGIONS}, "has the title", id="same regions"),
        pytest.param({1: INITIAL_VALUES | NEW_TITLE, 20: NEW_REGIONS}, "has the title", id="unwritten title"),
        pytest.param(
            {1: INITIAL_VALUES | NEW_TITLE, 20: NEW_REGIONS, 31: INITIAL_VALUES},
            "has the title",
            id="future title",
        ),
    ],
)
def test_lag_permits_no_other_difference(changes, expected):
    (error,) = list_errors(changes, revision=30, detail_lag=11)
    assert expected in error


@pytest.mark.parametrize(("regions", "is_delayed"), [(("DE", "US"), True), (("US",), False)])
def test_gateway_delays_a_title_only_for_a_new_value_of_regions(regions, is_delayed):
    catalog, client, changes = LocalCatalog(ITEMS), CompactClient(region="US"), {}
    client.max_pack_bytes = 0

    def change_item(values, other_items=()):
        patches = [ItemPatch(each.item_id, NEW_TITLE) for each in other_items]
        changes[catalog.apply_changes([ItemPatch(ITEM.item_id, values), *patches]).revision] = values

    change_item({"regions": ("US",)})
    client.catch_up(catalog)
    change_item(NEW_TITLE)
    title_revision = catalog.revision
    change_item({}, ITEMS[2:])  # These rows take several syncs.
    change_item({"regions": regions}, ITEMS[1:2])
    titles = []  # While the lag no longer covers `title_revision`.
    for _ in range(60):
        response = client.sync_catalog(catalog)
        display = client.get_items()[ITEM.item_id].display
        assert list_errors(changes, response.catalog_revision, response.detail_lag, display) == []
        if response.catalog_revision - response.detail_lag >= title_revision:
            titles.append(display.title)
        if not response.detail_lag:
            break
    assert set(titles[:-1]) == {ITEM.title if is_delayed else "New"} and titles[-1] == "New"
