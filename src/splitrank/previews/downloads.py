"""Downloading the catalog's images within limits, and encoding each as it arrives."""

import asyncio
import ipaddress
import re
import socket
from collections import Counter
from collections.abc import Callable, Sequence
from urllib.parse import quote

import aiohttp
from aiohttp.connector import AddrInfoType
from yarl import URL

from splitrank.previews.encoding import ImageError, encode_preview
from splitrank.previews.limits import ImageLimits

_MAX_FAILURE_COUNT = 32  # Consecutive requests without an answer, after which a host is left out.
_RETRY_DELAYS_SECONDS = (1.0, 4.0)
_TRANSIENT_STATUSES = (429, 502, 503, 504)
_INVALID_URL_TEXT = re.compile(r'[^!-~]|["<>\\^`{|}]|%(?![0-9A-Fa-f]{2})')


async def _quote_url(
    request: aiohttp.ClientRequest, send_request: aiohttp.ClientHandlerType
) -> aiohttp.ClientResponse:
    """Keep the URL's own percent-encoding, which aiohttp would normalize, because a signature covers it."""
    path, query = (
        _INVALID_URL_TEXT.sub(lambda match: quote(match[0], errors="surrogateescape"), each)
        for each in (request.url.raw_path, request.url.raw_query_string)
    )
    request.url = URL(str(request.url.origin())).join(URL.build(path=path, query_string=query, encoded=True))
    request.headers["Host"] = request.url.host_port_subcomponent or ""
    return await send_request(request)


def _create_public_socket(address_info: AddrInfoType) -> socket.socket:
    """It runs after name resolution and for every redirect, so neither can lead to the shop's own network."""
    family, socket_type, protocol, _, (host, *_) = address_info
    address = ipaddress.ip_address(host)
    if not (getattr(address, "ipv4_mapped", None) or address).is_global:
        raise ImageError("the host has a private address; allow it with --host")
    return socket.socket(family, socket_type, protocol)


class _HostGuard:
    def __init__(self, limits: ImageLimits) -> None:
        self._allowed_hosts = {host.lower() for host in limits.allowed_hosts}
        self._failure_counts: Counter[str | None] = Counter()

    async def __call__(
        self, request: aiohttp.ClientRequest, send_request: aiohttp.ClientHandlerType
    ) -> aiohttp.ClientResponse:
        host = request.url.host
        if self._allowed_hosts and host not in self._allowed_hosts:
            raise ImageError("no --host names the host")
        for delay_seconds in (*_RETRY_DELAYS_SECONDS, 0.0):
            if self._failure_counts[host] >= _MAX_FAILURE_COUNT:
                raise ImageError("the host keeps failing")
            try:
                response = await send_request(request)
            except (aiohttp.ClientError, TimeoutError, asyncio.CancelledError):
                self._failure_counts[host] += 1
                raise
            if response.status not in _TRANSIENT_STATUSES:
                self._failure_counts[host] = 0
                return response
            response.close()
            await asyncio.sleep(delay_seconds)
        self._failure_counts[host] += 1
        return response


def create_image_session(limits: ImageLimits) -> aiohttp.ClientSession:
    return aiohttp.ClientSession(
        connector=aiohttp.TCPConnector(
            socket_factory=None if limits.allowed_hosts else _create_public_socket
        ),
        timeout=aiohttp.ClientTimeout(limits.timeout_seconds),
        middlewares=(_quote_url, _HostGuard(limits)),
        requote_redirect_url=False,
    )


async def download_image(session: aiohttp.ClientSession, url: str, max_bytes: int) -> bytes:
    try:
        async with session.get(URL(url, encoded=True)) as response:
            if response.status != 200:
                raise ImageError(f"HTTP status {response.status}")
            content = bytearray()
            async for chunk in response.content.iter_any():
                content += chunk
                if max(len(content), response.content_length or 0) > max_bytes:
                    raise ImageError(f"more than {max_bytes} bytes")
            return bytes(content)
    except (ValueError, aiohttp.NonHttpUrlClientError):
        raise ImageError("not a whole http or https URL, or an invalid certificate") from None
    except (aiohttp.ClientError, TimeoutError) as error:
        raise ImageError(f"no answer ({type(error).__name__})") from None


async def fetch_previews(
    urls: Sequence[str], limits: ImageLimits, record_result: Callable[[str, bytes | str], None]
) -> None:
    """Call `record_result` with each URL and its preview, or why it has none."""
    remaining_urls = iter(urls)

    async def fetch_remaining(session: aiohttp.ClientSession) -> None:
        for url in remaining_urls:
            try:
                content = await download_image(session, url, limits.max_image_bytes)
                record_result(url, await asyncio.to_thread(encode_preview, content, limits.max_pixel_count))
            except ImageError as error:
                record_result(url, str(error))

    async with create_image_session(limits) as session:
        await asyncio.gather(*(fetch_remaining(session) for _ in range(limits.connection_count)))
