"""The kernels that admit and answer a batch of requests. See docs/contributor/answers.md.

The steps of a job, with their modules in `gateway` or `candidates`:

1. requests.py decodes the request.
2. authentication.py decrypts the token, and looks up the revocation.
3. rate_limits.py counts it against the device's limits, once even if the job is repeated. An upload ends
   here.
4. outcomes.py verifies the receipts, and finds their outcomes.
5. directory.py selects the device's gateways.
6. assembly.py selects the region, arms and campaigns, and writes the model, the rules and the orders.
7. continuations.py and compact.py apply the cursor and the downloaded packs, and add blocks and vectors.
8. offer_selection.py writes the offers that fit.
9. slate_assembly.py and item_groups.py write the slate.
10. pack_listing.py, refill.py and detail_selection.py write the packs, further vectors, the details and the
    next cursor.

A job ends with a `Status`, and the interpreter words each refusal. Without a current freshness lease, a first
call only admits the jobs, the interpreter suspends those that must wait, and a second call answers the
others.

To add a field to the response, write it in assembly.py if it depends on the request in a few integers. If it
needs an encoder, add a kind to `Fragment`, call `require_fragment` with a key that many devices share, and
build it in its owner's `add_fragment`.
"""

from enum import IntEnum
from typing import Annotated, TypeAlias

from splitrank.candidates.assembly import get_region, write_answer
from splitrank.candidates.fields import OutcomeField, ResponseField
from splitrank.candidates.layout import CLAIMS, LIBRARY, REQUEST, SNAPSHOT, Status, Workspace
from splitrank.candidates.prefetching import PREFETCH, PREFETCH_STAGE_COUNT, prefetch_answer
from splitrank.candidates.requests import UPLOAD, decode_sync, decode_upload
from splitrank.compilation import entry_point, kernel
from splitrank.compilation.buffers import (
    LENGTH_DELIMITED,
    are_bytes_equal,
    reserve_bytes,
    store_little_endian,
    write_bytes,
    write_integer_field,
    write_little_endian,
    write_varint,
)
from splitrank.compilation.memory import (
    INT64,
    PREFETCH_QUEUE,
    SPAN,
    Fields,
    define_record,
    flush_prefetches,
    set_span,
    view_array,
)
from splitrank.gateway.authentication import AUTHENTICATOR, PLAINTEXT_SIZE, authenticate_device
from splitrank.gateway.directory import select_gateways
from splitrank.gateway.jobs import MAX_JOB_COUNT, JobKind, Jobs
from splitrank.gateway.outcomes import OUTCOMES, resolve_receipt
from splitrank.gateway.rate_limits import (
    RATE_LIMITER,
    admit_request,
    admit_response,
    get_usage,
    limit_response_size,
)
from splitrank.protocol.messages import MAX_RECEIPTS_PER_SYNC, OutcomeStatus

MAX_REPORTED_LAG = 5


class LibraryState(IntEnum):
    """How much of its library a device held, given the size that it allows."""

    EMPTY = 0
    FILLING = 1
    OLD_VECTORS = 2
    COMPLETE = 3


JOB = define_record(
    message=SPAN,
    plaintext=SPAN,
    request=REQUEST,
    upload=UPLOAD,
    claims=CLAIMS,
    prefetch=PREFETCH,
    outcome_statuses=(INT64, MAX_RECEIPTS_PER_SYNC),
)
COUNTS = define_record(
    slates=(INT64, 2),  # By `is_personalized`.
    libraries=(INT64, len(LibraryState)),
    lags=(INT64, MAX_REPORTED_LAG + 2),  # The last is for a device without a model.
    outcomes=(INT64, len(OutcomeStatus)),
)
BATCH = define_record(
    "next_index",  # A call that raises leaves it at the job in progress. The next call repeats that job.
    "output_end",  # Of the completed responses.
    unix_time="f8",
    shared_fields=SPAN,  # What every response has in common.
    authenticator=SPAN,
    limiter=SPAN,
    outcomes=SPAN,
    directory=SPAN,
    plaintexts=SPAN,  # Of each job's token.
    counts=COUNTS,
    prefetch_queue=PREFETCH_QUEUE,
    jobs=(JOB, MAX_JOB_COUNT),
)
Batch: TypeAlias = Annotated[Fields, BATCH]


@kernel
def _admit_job(batch: Batch, table: Jobs, index: int) -> int:
    """Decode it, and check its token, its revocation and its request limit. Return a Status."""
    job, start = batch.jobs[index], table.message_starts[index]
    set_span(job.message, table.messages, start, table.message_ends[index] - start)
    set_span(job.plaintext, batch.plaintexts, index * PLAINTEXT_SIZE, PLAINTEXT_SIZE)
    if table.kinds[index] == JobKind.UPLOAD:
        if not decode_upload(job.upload, job.message):
            return Status.MALFORMED.value
        job.request.token = job.upload.token
    elif not decode_sync(job.request, job.message):
        return Status.MALFORMED.value
    authenticator = view_array(batch.authenticator, AUTHENTICATOR)[0]
    status = authenticate_device(authenticator, job.request.token, job.plaintext, batch.unix_time, job.claims)
    if status == Status.ADMITTED and table.kinds[index] != JobKind.RESUMED_SYNC:
        limiter = view_array(batch.limiter, RATE_LIMITER)[0]
        if not admit_request(limiter, get_usage(limiter, job.claims.device_id)):
            return Status.RATE_LIMITED.value
    return status


@kernel
def _write_outcome(writer: Fields, status: int, version: int) -> None:
    write_varint(writer, ResponseField.OUTCOMES << 3 | LENGTH_DELIMITED)
    length_offset = reserve_bytes(writer, 1)
    write_integer_field(writer, OutcomeField.STATUS, status)
    write_integer_field(writer, OutcomeField.VERSION, version)
    store_little_endian(writer.buffer, length_offset, 1, writer.end - length_offset - 1)


@kernel
def _write_leading_fields(work: Workspace, batch: Batch, index: int) -> None:
    job, scratch, outcomes = batch.jobs[index], work.scratch, view_array(batch.outcomes, OUTCOMES)[0]
    scratch.end = 0
    write_bytes(scratch, batch.shared_fields)
    for receipt_index in range(job.request.receipt_count):
        receipt = job.request.receipts[receipt_index]
        status, version = resolve_receipt(
            work.miss, outcomes, job.claims.device_id, receipt, index, receipt_index
        )
        _write_outcome(scratch, status, version)
        job.outcome_statuses[receipt_index] = status
    set_span(work.leading_fields, scratch.buffer, 0, scratch.end)


@kernel
def _classify_library(work: Workspace, job: Fields) -> LibraryState:
    request, region = job.request, get_region(work, job.claims)
    if not (request.block_count and are_bytes_equal(request.library_id, region.library_id)):
        return LibraryState.EMPTY
    if request.block_count < min(request.max_block_count, view_array(region.library, LIBRARY)[0].block_count):
        return LibraryState.FILLING
    has_space = are_bytes_equal(request.feature_space, view_array(work.snapshot, SNAPSHOT)[0].feature_space)
    has_vectors = has_space and request.vector_block_count >= request.block_count
    return LibraryState.COMPLETE if has_vectors else LibraryState.OLD_VECTORS


@kernel
def _count_answer(work: Workspace, counts: Fields, job: Fields) -> None:
    request = job.request
    lag = min(view_array(work.snapshot, SNAPSHOT)[0].model_version - request.model_version, MAX_REPORTED_LAG)
    counts.libraries[_classify_library(work, job).value] += 1
    counts.slates[work.is_personalized] += 1
    counts.lags[lag if request.model_version else MAX_REPORTED_LAG + 1] += 1
    for index in range(request.receipt_count):
        counts.outcomes[job.outcome_statuses[index]] += 1


@kernel
def _finish_output(work: Workspace, batch: Batch, table: Jobs, index: int) -> None:
    table.response_starts[index], table.response_ends[index] = batch.output_end, work.output.end
    batch.output_end = work.output.end


@kernel
def _extract_upload(work: Workspace, batch: Batch, table: Jobs, index: int) -> int:
    """Write its ROW_STRUCT and its payload, which the interpreter submits."""
    job, output = batch.jobs[index], work.output
    output.end = batch.output_end
    write_bytes(output, job.claims.device_id)
    write_bytes(output, job.upload.upload_id)
    write_little_endian(output, 4, job.upload.base_version)
    write_little_endian(output, 1, job.upload.kind)
    write_bytes(output, job.upload.payload)
    _finish_output(work, batch, table, index)
    return Status.SUSPENDED.value


@kernel
def _answer_job(work: Workspace, batch: Batch, table: Jobs, index: int) -> int:
    """Return a Status. It changes no count before the response is complete, so it can be repeated."""
    job, snapshot = batch.jobs[index], view_array(work.snapshot, SNAPSHOT)[0]
    request, max_bytes = job.request, table.byte_limits[index]
    if request.model_version > snapshot.model_version or request.catalog_revision > snapshot.revision:
        return Status.DEVICE_AHEAD.value
    limiter = view_array(batch.limiter, RATE_LIMITER)[0]
    usage = get_usage(limiter, job.claims.device_id)
    _write_leading_fields(work, batch, index)
    select_gateways(work, batch.directory, job.claims.device_id, request.continuation)
    work.output.end = batch.output_end
    status = write_answer(work, request, job.claims, limit_response_size(limiter, usage, max_bytes))
    if status != Status.ANSWERED:
        return status
    _count_answer(work, batch.counts, job)
    # Datagrams do not carry a larger body. It counts when the device repeats its request over HTTPS.
    if not admit_response(
        limiter, usage, min(work.output.end - batch.output_end, max_bytes), request.block_count > 0
    ):
        return Status.RATE_LIMITED.value
    _finish_output(work, batch, table, index)
    return status


@kernel
def _advance_prefetches(work: Workspace, batch: Batch, table: Jobs, start: int, newest_index: int) -> None:
    """Run the first stage of the job at `newest_index`, and the next stage of each from `start` to it."""
    for index in range(start, min(newest_index + 1, table.job_count)):
        if table.statuses[index] == Status.ADMITTED and table.kinds[index] != JobKind.UPLOAD:
            job, stage = batch.jobs[index], newest_index - index
            prefetch_answer(batch.prefetch_queue, work, job.prefetch, job.request, job.claims, stage)
    flush_prefetches(batch.prefetch_queue)


@entry_point
def process_jobs(work: Workspace, batch: Batch, table: Jobs, answers_syncs: bool) -> int:
    """Admit the RECEIVED jobs, and answer the ADMITTED ones. Return the job count."""
    for index in range(table.job_count):
        if table.statuses[index] == Status.RECEIVED:
            batch.next_index = index
            table.statuses[index] = _admit_job(batch, table, index)
    prefetch_end = 0  # Earlier jobs have started their stages.
    for index in range(table.job_count):
        if table.statuses[index] == Status.ADMITTED:
            batch.next_index = index
            if table.kinds[index] == JobKind.UPLOAD:
                table.statuses[index] = _extract_upload(work, batch, table, index)
            elif answers_syncs:
                if work.is_personalized:
                    for newest_index in range(max(prefetch_end, index), index + PREFETCH_STAGE_COUNT):
                        _advance_prefetches(work, batch, table, index, newest_index)
                    prefetch_end = index + PREFETCH_STAGE_COUNT
                table.statuses[index] = _answer_job(work, batch, table, index)
    table.output = work.output.buffer
    return int(table.job_count)
