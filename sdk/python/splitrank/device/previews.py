"""The previews that a device holds, and which file it needs next. Nothing here depends on behaviour."""

import base64
import contextlib
import logging
from bisect import bisect_right
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from splitrank.device.storage import Changes, Storage, StorageError
from splitrank.protocol.framing import ProtocolError
from splitrank.protocol.previews import MAX_INDEX_BYTES, compute_file_name, decode_index, read_pack_table

_INDEX_PREFIX = "index "  # Then the URL. Every other record is a pack, under its name.

_logger = logging.getLogger(__name__)


class PreviewFile(NamedTuple):
    url: str  # A path if a gateway serves it.
    name: str  # Empty for the index.
    max_bytes: int


class _Pack(NamedTuple):
    content: bytes
    keys: NDArray[np.uint32]
    offsets: NDArray[np.int64]


class _ImageIndex:
    """Immutable. The images stay in their packs, because splitting them would delay the first tile."""

    def __init__(self, packs: Sequence[_Pack]) -> None:
        keys = np.concatenate([np.zeros(0, np.uint64), *(pack.keys for pack in packs)])
        entries = np.sort(keys << 32 | np.arange(len(keys), dtype=np.uint64))
        self.keys: NDArray[np.uint32] = (entries >> 32).astype(np.uint32)  # Ascending.
        self._key_view, self._numbers = self.keys.data, entries.astype(np.uint32).data
        self._packs = packs
        self._first_numbers = np.cumsum([0, *(len(pack.keys) for pack in packs)]).tolist()

    def find_image(self, key: int) -> bytes:
        """Return the image of the last pack that has `key`, or no bytes."""
        index = bisect_right(self._key_view, key) - 1
        if index < 0 or self._key_view[index] != key:
            return b""
        pack_index = bisect_right(self._first_numbers, self._numbers[index]) - 1
        content, _, offsets = self._packs[pack_index]
        index = self._numbers[index] - self._first_numbers[pack_index]
        return content[offsets.item(index) : offsets.item(index + 1)]


class PreviewCache:
    """One thread changes it. Its storage is not the device's, so that previews displace no other record."""

    def __init__(self, storage: Storage, max_bytes: int) -> None:
        self._storage = storage
        self._max_bytes = max_bytes
        self._index_url = ""
        self._listed_sizes: dict[str, int] = {}  # Of the index's first packs, as far as they fit.
        self._packs: dict[str, _Pack] = {}
        with contextlib.suppress(StorageError):  # A commit then fails too, and is logged.
            for key, content in list(storage.load().items()):
                try:
                    self._adopt_record(key, content)
                except ProtocolError:
                    self._save_records({key: None})
        self._merge_packs()

    @property
    def sorted_keys(self) -> NDArray[np.uint32]:
        return self._images.keys

    def get_preview(self, image_key: int) -> str:
        preview = self._images.find_image(image_key) if image_key else None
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
            if is_complete or sum(len(pack.content) for pack in self._packs.values()) > self._max_bytes:
                del self._packs[name]
                deleted_keys.append(name)
        self._merge_packs()
        self._save_records(dict.fromkeys(deleted_keys) | {key: content})

    def _adopt_record(self, key: str, content: bytes) -> None:
        if key.startswith(_INDEX_PREFIX):
            packs = decode_index(content).packs
            count = np.cumsum([size for _, size in packs]).searchsorted(self._max_bytes, "right")
            self._index_url, self._listed_sizes = key.removeprefix(_INDEX_PREFIX), dict(packs[:count])
        elif compute_file_name(content, ".pack") != key:
            raise ProtocolError(f"the digest of the preview pack {key} differs from its name")
        else:
            self._packs[key] = _Pack(content, *read_pack_table(content))

    def _merge_packs(self) -> None:
        names = sorted(self._packs, key=self._listed_sizes.__contains__)
        self._images = _ImageIndex([self._packs[name] for name in names])

    def _save_records(self, changes: Changes) -> None:
        try:
            self._storage.commit(changes)
        except StorageError as error:
            _logger.warning("previews stay only in memory: %s", error)
