"""The base of the stores that change a few calls of another."""

from collections.abc import AsyncIterator, Mapping, Sequence

from splitrank.store.interface import Entries, Poll, Store


class StoreView(Store):
    def __init__(self, store: Store) -> None:
        self._store = store
        self.quota_bytes = store.quota_bytes
        self.file_holders = store.file_holders

    async def commit(
        self,
        *,
        expected: Mapping[str, bytes | None],
        puts: Mapping[str, bytes],
        deleted_ranges: Sequence[tuple[str, str]] = (),
    ) -> bool:
        return await self._store.commit(expected=expected, puts=puts, deleted_ranges=deleted_ranges)

    async def get_value(self, key: str) -> bytes | None:
        return await self._store.get_value(key)

    async def get_range(self, start_key: str, end_key: str, limit: int) -> Entries:
        return await self._store.get_range(start_key, end_key, limit)

    async def read_together(
        self, keys: Sequence[str], prefixes: Sequence[str] = ()
    ) -> tuple[dict[str, bytes | None], dict[str, Entries]]:
        return await self._store.read_together(keys, prefixes)

    async def poll_value(self, key: str) -> Poll[bytes | None]:
        return await self._store.poll_value(key)

    async def wait_for_change(self, key: str, known_value: bytes | None, timeout: float) -> bytes | None:
        return await self._store.wait_for_change(key, known_value, timeout)

    async def get_local_value(self, key: str) -> bytes | None:
        return await self._store.get_local_value(key)

    def read_snapshot(self) -> AsyncIterator[Entries]:
        return self._store.read_snapshot()

    async def get_usage_fraction(self) -> float:
        return await self._store.get_usage_fraction()

    async def get_file_size_fraction(self) -> float:
        return await self._store.get_file_size_fraction()

    async def reclaim_space(self) -> bool:
        return await self._store.reclaim_space()

    async def release_abandoned_snapshots(self) -> None:
        await self._store.release_abandoned_snapshots()

    async def close(self) -> None:
        """The owner of the underlying store closes it."""
