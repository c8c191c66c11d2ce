"""A store whose calls another process performs."""

from abc import abstractmethod
from collections.abc import Mapping, Sequence
from typing import Any

from splitrank.store.interface import Store


class RemoteStore(Store):
    """Forwards every call. The other process decides which are permitted, and refuses the rest."""

    @abstractmethod
    async def _forward_call(self, method_name: str, *arguments: object) -> Any:
        """Return the result as MessagePack decodes it."""

    async def get_value(self, key: str) -> bytes | None:
        value: bytes | None = await self._forward_call("get_value", key)
        return value

    async def get_range(self, start_key: str, end_key: str, limit: int) -> list[tuple[str, bytes]]:
        entries = await self._forward_call("get_range", start_key, end_key, limit)
        return [(key, value) for key, value in entries]

    async def wait_for_change(self, key: str, known_value: bytes | None, timeout: float) -> bytes | None:
        value: bytes | None = await self._forward_call("wait_for_change", key, known_value, timeout)
        return value

    async def commit(
        self,
        *,
        expected: Mapping[str, bytes | None],
        puts: Mapping[str, bytes],
        deleted_ranges: Sequence[tuple[str, str]] = (),
    ) -> bool:
        return bool(await self._forward_call("commit", expected, puts, deleted_ranges))

    async def get_usage_fraction(self) -> float:
        return float(await self._forward_call("get_usage_fraction"))

    async def reclaim_space(self) -> bool:
        return bool(await self._forward_call("reclaim_space"))
