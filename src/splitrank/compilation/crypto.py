"""CRC-32, AES-GCM, SHAKE-128 and keyed BLAKE2s from the libraries that the interpreter links."""

import ctypes
import struct
import weakref
from typing import Any

import numpy as np

from splitrank.compilation import kernel
from splitrank.compilation.memory import SPAN, Record, Span, define_record, get_address, view_array
from splitrank.compilation.native import LIBCRYPTO, LIBZ, bind_function

NONCE_SIZE, TAG_SIZE = 12, 16
_SET_TAG = 0x11

_crc32 = bind_function(LIBZ, "crc32", "pppi")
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

CONTEXT = define_record("address", "algorithm", "output_size", key=SPAN, scratch=SPAN)


def _call(name: str, *arguments: bytes | int | None) -> int:
    function = ctypes.CDLL(LIBCRYPTO)[name]
    function.restype = ctypes.c_void_p
    return int(
        function(*(ctypes.c_void_p(each) if isinstance(each, int) else each for each in arguments)) or 0
    )


def _create_context(address: int, free_name: str, **fields: Any) -> Record:
    context = Record(CONTEXT, address=address, scratch=np.zeros(64, np.uint8), **fields)
    weakref.finalize(context.array, _call, free_name, address)
    return context


def create_cipher(key: bytes) -> Record:
    address = _call("EVP_CIPHER_CTX_new")
    _call(
        "EVP_CipherInit_ex",
        address,
        _call("EVP_CIPHER_fetch", None, b"AES-%d-GCM" % (8 * len(key)), None),
        None,
        key,
        None,
        1,
    )
    return _create_context(address, "EVP_CIPHER_CTX_free")


def create_mac(key: bytes, size: int) -> Record:
    address = _call("EVP_MAC_CTX_new", _call("EVP_MAC_fetch", None, b"BLAKE2SMAC", None))
    name, value = ctypes.create_string_buffer(b"size"), ctypes.c_size_t(size)
    _call(
        "EVP_MAC_CTX_set_params",
        address,
        struct.pack("@PIPNN40x", ctypes.addressof(name), 2, ctypes.addressof(value), 8, 0),
    )
    return _create_context(address, "EVP_MAC_CTX_free", key=key, output_size=size)


def create_shake() -> Record:
    return _create_context(
        _call("EVP_MD_CTX_new"), "EVP_MD_CTX_free", algorithm=_call("EVP_MD_fetch", None, b"SHAKE-128", None)
    )


@kernel
def compute_checksum(content: Span, offset: int, length: int) -> int:
    return _crc32(0, get_address(content, offset, length), length)


@kernel
def decrypt_message(cipher: Span, message: Span, data_size: int, plaintext: Span) -> bool:
    """`message` is `data_size` bytes of associated data, the nonce, the ciphertext and the tag."""
    context = view_array(cipher, CONTEXT)[0]
    length, unused = plaintext.length, get_address(context.scratch, 0, 8)
    source = get_address(message, data_size + NONCE_SIZE, length + TAG_SIZE)
    result = _init_cipher(context.address, 0, 0, 0, source - NONCE_SIZE, 0)
    result &= _update_cipher(context.address, 0, unused, message.address, data_size)
    result &= _update_cipher(context.address, plaintext.address, unused, source, length)
    result &= _control_cipher(context.address, _SET_TAG, TAG_SIZE, source + length)
    return result == 1 and _finish_cipher(context.address, plaintext.address, unused) == 1


@kernel
def compute_shake(shake: Span, content: Span, offset: int, length: int) -> Span:
    """Return a span that starts with 16 bytes of the digest, and is valid until the next call."""
    context = view_array(shake, CONTEXT)[0]
    result = _init_digest(context.address, context.algorithm, 0)
    result &= _update_digest(context.address, get_address(content, offset, length), length)
    if result & _finish_digest(context.address, get_address(context.scratch, 0, 16), 16) != 1:
        raise RuntimeError("SHAKE-128 failed")
    return context.scratch


@kernel
def verify_mac(mac: Span, content: Span, length: int, message: Span, mac_offset: int) -> bool:
    """Return whether `message` has the MAC of the first `length` bytes of `content` at `mac_offset`."""
    context = view_array(mac, CONTEXT)[0]
    size, output = context.output_size, get_address(context.scratch, 0, 64)
    result = _init_mac(context.address, context.key.address, context.key.length, 0)
    result &= _update_mac(context.address, get_address(content, 0, length), length)
    result &= _finish_mac(context.address, output, output + 56, size)
    return result == 1 and _compare_secrets(output, get_address(message, mac_offset, size), size) == 0
