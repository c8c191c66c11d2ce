"""The kernels that assemble the body of a sync response from fragments: the hot path of a gateway."""

from typing import Annotated, Any

from splitrank.candidates.change_counts import round_revision
from splitrank.candidates.compact import (
    add_first_blocks,
    get_filled_revision,
    has_rows_before,
    lacks_slate,
    start_update,
)
from splitrank.candidates.continuations import Cursor, clear_continuation, decode_continuation
from splitrank.candidates.detail_selection import write_rest
from splitrank.candidates.fields import ResponseField
from splitrank.candidates.layout import (
    CLAIMS,
    EXPERIMENT,
    LIBRARY,
    MODEL_FIELDS,
    REGION,
    REQUEST,
    SLATES,
    SNAPSHOT,
    VARIANT,
    Claims,
    Fragment,
    Request,
    Snapshot,
    Status,
    Workspace,
)
from splitrank.candidates.offer_selection import CURSOR_BYTES, write_hidden_offers, write_offers
from splitrank.candidates.ordered_items import find_ordered_items
from splitrank.candidates.pack_listing import charge_early_requests
from splitrank.candidates.requests import FRAME_HEADER_SIZE, decode_sync
from splitrank.candidates.slate_assembly import get_page_selection, write_page, write_personal_groups
from splitrank.candidates.withdrawals import ITEM_NUMBER_SIZE, is_recent_minute, write_withdrawals
from splitrank.compilation import entry_point, kernel
from splitrank.compilation.buffers import (
    are_bytes_equal,
    reserve_bytes,
    store_little_endian,
    write_bytes,
    write_field_prefix,
    write_little_endian,
)
from splitrank.compilation.crypto import compute_checksum, compute_shake
from splitrank.compilation.fragments import find_fragment, report_miss, require_fragment
from splitrank.compilation.integers import (
    bisect_right,
    contains_integer,
    count_integers,
    get_integer,
    read_little_endian,
)
from splitrank.compilation.memory import SPAN, Fields, Span, define_record, view_array
from splitrank.feed_settings.experiments import MAX_ARM_COUNT, compute_bucket
from splitrank.protocol.messages import MAX_RESPONSE_BYTES
from splitrank.protocol.tokens import MAX_REGION_BYTES

MAX_COMPACT_BYTES = 64_000  # Over HTTPS. A slow link completes a response in seconds.
REGION_HALF_SIZE = 6  # In bytes, of each integer in the key of a REGION.
_MIN_SLATE_BYTES = 1100  # Any page fits, and usually the other groups too.
_PROMOTED_PRECISION_BITS = 0  # Of a cursor, as for offers. Few promoted items change.
_PACK_REFERENCE_BYTES = 100  # A response without room to list a pack causes an early sync.
_KEEPING_LEVEL = 2  # From this `protocol_level` on, a device follows `keeps_promoted_items`.
_FALLBACK_BLOCK_COUNT = 2  # These fit a response beside the promoted items, even at the largest size.

SINGLE_SYNC = define_record("max_bytes", message=SPAN, request=REQUEST, claims=CLAIMS)


@kernel
def read_region_key(claims: Claims) -> tuple[int, int]:
    low = read_little_endian(claims.region, 0, REGION_HALF_SIZE)
    return low, read_little_endian(claims.region, REGION_HALF_SIZE, MAX_REGION_BYTES - REGION_HALF_SIZE)


@kernel
def get_step(request: Request, claims: Claims) -> int:
    return int(read_little_endian(claims.device_id, 8, 4) + request.slate_counter)


@kernel
def get_region(work: Workspace, claims: Claims) -> Fields:
    low, high = read_region_key(claims)
    fragments = view_array(work.snapshot, SNAPSHOT)[0].fragments
    return view_array(require_fragment(work.miss, fragments, Fragment.REGION, low, high, 0), REGION)[0]


@kernel
def _get_variant(work: Workspace, snapshot: Snapshot, region: Fields, claims: Claims) -> Fields:
    """The arms' digits are as in ArmAssigner. The segment 0 stands for those that no campaign names."""
    arm_digits, segment = 0, 0
    for experiment in view_array(snapshot.experiments, EXPERIMENT):
        bucket = compute_bucket(claims.unit_code, experiment.multiplier)
        arm_digits = arm_digits * MAX_ARM_COUNT + read_little_endian(experiment.bucket_arms, bucket, 1)
    if contains_integer(snapshot.segment_codes, claims.segment_code):
        segment = bisect_right(snapshot.segment_codes, claims.segment_code)
    found = require_fragment(
        work.miss, region.variants, Fragment.VARIANT, segment, arm_digits, claims.arm_code
    )
    return view_array(found, VARIANT)[0]


@kernel
def _is_in_cohort(work: Workspace, snapshot: Snapshot, claims: Claims) -> bool:
    """It equals `quality_signal.is_in_cohort`, by which aggregators accept a comparison."""
    if not snapshot.cohort_threshold:
        return False
    if not snapshot.cohort_seed.length:  # A version of release 0.2.0.
        return bool((read_little_endian(claims.device_id, 12, 4) + snapshot.model_version) % 10 == 0)
    scratch, start = work.scratch, work.scratch.end
    write_bytes(scratch, snapshot.cohort_seed)
    write_bytes(scratch, claims.device_id)
    digest = compute_shake(work.shake, scratch.buffer, start, scratch.end - start)
    scratch.end = start
    return bool(read_little_endian(digest, 0, 4) < snapshot.cohort_threshold)


@kernel
def _write_model(
    work: Workspace, snapshot: Snapshot, request: Request, claims: Claims, has_space: bool
) -> None:
    """Write the model if the device lacks it, and otherwise only its version."""
    fields = view_array(snapshot.model_fields, MODEL_FIELDS)[0]
    if has_space and request.model_version >= snapshot.model_version:
        content = snapshot.version_field
    elif has_space and contains_integer(snapshot.versions_with_weights, request.model_version):
        is_asked = _is_in_cohort(work, snapshot, claims)
        content = fields.inside_without_weights if is_asked else fields.outside_without_weights
    else:
        content = fields.inside_cohort if _is_in_cohort(work, snapshot, claims) else fields.outside_cohort
    write_bytes(work.output, content)


@kernel
def _write_variant_fragment(work: Workspace, table: Span, kind: int, argument: int, variant: Fields) -> None:
    """Other variants share it, so only a miss names `variant`."""
    found = find_fragment(table, kind, argument, 0, 0)
    if not found.address:
        report_miss(work.miss, kind, argument, variant.variant_index, 0)
    write_bytes(work.output, found)


@kernel
def _can_keep_promoted_items(work: Workspace, request: Request, variant: Fields) -> bool:
    """A device that changes its feature space then needs only their vectors."""
    has_items = request.feature_space.length and work.update.kept_count and variant.last_promoted_revision
    return bool(has_items and request.protocol_level >= _KEEPING_LEVEL)


@kernel
def _write_rules(work: Workspace, request: Request, variant: Fields, has_space: bool) -> bool:
    """Write the switches, and whatever the device lacks of the rules and the promoted items.

    Return False if it has later rules. A restore may lower their revision, but then no device keeps them.
    """
    rules, since_revision = view_array(work.snapshot, SNAPSHOT)[0].rules, request.catalog_revision
    write_bytes(work.output, variant.switch_fields)
    keeps_rules, kind = has_space and work.update.kept_count > 0, Fragment.PROMOTED_UPDATES.value
    has_digest = are_bytes_equal(request.rules_digest, variant.rules_digest)
    if not has_digest or (variant.rules_digest.length and not keeps_rules):
        if keeps_rules and request.rules_revision > variant.rules_revision:
            return False
        digest = read_little_endian(variant.rules_digest, 0, variant.rules_digest.length)
        _write_variant_fragment(work, rules, Fragment.RULES.value, digest, variant)
        if has_digest and _can_keep_promoted_items(work, request, variant):
            kind = Fragment.PROMOTED_REFILL.value
        else:
            since_revision = 0
    if since_revision < variant.last_promoted_revision or kind == Fragment.PROMOTED_REFILL:
        since_revision = round_revision(variant.promoted_counts, since_revision, _PROMOTED_PRECISION_BITS)
        _write_variant_fragment(work, variant.promoted_updates, kind, since_revision, variant)
    return True


@kernel
def _write_orders_and_dictionary(work: Workspace, snapshot: Snapshot) -> None:
    output, slate = work.output, work.slate
    write_field_prefix(output, ResponseField.ORDERED_ITEM_NUMBERS, ITEM_NUMBER_SIZE * slate.order_count)
    for index in range(slate.order_count):
        write_little_endian(output, ITEM_NUMBER_SIZE, slate.item_numbers[index])
    if not work.update.kept_count:
        write_field_prefix(output, ResponseField.DISPLAY_DICTIONARY, snapshot.dictionary.length)
        write_bytes(output, snapshot.dictionary)


@kernel
def _write_library(
    work: Workspace,
    region: Fields,
    variant: Fields,
    request: Request,
    step: int,
    max_end: int,
    is_personalized: bool,
) -> bool:
    """Write the offers, the slate and the details. Return False if a new library must supply the slate."""
    library, slates = view_array(region.library, LIBRARY)[0], view_array(region.slates, SLATES)[0]
    update, output = work.update, work.output
    max_end = min(max_end - update.frame_bytes, output.end + MAX_COMPACT_BYTES)
    write_offers(work, library, max_end - output.end - _MIN_SLATE_BYTES)
    selection = get_page_selection(work, slates, min(update.vector_count, update.shown_count))
    held_count, slate_position = selection.held_count, (0, 0)
    # A pack sets the details back, so a refill for an assignment that the device has seen could repeat.
    may_refill = update.kept_count > 0 and lacks_slate(work, library, held_count, request.catalog_revision)
    if lacks_slate(work, library, held_count, get_filled_revision(update)):
        position = require_fragment(work.miss, library.fragments, Fragment.SLATE_POSITION, held_count, 0, 0)
        slate_position = get_integer(position, 0), get_integer(position, 1)
    required_position = (0, 0) if may_refill else slate_position
    if not has_rows_before(update, required_position):
        write_hidden_offers(work, library)  # No row may precede them.
    write_page(work, library, slates, selection, step, get_filled_revision(update))
    max_end -= CURSOR_BYTES
    if is_personalized:
        orders, max_bytes = view_array(work.snapshot, SNAPSHOT)[0].orders, max_end - output.end
        write_personal_groups(
            work, slates, variant, orders, selection, step, max_bytes - _PACK_REFERENCE_BYTES
        )
    write_rest(work, library, request, step, max_end, required_position)
    return not may_refill or has_rows_before(update, slate_position)


@kernel
def _finish_body(work: Workspace, start: int) -> None:
    """Fill in the header of the first frame, and append the others."""
    output, length = work.output, work.output.end - start - FRAME_HEADER_SIZE
    store_little_endian(output.buffer, start, 4, length)
    store_little_endian(
        output.buffer, start + 4, 4, compute_checksum(output.buffer, output.end - length, length)
    )
    for index in range(work.update.frame_count):
        write_bytes(output, work.update.frames[index])
    charge_early_requests(work)


@kernel
def _has_lost_revision(snapshot: Snapshot, request: Request) -> bool:
    """Without a continuation, a device names the revision of its details, and may have any later one."""
    index = bisect_right(snapshot.lost_revisions, request.catalog_revision)
    may_be_later = request.library_id.length > 0 and request.continuation.length == 0
    return bool(index % 2 == 1 or (may_be_later and index < count_integers(snapshot.lost_revisions)))


@kernel
def _write_head(
    work: Workspace, region: Fields, variant: Fields, request: Request, claims: Claims, has_space: bool
) -> bool:
    """Write the fields that no size limit omits. Return False if the device has later rules."""
    snapshot = view_array(work.snapshot, SNAPSHOT)[0]
    _write_model(work, snapshot, request, claims, has_space)
    is_lost = _has_lost_revision(snapshot, request)
    write_bytes(work.output, region.lost_revision_fields if is_lost else region.encoded_fields)
    has_rules = _write_rules(work, request, variant, has_space)
    _write_orders_and_dictionary(work, snapshot)
    return has_rules


@kernel
def write_answer(work: Workspace, request: Request, claims: Claims, max_bytes: int) -> int:
    """Append a body that exceeds `max_bytes` only for the model, the rules and a slate's items.

    Return a Status. Unless it returns ANSWERED, the caller discards what it has appended.
    """
    if not request.protocol_level:
        return Status.PLAIN_SYNC.value
    snapshot, region = view_array(work.snapshot, SNAPSHOT)[0], get_region(work, claims)
    library, update, output = view_array(region.library, LIBRARY)[0], work.update, work.output
    work.region_index, work.early_request_count = region.region_index, 0
    variant = _get_variant(work, snapshot, region, claims)
    has_space = are_bytes_equal(request.feature_space, snapshot.feature_space)
    find_ordered_items(work.slate, snapshot.orders, claims.order_keys)
    step = get_step(request, claims)
    has_cursor = decode_continuation(update.sent, request.continuation)
    has_library = has_cursor and are_bytes_equal(request.library_id, region.library_id)
    held_count = request.block_count if has_library and not _has_lost_revision(snapshot, request) else 0
    has_tiles = has_library and is_recent_minute(work, update.sent[Cursor.SYNC_MINUTE])
    start, max_count, is_personalized = output.end, request.max_block_count, work.is_personalized != 0
    while True:  # A further pass starts a new library.
        max_end = reserve_bytes(output, FRAME_HEADER_SIZE) + FRAME_HEADER_SIZE + max_bytes
        write_bytes(output, work.leading_fields)
        if not has_cursor or update.sent[Cursor.DIRECTORY_CODE] != work.directory_code:
            write_bytes(output, work.gateways_field)
        start_update(work, library, request, held_count, max_count, has_space)
        if not _write_head(work, region, variant, request, claims, has_space):
            return Status.RULES_AHEAD.value
        withdrawal_bytes = (max_end - output.end - _MIN_SLATE_BYTES - CURSOR_BYTES) // 2 if has_tiles else 0
        write_withdrawals(work, library, request, withdrawal_bytes)
        # All devices change the space within a minute, so that response has only the vectors of a slate.
        block_bytes = max_end - output.end - _MIN_SLATE_BYTES - CURSOR_BYTES if has_space else 0
        add_first_blocks(work, library, block_bytes)
        has_slate = _write_library(work, region, variant, request, step, max_end, is_personalized)
        is_too_large = output.end - start + update.frame_bytes >= MAX_RESPONSE_BYTES
        if is_too_large and max_count > _FALLBACK_BLOCK_COUNT:
            max_count, is_personalized = _FALLBACK_BLOCK_COUNT, False
        elif has_slate:
            _finish_body(work, start)
            return Status.ANSWERED.value
        clear_continuation(update.sent)
        output.end, held_count, has_cursor = start, 0, True


@entry_point
def answer_single_sync(work: Workspace, sync: Annotated[Any, SINGLE_SYNC]) -> int:
    """For a caller that has the claims instead of a token. The body starts the output."""
    if not decode_sync(sync.request, sync.message):
        return Status.MALFORMED.value
    work.output.end = work.scratch.end = 0
    work.directory_code = compute_checksum(work.gateways_field, 0, work.gateways_field.length)
    return write_answer(work, sync.request, sync.claims, sync.max_bytes)
