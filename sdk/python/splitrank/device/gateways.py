"""Where to send: the device's ordered list of gateways."""

from collections.abc import Iterable, Sequence
from functools import lru_cache
from random import Random
from typing import NamedTuple
from urllib.parse import urlsplit

from splitrank.protocol.framing import Message
from splitrank.protocol.messages import GatewayAddress

MAX_GATEWAY_COUNT = 16
MAX_CATALOG_AGE_SECONDS = 30  # A gateway with an older catalog may be cut off from the store.
AVOIDING_SYNC_COUNT = 16  # Not a duration, which could expire between any two sessions.
STALE_GATEWAYS_KEY = "stale_gateways"


class StaleGateways(Message, frozen=True):
    entries: tuple[tuple[str, int], ...] = ()  # A URL and its remaining number of syncs, oldest first.

    def record_sync(self, gateway_url: str, catalog_age_seconds: int) -> "StaleGateways":
        entries = [(url, count - 1) for url, count in self.entries if count > 1 and url != gateway_url]
        if catalog_age_seconds > MAX_CATALOG_AGE_SECONDS:
            entries.append((gateway_url, AVOIDING_SYNC_COUNT))
        return StaleGateways(tuple(entries))

    def has_url(self, gateway_url: str) -> bool:
        return any(url == gateway_url for url, _ in self.entries)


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
    """The gateways that the last response listed and the app's own, in order of preference.

    One of the app's comes third, because a network may reach none of the listed addresses.
    """

    __slots__ = ("_configured", "_departed_urls", "_is_tls_required", "listed", "ordered", "stale")

    def __init__(self, configured: Sequence[GatewayAddress | str], random_source: Random) -> None:
        if not configured or isinstance(configured, str):
            raise ValueError(f"gateways must be a non-empty list of URLs, got {configured!r}")
        self._configured = [GatewayAddress(each) if isinstance(each, str) else each for each in configured]
        urls = [url for each in self._configured for url in (each.url, each.retry_url or each.url)]
        endpoints = list(map(parse_endpoint, urls))
        self._is_tls_required = all(endpoint.is_tls for endpoint in endpoints)
        random_source.shuffle(self._configured)
        self.listed: tuple[GatewayAddress, ...] = ()
        self._departed_urls: tuple[str, ...] = ()  # Of the app's gateways that drained or left the list.
        self.ordered = tuple(self._configured)
        self.stale = StaleGateways()  # `set_listed` puts them last.

    def set_listed(
        self,
        listed: Iterable[GatewayAddress],
        current: GatewayAddress | None = None,
        *,
        is_draining: bool = False,
    ) -> None:
        """Adopt a server's list. `current` stays first, unless the list dropped it or has a new first entry.

        So a device keeps its connection, leaves a draining gateway, and gives one that joins its share.
        """
        previous, self.listed = self.listed, tuple(filter(self.is_usable, listed))[:MAX_GATEWAY_COUNT]
        listed_urls = {gateway.url for gateway in self.listed}
        current_url = current.url if current else None
        is_dropped = current_url not in listed_urls and (
            not previous or any(each.url == current_url for each in previous)
        )
        unlisted = [gateway for gateway in self._configured if gateway.url not in listed_urls]
        former_urls = {*self._departed_urls, *(each.url for each in previous), is_draining and current_url}
        self._departed_urls = tuple(each.url for each in unlisted if each.url in former_urls)
        if is_draining or is_dropped or (previous and previous[:1] != self.listed[:1]):
            current_url = None
        gateways = (*self.listed[:2], *unlisted[:1], *self.listed[2:], *unlisted[1:])
        counts = dict(self.stale.entries)
        self.ordered = tuple(
            sorted(gateways, key=lambda each: (counts.get(each.url, 0), each.url != current_url))
        )
        if len(self.ordered) == 2 and self.ordered[1].url in self._departed_urls:
            self.ordered = self.ordered[0], *self.ordered  # An early retry goes to the second entry.

    def add_fallbacks(self, urls: Iterable[str]) -> None:
        """Append the store nodes that an isolated gateway has named, until the next `set_listed`."""
        known_urls = {gateway.url for gateway in self.ordered}
        added = filter(self.is_usable, (GatewayAddress(url) for url in urls if url not in known_urls))
        self.ordered += tuple(added)[: max(2 * MAX_GATEWAY_COUNT - len(self.ordered), 0)]

    def reset_order(self) -> None:
        self.set_listed(self.listed)

    def rotate(self, first_index: int) -> tuple[GatewayAddress, ...]:
        """Return `ordered`, starting at `first_index` modulo its length."""
        first_index %= len(self.ordered)
        return self.ordered[first_index:] + self.ordered[:first_index]

    def has_retry_url(self, index: int) -> bool:
        return bool(self.rotate(index)[0].retry_url)

    def is_usable(self, gateway: GatewayAddress) -> bool:
        try:
            endpoints = parse_endpoint(gateway.url), parse_endpoint(gateway.retry_url or gateway.url)
        except ValueError:
            return False
        return all(each.is_tls for each in endpoints) or not self._is_tls_required
