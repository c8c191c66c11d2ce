"""The records that the kernels of an answer share with the interpreter. See docs/contributor/answers.md.

WORKSPACE belongs to the `SyncAssembler`, and changes with each job. SNAPSHOT has one catalog revision, model
and state of the settings, and is replaced whole. LIBRARY and SLATES are of one region, and change with its
revision, between two batches. A span that a kernel sets is valid only until the next batch.
"""

from enum import IntEnum, auto
from typing import Annotated, Any, TypeAlias

from splitrank.compilation.buffers import WRITER
from splitrank.compilation.fragments import FRAGMENT_KEY
from splitrank.compilation.memory import INT64, SPAN, define_record
from splitrank.protocol.messages import MAX_BLOCK_COUNT, MAX_RECEIPTS_PER_SYNC

MAX_ORDERED_ITEM_COUNT = 64  # The most that a response may list.
MAX_GROUP_COUNT = 9  # The page, explored and new items, and two groups for each of three orders.


class Fragment(IntEnum):
    """The kinds of fragments. Each comment has the arguments of the key, and then the content."""

    # In the table of the snapshot
    REGION = auto()  # The two halves of the token's region: REGION.
    PROMOTED_REFILL = auto()  # Likewise, but the field also has the vectors of all items.
    PACK_LIST = auto()  # The region's index and the kind, the start, the end block: PACK_LIST.
    # In a region's table for its current revision
    BLOCK = auto()  # The block's index, whether it is held: BLOCK.
    CHANGED_VECTORS = auto()  # The starting revision: a frame.
    DETAIL_LOG = auto()  # The block count: DETAIL_LOG.
    EARLIER_WITHDRAWALS = auto()  # The first index in the withdrawals, whether all follow: those fields.
    STOCK_REVISIONS = auto()  # The integers of `revisions`, in the withdrawals without prices.
    STOCK_CHANGES = auto()  # The first index in those: their fields.
    SLATE_REVISION = auto()  # The block count: one integer.
    SLATE_POSITION = auto()  # The block count: the two integers of a position in the details.
    SUPPLEMENT = auto()  # The held block count, the page's index, the slot count: a group.
    # In tables that outlast revisions
    VARIANT = auto()  # The segment's index, the arms' digits, the arm code: VARIANT.
    RULES = auto()  # Their digest: the `rules` field.
    PROMOTED_UPDATES = auto()  # The starting revision: that field.
    OFFER_OVERLAY = auto()  # The starting revision: OFFER_OVERLAY.
    RETURNED_VECTORS = auto()  # The first index in the library's `return_revisions`: a frame.
    REFILL = auto()  # The block's index: a frame of its vectors.
    PAGE_SELECTION = auto()  # The block count: PAGE_SELECTION.
    PAGE = auto()  # The held block count, the page's index: a group.
    PAGE_ASSIGNMENTS = auto()  # Likewise: its available slots' revisions.
    GATEWAYS = auto()  # A bucket of devices: GATEWAYS.
    VERSION_PAGE = auto()  # The page's index: VERSION_PAGE.
    # In the table of one batch, which also has a PACK_LIST or VERSION_PAGE that is not ready
    FILL_REVISION = auto()  # The region's index: one integer.
    REPLACED_BATCH = auto()  # The job's index, the receipt's index: one integer, as a Boolean, or -1.


class Status(IntEnum):
    """How far a request has come, or why it is refused."""

    RECEIVED = 0
    ADMITTED = auto()
    ANSWERED = auto()
    SUSPENDED = auto()  # The interpreter will reply.
    MALFORMED = auto()
    INVALID_TOKEN = auto()
    EXPIRED_TOKEN = auto()
    REVOKED = auto()
    RATE_LIMITED = auto()
    DEVICE_AHEAD = auto()  # It has a later model or catalog revision.
    RULES_AHEAD = auto()
    PLAIN_SYNC = auto()


# The decoded SyncRequest. Its spans refer to the message.
REQUEST = define_record(
    "model_version",
    "slate_counter",
    "receipt_count",
    "catalog_revision",
    "block_count",
    "vector_block_count",
    "max_block_count",
    "rules_revision",
    "protocol_level",
    "downloaded_pack_count",
    "max_pack_bytes",
    token=SPAN,
    feature_space=SPAN,
    library_id=SPAN,
    rules_digest=SPAN,
    continuation=SPAN,
    receipts=(SPAN, MAX_RECEIPTS_PER_SYNC),
)
# As TokenClaims. The region is padded with zeros, and `arm_code` is -1 if the token has none.
CLAIMS = define_record("unit_code", "segment_code", "arm_code", device_id=SPAN, region=SPAN, order_keys=SPAN)

# The catalog and the model, as of one revision. Nothing but `fragments` changes while it is in use.
SNAPSHOT = define_record(
    "revision",
    "model_version",
    "cohort_threshold",  # Of the first 32 bits of a device's digest. 0 if no device is asked to compare.
    feature_space=SPAN,
    cohort_seed=SPAN,
    version_field=SPAN,
    model_fields=SPAN,  # MODEL_FIELDS.
    versions_with_weights=SPAN,  # Integers: the versions that are known to have the model's weights.
    dictionary=SPAN,  # Empty for a catalog without items.
    orders=SPAN,  # The record of an OrderIndex.
    experiments=SPAN,  # An EXPERIMENT for each running one.
    segment_codes=SPAN,  # Integers: those of the segments that campaigns name, ascending.
    lost_revisions=SPAN,  # Integers, as in CatalogHead.
    rules=SPAN,  # A table.
    samples=SPAN,  # See samples.py.
    fragments=SPAN,
)
MODEL_FIELDS = define_record(
    outside_cohort=SPAN, inside_cohort=SPAN, outside_without_weights=SPAN, inside_without_weights=SPAN
)
EXPERIMENT = define_record("multiplier", bucket_arms=SPAN)
REGION = define_record(
    "region_index",
    library_id=SPAN,
    encoded_fields=SPAN,
    lost_revision_fields=SPAN,  # These replace them for a device with a lost revision.
    library=SPAN,
    slates=SPAN,
    variants=SPAN,  # A table.
)
VARIANT = define_record(
    "variant_index",
    "rules_revision",
    "last_promoted_revision",  # At which the rows of its promoted items last changed.
    "has_exploration",
    "has_new_items",
    "has_orders",
    switch_fields=SPAN,
    rules_digest=SPAN,
    promoted_counts=SPAN,  # CHANGE_COUNTS.
    promoted_updates=SPAN,  # A table.
)

CHANGE_COUNTS = define_record("last_revision", revisions=SPAN, totals=SPAN)
LIBRARY = define_record(
    "revision",
    "first_revision",
    "first_assignment",  # The earliest and the latest revision that assigned a slot.
    "last_assignment",
    "block_count",
    "min_block_count",  # These hold a slate.
    "first_slate_block_count",  # These hold one of items that have had their slots since `first_assignment`.
    "offer_precision_bits",
    "busy_offer_precision_bits",
    "vector_precision_bits",
    first_assignments=SPAN,  # Integers by block: the earliest revision that assigned a slot from it on.
    offer_counts=SPAN,  # CHANGE_COUNTS.
    detail_counts=SPAN,
    withdrawals=SPAN,  # See withdrawals.py.
    moved_offers=SPAN,  # MOVED_OFFERS.
    return_revisions=SPAN,  # Integers: when items returned to the region, ascending.
    returned_vectors=SPAN,  # This and the next three are tables.
    refill_frames=SPAN,
    offer_overlays=SPAN,
    fragments=SPAN,
)
# Consecutive turns cover the item numbers in [start, end) before any repeats.
_SAMPLED_ITEMS = define_record("start", "end", "group_size")
# `samples` has the explored items, and then the new ones.
SLATES = define_record(
    "new_group_threshold", items=SPAN, pages=SPAN, categories=SPAN, samples=(_SAMPLED_ITEMS, 2)
)
BLOCK = define_record("max_since_revision", frame=SPAN)  # It is outdated for a device with a later revision.

# What a worker's load and settings allow in a response.
POLICY = define_record(
    "sync_interval_ms",
    "early_request_interval_us",  # 0 admits none.
    "max_backlog_bytes",
    "overload_row_bytes",
    "refill_block_count",  # In a response. With 0, each device gets a pack of vectors in its turn.
    "lists_packs",
    "is_busy",
    "is_overloaded",
    "is_encoding_limited",
    pack_boundaries=SPAN,  # A byte each.
    pack_url_field=SPAN,
)
# One device's library, as it changes while its response is assembled. A position is a revision and an index.
UPDATE = define_record(
    "min_count",
    "max_count",
    "kept_count",
    "block_count",
    "shown_count",
    "vector_count",
    "applied_count",
    "offer_revision",
    "hidden_revision",
    "filled_revision",
    "row_revision",  # The position of the first row of details that the device lacks.
    "row_index",
    "interval_ms",
    "has_successor",  # Whether `successor` describes hidden blocks or packs.
    "frame_count",
    "frame_bytes",
    sent=(INT64, 12),  # The continuations of the request and of the response, by `Cursor`.
    successor=(INT64, 12),
    frames=(SPAN, MAX_BLOCK_COUNT + 2),
)
SLATE = define_record(
    "order_count",
    "group_count",
    "group_bytes",
    item_numbers=(INT64, MAX_ORDERED_ITEM_COUNT),  # Of the orders.
    groups=(SPAN, MAX_GROUP_COUNT),
)
# The mutable state of one thread.
WORKSPACE = define_record(
    "now_us",  # Monotonic.
    "early_refill_us",  # The token bucket of early requests.
    "early_request_count",  # Of the response in progress. They are charged once it is complete.
    "server_time",
    "unix_time",
    "is_personalized",
    "checkpoint_revision",
    "region_index",  # Of the response in progress.
    "directory_code",
    "pool_code",
    leading_fields=SPAN,
    gateways_field=SPAN,
    snapshot=SPAN,
    batch_fragments=SPAN,
    shake=SPAN,
    policy=POLICY,
    output=WRITER,
    scratch=WRITER,
    miss=FRAGMENT_KEY,
    update=UPDATE,
    slate=SLATE,
)

Request: TypeAlias = Annotated[Any, REQUEST]
Claims: TypeAlias = Annotated[Any, CLAIMS]
Snapshot: TypeAlias = Annotated[Any, SNAPSHOT]
Library: TypeAlias = Annotated[Any, LIBRARY]
Update: TypeAlias = Annotated[Any, UPDATE]
Workspace: TypeAlias = Annotated[Any, WORKSPACE]
