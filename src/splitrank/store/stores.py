"""The store groups of a cluster, and which of them holds what."""

from dataclasses import dataclass

from splitrank.store.interface import Store


@dataclass(frozen=True, slots=True)
class Stores:
    groups: tuple[Store, ...]

    @property
    def control(self) -> Store:
        """The group that holds versions, the catalog and membership."""
        return self.groups[0]

    def replace_control(self, control: Store) -> "Stores":
        return Stores((control, *self.groups[1:]))

    def get_shard_store(self, shard: int) -> Store:
        log_groups = self.groups[1:] or self.groups
        return log_groups[shard % len(log_groups)]

    async def close(self) -> None:
        for store in self.groups:
            await store.close()

    async def __aenter__(self) -> "Stores":
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()
