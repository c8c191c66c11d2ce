"""Accesses what etcd's API does not show in a member's database, in bbolt's format."""

import mmap
import re
import struct
from collections.abc import Iterator
from pathlib import Path

_PAGE_HEADER = struct.Struct("<8xHH4x")  # Flags and element count.
_META_PAGE = struct.Struct("<24xI4xQ24xQ")  # Page size, root page and transaction identifier.
_BRANCH_ELEMENT = struct.Struct("<8xQ")  # Child page.
_LEAF_ELEMENT = struct.Struct("<4xIII")  # The key's offset from the element, key size and value size.
_BUCKET_HEADER = struct.Struct("<Q8x")  # Root page. If it is 0, the bucket's only page follows the header.
_APPLIED_INDEX = struct.Struct(">Q")
_BRANCH_FLAG = 1
_KEY_PREFIX = b"splitrank/"
_KEY_OFFSET = 19  # A record follows its revision of 17 bytes, and its key follows a tag and a length.
_RECORD_HEAD = re.compile(rb"(.{8})_.{8}\x0a([\x00-\x7f])", re.DOTALL)
_REVISION_FIELDS = re.compile(rb"\x10[\x80-\xff]*[\x00-\x7f]\x18([\x80-\xff]*[\x00-\x7f])")


def _read_entries(data: mmap.mmap, page_offset: int, page_size: int) -> Iterator[tuple[bytes, int]]:
    """Yield each key of the tree under the page, and the offset of its value."""
    flags, element_count = _PAGE_HEADER.unpack_from(data, page_offset)
    for index in range(element_count):
        offset = page_offset + _PAGE_HEADER.size + index * _LEAF_ELEMENT.size
        if flags & _BRANCH_FLAG:
            yield from _read_entries(
                data, _BRANCH_ELEMENT.unpack_from(data, offset)[0] * page_size, page_size
            )
        else:
            key_offset, key_size, _ = _LEAF_ELEMENT.unpack_from(data, offset)
            value_offset = offset + key_offset + key_size
            yield data[offset + key_offset : value_offset], value_offset


def get_database_path(member_directory: Path) -> Path:
    return member_directory / "member" / "snap" / "db"


def _find_applied_index(data: mmap.mmap) -> int:
    """Return the offset of etcd's `consistent_index`."""
    page_size = _META_PAGE.unpack_from(data)[0]
    meta_pages = (_META_PAGE.unpack_from(data, offset) for offset in (0, page_size))
    _, root_page, _ = max(meta_pages, key=lambda meta_page: meta_page[2])
    bucket_offset = dict(_read_entries(data, root_page * page_size, page_size))[b"meta"]
    (root_page,) = _BUCKET_HEADER.unpack_from(data, bucket_offset)
    page_offset = root_page * page_size or bucket_offset + _BUCKET_HEADER.size
    return dict(_read_entries(data, page_offset, page_size))[b"consistent_index"]


def read_applied_index(member_directory: Path) -> int:
    """Return the index of the last entry whose effect the database holds, or 0 if that is unreadable."""
    try:
        with (
            get_database_path(member_directory).open("rb") as file,
            mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ) as data,
        ):
            return int(_APPLIED_INDEX.unpack_from(data, _find_applied_index(data))[0])
    except (FileNotFoundError, KeyError, OverflowError, RecursionError, ValueError, struct.error):
        return 0


def lower_applied_index(member_directory: Path, applied_index: int) -> None:
    """Make etcd apply the entries after `applied_index`. Call this only on a copy of a stopped member."""
    with (
        get_database_path(member_directory).open("r+b") as file,
        mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ) as data,
    ):
        file.seek(_find_applied_index(data))
        file.write(_APPLIED_INDEX.pack(applied_index))


def has_corrupt_revision(member_directory: Path) -> bool:
    """Return whether a record's `mod_revision`, which has no checksum, is not the one that it is filed under.

    The member may be running, so this searches the pages instead of following the tree.
    """
    with (
        get_database_path(member_directory).open("rb") as file,
        mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ) as data,
    ):
        offset, page_size = _KEY_OFFSET, _META_PAGE.unpack_from(data)[0]
        while (offset := data.find(_KEY_PREFIX, offset + 1)) >= 0:
            head = _RECORD_HEAD.fullmatch(data[offset - _KEY_OFFSET : offset])
            fields = head and _REVISION_FIELDS.match(data, offset + head[2][0])
            # Two adjacent free pages may be from different transactions.
            if head and fields and (offset - _KEY_OFFSET) // page_size == fields.end() // page_size:
                mod_revision = sum((byte & 0x7F) << 7 * index for index, byte in enumerate(fields[1]))
                if mod_revision != int.from_bytes(head[1], "big"):
                    return True
    return False
