"""The parity of a sole holder's copy, from which a damaged page is rebuilt. See journal/bug-lost-files.md.

It follows the content, padded to whole pages, within the checksummed part of the copy. For each part of the
content, it has one page with the CRC-32C of each page, and then the XOR of every 16th page, for each offset.
So it survives any one damaged page of the copy, and a run of 16 in the content.
"""

import contextlib
import os
from pathlib import Path

import google_crc32c
import numpy as np
from numpy.typing import NDArray

from splitrank.environment import get_environment
from splitrank.files.entries import FileEntry
from splitrank.files.format import PAGE_BYTES, Content, get_file_length
from splitrank.files.holders import PART_BYTES

_STRIPE_COUNT = 16
_PART_RECORD_BYTES = (1 + _STRIPE_COUNT) * PAGE_BYTES


def pad_to_pages(content: Content) -> Content:
    return bytes(content) + bytes(padding) if (padding := -len(content) % PAGE_BYTES) else content


def _count_pages(byte_count: int) -> int:
    return -(-byte_count // PAGE_BYTES)


def get_protected_length(size: int) -> int:
    """Return the length of a content of `size` bytes with its padding and its parity."""
    part_count, last_bytes = divmod(size, PART_BYTES)
    last_page_count = 1 + min(_count_pages(last_bytes), _STRIPE_COUNT) if last_bytes else 0
    return (_count_pages(size) + last_page_count) * PAGE_BYTES + part_count * _PART_RECORD_BYTES


def _split_pages(content: Content) -> NDArray[np.uint8]:
    return np.frombuffer(content, np.uint8).reshape(-1, PAGE_BYTES)


def _compute_checksums(entry: FileEntry, offset: int, pages: NDArray[np.uint8]) -> NDArray[np.uint32]:
    seed = google_crc32c.value(f"{entry.name}/{offset}".encode())
    return np.array([google_crc32c.extend(seed, page.tobytes()) for page in pages], "<u4")


def encode_parity(entry: FileEntry, offset: int, padded_part: Content) -> bytes:
    """Return the record of the part of the content that starts at `offset`."""
    pages = _split_pages(padded_part)
    stripes = [
        np.bitwise_xor.reduce(pages[index::_STRIPE_COUNT]) for index in range(min(len(pages), _STRIPE_COUNT))
    ]
    checksums = _compute_checksums(entry, offset, pages).tobytes().ljust(PAGE_BYTES, b"\0")
    return b"".join([checksums, *map(np.ndarray.tobytes, stripes)])


def _read_pages(descriptor: int, offset: int, page_count: int) -> NDArray[np.uint8]:
    """An unreadable page stays zero."""
    pages = np.zeros((page_count, PAGE_BYTES), np.uint8)
    for index, page in enumerate(pages):
        with contextlib.suppress(OSError, ValueError):
            page[:] = np.frombuffer(os.pread(descriptor, PAGE_BYTES, offset + index * PAGE_BYTES), np.uint8)
    return pages


def _recover_part(descriptor: int, entry: FileEntry, offset: int, needed: slice) -> bytes | None:
    """Return the part at `offset`, of which only the pages `needed` are verified."""
    pages = _read_pages(descriptor, offset, _count_pages(min(PART_BYTES, entry.size - offset)))
    record_offset = _count_pages(entry.size) * PAGE_BYTES + offset // PART_BYTES * _PART_RECORD_BYTES
    record = _read_pages(descriptor, record_offset, 1 + min(len(pages), _STRIPE_COUNT))
    checksums = record[0].view("<u4")[: len(pages)]
    for index in np.flatnonzero(_compute_checksums(entry, offset, pages) != checksums):
        stripe = index % _STRIPE_COUNT
        pages[index] ^= np.bitwise_xor.reduce(pages[stripe::_STRIPE_COUNT]) ^ record[1 + stripe]
    return pages.tobytes() if (_compute_checksums(entry, offset, pages) == checksums)[needed].all() else None


def recover_range(path: Path, entry: FileEntry, offset: int, length: int) -> bytes | None:
    """Return verified bytes of the content, or None if the copy has no parity or too much damage."""
    with contextlib.suppress(OSError), get_environment().disk.open_file(path) as file:
        if os.fstat(file.fileno()).st_size != get_file_length(get_protected_length(entry.size)):
            return None
        ranges = []
        for part_offset in range(offset - offset % PART_BYTES, offset + length, PART_BYTES):
            start, end = max(offset - part_offset, 0), offset + length - part_offset
            needed = slice(start // PAGE_BYTES, _count_pages(end))
            if (part := _recover_part(file.fileno(), entry, part_offset, needed)) is None:
                return None
            ranges.append(part[start:end])
        return b"".join(ranges)
    return None
