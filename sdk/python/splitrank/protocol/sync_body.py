"""The whole answer to a sync: the response, the library's updates and the slate's groups."""

from collections.abc import Sequence
from typing import NamedTuple

from splitrank.protocol.framing import ProtocolError, read_frame
from splitrank.protocol.messages import SyncResponse
from splitrank.protocol.rules import MAX_PROMOTED_ITEM_COUNT
from splitrank.protocol.tables import MAX_SLOT_COUNT, ItemTable, decode_table
from splitrank.protocol.wire import decode_content

MAX_UPDATE_COUNT = 2048
MAX_UPDATE_ROW_COUNT = 1 << 19
MAX_SLATE_GROUP_COUNT = 64
MAX_SLATE_ITEM_COUNT = 2048
MAX_PROMOTED_UPDATE_COUNT = 8


class SyncBody(NamedTuple):
    response: SyncResponse
    updates: Sequence[ItemTable]
    groups: Sequence[ItemTable]


def _read_tables(
    body: bytes, offset: int, table_count: int, max_row_count: int
) -> tuple[list[ItemTable], int]:
    tables = []
    for _ in range(table_count):
        content, offset = read_frame(body, offset)
        tables.append(decode_table(content, min(max_row_count, MAX_SLOT_COUNT)))
        max_row_count -= tables[-1].row_count
    return tables, offset


def decode_promoted_updates(frames: bytes) -> list[ItemTable]:
    tables: list[ItemTable] = []
    offset = 0
    while offset < len(frames):
        [table], offset = _read_tables(frames, offset, 1, MAX_PROMOTED_ITEM_COUNT)
        if table.slots is None or len(tables) == MAX_PROMOTED_UPDATE_COUNT:
            raise ProtocolError(
                f"promoted_updates has at most {MAX_PROMOTED_UPDATE_COUNT} tables, with slots"
            )
        tables.append(table)
    return tables


def skim_sync_body(body: bytes) -> SyncBody:
    """Verify every checksum, but decode no table."""
    content, offset = read_frame(body)
    response = decode_content(content, SyncResponse)
    for _ in range(response.update_count + len(response.group_scores)):
        _, offset = read_frame(body, offset)
    return SyncBody(response, (), ())


def decode_sync_body(body: bytes) -> SyncBody:
    """Verify every checksum and limit that needs no device state. Frames after the slate are ignored."""
    content, offset = read_frame(body)
    response = decode_content(content, SyncResponse)
    group_count = len(response.group_scores)
    if response.update_count > MAX_UPDATE_COUNT or group_count > MAX_SLATE_GROUP_COUNT:
        raise ProtocolError(
            f"a response has at most {MAX_UPDATE_COUNT} updates and {MAX_SLATE_GROUP_COUNT} groups, "
            f"got {response.update_count} and {group_count}"
        )
    if max(response.kept_block_count, response.vector_block_count) > response.block_count:
        raise ProtocolError(
            f"kept_block_count {response.kept_block_count} or vector_block_count "
            f"{response.vector_block_count} exceeds block_count {response.block_count}"
        )
    updates, offset = _read_tables(body, offset, response.update_count, MAX_UPDATE_ROW_COUNT)
    groups, _ = _read_tables(body, offset, group_count, MAX_SLATE_ITEM_COUNT)
    if any(update.slots is None for update in updates):
        raise ProtocolError("a library update must have slots")
    if any(group.scores is None or (group.slots is None) == (group.attributes is None) for group in groups):
        raise ProtocolError("a slate group must have scores, and either slots or attributes")
    return SyncBody(response, updates, groups)
