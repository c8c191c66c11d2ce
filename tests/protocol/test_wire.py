import contextlib
import dataclasses
import subprocess
import sys
from pathlib import Path

import msgspec
import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from fixtures.mutations import generate_mutations
from splitrank.protocol import messages, rules, versions, wire
from splitrank.protocol.framing import ProtocolError, create_frame, read_single_frame
from splitrank.protocol.messages import GatewayAddress, Outcome, SyncRequest, SyncResponse, UploadRequest
from splitrank.protocol.sync_body import decode_sync_body
from splitrank.protocol.tables import (
    ATTRIBUTE_DTYPE,
    MAX_RELATED_COUNT,
    MAX_SLOT_COUNT,
    NO_SLOT,
    PRIOR_DTYPE,
    SALE_PERIOD_DTYPE,
    ItemTable,
    decode_table,
    encode_table,
)

UNKNOWN_FIELD = b"\xa2\x06\x03new"  # Field 100, with three bytes.


def create_table(seed, row_count):
    generator = np.random.default_rng(seed)

    def draw_rows(dtype):
        return np.frombuffer(generator.bytes(row_count * np.dtype(dtype).itemsize), dtype)

    related_slots = generator.integers(MAX_SLOT_COUNT, size=(row_count, MAX_RELATED_COUNT), dtype=np.uint16)
    related_slots[np.arange(MAX_RELATED_COUNT) >= generator.integers(9, size=(row_count, 1))] = NO_SLOT
    return ItemTable(
        row_count=row_count,
        slots=np.sort(generator.choice(MAX_SLOT_COUNT, row_count, replace=False)).astype(np.uint16),
        attributes=draw_rows(ATTRIBUTE_DTYPE),
        priors=draw_rows(PRIOR_DTYPE),
        feature_space=b"A" * 16,
        vectors=draw_rows("12u1"),
        displays=[generator.bytes(generator.integers(300)) for _ in range(row_count)],
        availabilities=draw_rows("u1") & 1,
        prices=generator.choice(["", "5", "129.99"], row_count).tolist(),
        currencies=generator.choice(["", "EUR"], row_count).tolist(),
        sale_prices=generator.choice(["", "0.10"], row_count).tolist(),
        sale_periods=draw_rows(SALE_PERIOD_DTYPE),
        related_slots=related_slots,
    )


def test_compiled_schema_is_current(tmp_path):
    directory = Path(wire.__file__).parent
    arguments = [f"--proto_path={directory}", f"--descriptor_set_out={tmp_path}/schema", "splitrank.proto"]
    subprocess.run([sys.executable, "-m", "grpc_tools.protoc", *arguments], check=True)
    assert (tmp_path / "schema").read_bytes() == (directory / "splitrank.binpb").read_bytes(), "make schema"


@pytest.mark.parametrize("name", sorted(wire.MESSAGE_CLASSES.keys() - {"ItemTable"}))
def test_record_has_the_fields_of_the_schema(name):
    record_type = getattr(messages, name, None) or getattr(rules, name, None) or getattr(versions, name)
    assert set(record_type.__struct_fields__) == set(wire.MESSAGE_CLASSES[name].DESCRIPTOR.fields_by_name)


def test_request_round_trips_and_is_closed():
    request = SyncRequest(token=b"token", catalog_revision=2**53 - 1, receipts=(b"a", b""), block_count=3)
    frame = wire.encode_message(request)
    assert wire.decode_request(frame, SyncRequest) == request
    with pytest.raises(ProtocolError, match="no field 100"):
        wire.decode_request(create_frame(read_single_frame(frame) + UNKNOWN_FIELD), SyncRequest)


@pytest.mark.parametrize(
    ("record", "field_name"),
    [
        (SyncRequest(token=b"", block_count=256), "block_count"),
        (SyncRequest(token=b"", receipts=(b"",) * 17), "receipts"),
        (UploadRequest(b"", b"short", 1, 0, b""), "upload_id"),
        (UploadRequest(b"", bytes(16), 1, 99, b""), "kind"),
    ],
)
def test_value_out_of_range_is_refused_with_its_field(record, field_name):
    with pytest.raises(ProtocolError, match=rf"\.{field_name}:"):
        wire.decode_request(wire.encode_message(record), type(record))


def test_response_survives_unknown_fields_values_and_frames():
    privacy = versions.PrivacyParameters(99, 4.0, 1.0)
    model = versions.Model(3, b"tag", 99, b"weights", b"digest", privacy, 0, b"", 0.5)
    response = SyncResponse(
        model_version=3, model=model, outcomes=(Outcome(99, 1),), gateways=(GatewayAddress("http://a", 1, 2),)
    )
    content = wire.encode_fields(SyncResponse, **msgspec.structs.asdict(response)) + UNKNOWN_FIELD
    assert decode_sync_body(create_frame(content) + create_frame(b"later")) == (response, [], [])


@given(st.integers(0, 2**32), st.integers(1, 400))
@pytest.mark.slow
def test_table_round_trips(seed, row_count):
    table = create_table(seed, row_count)
    decoded = decode_table(read_single_frame(encode_table(table)) + UNKNOWN_FIELD)
    np.testing.assert_equal(dataclasses.asdict(decoded), dataclasses.asdict(table))


def test_mutated_table_is_refused_or_has_whole_columns():
    for content in generate_mutations(read_single_frame(encode_table(create_table(1, 3))), 4000):
        with contextlib.suppress(ProtocolError):
            columns = dataclasses.asdict(decode_table(content))
            row_count, *_ = map(columns.pop, ("row_count", "feature_space", "empties_slots"))
            assert {len(column) for column in columns.values() if column is not None} <= {row_count}


def test_rows_of_all_updates_are_bounded_together():
    table = encode_table(
        ItemTable(row_count=MAX_SLOT_COUNT, slots=np.arange(MAX_SLOT_COUNT, dtype=np.uint16))
    )
    with pytest.raises(ProtocolError, match="524288 rows"):
        decode_sync_body(wire.encode_message(SyncResponse(model_version=1, update_count=9)) + table * 9)
