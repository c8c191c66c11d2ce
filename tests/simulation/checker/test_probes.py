"""The drain against a real node."""

import os
import socket
import time

import aiohttp
import pytest

from fixtures.cluster import run_cluster
from splitrank.protocol.messages import CONTENT_TYPE, UPLOADS_PATH, UploadKind, UploadRequest
from splitrank.protocol.token_format import parse_token
from splitrank.protocol.wire import encode_message
from splitrank.simulation.checker.part import PartChecker
from splitrank.simulation.checker.probes import fetch_manifests, replay_indeterminate_uploads, summarize_part
from splitrank.simulation.checker.records import Exchange, Registration, RunSettings, Train
from splitrank.simulation.checker.verdict import evaluate_run

DEVICE_COUNT = 12


@pytest.fixture
def closed_url():
    with socket.socket() as reservation:
        reservation.bind(("127.0.0.1", 0))
        yield f"http://127.0.0.1:{reservation.getsockname()[1]}"


@pytest.mark.slow
async def test_drain_settles_lost_requests_and_lost_responses_with_one_gateway_down(tmp_path, closed_url):
    checker = PartChecker(RunSettings(start_time=time.time(), end_time=time.time() + 600))
    async with run_cluster(tmp_path) as (cluster, operator), aiohttp.ClientSession() as session:
        for device in range(DEVICE_COUNT):
            token, start_time = parse_token(operator.issue_token(f"device-{device}")), time.time()
            kind = UploadKind.DELTA if device % 4 else UploadKind.TRAINING_DELTA
            upload = UploadRequest(token, os.urandom(16), 1, kind, bytes([device if device % 4 else 1]))
            checker.record(Registration(device))
            checker.record(Train(device, start_time, upload.upload_id, kind, 1, upload.payload))
            if device % 2:  # The response is lost; for the others, the request.
                url, headers = cluster.gateway_urls[0] + UPLOADS_PATH, {"Content-Type": CONTENT_TYPE}
                async with session.post(url, data=encode_message(upload), headers=headers) as response:
                    await response.read()
            checker.record(
                Exchange(device, UPLOADS_PATH, encode_message(upload), start_time, time.time(), 0, b"")
            )
        await operator.publish()

        urls = [closed_url, *cluster.gateway_urls]
        await replay_indeterminate_uploads(checker, urls)
        await operator.publish()
        verdict = evaluate_run([await summarize_part(checker, urls)], await fetch_manifests(urls))

    assert verdict.metrics["safety_violation_count"] == 0, verdict.checks
    assert verdict.details["counted_upload_count"] == DEVICE_COUNT
    assert verdict.details["reported_outcome_count"] == DEVICE_COUNT
    assert verdict.details["recomputed_version_count"] == 2
    assert verdict.details["indeterminate_upload_count"] == 0
