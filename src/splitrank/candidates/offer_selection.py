"""Kernels that select the chunks of the offer overlays for a response. offers.py encodes those."""

from splitrank.candidates.change_counts import count_changes, get_last_change, round_revision
from splitrank.candidates.layout import Fragment, Library, Workspace
from splitrank.candidates.offers import OFFER_OVERLAY
from splitrank.compilation import kernel
from splitrank.compilation.buffers import write_slice
from splitrank.compilation.fragments import find_fragment, report_miss
from splitrank.compilation.integers import MAX_INT64, bisect_left, bisect_right, get_integer
from splitrank.compilation.memory import Fields, Span, view_array

CURSOR_BYTES = 105  # The most that the frame, the cursor's fields and the prefix of the rows take.
_MAX_LATER_CHANGE_BITS = 2  # An overlay is encoded again when it lacks over 2**-bits of the changes.


@kernel
def _get_overlay(work: Workspace, library: Library, since_revision: int) -> Fields:
    """Return the first of the overlays that lead from `since_revision` to the last change.

    No revision is rounded past the checkpoint: that could empty slots that only its pack would refill.
    """
    counts = library.offer_counts
    max_later_count = count_changes(counts, since_revision) >> _MAX_LATER_CHANGE_BITS
    floor = work.checkpoint_revision if work.checkpoint_revision <= since_revision else 0
    bits = library.offer_precision_bits
    while True:
        start_revision = max(round_revision(counts, since_revision, bits), floor)
        found = find_fragment(library.offer_overlays, Fragment.OFFER_OVERLAY, start_revision, 0, 0)
        if found.address:
            overlay = view_array(found, OFFER_OVERLAY)[0]
            if count_changes(counts, overlay.revision) <= max_later_count:
                return overlay
        if not work.policy.is_encoding_limited or bits == library.busy_offer_precision_bits:
            report_miss(work.miss, Fragment.OFFER_OVERLAY, start_revision, 0, 0)
        bits = library.busy_offer_precision_bits


@kernel
def count_overlay_bytes(work: Workspace, library: Library, since_revision: int) -> int:
    byte_count = 0
    while since_revision < get_last_change(library.offer_counts):
        overlay = _get_overlay(work, library, since_revision)
        byte_count, since_revision = byte_count + overlay.content.length, overlay.revision
    return byte_count


@kernel
def get_unemptied_revision(work: Workspace, library: Library, since_revision: int) -> int:
    """Every slot that the overlays empty was assigned after this revision."""
    revision = MAX_INT64 - 1
    while since_revision < get_last_change(library.offer_counts):
        overlay = _get_overlay(work, library, since_revision)
        revision, since_revision = min(revision, overlay.unemptied_revision), overlay.revision
    return revision


@kernel
def _select_parts(work: Workspace, content: Span, offsets: Span, start: int, end: int, writes: bool) -> int:
    start_offset, end_offset = get_integer(offsets, start), get_integer(offsets, end)
    if writes:
        write_slice(work.output, content, start_offset, end_offset)
    return end_offset - start_offset


@kernel
def _select_chunks(
    work: Workspace, library: Library, since_revision: int, first_block: int, end_block: int, writes: bool
) -> int:
    """Return the size of the fields that make [first_block, end_block) current, and outdate no other."""
    byte_count = 0
    while since_revision < get_last_change(library.offer_counts):
        overlay = _get_overlay(work, library, since_revision)
        start = bisect_right(overlay.first_blocks, first_block) - 1
        end = max(bisect_left(overlay.first_blocks, end_block), start)
        byte_count += _select_parts(work, overlay.content, overlay.offsets, start, end, writes)
        if start:
            byte_count += _select_parts(
                work, overlay.emptied_fields, overlay.emptied_offsets, start, end, writes
            )
        first_block, since_revision = get_integer(overlay.first_blocks, start), overlay.revision
    return byte_count


@kernel
def _write_range(
    work: Workspace,
    library: Library,
    since_revision: int,
    first_block: int,
    min_end: int,
    end: int,
    max_bytes: int,
) -> int:
    """Write the offers of [first_block, end), or else of as many of them as fit. Return their end block."""
    if _select_chunks(work, library, since_revision, first_block, end, False) > max_bytes:
        too_large_end, end = end, min_end
        while end + 1 < too_large_end:
            middle = (end + too_large_end) >> 1
            if _select_chunks(work, library, since_revision, first_block, middle, False) > max_bytes:
                too_large_end = middle
            else:
                end = middle
        if end <= first_block:
            return end
    if _select_chunks(work, library, since_revision, first_block, end, True):
        update, row_revision = work.update, get_unemptied_revision(work, library, since_revision) + 1
        if row_revision <= update.row_revision:  # The details must refill every slot that is emptied.
            update.row_revision, update.row_index = row_revision, 0
    return end


@kernel
def write_offers(work: Workspace, library: Library, max_bytes: int) -> None:
    """Write the offers of as many leading blocks as fit, and hide the other blocks."""
    update, start, max_bytes = work.update, work.output.end, max_bytes - CURSOR_BYTES
    count = _write_range(
        work, library, update.offer_revision, 0, update.min_count, update.shown_count, max_bytes
    )
    if count == update.shown_count < update.block_count:
        byte_count = work.output.end - start
        # Without offers for the shown blocks, a response must progress even if one chunk is too large.
        min_count = count + int(byte_count < max_bytes // 2)
        count = _write_range(
            work,
            library,
            update.hidden_revision,
            count,
            min_count,
            update.block_count,
            max_bytes - byte_count,
        )
    update.shown_count = count


@kernel
def write_hidden_offers(work: Workspace, library: Library) -> None:
    """Write the offers that `write_offers` omitted, whatever their size, and show all blocks."""
    update, count = work.update, work.update.block_count
    if update.shown_count < count:
        update.shown_count = _write_range(
            work, library, update.hidden_revision, update.shown_count, count, count, MAX_INT64
        )
