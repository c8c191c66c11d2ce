"""Packs, which every gateway encodes alike without coordination, because it reads them from a checkpoint.

A checkpoint is the catalog without its newest segments. Gateways hold the same chain of segments, and its
older part changes seldom, so they agree on a checkpoint although they are at different revisions.
"""

import asyncio
import re
from enum import IntEnum
from functools import cached_property, lru_cache, partial
from typing import NamedTuple

from splitrank.candidates.change_counts import round_start
from splitrank.candidates.encoding_budget import EncodingBudget, EncodingPendingError
from splitrank.candidates.frames import Change, FrameEncoder, Plan, deflate_vectors, find_changed_slots
from splitrank.candidates.overlays import ENTRY_BYTES
from splitrank.candidates.steps import has_default_plan
from splitrank.catalog.blobs import MIN_CACHED_BYTES
from splitrank.catalog.segments import Segment, estimate_size
from splitrank.catalog.view import (
    COMPACTION,
    DEFAULT_REGION,
    DICTIONARY,
    ITEMS,
    PAGES,
    PLANS,
    PRIORS,
    RELATED,
    RETIREMENTS,
    REVISION_DTYPE,
    VECTORS,
    CatalogView,
)
from splitrank.environment import get_monotonic_time
from splitrank.protocol.digests import compute_digest
from splitrank.protocol.messages import (
    MAX_BLOCK_COUNT,
    MAX_PACK_BYTES,
    PACKS_PATH,
    PackReference,
    SyncResponse,
)
from splitrank.protocol.refusals import RefusalCode, RefusalError
from splitrank.protocol.wire import encode_fields

PACK_BOUNDARIES = (0, *range(4, MAX_BLOCK_COUNT, 12), MAX_BLOCK_COUNT)  # In blocks.
RETENTION_SECONDS = 600.0  # Of a replaced checkpoint.
# Of the segments that only replaced checkpoints hold. A mapped one has two of the reserved descriptors.
_MAX_RETAINED_MAPPING_COUNT, _MAX_RETAINED_BYTES = 40, 256 << 20
_TABLE_BYTES = 512  # Besides its rows.
_MAX_CACHED_BYTES = 64 << 20
# The rows that a checkpoint may lack. A device gets their changes in syncs.
_MIN_TAIL_ROW_COUNT, _MAX_TAIL_ROW_COUNT, _ITEMS_PER_TAIL_ROW = 1 << 13, 1 << 15, 32
_DETAIL_ROW_WEIGHT = 8
_MAX_PENDING_COUNT = 64
_MAX_TIME_FRACTION = 0.1  # Of a core, for each queue of encodings.
_NAME_PATTERN = re.compile(
    r"([123])-([0-9]{1,16})-((?:[0-9a-f]{2}){1,16})-([0-9]{1,16})-([0-9]{1,3})-((?:[0-9a-f]{2}){0,16})"
)

Checkpoints = dict[int, list[Segment]]


class PackKind(IntEnum):
    BLOCKS = 1
    VECTORS = 2
    DETAILS = 3


class PackKey(NamedTuple):
    kind: int
    revision: int  # Of the checkpoint.
    feature_space: bytes
    start: int  # The first block; for details, the revision that they follow.
    block_count: int  # One of PACK_BOUNDARIES. It may exceed that of the library.
    region: str

    def format_name(self) -> str:
        kind, revision, feature_space, start, block_count, region = self
        return f"{kind:d}-{revision}-{feature_space.hex()}-{start}-{block_count}-{region.encode().hex()}"


class Pack(NamedTuple):
    content: bytes
    is_usable: bool  # False, and without content, if it would exceed MAX_PACK_BYTES.
    digest: bytes
    reference_field: bytes
    block_count: int  # That of its key, but at most that of the checkpoint's library.


@lru_cache(maxsize=128)  # A name has at most MAX_HEAD_BYTES.
def parse_pack_name(name: str) -> PackKey | None:
    """Return None unless a gateway may have listed `name`, so that requests cause few encodings."""
    if not (match := _NAME_PATTERN.fullmatch(name)):
        return None
    kind, revision, start, block_count = map(int, match.group(1, 2, 4, 5))
    if block_count not in PACK_BOUNDARIES[1:]:
        return None
    expected_start = {
        PackKind.BLOCKS: PACK_BOUNDARIES[PACK_BOUNDARIES.index(block_count) - 1],
        PackKind.VECTORS: 0,
        PackKind.DETAILS: round_start(min(start, revision), revision),
    }[PackKind(kind)]
    region = bytes.fromhex(match[6]).decode(errors="replace")  # Invalid UTF-8 then changes the name.
    key = PackKey(kind, revision, bytes.fromhex(match[3]), expected_start, block_count, region)
    return key if key.format_name() == name else None


def _get_revision(segments: list[Segment]) -> int:
    return max((table.max_revision for segment in segments for table in segment.values()), default=0)


def _weigh_segment(segment: Segment, earlier_names: set[str]) -> float:
    """Return its weighted row count, or infinity if devices could not use packs that lack it."""
    row_count = 0
    for name, table in segment.items():
        replaces_plan = name.startswith(PLANS) and len(table.keys) == int(table.keys[-1]) + 1
        adds_space = name.startswith(VECTORS) and name not in earlier_names
        if replaces_plan or adds_space or name.startswith((DICTIONARY, RETIREMENTS)):
            return float("inf")
        is_detail = name.startswith((ITEMS, PLANS, PRIORS, RELATED))
        row_count += len(table.keys) * (_DETAIL_ROW_WEIGHT if is_detail else 1)
    return row_count


def _continues_revision(segment: Segment, earlier_view: CatalogView, revision: int) -> bool:
    """Return whether `segment` has a row of `revision` that `earlier_view` lacks.

    A revision may span two segments. But a delta that was merged during a compaction only repeats its rows,
    or has those of a removed item, which the compaction dropped.
    """
    if earlier_view.get_chain(COMPACTION).max_revision == revision:
        return False
    for name, table in segment.items():
        keys = table.keys[table.columns["revision"] == revision]
        if len(keys) and not name.startswith(PAGES):
            earlier_rows = earlier_view.get_chain(name).get_rows(keys, REVISION_DTYPE)
            if (earlier_rows["revision"] != revision).any():
                return True
    return False


def list_checkpoints(view: CatalogView) -> Checkpoints:
    """Return segments by revision: first the checkpoint of `view`, then those that later views may select."""
    segments, items = list(view.segments), view.segments[0].get(ITEMS)
    row_count = len(items.keys) // _ITEMS_PER_TAIL_ROW if items else 0
    free_row_count: float = min(max(row_count, _MIN_TAIL_ROW_COUNT), _MAX_TAIL_ROW_COUNT)
    checkpoints = {_get_revision(segments): segments}
    while len(segments) > 1:
        *segments, last = segments
        free_row_count -= _weigh_segment(last, set().union(*segments))
        if free_row_count < 0:
            break
        revision = _get_revision(segments)
        if not _continues_revision(last, CatalogView(segments), revision):
            checkpoints[revision] = segments
    return dict(reversed(checkpoints.items()))


class _Checkpoint:
    """Its packs are encoded in threads. The regions with the default plan share all but their offers."""

    def __init__(self, segments: list[Segment]) -> None:
        self.view = CatalogView(segments)
        # By the key without its region, the visible slots and the content of the first such pack.
        self._shared_packs: dict[PackKey, tuple[bytes, bytes]] = {}

    @cached_property
    def _default_plan(self) -> Plan:
        return Plan(*self.view.get_plan(DEFAULT_REGION))

    def create_encoder(self, key: PackKey) -> FrameEncoder:
        is_default = has_default_plan(self.view, key.region)
        plan = self._default_plan if is_default else Plan(*self.view.get_plan(key.region))
        return FrameEncoder(self.view, key.revision, key.region, key.feature_space, plan, omits_buckets=True)

    def encode_blocks(self, encoder: FrameEncoder, key: PackKey, count: int) -> bytes:
        if not len(slots := encoder.list_visible_slots(key.start, count)):
            return b""
        shared_key = key._replace(region="")
        shared_packs = self._shared_packs if has_default_plan(self.view, key.region) else {}
        shared_slots, content = shared_packs.get(shared_key, (b"", b""))
        if shared_slots == compute_digest(slots.tobytes()):
            return encoder.replace_offers(content, slots) if key.kind == PackKind.BLOCKS else content
        encode = encoder.encode_block if key.kind == PackKind.BLOCKS else encoder.encode_vectors
        content = deflate_vectors(encode(key.start, count).content)
        shared_packs[shared_key] = compute_digest(slots.tobytes()), content
        return content

    def has_segments(self, segments: list[Segment]) -> bool:
        return list(map(id, segments)) == list(map(id, self.view.segments))


def _encode_pack(checkpoint: _Checkpoint, key: PackKey) -> Pack:
    encoder = checkpoint.create_encoder(key)
    block_count = max_block_count = min(key.block_count, encoder.plan.block_count)
    if key.kind == PackKind.DETAILS:
        revisions = encoder.read_slot_revisions(encoder.plan.sorted_slots)
        revisions[Change.LOST_RELATIVE] = revisions[Change.RELATED]  # Offers delete those related slots.
        changed = find_changed_slots(revisions, max(key.start, encoder.first_revision), block_count)
        no_slots = changed.items[:0]
        frames = encoder.encode_overlay(
            changed._replace(availabilities=no_slots, prices=no_slots), MAX_PACK_BYTES
        )
        content = deflate_vectors(frames.content) if len(frames.item_numbers) else frames.content
        max_block_count = frames.max_block_count
    else:
        content = checkpoint.encode_blocks(encoder, key, block_count - key.start)
    is_usable = len(content) <= MAX_PACK_BYTES and max_block_count >= block_count
    content = content if is_usable else b""
    reference = PackReference(key.format_name(), compute_digest(content), len(content))
    field = encode_fields(SyncResponse, packs=(reference,))
    return Pack(content, is_usable, reference.digest, field, block_count)


_ENCODING_ORDER: tuple[int, ...] = (
    PackKind.VECTORS,
    PackKind.DETAILS,
    PackKind.BLOCKS,
)  # Every device awaits the first.


class _EncodingQueue:
    def __init__(self) -> None:
        self.budget = EncodingBudget(_MAX_TIME_FRACTION)
        self.checkpoints: dict[PackKey, _Checkpoint] = {}  # In the order of arrival.
        self.task: asyncio.Task[None] | None = None


class PackStore:
    """A worker's packs, of all regions and feature spaces."""

    def __init__(self, budget: EncodingBudget) -> None:
        self.revision = 0  # Of the checkpoint whose packs are listed in responses.
        self._budget = budget
        # Requests without a token have their own queue, so that they cannot delay the packs of syncs.
        self._queues = _EncodingQueue(), _EncodingQueue()
        self._catalog_id = b""
        self._checkpoints: Checkpoints = {}
        self._retained: dict[int, tuple[float, list[Segment]]] = {}  # With the time of expiry, ascending.
        self._segment_sizes: dict[int, int] = {}  # By `id`, of the retained segments that the view lacks.
        self._current: _Checkpoint | None = None  # That of `revision`.
        self._packs: dict[PackKey, Pack] = {}  # The least recently used is first.
        self._byte_count = 0
        self._pending: dict[PackKey, asyncio.Future[None]] = {}
        self._downloaded_keys: set[PackKey] = set()  # The pending ones that a download awaits.
        self._regions: set[str] = set()

    def adopt_view(
        self, catalog_id: bytes, view: CatalogView, checkpoints: Checkpoints | None = None
    ) -> None:
        """`checkpoints` is the result of `list_checkpoints`, which takes 20 ms after a large segment."""
        if catalog_id != self._catalog_id:
            self._catalog_id, self._byte_count = catalog_id, 0
            self._checkpoints, self._retained, self._segment_sizes, self._packs = {}, {}, {}, {}
            self._current = None
            for key in list(self._pending):
                self._end_encoding(key)
        previous, now = self._checkpoints.get(self.revision), get_monotonic_time()
        if previous:
            self._retained.pop(self.revision, None)
            self._retained[self.revision] = now + RETENTION_SECONDS, previous
        self._checkpoints, self._regions = checkpoints or list_checkpoints(view), view.named_regions | {""}
        previous_revision, (self.revision, segments) = self.revision, next(iter(self._checkpoints.items()))
        if not (
            self._current and self.revision == previous_revision and self._current.has_segments(segments)
        ):
            self._current = _Checkpoint(segments)
        for key in list(self._queues[True].checkpoints):
            if key.revision != self.revision and key not in self._downloaded_keys:  # No response lists it.
                self._end_encoding(key)
        self.release_expired_checkpoints()

    def release_expired_checkpoints(self) -> None:
        """The oldest also go once the others reach a limit. A device then asks for current packs."""
        now, retained, sizes = get_monotonic_time(), list(self._retained.items()), dict[int, int]()
        used_ids = {id(segment) for segments in self._checkpoints.values() for segment in segments}
        self._retained = {}
        for revision, (expiry_time, segments) in reversed(retained):
            new_sizes = sizes | {
                id(each): self._segment_sizes.get(id(each)) or estimate_size(each) + _TABLE_BYTES * len(each)
                for each in segments
                if id(each) not in used_ids and id(each) not in sizes
            }
            mapping_count = sum(size >= MIN_CACHED_BYTES for size in new_sizes.values())
            is_full = (
                mapping_count > _MAX_RETAINED_MAPPING_COUNT or sum(new_sizes.values()) > _MAX_RETAINED_BYTES
            )
            if expiry_time <= now or (sizes and is_full):  # One replaced snapshot of any size is kept.
                break
            self._retained, sizes = {revision: (expiry_time, segments)} | self._retained, new_sizes
        self._segment_sizes = sizes
        for key in [key for key in self._packs if not self._get_segments(key.revision)]:
            self._delete_pack(key)

    def _get_segments(self, revision: int) -> list[Segment]:
        return self._checkpoints.get(revision) or self._retained.get(revision, (0, []))[1]

    def _delete_pack(self, key: PackKey) -> None:
        self._byte_count -= ENTRY_BYTES + len(self._packs.pop(key).content)

    def read_pack(self, path: str) -> bytes | None:
        """Return the content for the path of a request, like `get_pack`."""
        name, _, digest = path.removeprefix(PACKS_PATH).partition("/")
        pack = self.get_pack(key, has_token=False) if (key := parse_pack_name(name)) else None
        return pack.content if pack and pack.digest.hex() == digest else None

    def get_pack(self, key: PackKey, *, has_token: bool) -> Pack | None:
        """Return None if this worker lacks its checkpoint. It may raise EncodingPendingError."""
        if pack := self._packs.pop(key, None):
            self._packs[key] = pack
            return pack
        if key not in self._pending:
            checkpoint = self._current
            if not checkpoint or key.revision != self.revision:
                checkpoint = _Checkpoint(self._get_segments(key.revision))
            if (
                key.region not in self._regions
                or not checkpoint.view.get_chain(VECTORS + key.feature_space.hex()).tables
            ):
                return None
            if not self._budget.executor:
                return self._add_pack(key, _encode_pack(checkpoint, key))
            if len(self._pending) >= _MAX_PENDING_COUNT << has_token:
                raise RefusalError(RefusalCode.OVERLOADED, "too many packs are being encoded")
            queue = self._queues[has_token]
            self._pending[key], queue.checkpoints[key] = (
                asyncio.get_running_loop().create_future(),
                checkpoint,
            )
            if queue.task is None or queue.task.done():
                queue.task = asyncio.create_task(self._drain_queue(queue))
        if not has_token:
            self._downloaded_keys.add(key)
        raise EncodingPendingError(self._pending[key])

    def _end_encoding(self, key: PackKey, error: Exception | None = None) -> None:
        self._downloaded_keys.discard(key)
        for queue in self._queues:
            queue.checkpoints.pop(key, None)
        if not (future := self._pending.pop(key)).done():
            future.set_exception(error) if error else future.set_result(None)

    async def _drain_queue(self, queue: _EncodingQueue) -> None:
        while queue.checkpoints:
            await asyncio.sleep(queue.budget.get_wait_seconds())
            if not (
                key := min(queue.checkpoints, key=lambda key: _ENCODING_ORDER.index(key.kind), default=None)
            ):
                return
            future, encode = self._pending[key], partial(_encode_pack, queue.checkpoints.pop(key), key)
            try:
                pack = await asyncio.to_thread(queue.budget.run_encoding, encode)
            except Exception as error:
                if self._pending.get(key) is future:
                    self._end_encoding(key, error)
            else:
                if self._pending.get(key) is future:  # Otherwise the catalog has been replaced.
                    self._add_pack(key, pack)
                    self._end_encoding(key)

    def _add_pack(self, key: PackKey, pack: Pack) -> Pack:
        while self._byte_count > _MAX_CACHED_BYTES:
            self._delete_pack(next(iter(self._packs)))
        self._packs[key] = pack
        self._byte_count += ENTRY_BYTES + len(pack.content)
        return pack
