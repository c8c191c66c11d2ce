"""The previews that a device holds, and which file it needs next. Nothing here depends on behaviour."""

import base64
import contextlib
import logging
from typing import NamedTuple

import numpy as np

from splitrank.device.storage import Changes, Storage, StorageError
from splitrank.protocol.framing import ProtocolError
from splitrank.protocol.previews import MAX_INDEX_BYTES, decode_index, decode_pack

_INDEX_PREFIX = "index "  # Then the URL. Every other record is a pack, under its name.

_logger = logging.getLogger(__name__)


class PreviewFile(NamedTuple):
    url: str  # A path if a gateway serves it.
    name: str  # Empty for the index.
    max_bytes: int


class PreviewCache:
    """One thread changes it. Its storage is not the device's, so that previews displace no other record."""

    def __init__(self, storage: Storage, max_bytes: int) -> None:
        self.keys = np.zeros(0, np.uint32)
        self._storage = storage
        self._max_bytes = max_bytes
        self._index_url = ""
        self._listed_sizes: dict[str, int] = {}  # Of the index's first packs, as far as they fit.
        self._packs: dict[str, tuple[int, dict[int, bytes]]] = {}  # Each one's size and previews.
        self._previews: dict[int, bytes] = {}
        with contextlib.suppress(StorageError):  # A commit then fails too, and is logged.
            for key, content in storage.load().items():
                with contextlib.suppress(ProtocolError):
                    self._adopt_record(key, content)
        self._merge_packs()

    def get_preview(self, image_key: int) -> str:
        preview = self._previews.get(image_key) if image_key else None
        return f"data:image/webp;base64,{base64.b64encode(preview).decode()}" if preview else ""

    def get_next_file(self, index_url: str) -> PreviewFile | None:
        if index_url != self._index_url:
            return PreviewFile(index_url, "", MAX_INDEX_BYTES) if index_url and self._max_bytes else None
        name = next((name for name in self._listed_sizes if name not in self._packs), None)
        return (
            PreviewFile(f"{index_url.rpartition('/')[0]}/{name}", name, self._listed_sizes[name])
            if name
            else None
        )

    def add_file(self, file: PreviewFile, content: bytes) -> None:
        """A pack of an earlier index stays until its space is needed, or until all others have arrived."""
        if len(content) > file.max_bytes:
            raise ProtocolError(f"{file.url} exceeds {file.max_bytes} bytes")
        key = file.name or _INDEX_PREFIX + file.url
        deleted_keys = [] if file.name else [_INDEX_PREFIX + self._index_url]
        self._adopt_record(key, content)
        is_complete = self.get_next_file(self._index_url) is None
        for name in [name for name in self._packs if name not in self._listed_sizes][::-1]:
            if is_complete or sum(size for size, _ in self._packs.values()) > self._max_bytes:
                del self._packs[name]
                deleted_keys.append(name)
        self._merge_packs()
        self._save_records(dict.fromkeys(deleted_keys) | {key: content})

    def _adopt_record(self, key: str, content: bytes) -> None:
        if key.startswith(_INDEX_PREFIX):
            packs = decode_index(content).packs
            count = np.cumsum([size for _, size in packs]).searchsorted(self._max_bytes, "right")
            self._index_url, self._listed_sizes = key.removeprefix(_INDEX_PREFIX), dict(packs[:count])
        else:
            self._packs[key] = len(content), decode_pack(content)

    def _merge_packs(self) -> None:
        previews: dict[int, bytes] = {}
        for name in sorted(self._packs, key=self._listed_sizes.__contains__):
            previews |= self._packs[name][1]
        self._previews, self.keys = previews, np.fromiter(previews, np.uint32, len(previews))

    def _save_records(self, changes: Changes) -> None:
        try:
            self._storage.commit(changes)
        except StorageError as error:
            _logger.warning("previews stay only in memory: %s", error)
