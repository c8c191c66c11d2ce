"""The head record: the one key whose compare-and-set commits a change of the catalog."""

from collections.abc import Mapping

import msgspec

from splitrank.aggregation.version_records import LATEST_KEY, read_latest_record
from splitrank.catalog.blobs import COMMITTED, PENDING, BlobReference
from splitrank.catalog.file_layout import FileLayout
from splitrank.catalog.item import CatalogError
from splitrank.environment import get_random
from splitrank.store.compatibility import ClusterFormat, read_cluster_format, require_cluster_format
from splitrank.store.interface import Store, StoreReader, get_prefix_range
from splitrank.store.prepared_commits import commit_after_prepared
from splitrank.versions.manifests import require_manifest

HEAD_KEY = "catalog/head"
SPACES_KEY = "catalog/spaces"  # Changes with the head's list of feature spaces; absent until then.
# The revision that one attempt may commit. See journal/confirmed-exposure.md.
_CLAIM_KEY = "catalog/claimed-revision"
COMMIT_LEASE_KEY = "catalog/leases/commit"
MAINTENANCE_LEASE_KEY = "catalog/leases/maintenance"
REBUILD_LEASE_KEY = "catalog/leases/snapshot"  # Taken before the commit lease, and held much longer.
FORMAT_VERSION = 7  # Covers the head and every blob that it refers to.
# Subsets of FORMAT_VERSION. A head keeps one until it needs more, so that changes reach the nodes of the
# previous release during a rolling upgrade.
RELEASE_0_4_FORMAT_VERSION = 6
RELEASE_0_3_FORMAT_VERSION = 5
_COMPATIBLE_FORMAT_VERSION = 4
# The first release that reads each later format.
_CLUSTER_FORMATS = {
    5: ClusterFormat.RELEASE_0_3,
    6: ClusterFormat.RELEASE_0_4,
    7: ClusterFormat.RELEASE_0_5,
}
EPOCH_SHIFT = 21  # An epoch is at most 2**31, and a revision must fit the protocol's 53 bits.
_MIGRATED_FORMAT_VERSION = 3  # Its head decodes as one without an index, which the next writer builds.


class Space(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    feature_space: bytes
    encoder: BlobReference
    segments: tuple[BlobReference, ...] = ()  # The index of format 3, kept until it is migrated.


class RunningImport(msgspec.Struct, frozen=True, kw_only=True):
    import_id: bytes
    start_time: float  # Unix time. It only limits how long the import stays registered.
    journal_start: int  # The index in the journal of the first record since then.
    number: int = 0  # The head's `import_count` after its registration.


class CatalogHead(msgspec.Struct, frozen=True, kw_only=True):
    format_version: int = _COMPATIBLE_FORMAT_VERSION
    revision: int
    item_count: int  # Listed items.
    next_item_number: int
    # Items count as new from the first number on. Once a period, the second becomes the first.
    new_item_numbers: tuple[int, int] = (0, 0)
    new_item_period_start: float = 0.0  # Unix time.
    catalog_id: bytes = b""  # A restore replaces it. Devices refill a library of another catalog.
    epoch: int = 0
    rebuild_count: int = 0  # Commits under the rebuild lease. Each invalidates all that started before it.
    source: tuple[BlobReference, ...]  # The items as the shop sent them: a snapshot, then deltas.
    index: tuple[BlobReference, ...] = ()  # Segments, likewise.
    spaces: tuple[Space, ...]  # Newest first. Every one is at `revision`.
    served_feature_spaces: tuple[bytes, ...] = ()  # The served space, then the one served before it.
    recalls: BlobReference | None = None  # See recalls.py.
    # The last with a removal, recall or passed date. Gateways adopt it at once. Earlier releases reset it.
    withdrawal_revision: int = 0
    imports: tuple[RunningImport, ...] = ()
    journal: tuple[BlobReference, ...] = ()  # The changes since the oldest of `imports`.
    journal_length: int = 0  # In records.
    import_count: int = 0  # Of registrations. Earlier releases reset it.
    histories: tuple[BlobReference, ...] = ()  # A snapshot, then deltas; see histories.py. It needs format 7.
    min_source_version: int = 0  # The last import with a version holds the lower ones. Likewise.
    file_layout: FileLayout = FileLayout()  # Of the last import with prices or groups.
    has_sku_index: bool = False  # Earlier releases index no SKUs, and reset it with each write.
    # For each resume since `catalog_id`, the start and the end of the revisions that it may have lost.
    lost_revisions: tuple[int, ...] = ()  # It needs format 7.

    @property
    def history_id(self) -> bytes:
        """A head continues the revisions of every earlier one with this identifier."""
        return self.catalog_id + b"%d" % max(self.lost_revisions, default=0)

    @property
    def feature_spaces(self) -> tuple[bytes, ...]:
        return tuple(space.feature_space for space in self.spaces)

    def find_space(self, feature_space: bytes) -> Space | None:
        return next((space for space in self.spaces if space.feature_space == feature_space), None)

    def list_blobs(self) -> list[BlobReference]:
        space_blobs = (blob for space in self.spaces for blob in (space.encoder, *space.segments))
        chains = (*self.source, *self.index, *self.journal, *self.histories)
        return [*chains, *space_blobs, *filter(None, [self.recalls])]


def raise_format(head: CatalogHead, format_version: int) -> CatalogHead:
    return msgspec.structs.replace(head, format_version=max(head.format_version, format_version))


async def can_raise_format(store: StoreReader, head: CatalogHead, format_version: int) -> bool:
    """Whether `head` has `format_version` already, or every registered node reads it."""
    return (
        head.format_version >= format_version
        or await read_cluster_format(store) >= _CLUSTER_FORMATS[format_version]
    )


def encode_head(head: CatalogHead) -> bytes:
    return bytes([head.format_version]) + msgspec.msgpack.encode(head)


def decode_head(encoded: bytes) -> CatalogHead:
    if not _MIGRATED_FORMAT_VERSION <= encoded[0] <= FORMAT_VERSION:
        raise CatalogError(
            f"the stored catalog has format {encoded[0]}, but this release reads format {FORMAT_VERSION}; "
            "run the same SplitRank release on every node"
        )
    try:
        return msgspec.msgpack.decode(encoded[1:], type=CatalogHead)
    except msgspec.DecodeError as error:
        raise CatalogError(f"the stored catalog does not match format {encoded[0]}: {error}") from error


async def read_head(store: StoreReader) -> CatalogHead | None:
    encoded = await store.get_value(HEAD_KEY)
    return decode_head(encoded) if encoded else None


async def poll_head(store: Store) -> CatalogHead | None:
    """Like `read_head`, but wait for the read that the node shares."""
    encoded, _ = await store.poll_value(HEAD_KEY)
    return decode_head(encoded) if encoded else None


async def read_space_condition(store: Store, feature_space: bytes) -> dict[str, bytes | None] | None:
    """Return a commit condition that holds only while the catalog has `feature_space`, or None."""
    condition = {SPACES_KEY: await store.get_value(SPACES_KEY)}
    head = await read_head(store)
    return condition if head and head.find_space(feature_space) else None


async def read_served_space(store: Store) -> bytes | None:
    record = await read_latest_record(store)
    return (await require_manifest(store, record.version)).model.feature_space if record else None


async def commit_head(
    store: Store,
    stored_head: bytes | None,
    new_head: CatalogHead,
    conditions: Mapping[str, bytes] = {},
    *,
    abandoned_claim: bytes | None = None,
) -> bool:
    """Replace `stored_head`, unless it, a new blob or the served space that `new_head` rests on changed.

    A new revision is claimed first, which fails if another attempt has a claim. `conditions` apply to that.
    """
    old_head = decode_head(stored_head) if stored_head else None
    version = _CLUSTER_FORMATS.get(new_head.format_version)
    if version and not (old_head and old_head.format_version >= new_head.format_version):
        await require_cluster_format(store, version, "this change of the catalog")
    old_blobs = set(old_head.list_blobs() if old_head else ())
    new_blobs = [blob for blob in new_head.list_blobs() if blob not in old_blobs]
    marker_keys = [blob.marker_key for blob in new_blobs if not blob.content]
    expected = {HEAD_KEY: stored_head, **dict.fromkeys(marker_keys, PENDING)}
    puts = {HEAD_KEY: encode_head(new_head), **dict.fromkeys(marker_keys, COMMITTED)}
    if old_head and old_head.feature_spaces != new_head.feature_spaces:
        puts[SPACES_KEY] = get_random().randbytes(8)
    if SPACES_KEY in puts or (old_head and old_head.served_feature_spaces != new_head.served_feature_spaces):
        expected[LATEST_KEY] = await store.get_value(LATEST_KEY)
        served_space = await read_served_space(store)
        if (
            old_head
            and served_space in old_head.feature_spaces
            and new_head.served_feature_spaces[:1] != (served_space,)
        ):
            return False
    deleted_ranges = []
    if old_head and new_head.revision > old_head.revision:
        claim = {_CLAIM_KEY: b"%d" % new_head.revision}
        if not await store.commit(
            expected={**expected, **conditions, _CLAIM_KEY: abandoned_claim}, puts=claim
        ):
            return False
        deleted_ranges.append(get_prefix_range(_CLAIM_KEY))
        expected |= claim
    else:
        expected |= conditions
    if LATEST_KEY in expected:
        return await commit_after_prepared(store, expected=expected, puts=puts, deleted_ranges=deleted_ranges)
    return await store.commit(expected=expected, puts=puts, deleted_ranges=deleted_ranges)


async def skip_claimed_revision(store: Store) -> None:
    """Pass the revision of an attempt that has not finished, by a later revision that changes nothing.

    A leader that was cut off may hold that attempt's head, and a recovery may keep it.
    """
    if not (claim := await store.get_value(_CLAIM_KEY)) or not (encoded := await store.get_value(HEAD_KEY)):
        return
    if (head := decode_head(encoded)).revision < int(claim):
        next_head = msgspec.structs.replace(head, revision=int(claim) + 1)
        await commit_head(store, encoded, next_head, abandoned_claim=claim)
    else:  # An epoch or an earlier release has passed it.
        await store.commit(
            expected={_CLAIM_KEY: claim}, puts={}, deleted_ranges=[get_prefix_range(_CLAIM_KEY)]
        )
