"""The head record: the one key whose compare-and-set commits a change of the catalog."""

import os
from collections.abc import Sequence

import msgspec

from splitrank.aggregation.version_records import LATEST_KEY, read_latest_record
from splitrank.catalog.blobs import COMMITTED, PENDING, BlobReference
from splitrank.catalog.item import CatalogError
from splitrank.protocol.messages import PriceChange
from splitrank.store.interface import Store
from splitrank.versions.manifests import require_manifest

HEAD_KEY = "catalog/head"
SPACES_KEY = "catalog/spaces"  # Changes with the head's list of feature spaces; absent until then.
FORMAT_VERSION = 3  # Covers the head and every blob that it refers to.
EPOCH_SHIFT = 21  # An epoch is at most 2**31, and a revision must fit the protocol's 53 bits.
MAX_CHANGE_LOG_BYTES = 4096
MAX_PRICE_LOG_BYTES = 1536  # Older price changes become evictions, which take less than a third of the bytes.


class Space(msgspec.Struct, frozen=True, kw_only=True):
    feature_space: bytes
    encoder: BlobReference
    segments: tuple[BlobReference, ...]  # A snapshot, then deltas from oldest to newest.
    weights: bytes  # The model for which the pages were planned.
    planned_revision: int


class ChangeEntry(msgspec.Struct, frozen=True, array_like=True):
    """What one revision requires of a device's pool."""

    revision: int
    evicted_item_numbers: tuple[int, ...]
    price_changes: tuple[PriceChange, ...]

    @property
    def wire_size(self) -> int:
        return 4 * len(self.evicted_item_numbers) + sum(
            9 + len(change.price) for change in self.price_changes
        )


class ChangeLog(msgspec.Struct, frozen=True):
    """Complete for revisions from `oldest_revision` on. A device that is further behind replaces its pool."""

    oldest_revision: int
    entries: tuple[ChangeEntry, ...] = ()

    def append_entry(self, entry: ChangeEntry) -> "ChangeLog":
        kept_entries: list[ChangeEntry] = []
        log_bytes = 0
        for kept in reversed([*self.entries, entry] if entry.wire_size else self.entries):
            if log_bytes + kept.wire_size > MAX_PRICE_LOG_BYTES:
                repriced = (change.item_number for change in kept.price_changes)
                kept = ChangeEntry(kept.revision, (*kept.evicted_item_numbers, *repriced), ())
            log_bytes += kept.wire_size
            if log_bytes > MAX_CHANGE_LOG_BYTES:
                return ChangeLog(kept.revision, tuple(reversed(kept_entries)))
            kept_entries.append(kept)
        return ChangeLog(self.oldest_revision, tuple(reversed(kept_entries)))


class CatalogHead(msgspec.Struct, frozen=True, kw_only=True):
    revision: int
    item_count: int
    next_item_number: int
    snapshot_item_number: int  # `next_item_number` at the last compaction; later items count as new.
    changed_item_count: int = 0  # Since the last compaction.
    epoch: int = 0
    import_count: int = 0
    source: tuple[BlobReference, ...]  # The items as imported: a snapshot, then deltas.
    spaces: tuple[Space, ...]  # Newest first. Every one is at `revision`.
    served_feature_spaces: tuple[bytes, ...] = ()  # The served space, then the one served before it.
    change_log: ChangeLog

    @property
    def feature_spaces(self) -> tuple[bytes, ...]:
        return tuple(space.feature_space for space in self.spaces)

    def find_space(self, feature_space: bytes) -> Space | None:
        return next((space for space in self.spaces if space.feature_space == feature_space), None)

    def list_blobs(self) -> list[BlobReference]:
        return [*self.source, *(blob for space in self.spaces for blob in (space.encoder, *space.segments))]


def encode_head(head: CatalogHead) -> bytes:
    return bytes([FORMAT_VERSION]) + msgspec.msgpack.encode(head)


def decode_head(encoded: bytes) -> CatalogHead:
    if encoded[0] != FORMAT_VERSION:
        raise CatalogError(
            f"the stored catalog has format {encoded[0]}, but this release reads format {FORMAT_VERSION}; "
            "run the same SplitRank release on every node"
        )
    try:
        return msgspec.msgpack.decode(encoded[1:], type=CatalogHead)
    except msgspec.DecodeError as error:
        raise CatalogError(f"the stored catalog does not match format {encoded[0]}: {error}") from error


async def read_head(store: Store) -> CatalogHead | None:
    encoded = await store.get_value(HEAD_KEY)
    return decode_head(encoded) if encoded else None


async def read_space_condition(store: Store, feature_space: bytes) -> dict[str, bytes | None] | None:
    """Return a commit condition that holds only while the catalog has `feature_space`, or None."""
    condition = {SPACES_KEY: await store.get_value(SPACES_KEY)}
    head = await read_head(store)
    return condition if head and head.find_space(feature_space) else None


async def read_served_space(store: Store) -> bytes | None:
    record = await read_latest_record(store)
    return (await require_manifest(store, record.version)).model.feature_space if record else None


async def commit_head(store: Store, old_head: CatalogHead | None, new_head: CatalogHead) -> bool:
    """Replace `old_head`, unless it, a new blob or the served space that `new_head` rests on has changed."""
    old_blobs: Sequence[BlobReference] = old_head.list_blobs() if old_head else ()
    marker_keys = [blob.marker_key for blob in new_head.list_blobs() if blob not in old_blobs]
    # A stored head may omit fields that have defaults, so its bytes are compared as they are stored.
    stored_head = await store.get_value(HEAD_KEY)
    if (stored_head and decode_head(stored_head)) != old_head:
        return False
    expected = {HEAD_KEY: stored_head, **dict.fromkeys(marker_keys, PENDING)}
    puts = {HEAD_KEY: encode_head(new_head), **dict.fromkeys(marker_keys, COMMITTED)}
    if old_head and old_head.feature_spaces != new_head.feature_spaces:
        puts[SPACES_KEY] = os.urandom(8)
    if SPACES_KEY in puts or (old_head and old_head.served_feature_spaces != new_head.served_feature_spaces):
        expected[LATEST_KEY] = await store.get_value(LATEST_KEY)
        served_space = await read_served_space(store)
        if (
            old_head
            and served_space in old_head.feature_spaces
            and new_head.served_feature_spaces[:1] != (served_space,)
        ):
            return False
    return await store.commit(expected=expected, puts=puts)
