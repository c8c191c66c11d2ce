"""CRC-32, AES-GCM, SHAKE-128 and keyed BLAKE2s from zlib and OpenSSL 3.

A context is a Record that one thread uses at a time. Kernels take a span that refers to it.
"""

import functools
import struct
import weakref
from typing import Any

import numpy as np

from splitrank.compilation import kernel
from splitrank.compilation.errors import CompilationError
from splitrank.compilation.memory import (
    SPAN,
    Fields,
    Record,
    Span,
    define_record,
    get_address,
    locate_buffer,
    view_array,
)
from splitrank.compilation.native import LIBCRYPTO, LIBZ, NativeFunction, bind_function

NONCE_SIZE, TAG_SIZE = 12, 16
_GET_TAG, _SET_TAG, _UNSIGNED_INTEGER = 0x10, 0x11, 2
_DECRYPT, _ENCRYPT = 0, 1
_PARAMETERS = struct.Struct("@PIPNN40x")  # One OSSL_PARAM, and the terminator.
_SCRATCH_SIZE = 64

_crc32 = bind_function(LIBZ, "crc32", "pppi")
_fetch_cipher = bind_function(LIBCRYPTO, "EVP_CIPHER_fetch", "pppp")
_create_cipher = bind_function(LIBCRYPTO, "EVP_CIPHER_CTX_new", "p")
_free_cipher = bind_function(LIBCRYPTO, "EVP_CIPHER_CTX_free", "ip")
_fetch_digest = bind_function(LIBCRYPTO, "EVP_MD_fetch", "pppp")
_create_digest = bind_function(LIBCRYPTO, "EVP_MD_CTX_new", "p")
_free_digest = bind_function(LIBCRYPTO, "EVP_MD_CTX_free", "ip")
_fetch_mac = bind_function(LIBCRYPTO, "EVP_MAC_fetch", "pppp")
_create_mac = bind_function(LIBCRYPTO, "EVP_MAC_CTX_new", "pp")
_free_mac = bind_function(LIBCRYPTO, "EVP_MAC_CTX_free", "ip")
_configure_mac = bind_function(LIBCRYPTO, "EVP_MAC_CTX_set_params", "ipp")
_clear_errors = bind_function(LIBCRYPTO, "ERR_clear_error", "i")
_init_cipher = bind_function(LIBCRYPTO, "EVP_CipherInit_ex", "ipppppi")
_update_cipher = bind_function(LIBCRYPTO, "EVP_CipherUpdate", "ippppi")
_finish_cipher = bind_function(LIBCRYPTO, "EVP_CipherFinal_ex", "ippp")
_control_cipher = bind_function(LIBCRYPTO, "EVP_CIPHER_CTX_ctrl", "ipiip")
_init_digest = bind_function(LIBCRYPTO, "EVP_DigestInit_ex", "ippp")
_update_digest = bind_function(LIBCRYPTO, "EVP_DigestUpdate", "ippp")
_finish_digest = bind_function(LIBCRYPTO, "EVP_DigestFinalXOF", "ippp")
_init_mac = bind_function(LIBCRYPTO, "EVP_MAC_init", "ipppp")
_update_mac = bind_function(LIBCRYPTO, "EVP_MAC_update", "ippp")
_finish_mac = bind_function(LIBCRYPTO, "EVP_MAC_final", "ipppp")
_compare_secrets = bind_function(LIBCRYPTO, "CRYPTO_memcmp", "ippp")

CONTEXT = define_record("address", "algorithm", "output_size", "key_size", key=SPAN, scratch=SPAN)


@functools.cache
def _fetch_algorithm(function: NativeFunction, name: bytes) -> int:
    terminated_name = name + b"\0"
    if not (algorithm := function(0, locate_buffer(terminated_name)[0], 0)):
        raise CompilationError(f"the gateway needs {name.decode()}, which {LIBCRYPTO} does not provide")
    return algorithm


def check_algorithms() -> None:
    """An OpenSSL that is configured for FIPS lacks BLAKE2s."""
    create_cipher(bytes(32))
    create_mac(bytes(32), 16)
    create_shake()


def _create_context(address: int, free_context: NativeFunction, **fields: Any) -> Record:
    if not address:
        raise MemoryError
    context = Record(CONTEXT, address=address, scratch=np.zeros(_SCRATCH_SIZE, np.uint8), **fields)
    weakref.finalize(context.array, free_context, address).atexit = False
    return context


def create_cipher(key: bytes) -> Record:
    if len(key) not in (16, 24, 32):
        raise ValueError(f"key must have 16, 24 or 32 bytes, got {len(key)}")
    algorithm = _fetch_algorithm(_fetch_cipher, b"AES-%d-GCM" % (8 * len(key)))
    cipher = _create_context(address := _create_cipher(), _free_cipher, key_size=len(key))
    if _init_cipher(address, algorithm, 0, locate_buffer(key)[0], 0, _ENCRYPT) != 1:
        raise RuntimeError("EVP_CipherInit_ex failed")
    return cipher


def create_mac(key: bytes, size: int) -> Record:
    """Return a context of keyed BLAKE2s with a digest of `size` bytes."""
    if not (1 <= len(key) <= 32 and 1 <= size <= 32):
        raise ValueError(f"the length of key and size must be in [1, 32], got {len(key)} and {size}")
    address = _create_mac(_fetch_algorithm(_fetch_mac, b"BLAKE2SMAC"))
    mac = _create_context(address, _free_mac, key=key, output_size=size)
    name, value = b"size\0", np.array([size], np.uint64)
    parameters = _PARAMETERS.pack(locate_buffer(name)[0], _UNSIGNED_INTEGER, *locate_buffer(value), 0)
    if _configure_mac(address, locate_buffer(parameters)[0]) != 1:
        raise RuntimeError("EVP_MAC_CTX_set_params failed")
    return mac


def create_shake() -> Record:
    algorithm = _fetch_algorithm(_fetch_digest, b"SHAKE-128")
    return _create_context(_create_digest(), _free_digest, algorithm=algorithm)


@kernel
def compute_checksum(content: Span, offset: int, length: int) -> int:
    return _crc32(0, get_address(content, offset, length), length)


@kernel
def set_cipher_key(cipher: Span, key: Span) -> None:
    """`key` starts with as many bytes as the key that created `cipher`."""
    context = view_array(cipher, CONTEXT)[0]
    if _init_cipher(context.address, 0, 0, get_address(key, 0, context.key_size), 0, _ENCRYPT) != 1:
        raise RuntimeError("EVP_CipherInit_ex failed")


@kernel
def _start_message(context: Fields, message: Span, nonce_offset: int, data_size: int, direction: int) -> int:
    result = _init_cipher(context.address, 0, 0, 0, get_address(message, nonce_offset, NONCE_SIZE), direction)
    if data_size:
        unused = get_address(context.scratch, 0, 8)
        result &= _update_cipher(context.address, 0, unused, get_address(message, 0, data_size), data_size)
    return result


@kernel
def decrypt_message(cipher: Span, message: Span, nonce_offset: int, data_size: int, plaintext: Span) -> bool:
    """The ciphertext and the tag follow the nonce. The first `data_size` bytes are the associated data."""
    context = view_array(cipher, CONTEXT)[0]
    length, unused = plaintext.length, get_address(context.scratch, 0, 8)
    source = get_address(message, nonce_offset + NONCE_SIZE, length + TAG_SIZE)
    result = _start_message(context, message, nonce_offset, data_size, _DECRYPT)
    result &= _update_cipher(context.address, plaintext.address, unused, source, length)
    result &= _control_cipher(context.address, _SET_TAG, TAG_SIZE, source + length)
    if result == 1 and _finish_cipher(context.address, plaintext.address, unused) == 1:
        return True
    _clear_errors()  # The `ssl` module reads the same queue.
    return False


@kernel
def encrypt_joined_message(
    cipher: Span, message: Span, nonce_offset: int, data_size: int, suffix: Span, offset: int, size: int
) -> None:
    """Like `encrypt_message`, but the last `size` bytes of the plaintext are at `offset` in `suffix`."""
    context, start = view_array(cipher, CONTEXT)[0], nonce_offset + NONCE_SIZE
    length, unused = message.length - start - TAG_SIZE, get_address(context.scratch, 0, 8)
    text, source = get_address(message, start, length - size), get_address(suffix, offset, size)
    result = _start_message(context, message, nonce_offset, data_size, _ENCRYPT)
    if length > size:
        result &= _update_cipher(context.address, text, unused, text, length - size)
    if size:
        result &= _update_cipher(context.address, text + length - size, unused, source, size)
    result &= _finish_cipher(context.address, text, unused)
    if result & _control_cipher(context.address, _GET_TAG, TAG_SIZE, text + length) != 1:
        raise RuntimeError("AES-GCM failed")


@kernel
def encrypt_message(cipher: Span, message: Span, nonce_offset: int, data_size: int) -> None:
    """Encrypt in place what is between the nonce and the room for the tag. See `decrypt_message`."""
    encrypt_joined_message(cipher, message, nonce_offset, data_size, message, 0, 0)


@kernel
def compute_shake(shake: Span, content: Span, offset: int, length: int) -> Span:
    """Return a span that starts with 32 bytes of the digest, and is valid until the next call."""
    context = view_array(shake, CONTEXT)[0]
    result = _init_digest(context.address, context.algorithm, 0)
    result &= _update_digest(context.address, get_address(content, offset, length), length)
    if result & _finish_digest(context.address, get_address(context.scratch, 0, 32), 32) != 1:
        raise RuntimeError("SHAKE-128 failed")
    return context.scratch


@kernel
def compute_mac(mac: Span, content: Span, length: int) -> Span:
    """Like `compute_shake`, for the MAC of the first `length` bytes of `content`."""
    context = view_array(mac, CONTEXT)[0]
    output = get_address(context.scratch, 0, _SCRATCH_SIZE)
    result = _init_mac(context.address, context.key.address, context.key.length, 0)
    result &= _update_mac(context.address, get_address(content, 0, length), length)
    if result & _finish_mac(context.address, output, output + _SCRATCH_SIZE - 8, context.output_size) != 1:
        raise RuntimeError("BLAKE2s failed")
    return context.scratch


@kernel
def verify_mac(mac: Span, content: Span, length: int, message: Span, mac_offset: int) -> bool:
    """Return whether `message` has the MAC of the first `length` bytes of `content` at `mac_offset`."""
    size, expected = view_array(mac, CONTEXT)[0].output_size, compute_mac(mac, content, length)
    return _compare_secrets(expected.address, get_address(message, mac_offset, size), size) == 0
