"""A library's changes of prices and stock, and its emptied slots, as fields of a compact response."""

import threading
from collections.abc import Callable
from functools import partial
from itertools import pairwise
from typing import Any

import numpy as np
from numpy.typing import NDArray

from splitrank.candidates.fields import list_offsets
from splitrank.candidates.frames import FrameEncoder
from splitrank.candidates.offer_encoding import NEEDS_TABLE, OFFER_ENCODER, select_rows, write_chunks
from splitrank.candidates.overlays import share_encoding
from splitrank.compilation.memory import SPAN, Record, define_record, locate_buffer
from splitrank.model.arrays import IndexArray
from splitrank.protocol.framing import read_frame
from splitrank.protocol.messages import BLOCK_SIZE, SyncResponse
from splitrank.protocol.tables import MAX_SLOT_COUNT, encode_table
from splitrank.protocol.wire import encode_fields

_CHUNK_ROW_COUNT = 512
_MIN_RESTOCKED_COUNT = 64
_MAX_READ_COUNT = 4096  # Of prices that are not cached, in one call: about 1.5 ms.
_BUFFER_BYTES = 12 * MAX_SLOT_COUNT  # A row takes at most 4.5 bytes for its price, and 7 for its slot.
_WRITER_NAMES = "content", "emptied_fields", "message"

# An overlay consists of chunks, each for a range of blocks. The first has the emptied slots of all blocks,
# because an item may be related to one that a device lacks. An emptied slot gets no price or availability,
# so any other chunk is valid only together with the first or with its own part of `emptied_fields`.
OFFER_OVERLAY = define_record(
    "revision",  # It holds the state as of this revision.
    "unemptied_revision",  # Every slot that it empties was assigned after this revision.
    content=SPAN,
    first_blocks=SPAN,  # Of each chunk.
    offsets=SPAN,  # Of each chunk in `content`, and then of its end.
    emptied_fields=SPAN,  # For each chunk but the first, the emptied slots of its blocks.
    emptied_offsets=SPAN,
)


class _Workspace(threading.local):
    """Pages that no overlay reaches take no memory."""

    def __init__(self) -> None:
        self.record = Record(OFFER_ENCODER)
        self.buffers = {name: np.empty(_BUFFER_BYTES, np.uint8) for name in _WRITER_NAMES}
        for name, buffer in self.buffers.items():
            self.record.fields[name]["buffer"] = locate_buffer(buffer)

    def read_bytes(self, name: str) -> bytes:
        return self.buffers[name][: self.record.fields[name]["end"]].tobytes()


_workspace = _Workspace()


def prepare_overlay(
    encoder: FrameEncoder, source: Record, since_revision: int
) -> tuple[int, Callable[[], Record]] | None:
    """Return the number of its tables, and a function that adds those in any thread.

    `source` is the OFFER_SOURCE of `encoder`. After None, a further call continues to read the prices.
    """
    record = _workspace.record
    record.set_fields(chunk_row_count=_CHUNK_ROW_COUNT, min_restocked_count=_MIN_RESTOCKED_COUNT)
    if not select_rows(record, source, since_revision, _MAX_READ_COUNT):
        return None
    write_chunks(record, source)
    fields = record.fields
    chunk_count, row_count = int(fields["chunk_count"]), int(fields["row_count"])
    values = {
        "revision": encoder.revision,
        "unemptied_revision": fields["first_assignment"] - 1,
        "content": _workspace.read_bytes("content"),
        "first_blocks": fields["first_blocks"][:chunk_count].copy(),
        "offsets": fields["offsets"][: chunk_count + 1].copy(),
        "emptied_fields": _workspace.read_bytes("emptied_fields"),
        "emptied_offsets": fields["emptied_offsets"][: chunk_count + 1].copy(),
    }
    if not fields["table_row_count"]:
        return 0, partial(Record, OFFER_OVERLAY, **values)
    slots = fields["slots"][:row_count][fields["row_flags"][:row_count] & NEEDS_TABLE != 0].astype(np.intp)
    first_blocks = values["first_blocks"]
    encode = partial(_encode_tables, encoder, slots, first_blocks)
    encode_tables = share_encoding(encoder, slots, first_blocks.tobytes(), encode)
    return min(chunk_count, len(slots)), lambda: _insert_tables(values, encode_tables())


def _encode_tables(encoder: FrameEncoder, slots: IndexArray, first_blocks: NDArray[np.int64]) -> list[bytes]:
    """Return a field for each chunk."""
    return [
        encode_fields(
            SyncResponse, offers=[{"table": read_frame(encode_table(encoder.read_prices(part)))[0]}]
        )
        if len(part)
        else b""
        for part in np.split(slots, slots.searchsorted(first_blocks[1:] * BLOCK_SIZE))
    ]


def _insert_tables(values: dict[str, Any], tables: list[bytes]) -> Record:
    parts = zip(pairwise(values["offsets"].tolist()), tables, strict=True)
    chunks = [values["content"][start:end] + table for (start, end), table in parts]
    return Record(OFFER_OVERLAY, **values | {"content": b"".join(chunks), "offsets": list_offsets(chunks)})
