"""The bindings against the libraries that the SDK uses. Interpreted kernels call the same C functions."""

import hashlib
import zlib
from random import Random

import numpy as np
import pytest
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from fixtures.seeds import list_seeds
from splitrank.compilation import crypto, native
from splitrank.compilation.errors import CompilationError
from splitrank.compilation.memory import SPAN, UINT8, Record, define_record, view_array
from splitrank.compilation.prerequisites import check_platform

SPANS = define_record(context=SPAN, content=SPAN, other=SPAN)


@pytest.mark.parametrize("seed", list_seeds(10))
def test_only_an_unchanged_message_is_decrypted(seed):
    rng = Random(seed)
    key, nonce = rng.randbytes(rng.choice((16, 32))), rng.randbytes(12)
    data, plaintext = rng.randbytes(rng.choice((0, 5))), rng.randbytes(rng.choice((0, 1, 70)))
    message, output = (
        data + nonce + AESGCM(key).encrypt(nonce, plaintext, data),
        np.zeros(len(plaintext), UINT8),
    )
    record = Record(SPANS, context=crypto.create_cipher(key), other=output)

    def decrypt_message(content):
        record.set_fields(content=content)
        return crypto.decrypt_message(
            record.fields.context, record.fields.content, len(data), len(data), record.fields.other
        )

    for index, byte in enumerate(message):
        assert not decrypt_message(message[:index] + bytes([byte ^ 1]) + message[index + 1 :])
    with pytest.raises(IndexError):
        decrypt_message(message[:-1])
    assert decrypt_message(message)
    assert output.tobytes() == plaintext


@pytest.mark.parametrize("seed", list_seeds(10))
def test_digests_equal_those_of_the_standard_library(seed):
    rng = Random(seed)
    key, content, size = rng.randbytes(32), rng.randbytes(rng.choice((0, 1, 200))), rng.choice((8, 16, 32))
    record = Record(SPANS, context=crypto.create_shake(), content=content)
    fields = record.fields
    assert crypto.compute_checksum(fields.content, 0, len(content)) == zlib.crc32(content)
    digest = view_array(crypto.compute_shake(fields.context, fields.content, 0, len(content)), UINT8)
    assert digest[:16].tobytes() == hashlib.shake_128(content).digest(16)
    mac = hashlib.blake2s(content, key=key, digest_size=size).digest()
    record.set_fields(context=crypto.create_mac(key, size), other=bytes(size) + mac)
    for offset in (size, 0, size - 1, size):
        assert crypto.verify_mac(fields.context, fields.content, len(content), fields.other, offset) == (
            offset == size
        )


def test_missing_library_is_named(monkeypatch):
    check_platform()
    function = native.NativeFunction("libabsent.so.3", "EVP_MAC_init", "ip")
    monkeypatch.setattr("splitrank.compilation.prerequisites.NATIVE_FUNCTIONS", [function])
    with pytest.raises(
        CompilationError, match=r"needs EVP_MAC_init from the shared library libabsent\.so\.3"
    ):
        check_platform()


def test_other_operating_system_is_refused(monkeypatch):
    monkeypatch.setattr("sys.platform", "darwin")
    with pytest.raises(CompilationError, match="needs 64-bit little-endian Linux"):
        check_platform()
