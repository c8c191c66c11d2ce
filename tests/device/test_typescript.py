"""The conformance vectors against the Python SDK, and the TypeScript SDK's bundle against a real cluster."""

import asyncio
import gzip
import hashlib
import json
import re
import shutil
import subprocess
from pathlib import Path

import pytest

from fixtures.cluster import create_items, run_cluster
from fixtures.conformance import VECTORS, approximate
from sdk.conformance.evaluate import evaluate_case
from splitrank.demo.storefront.server import STATIC_DIRECTORY
from splitrank.protocol.messages import SYNC_PATH, SyncRequest, UploadKind, UploadRequest
from splitrank.protocol.wire import MESSAGE_CLASSES, encode_message
from splitrank.versions.audit import audit_version

BUNDLE_PATH = STATIC_DIRECTORY / "splitrank.js"
SDK_DIRECTORY = Path(__file__).parents[2] / "sdk" / "typescript"


@pytest.mark.parametrize("section", VECTORS)
def test_python_sdk_matches_the_conformance_vectors(section):
    for case in VECTORS[section]:
        assert evaluate_case(section, case["input"]) == approximate(case["expected"]), (
            "run `python -m sdk.conformance.generate`, then update sdk/typescript to match"
        )


def test_bundle_is_current_and_within_its_gzipped_size_limit():
    inputs = [SDK_DIRECTORY / "package-lock.json", *sorted((SDK_DIRECTORY / "src").rglob("*.ts"), key=str)]
    digest = hashlib.sha256(b"".join(path.read_bytes() for path in inputs)).hexdigest()
    assert digest in BUNDLE_PATH.read_text().partition("\n")[0], "run `npm run build` in sdk/typescript"
    assert len(gzip.compress(BUNDLE_PATH.read_bytes())) < 88_500


def test_bundle_keeps_the_internal_names_that_tests_use():
    """An assignment to a shortened name would replace nothing, and its test would still pass."""
    root = SDK_DIRECTORY.parents[1]
    paths = [*root.glob("tests/**/*.py"), *root.glob("benchmarks/independent_check/typescript_*.mjs")]
    chains = re.findall(r"\b(?:device|storage)(?:\??\.\w+)+", "".join(path.read_text() for path in paths))
    names = set(re.findall(r"\b[a-z]+[A-Z]\w+", " ".join(chains)))
    assert names and not names - set(re.findall(r"\w+", BUNDLE_PATH.read_text()))


@pytest.mark.skipif(shutil.which("node") is None, reason="node is not on PATH")
@pytest.mark.parametrize(
    ("path", "message"),
    [
        (SYNC_PATH, SyncRequest(token=b"a")),
        ("/", UploadRequest(b"a", bytes(16), 1, UploadKind.DELTA, b"b")),
    ],
)
def test_bundle_keeps_the_field_names_of_decoded_requests(tmp_path, path, message):
    """The storefront displays them."""
    shutil.copy(BUNDLE_PATH, tmp_path / "splitrank.mjs")
    script = f"""const {{ decodeRequest }} = await import("./splitrank.mjs");
      const fields = decodeRequest("{path}", Uint8Array.from({list(encode_message(message))}));
      console.log(...Object.keys(fields).sort());"""
    command = ["node", "--input-type=module", "--eval", script]
    fields = MESSAGE_CLASSES[type(message).__name__].DESCRIPTOR.fields
    names = subprocess.check_output(command, cwd=tmp_path, text=True).split()
    assert names == sorted(field.json_name for field in fields)


@pytest.mark.skipif(shutil.which("node") is None, reason="node is not on PATH")
@pytest.mark.slow
async def test_retried_upload_of_the_typescript_sdk_is_counted_exactly_once(tmp_path):
    module_path = Path(shutil.copy(BUNDLE_PATH, tmp_path / "splitrank.mjs"))
    events = {}
    async with run_cluster(tmp_path / "cluster", node_count=3) as (cluster, operator):
        process = await asyncio.create_subprocess_exec(
            *["node", Path(__file__).with_name("typescript_client.mjs"), module_path.as_uri()],
            *[operator.issue_token("phone"), *cluster.gateway_urls],
            stdout=asyncio.subprocess.PIPE,
        )
        try:
            async with asyncio.timeout(240):
                async for line in process.stdout:
                    event = json.loads(line)
                    events[event["type"]] = event
                    if event["type"] == "acknowledged":
                        await operator.publish()
                assert await process.wait() == 0
        finally:
            if process.returncode is None:
                process.kill()
        await operator.publish()
        versions = range(2, await operator.get_latest_version() + 1)
        reports = {version: await audit_version(operator.stores, version) for version in versions}
    assert len(set(events["tiles"]["titles"]) & {item.title for item in create_items()}) == 8
    assert events["acknowledged"]["uploadAttemptCount"] >= 2 and events["outcome"]["status"] == "counted"
    counts = {
        version: report.counted_upload_count
        for version, report in reports.items()
        if report.counted_upload_count
    }
    assert counts == {events["outcome"]["version"]: 1}
