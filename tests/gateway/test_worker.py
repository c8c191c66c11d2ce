"""A real node, through the device API."""

import asyncio
import itertools
import os
import ssl
import time
from concurrent.futures import ThreadPoolExecutor

import msgspec
import pytest
import pytest_asyncio

from fixtures.clocks import override_clock
from fixtures.http_client import HttpConnection
from fixtures.kernels import charge_response, verify_token
from fixtures.overload import start_shedding_uploads
from fixtures.waiting import wait_until
from splitrank.admin.operator import open_operator
from splitrank.aggregation.uploads import ROW_STRUCT
from splitrank.aggregation.version_records import LATEST_KEY
from splitrank.candidates.index import CandidateIndex
from splitrank.candidates.layout import Status
from splitrank.catalog.head import read_head
from splitrank.cluster.certificates import generate_cluster_secrets, write_node_secrets
from splitrank.cluster.launcher import LocalCluster
from splitrank.feed_settings.records import SETTINGS_KEY
from splitrank.gateway.admission import RoundBudget
from splitrank.gateway.https.messages import Request, RequestHead
from splitrank.gateway.jobs import MAX_JOB_COUNT
from splitrank.gateway.rate_limits import EXCHANGE_BYTES
from splitrank.gateway.service import Reply, RequestBatch
from splitrank.gateway.worker import GatewayWorker
from splitrank.membership.heartbeats import CONTROLS_KEY
from splitrank.protocol.datagrams import PROBE_QUERY
from splitrank.protocol.framing import decode_frame
from splitrank.protocol.messages import (
    MODELS_PATH,
    SYNC_PATH,
    UPLOADS_PATH,
    Outcome,
    OutcomeStatus,
    SyncRequest,
    UploadKind,
    UploadRequest,
    UploadResponse,
)
from splitrank.protocol.refusals import RefusalCode
from splitrank.protocol.sync_body import decode_sync_body
from splitrank.protocol.token_format import get_device_id, parse_token
from splitrank.protocol.tokens import TokenKeys, issue_token
from splitrank.protocol.versions import Manifest
from splitrank.protocol.wire import decode_response, encode_message
from splitrank.runtime.files import write_atomically
from splitrank.runtime.secrets import load_token_keys
from splitrank.simulation.shop.synthetic import SyntheticCatalog
from splitrank.simulation.workload import CatalogConfig

pytestmark = pytest.mark.asyncio(loop_scope="module")

ITEMS = SyntheticCatalog(CatalogConfig(item_count=2000, category_count=20), 1).create_items()
REQUEST_LIMIT, BYTE_LIMIT = 50, 500_000
device_numbers = itertools.count()


class GatewayClient:
    def __init__(self, cluster, operator):
        self.cluster, self.operator = cluster, operator

    def issue_token(self):
        return parse_token(self.operator.issue_token(f"device-{next(device_numbers)}"))

    async def send(self, path, body=b"", method="POST"):
        context = ssl.create_default_context(cafile=self.cluster.secret_files.ca_certificate)
        connection = await HttpConnection.open(self.cluster.config.address.gateway_port, context)
        try:
            return await connection.send_request(path, body, method)
        finally:
            connection.close()

    async def send_sync(self, previous=None, **fields):
        request = SyncRequest(token=self.issue_token())
        if previous:
            names = ("model_version", "library_id", "catalog_revision", "block_count", "vector_block_count")
            fields["feature_space"] = previous.model.feature_space
            fields = {name: getattr(previous, name) for name in names} | fields
        return await self.send(SYNC_PATH, encode_message(msgspec.structs.replace(request, **fields)))

    async def sync(self, previous=None, **fields):
        """Return the response, after checking that its slate is of the space that it names."""
        response = await self.send_sync(previous, **fields)
        assert response.status == 200, response.body
        message, updates, groups = decode_sync_body(response.body)
        assert sum(group.row_count for group in groups) >= 300
        tags = {table.feature_space for table in (*updates, *groups) if table.vectors is not None}
        assert tags <= {(message.model or previous.model).feature_space, None}  # Rows name no tag.
        return message

    async def sync_until(self, condition, previous=None, **fields):
        async def sync_once():
            return condition(message := await self.sync(previous, **fields)) and message

        return await wait_until(sync_once)

    async def sync_to_latest(self):
        version = await self.operator.get_latest_version()
        return await self.sync_until(lambda message: message.model_version >= version)


@pytest_asyncio.fixture(scope="module", loop_scope="module")
async def gateway(tmp_path_factory):
    limits = {"device_request_limit": REQUEST_LIMIT, "device_byte_limit": BYTE_LIMIT}
    settings = {"gateway": {"tls_enabled": True, "hedge_delay_ms": 70, **limits}}
    async with (
        LocalCluster.create(tmp_path_factory.mktemp("cluster"), settings=settings) as cluster,
        open_operator(cluster.config) as operator,
    ):
        client = GatewayClient(cluster, operator)

        async def is_healthy():
            try:
                return (await client.send("/healthz", method="GET")).status == 200
            except ConnectionError:
                return False

        await wait_until(is_healthy)
        client.responses_before_import = [
            await client.send("/readyz", method="GET"),
            await client.send_sync(),
        ]
        await operator.import_catalog(ITEMS)
        await cluster.wait_until_ready()
        yield client


@pytest.mark.slow
async def test_gateway_without_a_catalog_is_healthy_but_sends_devices_elsewhere(gateway):
    for response in gateway.responses_before_import:
        assert (response.status, response.refusal.code) == (503, RefusalCode.RETRY_ELSEWHERE)


async def test_model_accompanies_the_slate_only_when_the_device_lacks_it(gateway):
    first = await gateway.sync_to_latest()
    assert first.model.version == first.model_version and not first.kept_block_count
    assert list(first.gateways) == gateway.cluster.gateways
    second = await gateway.sync(first)
    assert second.model is None and second.kept_block_count == first.block_count
    await gateway.operator.publish()
    third = await gateway.sync_until(lambda message: message.model, first)
    assert third.model.version == first.model_version + 1 and third.kept_block_count


@pytest.mark.slow
async def test_feature_space_change_and_rollback_deliver_model_and_slate_together(gateway):
    before = await gateway.sync_to_latest()
    release = asyncio.create_task(gateway.operator.reencode_catalog())
    after = await gateway.sync_until(
        lambda message: (message.model or before.model).feature_space != before.model.feature_space, before
    )
    assert after.model.version == (await release).model.version and after.kept_block_count
    await gateway.operator.roll_back(before.model_version)
    restored = await gateway.sync_until(lambda message: message.model, after)
    assert (
        restored.model.feature_space == before.model.feature_space
        and restored.model_version > after.model_version
    )


@pytest.mark.parametrize("field", ["model_version", "catalog_revision"])
async def test_device_that_is_ahead_is_sent_elsewhere(gateway, field):
    current = await gateway.sync_to_latest()
    response = await gateway.send_sync(current, **{field: getattr(current, field) + 1000})
    assert (response.status, response.refusal.code) == (503, RefusalCode.RETRY_ELSEWHERE)


async def test_receipt_gives_the_outcome_to_its_device_only(gateway):
    token, current = gateway.issue_token(), await gateway.sync_to_latest()
    upload = encode_message(
        UploadRequest(token, os.urandom(16), current.model_version, UploadKind.DELTA, b"\1")
    )
    receipt = decode_response((await gateway.send(UPLOADS_PATH, upload)).body, UploadResponse).receipt
    assert decode_response((await gateway.send(UPLOADS_PATH, upload)).body, UploadResponse).receipt == receipt
    pending = await gateway.sync(current, token=token, receipts=(receipt, b"forged"))
    assert [outcome.status for outcome in pending.outcomes] == [
        OutcomeStatus.PENDING,
        OutcomeStatus.INVALID_RECEIPT,
    ]
    version = (await gateway.operator.publish()).model.version
    await gateway.sync_to_latest()
    counted = await gateway.sync(current, token=token, receipts=(receipt,))
    assert counted.outcomes == (Outcome(OutcomeStatus.COUNTED, version),)
    other_device = await gateway.sync(current, receipts=(receipt,))
    assert other_device.outcomes == (Outcome(OutcomeStatus.INVALID_RECEIPT, 0),)


async def test_invalid_requests_get_a_refusal_that_names_the_cause(gateway):
    version = await gateway.operator.get_latest_version()

    def format_upload(**fields):
        upload = UploadRequest(gateway.issue_token(), os.urandom(16), version, UploadKind.DELTA, b"\1")
        return encode_message(msgspec.structs.replace(upload, **fields))

    for path, body, expected_code, expected_text in [
        (SYNC_PATH, b"", RefusalCode.MALFORMED, "frame"),
        (SYNC_PATH, format_upload(), RefusalCode.MALFORMED, "SyncRequest"),
        (UPLOADS_PATH, format_upload()[:-1], RefusalCode.MALFORMED, "truncated"),
        (UPLOADS_PATH, format_upload(payload=bytes(100)), RefusalCode.MALFORMED, "payload"),
        (UPLOADS_PATH, format_upload(payload=bytes(9000)), RefusalCode.TOO_LARGE, "8192"),
        (UPLOADS_PATH, format_upload(token=bytes(126)), RefusalCode.INVALID_TOKEN, "token"),
        (UPLOADS_PATH, format_upload(base_version=9999), RefusalCode.UNKNOWN_VERSION, "9999"),
        ("/v3/sync", b"", RefusalCode.NOT_FOUND, SYNC_PATH),
        ("/v1/sync", b"", RefusalCode.NOT_FOUND, "upgrade the app"),
    ]:
        response = await gateway.send(path, body)
        assert response.refusal.code is expected_code and expected_text in response.refusal.message
        assert response.headers["access-control-allow-origin"] == "*"


async def test_manifests_are_cacheable_and_their_absence_is_not(gateway):
    published = await gateway.send(MODELS_PATH + "1", method="GET")
    assert decode_frame(published.body, Manifest).model.version == 1
    assert "immutable" in published.headers["cache-control"]
    latest = await gateway.send(MODELS_PATH + "latest", method="GET")
    assert (latest.status, latest.headers["cache-control"]) == (200, "no-store")
    for suffix in ("9999", "0", "-1", "1/", "9" * 5000):
        absent = await gateway.send(MODELS_PATH + suffix, method="GET")
        assert (absent.status, absent.headers["cache-control"]) == (404, "no-store")


async def test_browser_preflight_allows_any_header_that_a_page_adds(gateway):
    response = await gateway.send(SYNC_PATH, method="OPTIONS")
    assert (response.status, response.headers["access-control-allow-headers"]) == (200, "*, Authorization")


async def test_flooding_device_is_limited_and_others_are_not(gateway):
    token = gateway.issue_token()

    async def send_burst():
        responses = await asyncio.gather(*(gateway.send_sync(token=token) for _ in range(REQUEST_LIMIT + 1)))
        return [response.refusal for response in responses if response.status != 200]

    assert {refusal.code for refusal in await wait_until(send_burst)} == {RefusalCode.RATE_LIMITED}
    await gateway.sync()


async def test_plain_sync_is_refused_and_a_damaged_one_does_not_make_an_older_app_send_it(gateway):
    refusal = (await gateway.send_sync(protocol_level=0)).refusal
    assert refusal.code == RefusalCode.MALFORMED and "upgrade this app's SplitRank SDK" in refusal.message
    request = encode_message(SyncRequest(token=gateway.issue_token()))
    refusal = (await gateway.send(SYNC_PATH, request[:-1] + bytes([request[-1] ^ 1]))).refusal
    assert refusal.code == RefusalCode.UNAVAILABLE and "CRC-32" in refusal.message


async def test_one_token_cannot_pull_unlimited_bytes(gateway):
    token = gateway.issue_token()
    responses = [await gateway.send_sync(token=token) for _ in range(REQUEST_LIMIT)]
    assert sum(len(response.body) for response in responses) < 1.5 * BYTE_LIMIT
    assert {each.refusal.code for each in responses if each.status != 200} == {RefusalCode.RATE_LIMITED}
    await gateway.sync()


async def test_device_over_its_byte_limit_still_gets_a_removal(gateway):
    token, first = gateway.issue_token(), await gateway.sync_to_latest()
    worker = GatewayWorker(gateway.cluster.config, gateway.operator.stores)
    charge_response(worker._rate_limiter, get_device_id(token), 100 * BYTE_LIMIT)
    await gateway.operator.set_recalls([ITEMS[2].item_id], is_recalled=True)
    names = ("model_version", "library_id", "catalog_revision", "block_count", "vector_block_count")
    fields = {name: getattr(first, name) for name in names} | {"feature_space": first.model.feature_space}
    request = encode_message(SyncRequest(token=token, **fields))
    async with asyncio.TaskGroup() as group:
        services = group.create_task(worker.run_services())
        await wait_until(lambda: not worker.get_unready_reason())
        [reply] = worker.service.answer_batch(
            RequestBatch([SyncRequest], [request], [1 << 20]), RoundBudget()
        )
        content = (reply if isinstance(reply, Reply) else await reply).content
        services.cancel()
    assert isinstance(content, bytes) and len(content) <= EXCHANGE_BYTES
    assert len(decode_sync_body(content).response.withdrawn_item_numbers) == 4


async def test_response_that_exceeds_its_datagrams_does_not_use_up_the_byte_limit(gateway):
    """The endpoint discards such a response, and the device repeats its request over HTTPS."""
    worker = GatewayWorker(gateway.cluster.config, gateway.operator.stores)
    services = asyncio.create_task(worker.run_services())
    try:
        await wait_until(lambda: not worker.get_unready_reason())
        request, byte_count = encode_message(SyncRequest(token=gateway.issue_token())), 0
        while byte_count < 1.5 * BYTE_LIMIT:
            [reply] = worker.service.answer_batch(
                RequestBatch([SyncRequest], [request], [10_000]), RoundBudget()
            )
            content = (reply if isinstance(reply, Reply) else await reply).content
            assert isinstance(content, bytes), content
            byte_count += len(content)
    finally:
        services.cancel()
        await asyncio.wait([services])


async def test_refused_uploads_with_valid_tokens_count_as_authenticated(gateway):
    """Only connections without a token are served last, so a carrier's NAT keeps its priority."""
    worker = GatewayWorker(gateway.cluster.config, gateway.operator.stores)
    start_shedding_uploads(worker.admission)
    for token, expected in [(gateway.issue_token(), (b"503", True)), (bytes(126), (b"401", False))]:
        body = encode_message(UploadRequest(token, os.urandom(16), 1, UploadKind.DELTA, b"\1"))
        response = worker.routes.handle_request(RequestHead("POST", UPLOADS_PATH, len(body), True), body)
        assert (response.head.split()[1], response.is_authenticated) == expected


@pytest.mark.parametrize("load_balancer_url", ["", "https://feed.example"])
async def test_node_behind_a_balancer_keeps_no_connection_while_its_lease_has_expired(
    gateway, load_balancer_url
):
    config, replace = gateway.cluster.config, msgspec.structs.replace
    config = replace(config, gateway=replace(config.gateway, load_balancer_url=load_balancer_url))
    worker, head = GatewayWorker(config, gateway.operator.stores), RequestHead("POST", SYNC_PATH, 0, True)
    for age_seconds, expected in [(31, bool(load_balancer_url)), (-1e6, False)]:
        worker._freshness.record_read(0, time.monotonic() - age_seconds)
        worker._update_staleness()
        assert worker.routes._format_reply(head, "127.0.0.1", Reply(b"", True)).closes_connection == expected


async def test_probe_is_refused_only_while_datagrams_were_recently_dropped(gateway):
    worker = GatewayWorker(gateway.cluster.config, gateway.operator.stores)
    head, statuses = RequestHead("POST", SYNC_PATH, 0, True, query=(PROBE_QUERY,)), []
    worker.admission.record_dropped_syncs(are_urgent=True)
    [response] = worker.routes.handle_requests([Request(head, b"", "0.0.0.0")], 0.0, is_retry_port=True)
    assert response.head.split()[1] == b"400"
    for _ in range(41):
        statuses.append(worker.routes.handle_request(head, b"").head.split()[1])
        worker.admission.end_window()
    assert statuses == [b"503"] * 40 + [b"400"]


async def test_key_file_that_is_replaced_while_a_worker_starts_is_loaded(gateway, tmp_path):
    old_keys, new_keys = (TokenKeys(index, {index: os.urandom(32)}) for index in (1, 2))
    write_atomically(path := tmp_path / "keys.json", msgspec.json.encode(old_keys))
    worker = GatewayWorker(gateway.cluster.config, gateway.operator.stores, unsaved_keys_path=path)
    write_atomically(path, msgspec.json.encode(new_keys))
    async with asyncio.TaskGroup() as group:
        services = group.create_task(worker.run_services())
        await wait_until(lambda: not worker.get_unready_reason())
        services.cancel()
    assert (
        verify_token(worker.authenticator, parse_token(issue_token(new_keys, "a")), time.time())[0]
        is Status.ADMITTED
    )


async def test_retry_parameters_reach_devices(gateway):
    assert (await gateway.sync()).retry.hedge_delay_ms == 70


async def test_operator_switches_reach_devices(gateway):
    first = await gateway.sync()
    await gateway.operator.set_controls(is_training_enabled=False)
    second = await gateway.sync_until(lambda message: not message.is_training_enabled)
    assert second.is_reranking_enabled
    with override_clock(get_unix_time=lambda: time.time() - 3600):
        await gateway.operator.set_controls(is_training_enabled=True)
    third = await gateway.sync_until(lambda message: message.is_training_enabled)
    assert 0 < first.switch_revision < second.switch_revision < third.switch_revision


@pytest.mark.parametrize("delayed_key", [LATEST_KEY, SETTINGS_KEY, CONTROLS_KEY])
async def test_reported_age_covers_the_version_the_settings_and_the_switches(gateway, delayed_key):
    worker = GatewayWorker(gateway.cluster.config, gateway.operator.stores)
    reads = {
        LATEST_KEY: worker._versions.refresh,
        SETTINGS_KEY: worker._settings.refresh,
        CONTROLS_KEY: worker._membership.poll_store,
    }
    with override_clock(get_monotonic_time=lambda: time.monotonic() - 600):
        await reads.pop(delayed_key)()
    for read_record in (*reads.values(), worker._revocations.refresh, worker._catalog.refresh):
        await read_record()
    worker._update_release()
    await worker._catalog.check_withdrawals()
    request = encode_message(SyncRequest(token=gateway.issue_token()))
    [reply] = worker.service.answer_batch(RequestBatch([SyncRequest], [request], [BYTE_LIMIT]), RoundBudget())
    reply = reply if isinstance(reply, Reply) else await reply
    assert decode_sync_body(reply.content).response.catalog_age_seconds >= 600


@pytest.mark.slow
async def test_token_keys_are_reloaded_and_a_damaged_file_is_ignored(gateway):
    path = gateway.cluster.secret_files.token_keys
    old_token, old_keys = gateway.issue_token(), load_token_keys(path)
    write_atomically(path, b"{")
    await wait_until(lambda: "not a token key file" in gateway.cluster.nodes[0].log_path.read_text())
    body = encode_message(SyncRequest(token=old_token))
    assert (await gateway.send(SYNC_PATH, body)).status == 200

    new_keys = TokenKeys(old_keys.active_key_id + 1, {old_keys.active_key_id + 1: os.urandom(32)})
    write_atomically(path, msgspec.json.encode(new_keys))

    async def is_new_token_accepted():
        token = parse_token(issue_token(new_keys, f"device-{next(device_numbers)}"))
        return (await gateway.send_sync(token=token)).status == 200

    await wait_until(is_new_token_accepted)
    assert (await gateway.send(SYNC_PATH, body)).refusal.code is RefusalCode.INVALID_TOKEN


@pytest.mark.slow
async def test_renewed_certificate_is_used_without_a_restart(gateway, tmp_path):
    write_node_secrets(generate_cluster_secrets(), gateway.cluster.config.address, tmp_path)
    files = gateway.cluster.secret_files
    for path in (files.gateway_certificate, files.gateway_key, files.ca_certificate):
        write_atomically(path, (tmp_path / path.name).read_bytes())

    async def is_trusted():
        try:
            return await gateway.sync()
        except ssl.SSLCertVerificationError:
            return False

    await wait_until(is_trusted)


async def test_retry_elsewhere_closes_the_connection(gateway):
    response = await gateway.send_sync(model_version=10**6)
    assert response.refusal.code == RefusalCode.RETRY_ELSEWHERE
    assert response.headers.get("connection") == "close"
    assert (await gateway.send_sync()).headers.get("connection") != "close"


@pytest.mark.slow
async def test_token_key_of_a_wrong_length_leaves_the_previous_keys_in_use(gateway):
    path, node = gateway.cluster.secret_files.token_keys, gateway.cluster.nodes[0]
    content, token, log_offset = path.read_bytes(), gateway.issue_token(), node.log_path.stat().st_size
    write_atomically(path, b'{"active_key_id": 1, "keys": {"1": "AAAA"}}')
    try:
        await wait_until(
            lambda: b"keeping the previous content" in node.log_path.read_bytes()[log_offset:], 30
        )
        assert (await gateway.send(SYNC_PATH, encode_message(SyncRequest(token=token)))).status == 200
    finally:
        write_atomically(path, content)


async def test_worker_that_was_paused_during_a_recall_serves_it_in_its_first_answer(gateway, monkeypatch):
    for name in ("READ_TIMEOUT_SECONDS", "LOAD_TIMEOUT_SECONDS"):
        monkeypatch.setattr(f"splitrank.gateway.freshness.{name}", 1e6)

    async def recall_item():
        async with open_operator(gateway.cluster.config) as operator:
            await operator.set_recalls([ITEMS[1].item_id], is_recalled=True)
            return (await read_head(operator.stores.control)).withdrawal_revision

    worker = GatewayWorker(gateway.cluster.config, gateway.operator.stores)
    services = asyncio.create_task(worker.run_services())
    try:
        await wait_until(lambda: not worker.get_unready_reason())
        request = encode_message(SyncRequest(token=gateway.issue_token()))
        with ThreadPoolExecutor(1) as executor:  # The worker's event loop is blocked from here on.
            revision = executor.submit(asyncio.run, recall_item()).result()
            executor.submit(time.sleep, 1).result()
        [reply] = worker.service.answer_batch(
            RequestBatch([SyncRequest], [request], [1 << 20]), RoundBudget()
        )
        content = (reply if isinstance(reply, Reply) else await reply).content
        assert decode_sync_body(content).response.catalog_revision >= revision
    finally:
        services.cancel()
        await asyncio.wait([services])


async def test_each_request_of_a_large_batch_gets_its_own_reply_although_one_fails(gateway, monkeypatch):
    """The responses for new libraries together exceed the kernels' output buffer."""
    get_region = CandidateIndex.get_region
    monkeypatch.setattr(
        CandidateIndex,
        "get_region",
        lambda index, name: 1 / 0 if name == "FAULTY" else get_region(index, name),
    )

    def create_sync(region):
        token = gateway.operator.issue_token(f"device-{next(device_numbers)}", region=region)
        return SyncRequest, encode_message(SyncRequest(token=parse_token(token)))

    requests, expected = [], []
    for index in range(MAX_JOB_COUNT // 2):
        requests += [create_sync(f"R{index}"), create_sync("FAULTY"), (SyncRequest, b"short")]
        requests += [(SyncRequest, encode_message(SyncRequest(token=b"invalid"))), (UploadRequest, b"")]
        expected += [f"R{index}", "unavailable", "malformed", "invalid_token", "malformed"]
    worker = GatewayWorker(gateway.cluster.config, gateway.operator.stores)
    async with asyncio.TaskGroup() as group:
        services = group.create_task(worker.run_services())
        await wait_until(lambda: not worker.get_unready_reason())
        batch = RequestBatch(*zip(*requests, strict=True), [1 << 20] * len(requests))
        replies = worker.service.answer_batch(batch, RoundBudget())
        contents = [(each if isinstance(each, Reply) else await each).content for each in replies]
        services.cancel()
    assert sum(len(each) for each in contents[:MAX_JOB_COUNT] if isinstance(each, bytes)) > 1 << 20
    assert expected == [
        decode_sync_body(each).response.library_id[-len(label) :].decode()
        if isinstance(each, bytes)
        else each.code
        for each, label in zip(contents, expected, strict=True)
    ]


async def test_uploads_keep_their_rows_in_a_screened_batch_that_follows_a_large_one(gateway, monkeypatch):
    """While syncs must be screened, uploads are extracted before the syncs' answers are started."""
    monkeypatch.setattr("splitrank.candidates.assembler._BUFFER_BYTES", 4096)
    worker, queued_uploads = GatewayWorker(gateway.cluster.config, gateway.operator.stores), []
    sync = encode_message(SyncRequest(token=gateway.issue_token()))
    upload = UploadRequest(gateway.issue_token(), os.urandom(16), 1, UploadKind.DELTA, os.urandom(8))
    async with asyncio.TaskGroup() as group:
        services = group.create_task(worker.run_services())
        await wait_until(lambda: not worker.get_unready_reason())
        [reply] = worker.service.answer_batch(RequestBatch([SyncRequest], [sync], [1 << 20]), RoundBudget())
        assert len((reply if isinstance(reply, Reply) else await reply).content) > 4096
        monkeypatch.setattr(worker._sync_service, "is_stale", True)
        monkeypatch.setattr(worker.service._upload_client, "queue_upload", queued_uploads.append)
        batch = RequestBatch([UploadRequest], [encode_message(upload)], [1 << 20])
        worker.service.answer_batch(batch, RoundBudget())
        services.cancel()
    [(row, payload)] = [(each.row, each.payload) for each in queued_uploads]
    assert ROW_STRUCT.unpack(row) == (get_device_id(upload.token), upload.upload_id, 1, UploadKind.DELTA)
    assert payload == upload.payload
