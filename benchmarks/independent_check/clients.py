"""Protocol clients that record every exchange. They share no code with the SDK."""

import asyncio
import os
import struct
import time
import zlib

import aiohttp

from benchmarks.independent_check import wire
from benchmarks.independent_check.history import Exchange, Slate

_TIMEOUT = aiohttp.ClientTimeout(5)
_FINAL_CODES = {"ok", "stale", "expired", "conflict", "malformed", "unknown_version"}


class Recorder:
    """Sends each request to a random gateway, on a new connection so that the library never repeats one."""

    def __init__(self, history, urls, random):
        self.history, self.urls, self.random = history, urls, random
        self.session = aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(limit=0, force_close=True), timeout=_TIMEOUT
        )
        self.unanswered = set()  # Uploads without a final answer.
        self.receipts = {}  # By token.
        self.highest_version = 0
        self.acknowledged, self.published = asyncio.Event(), asyncio.Event()

    async def _send_request(self, path, body, url):
        try:
            async with self.session.request(
                "POST" if body else "GET", (url or self.random.choice(self.urls)) + path, data=body
            ) as response:
                content = await response.read()
        except (aiohttp.ClientError, OSError):
            return "no_response", 0, b""
        return "ok" if response.status == 200 else wire.decode_refusal_code(content), response.status, content

    def _observe_version(self, version):
        if version > self.highest_version:
            self.highest_version = version
            self.published.set()

    async def send_sync(self, client, request, url=None):
        """Return the exchange, the HTTP status and the body."""
        start, slate = time.time(), None
        code, status, body = await self._send_request(wire.SYNC_PATH, wire.encode_frame(request), url)
        if code == "ok":
            message, groups = wire.decode_sync_response(body)
            self._observe_version(message.version)
            try:
                slate = Slate(message, wire.decode_items(message, groups), "")
            except (ValueError, struct.error, zlib.error) as error:
                slate = Slate(message, [], str(error))
        self.history.syncs.append(exchange := Exchange(client, start, time.time(), request, code, slate))
        return exchange, status, body

    async def send_upload(self, client, upload):
        start, acknowledgment = time.time(), None
        code, status, body = await self._send_request(wire.UPLOADS_PATH, wire.encode_frame(upload), None)
        if code == "ok":
            acknowledgment = tuple(wire.decode_frame(body)[0])
            self.receipts.setdefault(upload.token, {})[acknowledgment[1]] = None
            self.acknowledged.set()
        exchange = Exchange(client, start, time.time(), upload, code, acknowledgment)
        self.history.uploads.append(exchange)
        return exchange, status, body

    async def resolve_upload(self, client, upload):
        """Repeat `upload` until its answer is final."""
        self.unanswered.add(upload)
        while (await self.send_upload(client, upload))[0].code not in _FINAL_CODES:
            await asyncio.sleep(self.random.uniform(0.2, 1.5))
        self.unanswered.discard(upload)

    async def read_manifest(self, name, url=None):
        start = time.time()
        code, _, body = await self._send_request(f"{wire.MODELS_PATH}{name}", None, url)
        manifest = wire.decode_manifest(body) if code == "ok" else None
        if manifest:
            self._observe_version(manifest.model.version)
        self.history.manifest_reads.append(Exchange("auditor", start, time.time(), name, code, manifest))
        return manifest


async def run_client(recorder, name, token, tasks, is_stopping):
    """Upload, duplicate, conflict and retry much later. Most acknowledged uploads are never sent again."""
    random, uploads, versions = recorder.random, [], []
    request = wire.SyncRequest(token, 0, b"", 0, 0, [])
    while not is_stopping.is_set():
        await asyncio.sleep(random.uniform(0, 1))
        if not versions or random.random() < 0.25:
            receipts = list(recorder.receipts.get(token, ()))
            receipts = receipts[-8:] + random.sample(receipts, min(len(receipts), 8))
            exchange, _, _ = await recorder.send_sync(name, request._replace(receipts=receipts))
            if exchange.code != "ok":
                continue
            message = exchange.response.message
            versions.append(message.version)
            request = wire.SyncRequest(
                token, message.version, message.feature_space, message.revision, len(versions), []
            )
        base_version = random.choice(versions) if random.random() < 0.2 else versions[-1]
        kind = int(random.random() < 0.1)
        payload = bytes([random.randrange(2 if kind else 16)])
        upload = wire.Upload(token, os.urandom(16), base_version, kind, payload)
        attempts, draw = [upload], random.random()
        if draw < 0.1:
            attempts += [upload, upload]
        elif draw < 0.15:
            attempts.append(upload._replace(payload=bytes([payload[0] ^ 1])))
        elif draw < 0.3 and uploads:
            attempts.append(random.choice(uploads))
        elif draw < 0.32:
            attempts.append(upload._replace(upload_id=os.urandom(16), payload=b"\xff"))
        uploads.append(upload)
        await asyncio.wait([tasks.create_task(recorder.resolve_upload(name, each)) for each in attempts])


async def run_version_reader(recorder, is_stopping):
    while not is_stopping.is_set():
        await recorder.read_manifest("latest")
        await recorder.read_manifest(recorder.random.randint(1, max(recorder.highest_version, 1)))
        await asyncio.sleep(0.1)
