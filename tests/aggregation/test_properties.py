"""The verdict rules against a one-upload-at-a-time model, and the decoders against arbitrary bytes."""

import contextlib
import struct
import zlib
from types import SimpleNamespace

import msgspec
import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from fixtures.aggregation import create_table, create_upload
from splitrank.aggregation.encoding import decode_versioned, encode_versioned
from splitrank.aggregation.index import tail
from splitrank.aggregation.index.tail import TailIndex
from splitrank.aggregation.log import BaseSum, Head, Seal
from splitrank.aggregation.segments import Segment, merge_segments
from splitrank.aggregation.transport import AppendReply, AppendRequest
from splitrank.aggregation.uploads import ROW_DTYPE, ROW_STRUCT, UploadTable
from splitrank.aggregation.verdicts import Policy, Quota, UploadStatus, classify_uploads
from splitrank.privacy.randomizer import DEFAULT_PRIVACY
from splitrank.protocol.framing import ProtocolError
from splitrank.protocol.messages import UploadKind, UploadRequest
from splitrank.versions.clock import ClusterTime

identifiers = st.integers(0, 4).map(lambda number: (number << 61 | number).to_bytes(16, "big"))
requests = st.builds(
    UploadRequest,
    st.just(b""),
    identifiers,
    st.integers(0, 5),
    st.sampled_from(UploadKind),
    st.sampled_from([b"\x00", b"\x01", b"\x00", b"\x0f", b"\x10", b"", bytes(6), b"\x03" * 10]),
)
batches = st.lists(st.tuples(identifiers, requests), max_size=12)
RECORDS = {
    version: SimpleNamespace(
        privacy=DEFAULT_PRIVACY,
        weight_count=10,
        cohort_seed=b"seed",
        cohort_fraction=version % 2,
        round_version=0,
        has_gate=True,
    )
    for version in range(1, 5)
}


def classify_by_model(device_id, request, log, policy):
    """Return the verdict by docs/contributor/aggregation.md. `log` holds (sequence, device_id, request)."""
    head = policy.head
    if 1 <= request.base_version < head.expiry_floor:
        return UploadStatus.EXPIRED, None
    entries = [(sequence, logged) for sequence, owner, logged in log if owner == device_id]
    for sequence, logged in entries:
        if logged.upload_id == request.upload_id and sequence > head.deleted_sequence:
            return (UploadStatus.DUPLICATE, sequence) if logged == request else (UploadStatus.CONFLICT, None)
    if 1 <= request.base_version < head.staleness_floor:
        return UploadStatus.STALE, None
    if request.base_version not in policy.record_by_version:
        return UploadStatus.UNKNOWN_VERSION, None
    if request.kind == UploadKind.COUNTER:
        if len(request.payload) < 6 or not policy.accepts_counters:
            return UploadStatus.MALFORMED, None
    elif len(request.payload) != 1 or request.payload[0] >= (
        2 if request.kind == UploadKind.COMPARISON else 16
    ):
        return UploadStatus.MALFORMED, None
    if policy.is_store_full:
        return UploadStatus.STORE_FULL, None
    if any(sum(sequence > after for sequence, _ in entries) >= limit for after, limit in policy.quotas):
        return UploadStatus.RATE_LIMITED, None
    if request.kind == UploadKind.COMPARISON and not RECORDS[request.base_version].cohort_fraction:
        return UploadStatus.MALFORMED, None
    log.append((head.sequence + 1, device_id, request))
    return UploadStatus.ACCEPTED, head.sequence + 1


@given(st.lists(st.tuples(batches, st.integers(0, 3), st.integers(0, 9)), max_size=24))
@pytest.mark.slow
def test_verdicts_equal_those_of_the_sequential_model(rounds):
    with (
        pytest.MonkeyPatch.context() as patch
    ):  # Small tables, so that buckets collide and tables are dropped.
        patch.setattr(tail, "_MIN_CAPACITY", 5)
        index, log, sequence = TailIndex(), [], 0
        for round_index, (uploads, unfolded_count, fullness) in enumerate(rounds):
            deleted_sequence = max(sequence - 5, 0)
            head = Head(0, sequence, 0, deleted_sequence, 0, round_index // 5, round_index // 10)
            quotas = (Quota(max(sequence - unfolded_count, 0), 2), Quota(deleted_sequence, 3))
            policy = Policy(head, RECORDS, quotas, fullness == 9, accepts_counters=round_index > 1)
            index.drop_through(deleted_sequence)
            table = create_table(uploads)
            classification = classify_uploads(table, index.find_matches(table), policy)
            actual = [
                (verdict, batch if verdict in (UploadStatus.ACCEPTED, UploadStatus.DUPLICATE) else None)
                for verdict, batch in zip(
                    classification.verdicts.tolist(), classification.sequences.tolist(), strict=True
                )
            ]
            assert actual == [classify_by_model(*upload, log, policy) for upload in uploads]
            if accepted := table.select_rows(classification.verdicts == UploadStatus.ACCEPTED):
                sequence += 1
                index.add_segment(Segment(sequence, [len(accepted)], accepted))


def test_index_finds_exactly_each_devices_uploads_across_tables():
    rng = np.random.default_rng(1)
    device_numbers = rng.zipf(1.1, 300_000) % 50_000 + rng.integers(2000, size=300_000)
    rows = np.zeros(len(device_numbers), ROW_DTYPE)
    rows["device_id"][:, 1] = device_numbers.astype(np.uint64) * np.uint64(0x9E3779B97F4A7C15)
    rows["upload_id"][:, 0] = np.arange(len(rows))
    uploads, index = UploadTable(rows.tobytes(), [b"\x01"] * len(rows)), TailIndex()
    for start in range(0, len(rows), 5000):
        index.add_segment(Segment(start // 1000 + 1, [1000] * 5, uploads.slice_rows(start, start + 5000)))
    matches = index.find_matches(uploads.slice_rows(0, 200))
    upload_numbers = matches.entries["upload_id"][:, 0]
    assert (matches.sequences == upload_numbers // 1000 + 1).all()
    for row_index in range(200):
        expected = np.flatnonzero(device_numbers == device_numbers[row_index])
        assert sorted(upload_numbers[matches.row_indices == row_index]) == list(expected)
    index.drop_through(200)
    assert 100_000 <= len(index) < 200_000


@given(st.lists(st.integers(1, 4), min_size=1, max_size=8), st.data())
def test_slice_of_a_merged_segment_equals_the_merge_of_those_batches(batch_sizes, data):
    segments = [
        Segment(sequence, [size], create_table([create_upload() for _ in range(size)]))
        for sequence, size in enumerate(batch_sizes, start=1)
    ]
    after = data.draw(st.integers(0, len(segments) - 1))
    through = data.draw(st.integers(after + 1, len(segments) + 2))
    assert merge_segments(segments).slice_batches(after, through) == merge_segments(segments[after:through])


_TABLE = UploadTable(ROW_STRUCT.pack(bytes(16), bytes(16), 1, 0), [b"\x03"])
MESSAGES = [
    AppendRequest(0, 1, _TABLE),
    AppendReply("", 0, b"\x00", [1]),
    Head(),
    Segment(1, [1], _TABLE),
    Seal(1, 1, [BaseSum(1, 1, 0, 0, [3, -4])]),
    ClusterTime(1.5, 1),
]


@pytest.mark.parametrize("message", MESSAGES, ids=lambda message: type(message).__name__)
@given(st.data())
@pytest.mark.slow
def test_corruption_is_always_detected(message, data):
    encoded = bytearray(encode_versioned(message))
    assert decode_versioned(bytes(encoded), type(message)) == message
    offset = data.draw(st.integers(0, len(encoded) - 1))
    encoded[offset] ^= data.draw(st.integers(1, 255))
    for corrupted in (encoded, encoded[:offset]):
        with pytest.raises(ProtocolError):
            decode_versioned(bytes(corrupted), type(message))


@pytest.mark.parametrize("message", MESSAGES, ids=lambda message: type(message).__name__)
def test_every_other_format_byte_is_refused(message):
    for format_version in (0, *range(2, 256)):
        with pytest.raises(ProtocolError):
            decode_versioned(encode_versioned(message, format_version), type(message))


@pytest.mark.parametrize("message", MESSAGES, ids=lambda message: type(message).__name__)
@given(st.integers(0, 60), st.integers(0, 3), st.binary(max_size=6))
@pytest.mark.slow
def test_mutation_under_a_valid_checksum_is_refused_or_usable(message, offset, removed_count, inserted):
    body = msgspec.msgpack.encode(message)
    body = body[:offset] + inserted + body[offset + removed_count :]
    with contextlib.suppress(ProtocolError):
        decoded = decode_versioned(
            b"\x01" + struct.pack("<II", len(body), zlib.crc32(body)) + body, type(message)
        )
        assert type(decoded) is type(message)
        if isinstance(decoded, AppendRequest):
            policy = Policy(Head(), RECORDS, (Quota(0, 1),), is_store_full=False)
            assert len(
                classify_uploads(decoded.uploads, TailIndex().find_matches(decoded.uploads), policy).verdicts
            ) == len(decoded.uploads)


def test_no_two_one_byte_payloads_share_a_checksum():
    uploads = [create_upload(payload=bytes([byte]), kind=kind) for byte in range(256) for kind in UploadKind]
    assert len(set(create_table(uploads).compute_payload_checksums())) == len(uploads)


def test_unknown_format_version_names_the_remedy():
    with pytest.raises(ProtocolError, match=r"format 0x02.*same SplitRank release"):
        decode_versioned(b"\x02" + encode_versioned(Head())[1:], Head)
