"""Which packs a response lists: a worker's policy, and the kernels that apply it."""

from itertools import accumulate, pairwise

import numpy as np

from splitrank.candidates.change_counts import count_changes, round_start
from splitrank.candidates.compact import find_boundary, get_boundary, get_detail_revision
from splitrank.candidates.continuations import Cursor
from splitrank.candidates.encoding_budget import EncodingPendingError
from splitrank.candidates.fields import encode_value
from splitrank.candidates.frames import FrameEncoder
from splitrank.candidates.layout import SNAPSHOT, Fragment, Library, Request, Workspace
from splitrank.candidates.packs import PACK_BOUNDARIES, PackKey, PackKind, PackStore
from splitrank.candidates.steps import DETAIL_UNIT_BYTES
from splitrank.compilation import kernel
from splitrank.compilation.buffers import write_bytes, write_slice
from splitrank.compilation.fragments import find_fragment, require_fragment
from splitrank.compilation.memory import SPAN, Fields, Record, define_record, view_array
from splitrank.protocol.refusals import RefusalError

HIDDEN_INTERVAL_MS = 1000
_PENDING_PACK_INTERVAL_MS = 2000
_MAX_BACKLOG_BYTES = 128_000  # Details that cost a gateway less in syncs than on a connection of their own.
_OVERLOAD_ROW_BYTES = 300
# Up to this rate, a worker lists a pack at once, or shortens the interval of a device with a backlog.
_EARLY_REQUESTS_PER_SECOND = 1.0
_EARLY_BURST_US = 100_000_000
# Otherwise a device gets each kind of pack at one of this many syncs.
_SPREAD_SYNC_COUNT, _DETAILS_SPREAD_SYNC_COUNT = 18, 4
_REFILL_BLOCK_COUNT = 6  # As many as fit an exchange of datagrams.
KIND_BITS = 2  # In the key of a PACK_LIST, they follow the region's index.

_LISTED_PACK = define_record("content_length", "is_usable", "block_count", "field_end")
_PACK_LIST = define_record("is_pending", packs=SPAN, reference_fields=SPAN)


class PackLister:
    """A worker's policy for the packs that its responses list."""

    def __init__(
        self,
        packs: PackStore,
        pack_url: str = "",
        sync_interval_ms: int = 60_000,
        refill_block_count: int | None = None,
    ) -> None:
        self.packs = packs
        self.url_field = encode_value("pack_url", pack_url)
        self.sync_interval_ms = sync_interval_ms
        default_count = 0 if pack_url else _REFILL_BLOCK_COUNT
        self.refill_block_count = default_count if refill_block_count is None else refill_block_count
        self.early_requests_per_second = _EARLY_REQUESTS_PER_SECOND
        self.lists_packs = True
        self.is_busy = False  # A refill of vectors that is due then waits for the device's next sync.
        self.is_overloaded = False  # It then lists none, and responses have few details.

    def get_policy(self) -> dict[str, int | bytes]:
        """Return the fields of a POLICY, but `is_encoding_limited`."""
        rate = self.early_requests_per_second
        return {
            "sync_interval_ms": self.sync_interval_ms,
            "early_request_interval_us": max(int(1e6 / rate), 1) if rate > 0 else 0,
            "max_backlog_bytes": _MAX_BACKLOG_BYTES,
            "overload_row_bytes": _OVERLOAD_ROW_BYTES,
            "refill_block_count": self.refill_block_count,
            "lists_packs": self.lists_packs,
            "is_busy": self.is_busy,
            "is_overloaded": self.is_overloaded,
            "pack_boundaries": bytes(PACK_BOUNDARIES),
            "pack_url_field": self.url_field,
        }

    def create_pack_list(self, encoder: FrameEncoder, kind: int, start: int, end_block: int) -> Record:
        """It `is_pending` while any of the packs is being encoded, for which a sync does not wait."""
        between = [each for each in PACK_BOUNDARIES if start < each < end_block and kind == PackKind.BLOCKS]
        packs, is_pending = [], False
        for pack_start, pack_end in pairwise([start, *between, end_block]):
            key = PackKey(
                kind, self.packs.revision, encoder.feature_space, pack_start, pack_end, encoder.region
            )
            try:
                packs += [pack] if (pack := self.packs.get_pack(key, has_token=True)) else []
            except (EncodingPendingError, RefusalError):
                is_pending = True
        fields = [pack.reference_field for pack in packs]
        rows = [
            (len(pack.content), pack.is_usable, pack.block_count, field_end)
            for pack, field_end in zip(packs, accumulate(map(len, fields)), strict=True)
        ]
        return Record(
            _PACK_LIST,
            is_pending=is_pending,
            packs=np.array(rows, _LISTED_PACK),
            reference_fields=b"".join(fields),
        )


@kernel
def admit_early_request(work: Workspace) -> bool:
    interval_us = work.policy.early_request_interval_us
    refill_us = max(work.early_refill_us, work.now_us) + work.early_request_count * interval_us
    if not interval_us or work.policy.is_overloaded or refill_us >= work.now_us + _EARLY_BURST_US:
        return False
    work.early_request_count += 1
    return True


@kernel
def charge_early_requests(work: Workspace) -> None:
    if work.early_request_count:
        cost_us = work.early_request_count * work.policy.early_request_interval_us
        work.early_refill_us = max(work.early_refill_us, work.now_us) + cost_us


@kernel
def _estimate_backlog(work: Workspace, library: Library) -> int:
    """Return the bytes of the details that the device lacks up to the checkpoint."""
    counts, since_revision = library.detail_counts, get_detail_revision(work.update)
    change_count = count_changes(counts, since_revision) - count_changes(counts, work.checkpoint_revision)
    return change_count * DETAIL_UNIT_BYTES


@kernel
def select_pack_kind(work: Workspace, library: Library) -> int:
    """Return the kind of the packs that the device needs next, or 0."""
    update = work.update
    is_behind = get_detail_revision(update) < work.checkpoint_revision
    if is_behind and _estimate_backlog(work, library) > work.policy.max_backlog_bytes:
        return PackKind.DETAILS.value
    if update.vector_count >= update.max_count:
        return 0
    return PackKind.VECTORS.value if update.vector_count < update.block_count else PackKind.BLOCKS.value


@kernel
def is_pack_due(work: Workspace, kind: int, step: int) -> bool:
    """`step` grows by 1 with each sync."""
    sync_count = _DETAILS_SPREAD_SYNC_COUNT if kind == PackKind.DETAILS else _SPREAD_SYNC_COUNT
    has_turn = step % sync_count == 0 and not (kind == PackKind.VECTORS and work.policy.refill_block_count)
    return bool(kind != 0 and (kind == work.update.sent[Cursor.PACK_KIND] or has_turn))


@kernel
def _get_pack_range(work: Workspace, kind: int) -> tuple[int, int]:
    """Return the `start` of the first PackKey, and the `block_count` of the last."""
    update, start, end_block = work.update, 0, max(work.update.block_count, 1)
    if kind == PackKind.BLOCKS:
        start = get_boundary(work, find_boundary(work, update.block_count + 1) - 1)
        end_block = update.max_count
    elif kind == PackKind.DETAILS:
        start = round_start(get_detail_revision(update), work.checkpoint_revision)
    return start, get_boundary(work, find_boundary(work, end_block))


@kernel
def _get_pack_list(work: Workspace, kind: int, start: int, end_block: int) -> Fields:
    selector = work.region_index << KIND_BITS | kind
    found = find_fragment(work.batch_fragments, Fragment.PACK_LIST, selector, start, end_block)
    if not found.address:
        fragments = view_array(work.snapshot, SNAPSHOT)[0].fragments
        found = require_fragment(work.miss, fragments, Fragment.PACK_LIST, selector, start, end_block)
    return view_array(found, _PACK_LIST)[0]


@kernel
def _keep_turn(work: Workspace, kind: int, interval_ms: int) -> None:
    """A response that cannot list a due pack has its kind, so that the device's next sync gets it."""
    work.update.has_successor, work.update.interval_ms = True, interval_ms
    work.update.successor[Cursor.PACK_KIND] = kind


@kernel
def _write_pack_list(
    work: Workspace, library: Library, request: Request, kind: int, is_urgent: bool, max_bytes: int
) -> None:
    """Also describe the packs in the continuation."""
    update, url_field = work.update, work.policy.pack_url_field
    has_waited = update.sent[Cursor.PACK_BLOCK_COUNT] != 0
    if work.policy.is_busy and kind == PackKind.VECTORS and not (is_urgent or has_waited):
        return _keep_turn(work, kind, 0)
    start, end_block = _get_pack_range(work, kind)
    pack_list = _get_pack_list(work, kind, start, end_block)
    if pack_list.is_pending:  # If all devices came back early, they would delay the encoding.
        return _keep_turn(work, kind, _PENDING_PACK_INTERVAL_MS if is_urgent else 0)
    free_bytes, field_end, block_count = request.max_pack_bytes, 0, 0
    for pack in view_array(pack_list.packs, _LISTED_PACK):
        free_bytes -= pack.content_length
        if free_bytes < 0 or not pack.is_usable:
            break
        if url_field.length + pack.field_end > max_bytes:
            return _keep_turn(work, kind, HIDDEN_INTERVAL_MS)
        field_end, block_count = pack.field_end, pack.block_count
    if block_count:
        write_bytes(work.output, url_field)
        write_slice(work.output, pack_list.reference_fields, 0, field_end)
        _keep_turn(work, kind, 0)
        update.successor[Cursor.PACK_LAG] = library.revision - work.checkpoint_revision
        update.successor[Cursor.PACK_FIRST_BLOCK] = start if kind == PackKind.BLOCKS else 0
        update.successor[Cursor.PACK_BLOCK_COUNT] = block_count
    return None


@kernel
def write_packs(
    work: Workspace, library: Library, request: Request, kind: int, step: int, max_bytes: int
) -> bool:
    """List packs of `kind` if it is the device's turn. Return whether it can expect them soon."""
    update, policy = work.update, work.policy
    if policy.is_overloaded:  # Kept turns would all be taken when that ends.
        return True
    if not (kind and request.max_pack_bytes and policy.lists_packs):
        return False
    if work.checkpoint_revision < library.first_revision:
        return False
    is_urgent = bool(2 * update.block_count < update.max_count) or admit_early_request(work)
    if not (is_urgent or is_pack_due(work, kind, step)):
        return bool(_estimate_backlog(work, library) <= request.max_pack_bytes)
    _write_pack_list(work, library, request, kind, is_urgent, max_bytes)
    has_missed_pack = update.sent[Cursor.PACK_BLOCK_COUNT] != 0 and update.applied_count == 0
    return bool(update.has_successor != 0 and not has_missed_pack)
