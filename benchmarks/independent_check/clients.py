"""Protocol clients that record every exchange. They share no code with the SDK."""

import asyncio
import contextlib
import itertools
import os
import ssl
import time
from bisect import bisect
from operator import attrgetter

import aiohttp

from benchmarks.independent_check import compact, wire
from benchmarks.independent_check.counter_checks import draw_counter
from benchmarks.independent_check.history import DAY_SECONDS, NEW_DEVICE_PREFIX, REGIONS, Exchange, Install
from benchmarks.independent_check.transports import TIMEOUT_SECONDS, Transports

_FINAL_CODES = {"ok", "stale", "expired", "conflict", "malformed", "unknown_version"}


class Recorder:
    """Sends each request to a random gateway, on a new connection so that the library never repeats one."""

    def __init__(self, history, cluster, random, issue_token=None):
        self.history, self._cluster, self.random = history, cluster, random
        self.issue_token = issue_token
        tls_context = ssl.create_default_context(cafile=cluster.config.secrets_directory / "ca.crt")
        self.session = aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(limit=0, force_close=True, ssl=tls_context),
            timeout=aiohttp.ClientTimeout(TIMEOUT_SECONDS),
        )
        self._transports = Transports(self.session, history, random, lambda: self.is_upgraded)
        self.receipts = {}  # By token.
        self._weights = {}  # By version and tag.
        self.highest_version, self.sends_counters = 0, False
        self.fault_edge_count = (
            0  # Of the starts and ends of faults, so it is even while all nodes are healthy.
        )
        self.acknowledged, self.published = asyncio.Event(), asyncio.Event()

    @property
    def urls(self):
        return self._cluster.gateway_urls

    @property
    def is_upgraded(self):
        return not any(node.environment for node in self._cluster.nodes)

    async def _send_request(self, path, body, url):
        status, content = await self._transports.send_request(
            url or self.random.choice(self.urls), path, body
        )
        code = {0: "no_response", 200: "ok"}.get(status) or wire.decode_refusal_code(content)
        return code, status, content

    async def download_pack(self, path):
        """Return the content, or None. Its end comes from a second GET, as after an interruption."""
        _, status, content = await self._send_request(path, None, None)
        if status != 200:
            return None
        offset = self.random.randrange(len(content) or 1)
        with contextlib.suppress(aiohttp.ClientError, OSError):
            url, headers = self.random.choice(self.urls) + path, {"Range": f"bytes={offset}-"}
            async with self.session.get(url, headers=headers) as response:
                return content[:offset] + await response.read() if response.status == 206 else content

    def _observe_version(self, version):
        if version > self.highest_version:
            self.highest_version = version
            self.published.set()

    async def send_sync(self, client, request, url=None):
        """Return the exchange, the HTTP status and the body."""
        start, response = time.time(), None
        code, status, body = await self._send_request(wire.SYNC_PATH, wire.encode_frame(request), url)
        if code == "ok":
            installed_weights = self._weights.get((request.model_version, request.feature_space), b"")
            response = wire.decode_sync_response(body, installed_weights)
            if model := response.model:
                self._weights.setdefault((model.version, model.feature_space), model.weights)
            self._observe_version(response.model_version)
        self.history.syncs.append(exchange := Exchange(client, start, time.time(), request, code, response))
        return exchange, status, body

    async def send_upload(self, client, upload):
        start, acknowledgment = time.time(), None
        code, status, body = await self._send_request(wire.UPLOADS_PATH, wire.encode_frame(upload), None)
        if code == "ok":
            acknowledgment = wire.decode_message("UploadResponse", wire.split_frames(body)[0])
            self.acknowledged.set()
        self.record_upload(exchange := Exchange(client, start, time.time(), upload, code, acknowledgment))
        return exchange, status, body

    def record_upload(self, exchange):
        self.history.uploads.append(exchange)
        if exchange.response:
            self.receipts.setdefault(exchange.request.token, {})[exchange.response[1]] = None

    async def resolve_upload(self, client, upload):
        """Repeat `upload` until its answer is final."""
        while (await self.send_upload(client, upload))[0].code not in _FINAL_CODES:
            await asyncio.sleep(self.random.uniform(0.2, 1.5))

    async def read_manifest(self, name, url=None):
        start = time.time()
        code, _, body = await self._send_request(f"{wire.MODELS_PATH}{name}", None, url)
        manifest = wire.decode_manifest(body) if code == "ok" else None
        if manifest:
            self._observe_version(manifest.model.version)
        self.history.manifest_reads.append(Exchange("auditor", start, time.time(), name, code, manifest))
        return manifest


def create_first_request(token, max_block_count=4):
    return wire.SyncRequest(token, max_block_count=max_block_count, max_feature_schema=2, protocol_level=2)


def create_next_request(request, response):
    cursor_names = ("model_version", "library_id", "catalog_revision", "block_count", "vector_block_count")
    rules = wire.get_rules(wire.FeedRules(request.rules_digest, request.rules_revision), request, response)
    return request._replace(
        feature_space=wire.get_tag(request, response),
        rules_digest=rules.digest,
        rules_revision=rules.revision,
        continuation=response.continuation,
        slate_counter=request.slate_counter + 1,
        **{name: getattr(response, name) for name in cursor_names},
    )


class LibraryClient:
    """Keeps a library through long absences, changes of region and size limit, and lost blocks."""

    def __init__(self, recorder, name, tokens_by_region, region):
        self._recorder, self.name, self._tokens, self._region = recorder, name, tokens_by_region, region
        self._request, self._dictionary = create_first_request(b"", 255), b""
        self._detail_lag, self._listed_packs = 0, ()

    async def _download_packs(self):
        contents = []
        for pack in self._listed_packs[: self._recorder.random.choice([0, 1, None, None])]:
            content = await self._recorder.download_pack(wire.get_pack_path(pack))
            is_intact = content is not None and (len(content), wire.compute_digest(content)) == (
                pack.size,
                pack.digest,
            )
            result = "intact" if is_intact else "failed" if content is None else "corrupt"
            self._recorder.history.pack_downloads.append((pack.name, result))
            if not is_intact:
                break
            contents.append(content)
        return contents

    async def _sync(self):
        """It sometimes omits its continuation, like an app whose stored state is from a plain sync."""
        request, packs = self._request._replace(token=wire.decode_token(self._tokens[self._region])), []
        if self._recorder.random.random() > 0.05:
            packs = await self._download_packs()
            request = request._replace(
                downloaded_pack_count=len(packs),
                max_pack_bytes=self._recorder.random.choice([sum(map(len, packs)), 4 << 20, 4 << 20]),
            )
        else:
            request = request._replace(
                downloaded_pack_count=0,
                max_pack_bytes=0,
                continuation=b"",
                catalog_revision=request.catalog_revision - self._detail_lag,
            )
        exchange, _, body = await self._recorder.send_sync(self.name, request)
        if response := exchange.response:
            # The request may have subtracted `detail_lag`. `check_responses` compares with the request.
            if response.catalog_revision < self._request.catalog_revision:
                return None
            self._dictionary = self._dictionary if response.kept_block_count else response.display_dictionary
            self._detail_lag, self._listed_packs = response.detail_lag, response.packs
            frames = wire.split_frames(b"".join(packs[: response.applied_pack_count]))
            tag = wire.get_tag(request, response)
            frames += wire.split_frames(body)[1 : 1 + response.update_count]
            tables = [wire.decode_table(frame, self._dictionary) for frame in frames]
            updates = tables + compact.decode_updates(response, self._dictionary, tag)
            groups = list(compact.decode_groups(response, self._dictionary, tag))
            promoted = [
                wire.decode_table(each, self._dictionary)
                for each in wire.split_frames(response.promoted_updates)
            ]
            self._recorder.history.installs.append(
                Install(self.name, self._region, request, response, updates, groups, promoted)
            )
            self._request = create_next_request(request, response)
        return response

    async def run(self, is_stopping):
        random = self._recorder.random
        while not is_stopping.is_set():
            await self._sync()
            draw, request = random.random(), self._request
            if draw < 0.06:
                self._region = random.choice(REGIONS)
            elif draw < 0.16:
                self._request = request._replace(max_block_count=random.choice([4, 5, 9, 255, 255]))
            elif draw < 0.22:
                count = random.randint(0, request.block_count)
                self._request = request._replace(
                    block_count=count, vector_block_count=min(count, request.vector_block_count)
                )
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(is_stopping.wait(), min(0.7 / (1 - random.random()), 60))

    async def fill_library(self, min_revision=0):
        self._request = self._request._replace(max_block_count=255)
        while (
            not (response := await self._sync())
            or response.vector_block_count < response.total_block_count
            or response.detail_lag
            or response.catalog_revision < min_revision
        ):
            await asyncio.sleep(0.1)


async def run_client(recorder, name, token, tasks, is_stopping):
    """Upload, duplicate, conflict and retry much later. Most acknowledged uploads are never sent again."""
    random, uploads, versions = recorder.random, [], []
    request = create_first_request(token)
    while not is_stopping.is_set():
        await asyncio.sleep(random.uniform(0, 1))
        if not versions or random.random() < 0.25:
            receipts = list(recorder.receipts.get(token, ()))
            receipts = receipts[-8:] + random.sample(receipts, min(len(receipts), 8))
            is_plain = recorder.is_upgraded and random.random() < 0.02  # It must be refused.
            sync = request._replace(receipts=receipts, protocol_level=0 if is_plain else 1)
            exchange, _, _ = await recorder.send_sync(name, sync)
            if exchange.code != "ok":
                continue
            versions.append(exchange.response.model_version)
            request = create_next_request(request, exchange.response)
        base_version = random.choice(versions) if random.random() < 0.2 else versions[-1]
        kind = 1 if random.random() < 0.25 else random.choice((0, 2))
        kind *= recorder.is_upgraded
        win_probability = (0.5, 0.97)[base_version // 30 % 2]  # Some trials then accept their candidate.
        payload = bytes([random.random() < win_probability if kind == 1 else random.randrange(16)])
        if recorder.sends_counters and random.random() < 0.15:
            kind, payload = wire.COUNTER, draw_counter(random)
        upload = wire.UploadRequest(token, os.urandom(16), base_version, kind, payload)
        attempts, draw = [upload], random.random()
        if draw < 0.1:
            attempts += [upload, upload]
        elif draw < 0.15:
            attempts.append(upload._replace(payload=bytes([payload[0] ^ 1]) + payload[1:]))
        elif draw < 0.3 and uploads:
            attempts.append(random.choice(uploads))
        elif draw < 0.32:
            attempts.append(upload._replace(upload_id=os.urandom(16), payload=b"\xff"))
        uploads.append(upload)
        await asyncio.wait([tasks.create_task(recorder.resolve_upload(name, each)) for each in attempts])


async def run_retrier(recorder, tasks, is_stopping):
    """Repeat acknowledged uploads that are old enough to be filed."""
    random, uploads = recorder.random, recorder.history.uploads
    while not is_stopping.is_set():
        await asyncio.sleep(0.1)
        end_time = time.time() - random.uniform(2, DAY_SECONDS)
        if index := bisect(uploads, end_time, key=attrgetter("end")):
            client, _, _, upload, code, _ = uploads[random.randrange(max(index - 50, 0), index)]
            if code == "ok" and client.startswith("client-"):
                tasks.create_task(recorder.resolve_upload(client, upload))


async def run_new_devices(recorder, issue_token, is_stopping):
    """Each syncs once, so no gateway may take it for a device that has found no other gateway."""
    async with asyncio.TaskGroup() as tasks:
        for name in map(f"{NEW_DEVICE_PREFIX}{{}}".format, itertools.count()):
            if is_stopping.is_set():
                break
            request = create_first_request(wire.decode_token(issue_token(name)))
            tasks.create_task(recorder.send_sync(name, request))
            await asyncio.sleep(0.25)


async def run_version_reader(recorder, is_stopping):
    while not is_stopping.is_set():
        await recorder.read_manifest("latest")
        await recorder.read_manifest(recorder.random.randint(1, max(recorder.highest_version, 1)))
        await asyncio.sleep(0.1)
