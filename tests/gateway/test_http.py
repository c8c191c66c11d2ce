import cProfile

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from websockets.frames import Frame, Opcode

from fixtures.http_client import format_request
from fixtures.seeds import get_seed_count
from splitrank.gateway.https.messages import MAX_HEAD_BYTES, HttpCodec, RequestHead
from splitrank.gateway.https.websocket import WebSocketCodec
from splitrank.protocol.messages import MAX_REQUEST_BYTES
from splitrank.protocol.refusals import RefusalCode, RefusalError

CHUNKED_HEAD = b"POST / HTTP/1.1\r\nTransfer-Encoding: Chunked\r\n\r\n"
HTTP_FRAGMENTS = [
    *(b"POST ", b"GET ", b"CONNECT ", b"/v1/sync", b"*", b"?", b" HTTP/1.1", b" HTTP/1.0", b" HTTP/2.0"),
    *(b"\r\n", b"\r\n\r\n", b"\n", b"\r", b" ", b"\t", b":", b"\x00", b"\xff", b"0", b"5", b"-1", b"9" * 30),
    *(b"Content-Length: ", b"Transfer-Encoding: chunked", b"Connection: upgrade", b"Upgrade: h2c"),
]


def split_request(received):
    reader = HttpCodec()
    return (request := reader.read_request(received)) and (*request, reader.buffer)


@pytest.mark.parametrize(
    "prefix",
    [
        CHUNKED_HEAD + b"2000\r\n" + b"\r\n" * 4000,
        CHUNKED_HEAD + b"1\r\nx\r\n" * 1000 + b"100\r\n\r\n",
        b"POST /%d HTTP/1.1\r\n" + b"A: b\r\n" * 190 + b"Content-Length: 99\r\n\r\n",
    ],
    ids=["empty_lines", "small_chunks", "long_head"],
)
def test_further_byte_of_a_partial_request_costs_few_calls(prefix):
    reader = HttpCodec()
    assert reader.read_request(prefix) is None
    with cProfile.Profile() as profile:
        assert reader.read_request(b"x") is None
    assert sum(entry.callcount for entry in profile.getstats()) < 20


@given(bodies=st.lists(st.binary(min_size=1, max_size=50), max_size=4), step=st.integers(1, 9))
def test_requests_are_read_however_their_bytes_are_divided(bodies, step):
    reader = HttpCodec()
    for body in bodies:
        for stream in (
            format_request("/", body),
            CHUNKED_HEAD + b"%x\r\n%b\r\n0\r\n\r\n" % (len(body), body),
        ):
            *partial, last = [reader.read_request(stream[i : i + step]) for i in range(0, len(stream), step)]
            assert not any(partial) and last[0].is_persistent and last[1] == body


@given(body=st.binary(max_size=200), remainder=st.binary(max_size=50), data=st.data())
def test_request_is_returned_exactly_when_complete(body, remainder, data):
    request = format_request("/v1/sync?a=1&b", body)
    assert split_request(request[: data.draw(st.integers(0, len(request) - 1))]) is None
    expected_head = RequestHead("POST", "/v1/sync", len(body), is_persistent=True, query=("a=1", "b"))
    assert split_request(request + remainder) == (expected_head, body, remainder)


@settings(max_examples=get_seed_count(2000))
@given(
    prefix=st.sampled_from(
        [b"", CHUNKED_HEAD, b"POST /v1/sync HTTP/1.1\r\n", b"POST / HTTP/1.1\r\nContent-Length: "]
    ),
    fragments=st.lists(st.sampled_from(HTTP_FRAGMENTS) | st.binary(max_size=8), max_size=12),
)
@pytest.mark.slow
def test_arbitrary_bytes_are_split_or_refused(prefix, fragments):
    received = prefix + b"".join(fragments) + b"\r\n\r\n12345"
    try:
        request = split_request(received)
    except RefusalError as error:
        assert error.refusal.code in (RefusalCode.MALFORMED, RefusalCode.TOO_LARGE)
    else:
        if request is not None:
            head, body, remainder = request
            assert len(body) == head.content_length
            assert not remainder if head.is_chunked else received.endswith(b"\r\n\r\n" + body + remainder)


@given(
    chunks=st.lists(st.sampled_from([b"\r\n", b"\r\n\r\n", b"0\r\n"]) | st.binary(min_size=1), max_size=6),
    trailer=st.sampled_from([b"", b"Digest: x\r\n"]),
    remainder=st.sampled_from([b"", b"\r\n", format_request("/next")]),
    data=st.data(),
)
def test_chunked_request_is_returned_exactly_when_complete(chunks, trailer, remainder, data):
    encoded_chunks = b"".join(b"%X\r\n%b\r\n" % (len(chunk), chunk) for chunk in chunks)
    request = CHUNKED_HEAD + encoded_chunks + b"0\r\n" + trailer + b"\r\n"
    assert split_request(request[: data.draw(st.integers(0, len(request) - 1))]) is None
    head, body, _ = split_request(request + remainder)
    assert (body, head.is_persistent) == (b"".join(chunks), not remainder.strip())


@pytest.mark.parametrize(
    "header_lines",
    [
        b"Content-Length: 1\r\nContent-Length: 2",
        b"Content-Length: 1\r\nTransfer-Encoding: chunked",
        b"Transfer-Encoding: gzip, chunked",
        b"Transfer-Encoding: chunked\r\nTransfer-Encoding: chunked",
        b"Content-Length: +1",
        b"Content-Length : 1",
        b"Host: a\nContent-Length: 1",
    ],
)
def test_ambiguous_framing_is_refused(header_lines):
    with pytest.raises(RefusalError) as raised:
        split_request(b"POST /v1/sync HTTP/1.1\r\n" + header_lines + b"\r\n\r\n12")
    assert raised.value.refusal.code is RefusalCode.MALFORMED


def test_size_limits_apply_before_the_request_is_complete():
    assert split_request(format_request("/", bytes(MAX_REQUEST_BYTES))) is not None
    for received in (
        format_request("/", bytes(MAX_REQUEST_BYTES + 1))[:100],
        b"G" * MAX_HEAD_BYTES,
        CHUNKED_HEAD + b"1\r\nx\r\n" * MAX_REQUEST_BYTES,
    ):
        with pytest.raises(RefusalError) as raised:
            split_request(received)
        assert raised.value.refusal.code is RefusalCode.TOO_LARGE


@pytest.mark.parametrize(
    "head", [b"GET / HTTP/1.0", b"GET / HTTP/1.1\r\nConnection: close", b"CONNECT host:1 HTTP/1.1"]
)
def test_connection_is_not_reused_when_the_client_cannot(head):
    assert not split_request(head + b"\r\n\r\n")[0].is_persistent


@given(body=st.binary(max_size=300), garbage=st.binary(max_size=30), step=st.integers(1, 9))
def test_websocket_message_is_read_in_any_pieces_and_other_bytes_raise_only_refusals(body, garbage, step):
    codec, stream = WebSocketCodec(), Frame(Opcode.BINARY, b"\1" + body).serialize(mask=True)
    *partial, last = [
        codec.read_request(stream[index : index + step]) for index in range(0, len(stream), step)
    ]
    assert not any(partial) and (last[0].path, last[1]) == ("/v2/uploads", body)
    try:
        codec.read_request(garbage)
    except RefusalError as error:
        assert error.refusal.code in (RefusalCode.MALFORMED, RefusalCode.TOO_LARGE)
