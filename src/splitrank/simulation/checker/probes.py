"""The requests that the checker itself sends during the drain. They use only the device API."""

import asyncio
import itertools
import ssl
from collections.abc import AsyncIterator, Sequence
from contextlib import asynccontextmanager

import aiohttp

from splitrank.environment import get_random, get_unix_time
from splitrank.protocol.framing import ProtocolError, decode_frame
from splitrank.protocol.messages import (
    CONTENT_TYPE,
    MIN_BLOCK_COUNT,
    MODELS_PATH,
    SYNC_PATH,
    UPLOADS_PATH,
    SyncRequest,
)
from splitrank.protocol.versions import Manifest
from splitrank.protocol.wire import encode_message
from splitrank.simulation.checker.part import PartChecker
from splitrank.simulation.checker.records import Exchange, Origin
from splitrank.simulation.checker.summary import CheckerError, PartSummary

OUTCOME_QUERY_COUNT = 100
_CONCURRENCY = 16
_REQUEST_TIMEOUT_SECONDS = 8.0
_RETRY_SECONDS = 0.25
_MAX_ATTEMPT_COUNT = 12


class _Client:
    def __init__(self, session: aiohttp.ClientSession, gateway_urls: Sequence[str]) -> None:
        self._session = session
        self._urls = get_random().sample(list(gateway_urls), len(gateway_urls))
        self._request_counter = itertools.count()
        self.slots = asyncio.Semaphore(_CONCURRENCY)

    def choose_url(self) -> str:
        return self._urls[next(self._request_counter) % len(self._urls)]

    async def send(self, url: str, path: str, body: bytes | None = None) -> tuple[int, bytes]:
        """Return the status and the body, or status 0. A gateway that fails is not chosen again."""
        method, headers = "GET" if body is None else "POST", {"Content-Type": CONTENT_TYPE}
        try:
            async with self._session.request(method, url + path, data=body, headers=headers) as response:
                return response.status, await response.read()
        except (aiohttp.ClientError, TimeoutError):
            if url in self._urls and len(self._urls) > 1:
                self._urls.remove(url)
            return 0, b""

    async def probe(self, checker: PartChecker, device: int, path: str, body: bytes) -> None:
        """Send `body` until a gateway gives a definite answer, and record each attempt."""
        async with self.slots:
            for attempt_index in range(_MAX_ATTEMPT_COUNT):
                start_time = get_unix_time()
                status, response = await self.send(self.choose_url(), path, body)
                checker.record(
                    Exchange(
                        device, path, body, start_time, get_unix_time(), status, response, origin=Origin.PROBE
                    )
                )
                if 0 < status < 500:
                    return
                await asyncio.sleep(_RETRY_SECONDS * attempt_index)

    async def fetch_manifest(self, name: int | str, url: str | None = None) -> Manifest | None:
        """Return None if no attempt finds the version."""
        async with self.slots:
            for attempt_index in range(1 if url else _MAX_ATTEMPT_COUNT):
                await asyncio.sleep(_RETRY_SECONDS * attempt_index)
                status, body = await self.send(url or self.choose_url(), f"{MODELS_PATH}{name}")
                if status == 200:
                    try:
                        return decode_frame(body, Manifest)
                    except ProtocolError as error:
                        raise CheckerError(
                            f"the manifest of version {name} is unreadable: {error}"
                        ) from error
                if status == 404 and attempt_index >= 2:
                    break
            return None


@asynccontextmanager
async def _open_client(
    gateway_urls: Sequence[str], ssl_context: ssl.SSLContext | None
) -> AsyncIterator[_Client]:
    async with aiohttp.ClientSession(
        connector=aiohttp.TCPConnector(ssl=ssl_context or True),
        timeout=aiohttp.ClientTimeout(total=_REQUEST_TIMEOUT_SECONDS, sock_connect=2.0),
    ) as session:
        yield _Client(session, gateway_urls)


async def _fetch_lineage(client: _Client, gateway_urls: Sequence[str]) -> list[Manifest]:
    heads = await asyncio.gather(*(client.fetch_manifest("latest", url) for url in gateway_urls))
    head = max(filter(None, heads), key=lambda manifest: manifest.model.version, default=None)
    head = head or await client.fetch_manifest("latest")
    if head is None:
        raise CheckerError(f"none of {', '.join(gateway_urls)} returned the latest manifest")
    manifests = [head]
    # A missing parent ends the walk, and the verdict reports it.
    while 0 < (version := manifests[-1].parent_version) < manifests[-1].model.version:
        if (parent := await client.fetch_manifest(version)) is None:
            break
        manifests.append(parent)
    return manifests[::-1]


async def fetch_manifests(
    gateway_urls: Sequence[str], ssl_context: ssl.SSLContext | None = None
) -> list[Manifest]:
    """Return the latest version and its ancestors, oldest first."""
    async with _open_client(gateway_urls, ssl_context) as client:
        return await _fetch_lineage(client, gateway_urls)


async def replay_indeterminate_uploads(
    checker: PartChecker, gateway_urls: Sequence[str], ssl_context: ssl.SSLContext | None = None
) -> None:
    """Send again each upload whose outcome no response has told. Call it before the last publication."""
    requests = [
        (upload.device.registration.device, body)
        for upload in checker.ledger.uploads.values()
        for body in (upload.open_requests or {}).values()
    ]
    async with _open_client(gateway_urls, ssl_context) as client:
        await asyncio.gather(
            *(client.probe(checker, device, UPLOADS_PATH, body) for device, body in requests)
        )


async def summarize_part(
    checker: PartChecker, gateway_urls: Sequence[str], ssl_context: ssl.SSLContext | None = None
) -> PartSummary:
    """Query a sample of outcomes, each with another upload's receipt too, and end the part's history."""
    uploads = [upload for upload in checker.ledger.uploads.values() if upload.receipt and upload.device.token]
    uploads = get_random().sample(uploads, min(len(uploads), OUTCOME_QUERY_COUNT))
    async with _open_client(gateway_urls, ssl_context) as client:
        manifests = await _fetch_lineage(client, gateway_urls)
        version = manifests[-1].model.version  # A gateway that is behind it refuses the query.
        queries = []
        for upload, other in zip(uploads, uploads[1:] + uploads[:1], strict=True):
            request = SyncRequest(
                token=upload.device.token,
                model_version=version,
                receipts=(upload.receipt, other.receipt),
                max_block_count=MIN_BLOCK_COUNT,
            )
            queries.append(
                client.probe(checker, upload.device.registration.device, SYNC_PATH, encode_message(request))
            )
        await asyncio.gather(*queries)
        # A periodic publication during the queries may have resolved a receipt.
        while (successor := await _fetch_successor(client, checker, manifests[-1])) is not None:
            manifests.append(successor)
    return checker.summarize(manifests)


async def _fetch_successor(client: _Client, checker: PartChecker, manifest: Manifest) -> Manifest | None:
    reported_version = max(
        (outcome.version for each in checker.ledger.reported_outcomes.values() for outcome in each), default=0
    )
    version = manifest.model.version
    return await client.fetch_manifest(version + 1) if reported_version > version else None
