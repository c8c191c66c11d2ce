"""Round trips and bounded fuzzing of every decoder in the protocol and device packages.

Checksums stop random damage before it reaches a parser, so the fuzzers also repair the checksum after
mutating. SPLITRANK_FUZZ_FACTOR multiplies the number of inputs.
"""

import contextlib
import struct
import zlib

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from fixtures.mutations import generate_checksummed_mutations, generate_mutations
from fixtures.scripted_gateway import DICTIONARY, VirtualPhone, create_group, create_refusal
from splitrank.device import MemoryStorage
from splitrank.device.connection import _ResponseParser
from splitrank.device.storage import StorageError
from splitrank.model.history import decode_history, encode_history
from splitrank.protocol.framing import ProtocolError, decode_frame, encode_frame, split_frame
from splitrank.protocol.groups import (
    MAX_DISPLAY_BYTES,
    DisplayFields,
    decode_display_block,
    decode_groups,
    encode_group,
)
from splitrank.protocol.items import ITEM_DTYPE
from splitrank.protocol.messages import (
    SYNC_PATH,
    UPLOADS_PATH,
    SyncRequest,
    SyncResponse,
    UploadKind,
    UploadRequest,
    UploadResponse,
)
from splitrank.protocol.receipts import LogPosition, sign_receipt, verify_receipt
from splitrank.protocol.refusals import RefusalCode, RefusalError
from splitrank.protocol.token_format import parse_token
from splitrank.protocol.tokens import TokenKeys, TokenVerifier, issue_token

SPACE = b"A" * 16
TOKEN_KEYS = TokenKeys(1, {1: bytes(32)})
uint32s = st.integers(0, 2**32 - 1)
display_texts = st.text(st.characters(exclude_characters="\n", exclude_categories=["Cs"]), max_size=20)


def create_used_phone():
    """Return a phone with two slates, a history, a pending receipt and a queued upload."""
    phone = VirtualPhone()
    phone.gateway.group_count = 2
    phone.run_session()
    phone.gateway.removed_item_numbers.append(3)
    phone.gateway.change_price(4, "1.00")
    phone.run_for(100)
    phone.run_session()
    return phone


def use_feed(phone):
    """Whatever the device installed, the app's calls succeed and the next request is well-formed."""
    phone.go_offline()
    phone.run_session(100)
    phone.device.get_prefetch_urls()
    for request in phone.get_requests(SYNC_PATH):
        decode_frame(request.body, SyncRequest)


@given(
    st.builds(
        SyncRequest,
        st.binary(),
        uint32s,
        st.binary(),
        st.integers(0, 2**53 - 1),
        uint32s,
        st.tuples(st.binary()),
    )
    | st.builds(
        UploadRequest,
        st.binary(),
        st.binary(min_size=16, max_size=16),
        uint32s,
        st.sampled_from(UploadKind),
        st.binary(),
    )
)
def test_requests_round_trip(message):
    assert decode_frame(encode_frame(message), type(message)) == message


@given(
    st.lists(st.builds(DisplayFields, *[display_texts] * 6), min_size=1, max_size=5), st.binary(), st.data()
)
def test_groups_round_trip_under_their_own_tag_only(displays, dictionary, data):
    size = len(displays) * ITEM_DTYPE.itemsize
    items = np.frombuffer(data.draw(st.binary(min_size=size, max_size=size)), ITEM_DTYPE)
    encoded = encode_group(SPACE, items, displays, dictionary)
    groups = decode_groups(SPACE, encoded, 1)
    assert groups.items.tobytes() == items.tobytes()
    assert decode_display_block(groups.display_blocks[0], len(displays), dictionary) == displays
    with pytest.raises(ProtocolError, match="not of space"):
        decode_groups(b"B" * 16, encoded, 1)


def test_display_block_that_inflates_past_the_limit_is_refused():
    block = zlib.compress(b"\n" * 5 + b"x" * MAX_DISPLAY_BYTES, wbits=-15)
    with pytest.raises(ProtocolError, match="truncated"):
        decode_display_block(block, 1, b"")


@pytest.mark.parametrize(
    "message",
    [
        SyncRequest(bytes(126), 7, SPACE, 2**40, 3, (bytes(34),)),
        UploadRequest(bytes(126), bytes(16), 7, UploadKind.DELTA, b"\x03"),
        UploadResponse(bytes(16), bytes(34)),
    ],
    ids=lambda message: type(message).__name__,
)
def test_mutated_frame_is_refused_or_decodes_within_the_schema(message):
    frame = encode_frame(message)
    for mutated in generate_mutations(frame, 2000):
        with pytest.raises(ProtocolError):
            decode_frame(mutated, type(message))
    for mutated in generate_checksummed_mutations(frame, 4000):
        with contextlib.suppress(ProtocolError):
            decoded = decode_frame(mutated, type(message))
            assert decode_frame(encode_frame(decoded), type(message)) == decoded


def test_mutated_group_is_refused_or_consistent():
    group = create_group(SPACE, 1)
    for mutated in generate_mutations(group, 2000):
        with pytest.raises(ProtocolError):
            decode_groups(SPACE, mutated, 1)
    for content in generate_mutations(group[4:], 4000):
        with contextlib.suppress(ProtocolError):
            groups = decode_groups(SPACE, struct.pack("<I", zlib.crc32(SPACE + content)) + content, 1)
            displays = decode_display_block(groups.display_blocks[0], groups.item_counts[0], DICTIONARY)
            assert len(displays) == len(groups.items) == len(groups.item_scores)


def test_mutated_token_or_receipt_never_verifies():
    token_text = issue_token(TOKEN_KEYS, "device", region="EU", recent_orders=["a", "b"])
    verifier = TokenVerifier(TOKEN_KEYS)
    assert verifier.verify_token(parse_token(token_text), 0).region == b"EU"
    for mutated in generate_mutations(parse_token(token_text), 2000):
        with pytest.raises(RefusalError):
            verifier.verify_token(mutated, 0)
    for mutated in generate_mutations(token_text.encode(), 2000):
        with contextlib.suppress(ProtocolError):
            assert len(parse_token(mutated.decode("latin-1"))) == len(parse_token(token_text))
    position = LogPosition(1, 2, 3, 4)
    receipt = sign_receipt(b"key", b"device", position)
    assert verify_receipt(b"key", b"device", receipt) == position
    assert verify_receipt(b"key", b"other", receipt) is None
    assert not any(
        verify_receipt(b"key", b"device", mutated) for mutated in generate_mutations(receipt, 2000)
    )


def test_mutated_history_is_refused_or_usable():
    history = create_used_phone().observer.rankings[-1].history
    for mutated in generate_mutations(encode_history(history), 1000):
        with contextlib.suppress(ProtocolError):
            assert not decode_history(mutated).drop_vectors().interests["has_vector"].any()


def test_mutated_http_response_is_refused_or_bounded():
    chunked = (
        b"HTTP/1.1 200 OK\r\nConnection: keep-alive\r\nTransfer-Encoding: chunked\r\n\r\n2\r\nab\r\n0\r\n\r\n"
    )
    for mutated in generate_mutations(chunked, 4000):
        parser = _ResponseParser()
        with contextlib.suppress(ConnectionError):
            parser.feed(mutated)
        assert parser.response is None or len(parser.response.body) < len(mutated)


def test_device_survives_mutated_responses():
    original = create_used_phone()
    original.gateway.publish()
    request = SyncRequest(b"", 1, SPACE, 0, 2, (bytes(16),))
    sync_response = original.gateway.build_sync_response(request)
    assert split_frame(sync_response, SyncResponse)[0].model is not None
    status, refusal = create_refusal(RefusalCode.OVERLOADED, 1000)
    answers = [(200, body) for body in generate_checksummed_mutations(sync_response, 1200)]
    answers += [(status, body) for body in generate_mutations(refusal, 100)]
    installed_count = 0
    for answer in answers:
        phone = VirtualPhone(MemoryStorage(original.storage.records))
        phone.answer = lambda path, body, answer=answer: answer
        phone.open_feed()
        installed_count += phone.device.client.cache.slate_counter == 3
        use_feed(phone)
        assert phone.device.model_version >= 1 and phone.device.client.uploader.queue.queued
    assert installed_count > 20


@pytest.mark.filterwarnings("error::RuntimeWarning")
def test_device_survives_mutated_storage():
    records = create_used_phone().storage.records
    for key, record in records.items():
        for mutated in generate_checksummed_mutations(record, 60):
            try:
                phone = VirtualPhone(MemoryStorage(records | {key: mutated}))
            except StorageError:
                assert key == "format"
                continue
            phone.device.allow_background_upload()
            use_feed(phone)
            for request in phone.get_requests(UPLOADS_PATH):
                decode_frame(request.body, UploadRequest)
