"""The order in which to try the addresses of a host, so that one that drops packets is not used forever."""

import threading
from collections.abc import Iterable

_MAX_FAILURE_COUNT = 64


class AddressOrder:
    """An address that has failed follows all others. Until then, the resolver's order applies."""

    def __init__(self) -> None:
        self._failures: list[tuple[str, int]] = []  # Addresses with their ports, oldest first.
        self._lock = threading.Lock()

    def sort_addresses(self, addresses: Iterable[str], port: int) -> list[str]:
        ranks = {failure: index for index, failure in enumerate(self._failures)}
        return sorted(dict.fromkeys(addresses), key=lambda address: ranks.get((address, port), -1))

    def record_failure(self, address: str, port: int) -> None:
        with self._lock:
            others = [each for each in self._failures if each != (address, port)]
            self._failures = [*others, (address, port)][-_MAX_FAILURE_COUNT:]
