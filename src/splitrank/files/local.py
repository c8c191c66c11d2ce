"""The files of a store on SQLite. Its one holder is this node's disk, which every process uses directly."""

from collections.abc import Sequence
from pathlib import Path

from splitrank.files.directory import FileDirectory
from splitrank.files.holders import Holder, HolderSet
from splitrank.files.keeper import CopyKeeper
from splitrank.store.compatibility import FILES_FORMAT, read_cluster_format
from splitrank.store.interface import Store


class LocalHolderSet(HolderSet):
    def __init__(self, store: Store, path: Path) -> None:
        super().__init__(path)
        self.keeper = CopyKeeper("this node", store, FileDirectory(path, lambda: True))

    async def is_writable(self) -> bool:
        return await read_cluster_format(self.keeper.store) >= FILES_FORMAT

    async def read_active_holders(self) -> Sequence[Holder]:
        return [self.keeper]

    def list_known_holders(self, *, includes_leaving: bool) -> Sequence[Holder]:
        return [self.keeper]


def attach_local_holder(store: Store, path: Path) -> Store:
    """Keep the files of `store` in the directory `path`, and return `store`."""
    store.file_holders = LocalHolderSet(store, path)
    return store
