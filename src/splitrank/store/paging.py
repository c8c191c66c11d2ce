"""Chooses the key ranges of a paged scan of etcd. No I/O.

etcd walks its index over a request's whole range, whatever the limit. A scan whose pages all extend to
the last key therefore takes quadratic time.
"""

from collections.abc import Collection

from splitrank.store.records import SNAPSHOT_PAGE_SIZE

_MAX_PAGES_PER_RANGE = 4  # A narrower range then saves more than the empty pages cost that follow it.


def increment_key(prefix: bytes) -> bytes:
    return prefix[:-1] + bytes([prefix[-1] + 1])


class RangeScan:
    """Read SNAPSHOT_PAGE_SIZE keys of [`start_key`, `end_key`) and call `skip_page`, until `is_finished`."""

    def __init__(self, start_key: bytes, end_key: bytes) -> None:
        self.start_key = start_key
        self._end_keys = [end_key]  # In descending order.
        self._page_count = 0

    @property
    def end_key(self) -> bytes:
        return self._end_keys[-1]

    @property
    def is_finished(self) -> bool:
        return not self._end_keys

    def skip_page(self, keys: Collection[bytes]) -> None:
        if len(keys) < SNAPSHOT_PAGE_SIZE or max(keys) + b"\0" >= self.end_key:
            self.start_key, self._page_count = self._end_keys.pop(), 0
            return
        self.start_key = max(keys) + b"\0"
        self._page_count += 1
        if self._page_count >= _MAX_PAGES_PER_RANGE:
            first_key = min(keys)
            for length in range(1, len(first_key.partition(b"\xff")[0]) + 1):
                if self.start_key < (end_key := increment_key(first_key[:length])) < self.end_key:
                    self._end_keys.append(end_key)
