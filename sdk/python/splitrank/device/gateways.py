"""Where to send: the device's ordered list of gateways."""

from collections.abc import Iterable, Sequence
from functools import lru_cache
from random import Random
from typing import NamedTuple
from urllib.parse import urlsplit

from splitrank.protocol.messages import GatewayAddress

MAX_GATEWAY_COUNT = 16


class Endpoint(NamedTuple):
    is_tls: bool
    host: str
    port: int
    authority: str
    path_prefix: str


@lru_cache(maxsize=256)
def parse_endpoint(url: str) -> Endpoint:
    parts = urlsplit(url)
    is_printable = all("!" <= character <= "~" for character in url)
    if parts.scheme not in ("http", "https") or not parts.hostname or not is_printable:
        raise ValueError(f"a gateway URL must have the form https://HOST[:PORT] in ASCII, got {url!r}")
    is_tls = parts.scheme == "https"
    port = parts.port or (443 if is_tls else 80)
    return Endpoint(is_tls, parts.hostname, port, parts.netloc, parts.path.rstrip("/"))


class GatewayList:
    """Gateways in order of preference: those that the last response listed, then the app's own."""

    __slots__ = ("_configured", "_is_tls_required", "listed", "ordered")

    def __init__(self, configured: Sequence[GatewayAddress | str], random_source: Random) -> None:
        if not configured or isinstance(configured, str):
            raise ValueError(f"gateways must be a non-empty list of URLs, got {configured!r}")
        self._configured = [GatewayAddress(each) if isinstance(each, str) else each for each in configured]
        endpoints = [
            parse_endpoint(url) for each in self._configured for url in (each.url, each.first_slate_url)
        ]
        self._is_tls_required = all(endpoint.is_tls for endpoint in endpoints)
        random_source.shuffle(self._configured)
        self.listed: tuple[GatewayAddress, ...] = ()
        self.ordered = tuple(self._configured)

    def set_listed(self, listed: Iterable[GatewayAddress], current: GatewayAddress | None = None) -> None:
        """Adopt a server's list. `current` stays first while it is listed, which keeps its connection.

        But a changed first entry is followed at once, so that a gateway that joins gets its share.
        """
        previous, self.listed = self.listed, tuple(filter(self._is_usable, listed))[:MAX_GATEWAY_COUNT]
        if previous and previous[:1] != self.listed[:1]:
            current = None
        listed_urls = {gateway.url for gateway in self.listed}
        unlisted = [gateway for gateway in self._configured if gateway.url not in listed_urls]
        current_url = current.url if current else None
        self.ordered = (*sorted(self.listed, key=lambda gateway: gateway.url != current_url), *unlisted)

    def reset_order(self) -> None:
        self.set_listed(self.listed)

    def demote(self, failed: GatewayAddress) -> None:
        self.ordered = tuple(sorted(self.ordered, key=lambda gateway: gateway.url == failed.url))

    def _is_usable(self, gateway: GatewayAddress) -> bool:
        try:
            is_tls = parse_endpoint(gateway.url).is_tls & parse_endpoint(gateway.first_slate_url).is_tls
        except ValueError:
            return False
        return is_tls or not self._is_tls_required
