"""The responses that the independent check's library client installs, discards or reports."""

from random import Random
from types import SimpleNamespace

import pytest

from benchmarks.independent_check import wire
from benchmarks.independent_check.clients import LibraryClient
from benchmarks.independent_check.history import Exchange, History
from benchmarks.independent_check.serving_checks import check_responses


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
