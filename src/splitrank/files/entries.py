"""A group's records of its files. No I/O but the reading of those records."""

import hashlib
import re
from collections.abc import AsyncIterator

import msgspec

from splitrank.files.format import Content
from splitrank.store.interface import StoreReader, get_prefix_range

FILES_PREFIX = "files/"  # A backup omits these records, because they describe one cluster's disks.
ENTRY_PREFIX = f"{FILES_PREFIX}entries/"  # By key: the file that is listed under it.
PENDING_PREFIX = f"{FILES_PREFIX}pending/"  # By name: a random value, while the file is being sent.
HOLD_PREFIX = f"{FILES_PREFIX}holds/"  # While one exists, no copy is deleted.
STORE_ID_KEY = f"{FILES_PREFIX}store-id"  # Random, created with the first file, and never replaced.
CHANGE_KEY = f"{FILES_PREFIX}change"  # Random after each listing. It is only a hint for holders.
CATALOG_KEY_PREFIX = "catalog/"  # Of the keys of the files without which no gateway can serve.
SHARD_KEY_PREFIX = "shards/"  # Of the keys of the files of uploads.
KEY_PATTERN = re.compile(r"[a-z0-9/-]{1,128}")
_NAME_PATTERN = re.compile(
    r"([a-z0-9_-]{1,128})\.([0-9a-f]{32})\.([0-9]{1,15})\.([0-9a-f]{16})\.([0-9a-f]{16})"
)
MAX_METADATA_BYTES = 1024
_PAGE_LENGTH = 1000


def get_name_prefix(key: str) -> str:
    return key.replace("/", "_")


class FileEntry(msgspec.Struct, frozen=True, array_like=True):
    key: str
    digest: str
    size: int
    store_id: str
    nonce: str  # Distinguishes writes of equal content, so that a deleted name never returns.
    metadata: bytes = b""  # Of the writer's choice.

    @property
    def name(self) -> str:
        """The name of each copy, which suffices to verify it and to find its records."""
        return f"{get_name_prefix(self.key)}.{self.digest}.{self.size}.{self.store_id}.{self.nonce}"

    @property
    def store_key(self) -> str:
        return ENTRY_PREFIX + self.key

    @property
    def pending_key(self) -> str:
        return PENDING_PREFIX + self.name

    def encode(self) -> bytes:
        return msgspec.msgpack.encode(self)


def decode_entry(value: bytes) -> FileEntry:
    return msgspec.msgpack.decode(value, type=FileEntry)


def parse_name(name: str) -> FileEntry | None:
    """Return the entry without its metadata, or None if `name` is not that of a copy."""
    if match := _NAME_PATTERN.fullmatch(name):
        return FileEntry(match[1].replace("_", "/"), match[2], int(match[3]), match[4], match[5])
    return None


def is_listed(entry: FileEntry, stored_value: bytes | None) -> bool:
    """Return whether `stored_value`, that of `entry.store_key`, names the file of `entry`."""
    return stored_value is not None and decode_entry(stored_value).name == entry.name


class ContentHash:
    """128 bits of SHA-256."""

    def __init__(self) -> None:
        self._hash = hashlib.sha256()

    def add_part(self, part: Content) -> None:
        self._hash.update(part)

    def get_digest(self) -> str:
        return self._hash.hexdigest()[:32]


def compute_content_digest(content: Content) -> str:
    (content_hash := ContentHash()).add_part(content)
    return content_hash.get_digest()


def get_key_range(store_key: str) -> tuple[str, str]:
    return store_key, f"{store_key}\0"


def get_entry_range(start_key: str = "", end_key: str = "~") -> tuple[str, str]:
    """A commit that deletes this range deletes the files of [start_key, end_key). Their copies go later."""
    return ENTRY_PREFIX + start_key, ENTRY_PREFIX + end_key


def get_pending_range(key_prefix: str) -> tuple[str, str]:
    """A commit that deletes this range makes every running `put_file` under `key_prefix` fail."""
    return get_prefix_range(PENDING_PREFIX + get_name_prefix(key_prefix))


async def scan_prefix(store: StoreReader, prefix: str) -> AsyncIterator[tuple[str, bytes]]:
    """Yield every record that exists throughout the scan, and possibly others."""
    start_key, end_key = get_prefix_range(prefix)
    while True:
        for record in (records := await store.get_range(start_key, end_key, _PAGE_LENGTH)):
            yield record
        if len(records) < _PAGE_LENGTH:
            return
        start_key = f"{records[-1][0]}\0"
