"""Passes the generator's histories, which hold every upload attempt and a sample of syncs, to the checker."""

import asyncio
import multiprocessing
import ssl
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from http import HTTPStatus
from pathlib import Path

import msgspec

from benchmarks.fleet.population import Population
from benchmarks.serving.verification import WrongAnswerError, verify_sync_response
from splitrank.protocol.framing import ProtocolError
from splitrank.protocol.messages import UPLOADS_PATH, SyncRequest, UploadRequest
from splitrank.protocol.refusals import HTTP_STATUSES, Refusal
from splitrank.protocol.versions import Manifest
from splitrank.protocol.wire import decode_request
from splitrank.simulation.checker.findings import Check
from splitrank.simulation.checker.part import PartChecker
from splitrank.simulation.checker.probes import fetch_manifests
from splitrank.simulation.checker.records import Exchange, Origin, Registration, RunSettings, Train
from splitrank.simulation.checker.summary import PartSummary, merge_summaries

_PROPAGATION_SECONDS = 1  # Until every gateway has a published version.


class _RecordedExchange(msgspec.Struct):
    device: int
    path: str
    request: bytes
    due_time: float
    end_time: float
    is_success: bool
    response: bytes = b""

    def get_status(self) -> int:
        if self.is_success:
            return HTTPStatus.OK
        return HTTP_STATUSES[msgspec.json.decode(self.response, type=Refusal).code] if self.response else 0


def check_history(path: Path, settings: RunSettings, manifests: list[Manifest]) -> PartSummary:
    checker = PartChecker(settings)
    with path.open("rb") as lines:
        for each in map(msgspec.json.Decoder(_RecordedExchange).decode, lines):
            times = settings.start_time + each.due_time, settings.start_time + each.end_time
            if each.device not in checker.devices:
                checker.record(Registration(each.device))
            origin = (
                Origin.REPLAY
            )  # The earlier sessions that explain a sync's cursor are not in the history.
            if each.path == UPLOADS_PATH:
                origin, upload = Origin.DEVICE, decode_request(each.request, UploadRequest)
                if upload.upload_id not in checker.ledger.uploads:
                    fields = upload.upload_id, upload.kind, upload.base_version, upload.payload
                    checker.record(Train(each.device, times[0], *fields))
            elif each.is_success:
                try:
                    verify_sync_response(decode_request(each.request, SyncRequest), each.response)
                except (WrongAnswerError, ProtocolError) as error:
                    checker.summary.findings.add_violation(Check.S4, f"device {each.device}: {error}")
            content = each.path, each.request, *times, each.get_status(), each.response
            checker.record(Exchange(each.device, *content, origin=origin))
    return checker.summarize(manifests)


async def fetch_lineage(population: Population) -> list[Manifest]:
    """Call it once a version has been published after the last upload."""
    await asyncio.sleep(_PROPAGATION_SECONDS)
    tls_context = ssl.create_default_context(cadata=population.authority_certificate.decode())
    return await fetch_manifests(population.gateway_urls, tls_context)


def check_histories(directory: Path, settings: RunSettings, manifests: list[Manifest]) -> PartSummary:
    check = partial(check_history, settings=settings, manifests=manifests)
    with ProcessPoolExecutor(8, multiprocessing.get_context("spawn")) as executor:
        return merge_summaries(executor.map(check, directory.glob("history-*.jsonl")))
