import json

import msgspec
import pytest
from msgspec.structs import replace

from fixtures.catalog import create_item, open_catalog
from splitrank.admin.catalog_api import UpsertBody
from splitrank.catalog.item import CatalogError, CatalogItem, Offer
from splitrank.catalog.patches import apply_patch
from splitrank.catalog.validation import check_item
from splitrank.protocol.token_format import parse_token
from splitrank.protocol.tokens import TokenKeys, TokenVerifier, issue_token

KNIFE = create_item(
    0,
    item_id="knife",
    regions=("US", "CA"),
    currency="USD",
    sale_price="5.00",
    sale_end=2_000_000_000,
    attributes=(("badge", "New"), ("rating", "4.5")),
    offers=(Offer("CA", price="14.00", currency="CAD"),),
)


def parse_upsert(item_id="knife", **fields):
    return msgspec.json.decode(json.dumps({"item_id": item_id, **fields}), type=UpsertBody).create_patch()


@pytest.mark.parametrize(
    ("fields", "expected_changes"),
    [
        ({}, {}),
        ({"price": " 35.00"}, {"price": "35.00"}),
        (
            {"regions": None, "brand": "", "sales_rank": None},
            {"regions": (), "brand": "", "sales_rank": None},
        ),
        ({"image": "data:image/png;base64,AA=="}, {"image": "data:image/png;base64,AA=="}),
        ({"sale_price": None}, {"sale_price": "", "sale_end": None}),
        ({"sale_price": "0.00"}, {"sale_price": "", "sale_end": None}),
        ({"sale_start": "2027-01-01T01:00:00+01:00"}, {"sale_start": 1_798_761_600}),
        ({"attributes": {"badge": None, "size": 7}}, {"attributes": (("rating", "4.5"), ("size", "7"))}),
        ({"attributes": None, "offers": None}, {"attributes": (), "offers": ()}),
        ({"offers": {"ca": None}}, {"offers": ()}),
        ({"offers": {"ca": {"available": False}}}, {"offers": (replace(KNIFE.offers[0], available=False),)}),
    ],
)
def test_upsert_changes_only_its_fields(fields, expected_changes):
    assert apply_patch(KNIFE, parse_upsert(**fields)) == replace(KNIFE, **expected_changes)


@pytest.mark.parametrize(
    ("fields", "cause"),
    [
        ({"currency": "euro"}, "ISO 4217"),
        ({"url": " JavaScript:alert(1)"}, "scheme"),
        ({"url": "file:///data/data/shop/databases"}, "scheme"),
        ({"image": "\x01javascript:alert(1)"}, "image.*scheme"),
        ({"image": "data:image/svg+xml,<svg onload=alert(1)>"}, "image.*scheme"),
        ({"url": "x" * 2049}, "2048"),
        ({"sale_price": "-1"}, "sale_price"),
        ({"sale_start": 1_800_000_000_000}, "seconds"),
        ({"sale_start": 2_000_000_000}, "must precede"),
        ({"attributes": {f"name {index}": "a" for index in range(15)}}, "at most 16"),
        ({"attributes": {" ": "a"}}, "not empty"),
        ({"offers": {"DE": {"currency": "EUR"}}}, "price of its own"),
        ({"offers": {"DE": {}, "de": {}}}, "twice"),
    ],
)
def test_invalid_upsert_names_the_item_and_the_cause(fields, cause):
    with pytest.raises(CatalogError, match=f"'knife'.*{cause}"):
        check_item(apply_patch(KNIFE, parse_upsert(**fields)))


def test_regional_price_does_not_inherit_a_sale_in_another_currency():
    assert KNIFE.resolve_offer("US") == Offer("US", "10.00", "USD", "5.00", None, 2_000_000_000, True)
    assert KNIFE.resolve_offer("CA") == Offer("CA", "14.00", "CAD", available=True)
    assert not KNIFE.resolve_offer("DE").available


async def test_partial_upsert_keeps_fields_across_a_stockout_and_reports_what_it_skipped(tmp_path):
    async with open_catalog(tmp_path, [KNIFE, create_item(1)]) as catalog:
        await catalog.writer.apply_changes([parse_upsert(available=False)], [])
        assert "knife" not in await catalog.get_served_items(region="US")
        await catalog.writer.compact()
        upserts = [
            parse_upsert(available=True, price="35.00"),
            parse_upsert("item-1", price="11.00"),
            parse_upsert("draft", price="1.00"),
        ]
        result = await catalog.writer.apply_changes(upserts, ["absent"])
        assert (result.added_count, result.updated_count, result.unchanged_count) == (0, 1, 1)
        assert result.unknown_item_ids == ["absent", "draft"]
        knife = (await catalog.get_served_items(region="US"))["knife"]
        assert (knife.display.title, knife.offer.price) == (KNIFE.title, "35.00")
        assert (await catalog.get_served_items(region="DE")).keys() == {"item-1"}


async def test_catalog_of_identifiers_accepts_an_item_without_a_description(tmp_path):
    async with open_catalog(tmp_path, [CatalogItem("a")]) as catalog:
        assert (await catalog.writer.apply_changes([parse_upsert("b")], [])).added_count == 1


async def test_identifier_is_normalized_alike_in_upserts_removals_and_tokens(tmp_path):
    spelling = " AB\N{NO-BREAK SPACE} 12\n"
    async with open_catalog(tmp_path, [KNIFE]) as catalog:
        await catalog.writer.apply_changes([parse_upsert(spelling, title="Recalled")], [])
        assert "AB 12" in await catalog.get_served_items()
        assert (await catalog.writer.apply_changes([], [spelling])).removed_count == 1
        assert not await catalog.get_served_items()
    keys = TokenKeys(1, {1: bytes(32)})
    tokens = [parse_token(issue_token(keys, "a", recent_orders=[item_id])) for item_id in (spelling, "AB 12")]
    assert len({TokenVerifier(keys).verify_token(token, 0) for token in tokens}) == 1


SALE = {"sale_price": "5.00", "sale_start": 1000, "sale_end": 2000}


@pytest.mark.parametrize(
    ("stored_fields", "patch_fields"),
    [
        (SALE, {"sale_price": "4.00"}),
        ({"offers": (Offer("DE", "9.00", **SALE),)}, {"offers": {"DE": {"sale_price": "4.00"}}}),
        ({"offers": (Offer("DE", **SALE),)}, {"sale_price": "4.00"}),
    ],
)
async def test_sale_price_after_an_ended_sale_starts_a_new_one(tmp_path, stored_fields, patch_fields):
    async with open_catalog(tmp_path, [create_item(0, **stored_fields)]) as catalog:
        await catalog.writer.apply_changes([parse_upsert("item-0", **patch_fields)], [])
        offer = (await catalog.get_served_items(region="DE"))["item-0"].offer
    assert (offer.sale_price, offer.sale_start, offer.sale_end) == ("4.00", None, None)


@pytest.mark.parametrize(("currency", "expected"), [("EUR", "4.00"), ("JPY", "")])
async def test_sale_price_does_not_outlive_its_currency(tmp_path, currency, expected):
    async with open_catalog(tmp_path, [create_item(0, currency="EUR", sale_price="4.00")]) as catalog:
        await catalog.writer.apply_changes([parse_upsert("item-0", price="3000", currency=currency)], [])
        assert (await catalog.get_served_items())["item-0"].offer.sale_price == expected


async def test_regional_amounts_do_not_follow_the_item_into_another_currency(tmp_path):
    offers = (Offer("AT", sale_price="4.00"), Offer("DE", "9.00"), Offer("FR", "8.00"))
    async with open_catalog(tmp_path, [create_item(0, currency="EUR", offers=offers)]) as catalog:
        upsert = parse_upsert("item-0", price="3000", currency="JPY", offers={"FR": {"price": "2000"}})
        await catalog.writer.apply_changes([upsert], [])
        served = [(await catalog.get_served_items(region=each.region))["item-0"].offer for each in offers]
    prices = [f"{offer.sale_price or offer.price} {offer.currency}" for offer in served]
    assert prices == ["3000 JPY", "9.00 EUR", "2000 JPY"]


async def test_unavailable_item_is_hidden_in_every_region_that_the_upsert_does_not_exempt(tmp_path):
    offers = (Offer("DE", "9.00", available=True), Offer("FR", available=True), Offer("IT", available=False))
    async with open_catalog(tmp_path, [create_item(0, offers=offers)]) as catalog:
        for fields, expected_regions in [
            ({"available": False, "offers": {"FR": {"available": True}}}, ["FR"]),
            ({"available": False, "offers": {"FR": {"price": "8.00"}}}, []),
            ({"available": True}, ["US", "DE", "FR"]),
        ]:
            await catalog.writer.apply_changes([parse_upsert("item-0", **fields)], [])
            regions = [
                each for each in ("US", "DE", "FR", "IT") if await catalog.get_served_items(region=each)
            ]
            assert regions == expected_regions


@pytest.mark.parametrize("blank", [None, "", " \t", "\u200b \ufeff", "\u3164\ufe0f"])
async def test_no_upsert_or_import_creates_a_blank_tile(tmp_path, blank):
    async with open_catalog(tmp_path, [create_item(0), CatalogItem("first", price="1.00")]) as catalog:
        result = await catalog.writer.import_items([create_item(0), CatalogItem("second", price="1.00")])
        assert result.unknown_item_ids == ["second"]
        result = await catalog.writer.apply_changes([parse_upsert("new", title=blank, price="1.00")], [])
        assert result.unknown_item_ids == ["new"]
        with pytest.raises(CatalogError, match="'item-0' would be a blank tile"):
            await catalog.writer.apply_changes(
                [parse_upsert("item-0", title=blank, category=blank, image=blank)], []
            )
        assert (await catalog.get_served_items()).keys() == {"item-0"}
