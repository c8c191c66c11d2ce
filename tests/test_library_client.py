"""The responses that the independent check's library client installs, discards or reports."""

import math
from random import Random
from types import SimpleNamespace

import pytest

from benchmarks.independent_check import wire
from benchmarks.independent_check.clients import LibraryClient
from benchmarks.independent_check.history import CatalogWrite, Exchange, History, Install
from benchmarks.independent_check.library_checks import CatalogModel, check_convergence, check_libraries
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

    random = SimpleNamespace(random=lambda: 0.0)  # Every request omits its continuation.
    recorder = SimpleNamespace(history=history, random=random, send_sync=send_sync)
    client = LibraryClient(recorder, "library", {"": ""}, "")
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
    revisions = enumerate([[], [wire.Table(b"", [0], [row])]], 1)

    async def fill_library():
        revision, updates = next(revisions)
        response = wire.SyncResponse(catalog_revision=revision, block_count=1, total_block_count=1)
        history.installs.append(Install("library", "", wire.SyncRequest(), response, updates, [], []))

    await _fill_final_library(history, SimpleNamespace(name="library", fill_library=fill_library), deadline)
    evidence = SimpleNamespace(history=history, catalog=CatalogModel(history))
    assert len(list(check_convergence(evidence))) == violation_count


async def test_request_without_its_continuation_is_compact_and_asks_for_no_pack():
    history = History()

    async def send_sync(client, request):
        response = wire.SyncResponse(continuation=b"cursor")
        history.syncs.append(Exchange(client, 0, 0, request, "ok", response))
        return history.syncs[-1], 200, wire.encode_frame(response)

    recorder = SimpleNamespace(history=history, random=Random(1), send_sync=send_sync)
    client = LibraryClient(recorder, "library", {"": ""}, "")
    for _ in range(100):
        await client._sync()
    requests = [each.request for each in history.syncs[1:] if not each.request.continuation]
    assert {(each.protocol_level, each.max_pack_bytes) for each in requests} == {(2, 0)}


@pytest.mark.parametrize(
    ("field", "revision", "is_violation"),
    [("available", 2, False), ("available", 3, True), ("is_present", 3, False)],
)
def test_restock_must_arrive_with_its_revision(field, revision, is_violation):
    values = [{"is_present": True}, {field: False}, {field: True}]
    writes = [CatalogWrite(0, 1, False, index, {"item": each}) for index, each in enumerate(values, 1)]
    row = {"attributes": (), "display": wire.Display("item"), "is_available": False}
    response = wire.SyncResponse(catalog_revision=revision, block_count=1)
    install = Install("library", "", wire.SyncRequest(), response, [wire.Table(b"", [0], [row])], [], [])
    history = History(catalog_writes=writes, installs=[install])
    violations = check_libraries(SimpleNamespace(history=history, catalog=CatalogModel(history)))
    assert any("holds item as unavailable" in each for each in violations) == is_violation
