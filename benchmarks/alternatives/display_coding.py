"""Bytes of display text per item: the prefix codes against DEFLATE, for single items and for chunks.

python -m benchmarks.alternatives.display_coding CATALOG_FILE
"""

import sys
import zlib
from pathlib import Path
from random import Random

from splitrank.catalog.display_encoder import create_dictionary, encode_displays, list_field_texts
from splitrank.catalog.indexing import get_display_fields
from splitrank.catalog.readers.files import read_catalog
from splitrank.protocol.compression import RAW_DEFLATE
from splitrank.protocol.messages import MAX_DICTIONARY_BYTES


def format_line(display):
    return "\t".join(list_field_texts(display)).rstrip("\t").encode()


def measure_deflated_size(lines, chunk_size, dictionary):
    byte_count = 0
    for start in range(0, len(lines), chunk_size):
        compressor = zlib.compressobj(9, wbits=RAW_DEFLATE, zdict=dictionary)
        chunk = b"\n".join(lines[start : start + chunk_size])
        byte_count += len(compressor.compress(chunk) + compressor.flush())
    return byte_count / len(lines)


if __name__ == "__main__":
    displays = list(map(get_display_fields, read_catalog(Path(sys.argv[1])).items))
    Random(1).shuffle(displays)
    count = min(len(displays) // 4, 4000)
    held_out, sample = displays[:count], displays[count : count + 20_000]
    print(f"prefix codes: {sum(map(len, encode_displays(held_out, create_dictionary(sample)))) / count:.1f}")
    lines = list(map(format_line, held_out))
    for dictionary in b"", b"".join(map(format_line, sample))[:MAX_DICTIONARY_BYTES]:
        sizes = {size: round(measure_deflated_size(lines, size, dictionary), 1) for size in (1, 4, 16, 256)}
        print(f"DEFLATE with a dictionary of {len(dictionary)} bytes, by chunk size: {sizes}")
