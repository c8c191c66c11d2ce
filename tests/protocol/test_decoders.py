"""Round trips and bounded fuzzing of every decoder in the protocol and device packages.

Checksums stop random damage before it reaches a parser, so the fuzzers also repair the checksum after
mutating. SPLITRANK_FUZZ_FACTOR multiplies the number of inputs.
"""

import contextlib
import itertools

import pytest

from fixtures.mutations import generate_checksummed_mutations, generate_mutations
from fixtures.scripted_gateway import VirtualPhone, create_refusal
from splitrank.device import MemoryStorage
from splitrank.device.connection import _ResponseParser
from splitrank.device.storage import StorageError
from splitrank.model.history import decode_history, encode_history
from splitrank.protocol.framing import ProtocolError
from splitrank.protocol.messages import (
    SYNC_PATH,
    UPLOADS_PATH,
    SyncRequest,
    SyncResponse,
    UploadRequest,
)
from splitrank.protocol.receipts import LogPosition, sign_receipt, verify_receipt
from splitrank.protocol.refusals import RefusalCode, RefusalError
from splitrank.protocol.token_format import parse_token
from splitrank.protocol.tokens import TokenKeys, TokenVerifier, issue_token
from splitrank.protocol.wire import decode_request, decode_response

SPACE = b"A" * 16
TOKEN_KEYS = TokenKeys(1, {1: bytes(32)})


def create_used_phone():
    """Return a phone with a library, a history, a pending receipt and a queued upload."""
    phone = VirtualPhone()
    phone.gateway.group_count = 2
    phone.run_session()
    phone.gateway.set_availability([3], 0)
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
        decode_request(request.body, SyncRequest)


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
    for history_id, upload_tag in itertools.product((b"", b"1234"), repeat=2):
        receipt = sign_receipt(b"key", b"device", position, history_id, upload_tag)
        assert verify_receipt(b"key", b"device", receipt) == position
        assert verify_receipt(b"key", b"other", receipt) is None
        assert not any(
            verify_receipt(b"key", b"device", mutated) for mutated in generate_mutations(receipt, 2000)
        )


def test_mutated_history_is_refused_or_usable():
    history = create_used_phone().observer.rankings[-1].history
    for mutated in generate_mutations(encode_history(history), 1000):
        with contextlib.suppress(ProtocolError):
            assert not decode_history(mutated).drop_vectors().interests["item"]["vector"].any()


def test_mutated_http_response_is_refused_or_bounded():
    chunked = (
        b"HTTP/1.1 200 OK\r\nConnection: keep-alive\r\nTransfer-Encoding: chunked\r\n\r\n2\r\nab\r\n0\r\n\r\n"
    )
    for mutated in generate_mutations(chunked, 4000):
        parser = _ResponseParser()
        with contextlib.suppress(ConnectionError):
            parser.feed(mutated)
        assert parser.response is None or len(parser.response.body) < len(mutated)


@pytest.mark.slow
def test_device_survives_mutated_responses():
    original = create_used_phone()
    original.gateway.publish()
    request = SyncRequest(
        token=b"", model_version=1, feature_space=SPACE, block_count=2, receipts=(bytes(16),)
    )
    sync_response = original.gateway.build_sync_response(request)
    assert decode_response(sync_response, SyncResponse).model is not None
    status, refusal = create_refusal(RefusalCode.OVERLOADED, 1000)
    answers = [(200, body) for body in generate_checksummed_mutations(sync_response, 1200)]
    answers += [(status, body) for body in generate_mutations(refusal, 100)]
    installed_count = 0
    for answer in answers:
        phone = VirtualPhone(MemoryStorage(original.storage.records))
        phone.answer = lambda path, body, answer=answer: answer
        phone.open_feed()
        installed_count += phone.device.client.cache.state.slate_counter == 3
        use_feed(phone)
        assert phone.device.model_version >= 1 and phone.device.client.uploader.queue.queued
    assert installed_count > 20


@pytest.mark.filterwarnings("error::RuntimeWarning")
@pytest.mark.slow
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
                decode_request(request.body, UploadRequest)
