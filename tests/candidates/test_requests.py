"""The kernel accepts the frames that the SDK's codec accepts, and reads the same values."""

from random import Random

import pytest

from fixtures.kernels import CALL, decode_sync, decode_upload
from fixtures.seeds import list_seeds
from splitrank.compilation.memory import SPAN, UINT8, Record, view_array
from splitrank.protocol.framing import ProtocolError, create_frame
from splitrank.protocol.integers import encode_varint
from splitrank.protocol.messages import SyncRequest, UploadRequest
from splitrank.protocol.wire import MESSAGE_CLASSES, decode_request

INTEGERS = [
    bound + offset for bound in (1, 16, 255, 2**31, 2**32, 2**53, 2**63, 2**64) for offset in (-1, 0, 1)
]
LENGTHS = 0, 1, 7, 8, 9, 15, 16, 17, 64, 65, 128


def draw_varint(rng, value):
    """Return an encoding that may be padded, or have bits above the type's."""
    encoded = encode_varint(value)
    if rng.random() < 0.03:
        padding = b"\x80" * rng.randrange(10) + bytes([rng.choice((0, 0, 1, 16, 127))])
        return encoded[:-1] + bytes([encoded[-1] | 128]) + padding
    return encoded


def draw_field(rng, fields):
    field = rng.choice(fields)
    number, wire_type = field.number, 2 * (field.type == field.TYPE_BYTES)
    if rng.random() < 0.02:
        number, wire_type = rng.choice((number, 0, len(fields) + 1, 2**29 + number)), rng.randrange(8)
    tag = draw_varint(rng, number << 3 | wire_type)
    if wire_type == 2:
        value = rng.randbytes(rng.choice(LENGTHS if rng.random() < 0.3 else LENGTHS[:4]))
        repeat_count = rng.choice((1, 1, 15, 16, 17)) if field.name == "receipts" else 1
        return (tag + draw_varint(rng, len(value)) + value) * repeat_count
    return tag + draw_varint(rng, rng.choice(INTEGERS) if rng.random() < 0.3 else rng.randrange(6))


def mutate_bytes(rng, content):
    start = rng.randrange(len(content) + 1)
    return content[:start] + rng.randbytes(rng.randrange(3)) + content[start + rng.choice((0, 1, 2, 999)) :]


def draw_frame(rng, request_type):
    message_class, is_sync = MESSAGE_CLASSES[request_type.__name__], request_type is SyncRequest
    required_fields = {"max_block_count": 255} if is_sync else {"upload_id": rng.randbytes(16)}
    content = message_class(**required_fields).SerializeToString() * (rng.random() < 0.95)
    field_count = rng.randrange(12 if is_sync else 6)
    content += b"".join(draw_field(rng, message_class.DESCRIPTOR.fields) for _ in range(field_count))
    frame = create_frame(mutate_bytes(rng, content) if rng.random() < 0.2 else content)
    return mutate_bytes(rng, frame) if rng.random() < 0.05 else frame


def read_request(request, name):
    if name == "receipts":
        return tuple(view_array(each, UINT8).tobytes() for each in request.receipts[: request.receipt_count])
    return view_array(request[name], UINT8).tobytes() if request.dtype[name] == SPAN else request[name]


@pytest.mark.parametrize("seed", list_seeds(4))
@pytest.mark.parametrize(
    ("request_type", "decode_frame", "field_name"),
    [(SyncRequest, decode_sync, "request"), (UploadRequest, decode_upload, "upload")],
)
def test_decoder_agrees_with_the_codec(seed, request_type, decode_frame, field_name):
    rng, decoding, accepted_count = Random(seed), Record(CALL), 0
    names = [name for name in request_type.__struct_fields__ if name != "max_feature_schema"]
    for _ in range(3000):
        decoding.set_fields(message=(frame := draw_frame(rng, request_type)))
        try:
            expected = decode_request(frame, request_type)
        except ProtocolError:
            assert not decode_frame(decoding), frame.hex()
            continue
        assert decode_frame(decoding), frame.hex()
        actual = {name: read_request(decoding.fields[field_name], name) for name in names}
        assert actual == {name: getattr(expected, name) for name in names}, frame.hex()
        accepted_count += 1
    assert 500 < accepted_count < 2500
