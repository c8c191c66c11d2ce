"""The responses that the independent check's library client installs, discards or reports."""

import math
from random import Random
from types import SimpleNamespace

import pytest

from benchmarks.independent_check import wire
from benchmarks.independent_check.clients import LibraryClient
from benchmarks.independent_check.history import CatalogWrite, Exchange, History, Install
from benchmarks.independent_check.library_checks import CatalogModel, check_convergence
from benchmarks.independent_check.serving_checks import check_responses
from benchmarks.independent_check.traffic import _fill_final_library


@pytest.mark.parametrize(
    ("revision", "is_installed", "violation_count"),
    [(196, False, 1), (197, False, 0), (229, False, 0), (230, True, 0), (231, True, 0)],
)
async def test_response_below_the_stored_revision_is_discarded(revision, is_installed, violation_count):
    history, cursors = History(), iter([(230, 33), (revision, 0), (240, 0)])

    async def send_sync(client, request):
        catalog_revision, detail_lag = next(cursors)
        response = wire.SyncResponse(catalog_revision=catalog_revision, detail_lag=detail_lag)
        history.syncs.append(Exchange(client, 0, 0, request, "ok", response))
        return history.syncs[-1], 200, wire.encode_frame(response)

    recorder = SimpleNamespace(history=history, random=Random(1), send_sync=send_sync)
    client = LibraryClient(recorder, "library", {"": ""}, "", accepts_compact=False)
    for _ in range(3):
        await client._sync()

    installed_revisions = [each.response.catalog_revision for each in history.installs]
    assert installed_revisions == ([230, revision, 240] if is_installed else [230, 240])
    requested_revisions = [each.request.catalog_revision for each in history.syncs]
    assert requested_revisions == [0, 197, revision if is_installed else 197]
    evidence = SimpleNamespace(syncs=history.syncs, manifests={})
    assert len(list(check_responses(evidence))) == violation_count


@pytest.mark.parametrize(("deadline", "violation_count"), [(math.inf, 0), (0, 1)])
async def test_new_item_must_get_its_slot_before_the_deadline(deadline, violation_count):
    history = History(catalog_writes=[CatalogWrite(0, 1, False, 1, {"new": {"is_present": True}})])
    row = {"attributes": (), "display": wire.Display("new")}
    revisions = enumerate([[], [wire.Table(b"", [0], None, [row])]], 1)

    async def fill_library():
        revision, updates = next(revisions)
        response = wire.SyncResponse(catalog_revision=revision, block_count=1, total_block_count=1)
        history.installs.append(Install("library", "", wire.SyncRequest(), response, updates, [], []))

    await _fill_final_library(history, SimpleNamespace(name="library", fill_library=fill_library), deadline)
    evidence = SimpleNamespace(history=history, catalog=CatalogModel(history))
    assert len(list(check_convergence(evidence))) == violation_count
