"""Kernels that end a compact response: the packs, the rows of details that fit, and the next cursor."""

from splitrank.candidates.change_counts import get_last_change, round_revision
from splitrank.candidates.compact import get_detail_revision, get_filled_revision, has_rows_before
from splitrank.candidates.continuations import Cursor, clear_continuation, write_continuation
from splitrank.candidates.details import DETAIL_LOG
from splitrank.candidates.fields import ResponseField
from splitrank.candidates.layout import Fragment, Library, Request, Workspace
from splitrank.candidates.moved_offers import MOVED_OFFERS
from splitrank.candidates.pack_listing import (
    HIDDEN_INTERVAL_MS,
    admit_early_request,
    is_pack_due,
    select_pack_kind,
    write_packs,
)
from splitrank.candidates.packs import PackKind
from splitrank.candidates.refill import add_refill_frames
from splitrank.candidates.withdrawals import get_sync_minute
from splitrank.compilation import kernel
from splitrank.compilation.buffers import write_field_prefix, write_integer_field, write_slice
from splitrank.compilation.fragments import find_fragment, report_miss
from splitrank.compilation.integers import (
    bisect_left,
    bisect_range,
    bisect_right,
    count_bits,
    count_integers,
    get_integer,
)
from splitrank.compilation.memory import Fields, view_array

MAX_SLATE_ROW_BYTES = 3_500_000  # For the rows that a slate lacks. It exceeds the size of a planned library.
_BACKLOG_INTERVAL_MS = 15_000  # While over _SHORT_BACKLOG_BYTES of details remain.
_SHORT_BACKLOG_BYTES = 20_000
# A longer row, which has SKU codes, may never fit an exchange of datagrams. The response then needs HTTPS.
_MAX_SHORT_ROW_BYTES = 4000


@kernel
def _get_detail_log(work: Workspace, library: Library) -> Fields:
    """Return a log that has the rows that the device lacks, for at least its blocks."""
    block_count = 1 << count_bits(abs(work.update.block_count - 1))
    since_revision = max(get_detail_revision(work.update), library.first_revision)
    found = find_fragment(library.fragments, Fragment.DETAIL_LOG, block_count, 0, 0)
    if not found.address or since_revision < view_array(found, DETAIL_LOG)[0].since_revision:
        start_revision = round_revision(library.detail_counts, since_revision, 0)
        report_miss(work.miss, Fragment.DETAIL_LOG, block_count, start_revision, 0)
    log = view_array(found, DETAIL_LOG)[0]
    log.min_used_revision = min(log.min_used_revision, since_revision)
    return log


@kernel
def _find_row(log: Fields, position: tuple[int, int]) -> int:
    """Return the index of the first row from `position` on."""
    revision, index = position
    start, end = bisect_left(log.revisions, revision), bisect_right(log.revisions, revision)
    return bisect_range(log.indexes, index - 1, start, end)


@kernel
def _count_remaining_bytes(log: Fields, row: int) -> int:
    return get_integer(log.total_offsets, -1) - get_integer(log.total_offsets, row)


@kernel
def _write_rows(writer: Fields, log: Fields, start: int, max_bytes: int) -> int:
    """Write the fields of the rows from `start` on that fit, and return the index of the next row."""
    total_start = get_integer(log.total_offsets, start)
    end = max(bisect_right(log.total_offsets, total_start + max_bytes) - 1, start)
    row_start, row_end = get_integer(log.offsets, start), get_integer(log.offsets, end)
    write_field_prefix(writer, ResponseField.ROWS, row_end - row_start)
    write_slice(writer, log.content, row_start, row_end)
    write_slice(writer, log.schedules, total_start - row_start, get_integer(log.total_offsets, end) - row_end)
    return end


@kernel
def _select_moved_offers(work: Workspace, library: Library, max_bytes: int, writes: bool) -> int:
    """Return the size of the latest moves after the details' revision that fit `max_bytes`."""
    moves, since_revision, count = (
        view_array(library.moved_offers, MOVED_OFFERS)[0],
        get_detail_revision(work.update),
        0,
    )
    while (
        count < count_integers(moves.revisions)
        and get_integer(moves.revisions, count) > since_revision
        and get_integer(moves.offsets, count + 1) <= max_bytes
    ):
        count += 1
    if writes:
        write_slice(work.output, moves.encoded_fields, 0, get_integer(moves.offsets, count))
    return get_integer(moves.offsets, count)


@kernel
def _write_details(
    work: Workspace, library: Library, max_bytes: int, slate_position: tuple[int, int]
) -> None:
    update, log = work.update, _get_detail_log(work, library)
    start = _find_row(log, (update.row_revision, update.row_index))
    remaining_bytes = _count_remaining_bytes(log, start)
    if work.policy.is_overloaded:
        max_bytes = min(max_bytes, work.policy.overload_row_bytes)
    elif remaining_bytes > max_bytes:
        max_bytes -= _select_moved_offers(work, library, max_bytes // 2, False)
        row_bytes = remaining_bytes - _count_remaining_bytes(log, start + 1) if remaining_bytes else 0
        if row_bytes > _MAX_SHORT_ROW_BYTES:
            max_bytes = max(max_bytes, row_bytes)
    if not has_rows_before(update, slate_position):
        slate_bytes = remaining_bytes - _count_remaining_bytes(log, _find_row(log, slate_position))
        max_bytes = max(max_bytes, min(slate_bytes, MAX_SLATE_ROW_BYTES))
    end = _write_rows(work.output, log, start, max_bytes)
    remaining_bytes = _count_remaining_bytes(log, end)
    if remaining_bytes:
        update.row_revision, update.row_index = get_integer(log.revisions, end), get_integer(log.indexes, end)
    else:
        update.row_revision, update.row_index = library.revision + 1, 0
    if remaining_bytes > _SHORT_BACKLOG_BYTES and admit_early_request(work) and not update.interval_ms:
        update.interval_ms = _BACKLOG_INTERVAL_MS


@kernel
def _write_cursor(work: Workspace, library: Library, filled_revision: int) -> None:
    update, writer, successor = work.update, work.output, work.update.successor
    write_integer_field(writer, ResponseField.KEPT_BLOCK_COUNT, update.kept_count)
    write_integer_field(writer, ResponseField.BLOCK_COUNT, update.block_count)
    write_integer_field(writer, ResponseField.VECTOR_BLOCK_COUNT, update.vector_count)
    write_integer_field(writer, ResponseField.UPDATE_COUNT, update.frame_count)
    write_integer_field(writer, ResponseField.APPLIED_PACK_COUNT, update.applied_count)
    if update.interval_ms < work.policy.sync_interval_ms:  # It overrides the earlier field.
        write_integer_field(writer, ResponseField.NEXT_SYNC_MS, update.interval_ms)
    detail_lag = library.revision - get_detail_revision(update)
    successor[Cursor.DIRECTORY_CODE], successor[Cursor.DETAIL_LAG] = work.directory_code, detail_lag
    if detail_lag or update.has_successor:
        successor[Cursor.DETAIL_INDEX] = update.row_index
    if detail_lag:
        successor[Cursor.FILLED_LAG] = max(get_detail_revision(update) - filled_revision, 0)
    successor[Cursor.SYNC_MINUTE], successor[Cursor.POOL_CODE] = get_sync_minute(work), work.pool_code
    write_continuation(writer, successor)
    write_integer_field(writer, ResponseField.HIDDEN_BLOCK_COUNT, update.block_count - update.shown_count)
    write_integer_field(writer, ResponseField.DETAIL_LAG, detail_lag)


@kernel
def write_rest(
    work: Workspace,
    library: Library,
    request: Request,
    step: int,
    max_end: int,
    slate_position: tuple[int, int],
) -> None:
    """Write the packs, the vectors and details that fit before the offset `max_end`, and the cursor.

    The rows before `slate_position` may exceed `max_end`, and wait for neither a pack nor an overload.
    """
    update, output, filled_revision = work.update, work.output, get_filled_revision(work.update)
    pack_kind = select_pack_kind(work, library)
    clear_continuation(update.successor)
    update.has_successor = update.interval_ms = 0
    if update.shown_count < update.block_count:
        update.has_successor, update.interval_ms = True, HIDDEN_INTERVAL_MS
        update.successor[Cursor.SHOWN_BLOCK_COUNT] = update.shown_count
        update.successor[Cursor.HIDDEN_LAG] = library.revision - update.hidden_revision
        update.successor[Cursor.PACK_KIND] = pack_kind if is_pack_due(work, pack_kind, step) else 0
    else:
        awaits_pack = write_packs(work, library, request, pack_kind, step, max_end - output.end)
        if update.successor[Cursor.PACK_KIND] != PackKind.VECTORS and has_rows_before(update, slate_position):
            max_end -= add_refill_frames(work, library, request, max_end - output.end)
        if update.row_revision > get_last_change(library.detail_counts):
            update.row_revision, update.row_index = library.revision + 1, 0
        elif not (pack_kind == PackKind.DETAILS and awaits_pack and has_rows_before(update, slate_position)):
            _write_details(work, library, max_end - output.end, slate_position)
    if not work.policy.is_overloaded:
        _select_moved_offers(work, library, max_end - output.end, True)
    _write_cursor(work, library, filled_revision)
