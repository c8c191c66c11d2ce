"""Lookups beyond a node's capacity wait or get status 429, and other work runs between them."""

import asyncio

import pytest

from fixtures.catalog import create_items
from splitrank.admin import lookup_api
from splitrank.admin.operator import open_operator
from splitrank.candidates.personal_slates import Candidate, SlateCatalog
from splitrank.catalog.item import CatalogBusyError
from splitrank.cluster.launcher import LocalCluster

ARGUMENTS_BY_PATH = {
    "/v1/catalog/related-items": ["item-0"],
    "/v1/catalog/candidates": lookup_api.CandidatesBody(views=["item-0"]),
    "/v1/catalog/personal-slate": lookup_api.PersonalSlateBody(
        candidates=[Candidate(item_id="item-0", score=1)], cursor="1."
    ),
}


@pytest.fixture
async def handlers(tmp_path):
    async with open_operator(LocalCluster.create(tmp_path).config) as operator:
        await operator.import_catalog(create_items(10))
        yield {route.path: route.handler for route in lookup_api.create_lookup_routes(operator)}


async def test_lookups_beyond_the_limit_are_refused_until_others_finish(handlers, monkeypatch):
    monkeypatch.setattr(lookup_api, "MAX_PENDING_LOOKUP_COUNT", 20, raising=False)
    for path, argument in ARGUMENTS_BY_PATH.items():
        await handlers[path](argument)
        results = await asyncio.gather(*(handlers[path](argument) for _ in range(50)), return_exceptions=True)
        errors = [each for each in results if isinstance(each, Exception)]
        assert 0 < len(errors) <= 30 and all(isinstance(each, CatalogBusyError) for each in errors)


async def test_other_tasks_run_between_two_personal_slates(handlers, monkeypatch):
    path, create_slate, iterations, iteration_count = (
        "/v1/catalog/personal-slate",
        SlateCatalog.create_slate,
        [],
        0,
    )

    def record_slate(*arguments):
        iterations.append(iteration_count)
        return create_slate(*arguments)

    monkeypatch.setattr(SlateCatalog, "create_slate", record_slate)
    lookups = asyncio.gather(*(handlers[path](ARGUMENTS_BY_PATH[path]) for _ in range(50)))
    while not lookups.done():
        iteration_count += 1
        await asyncio.sleep(0)
    assert len(await lookups) == len(set(iterations)) == 50
