"""Raw DEFLATE (RFC 1951), with a bound on the decompressed size."""

import zlib
from collections.abc import Sequence

from splitrank.protocol.framing import ProtocolError

RAW_DEFLATE = -15
_MAX_SHORT_BYTES = 500  # These need only a small compressor, which starts ten times as fast.
_MIN_OWN_CODE_BYTES = 128  # A shorter part does not repay a Huffman code of its own.


def deflate(parts: Sequence[bytes], *, has_repeats: bool = True) -> bytes:
    """Return one stream of the concatenated `parts`, with a Huffman code for each long one."""
    strategy = zlib.Z_DEFAULT_STRATEGY if has_repeats else zlib.Z_HUFFMAN_ONLY
    window_bits, memory_level = (-10, 3) if sum(map(len, parts)) <= _MAX_SHORT_BYTES else (RAW_DEFLATE, 7)
    compressor = zlib.compressobj(6, wbits=window_bits, memLevel=memory_level, strategy=strategy)
    output = []
    for part in parts[:-1]:
        output.append(compressor.compress(part))
        if len(part) >= _MIN_OWN_CODE_BYTES:
            output.append(compressor.flush(zlib.Z_BLOCK))
    return b"".join([*output, compressor.compress(parts[-1]), compressor.flush()])


def inflate(compressed: bytes | memoryview, max_size: int, dictionary: bytes = b"") -> bytes:
    decompressor = zlib.decompressobj(RAW_DEFLATE, zdict=dictionary)
    try:
        content = decompressor.decompress(compressed, max_size + 1)
    except zlib.error as error:
        raise ProtocolError(f"invalid DEFLATE stream: {error}") from error
    if not decompressor.eof or len(content) > max_size:
        raise ProtocolError(f"DEFLATE stream is truncated, or inflates to more than {max_size} bytes")
    return content
