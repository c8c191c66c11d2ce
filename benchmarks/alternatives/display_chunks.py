"""Bytes of display text per item, compressed alone or in chunks. Usage: display_chunks.py CATALOG_FILE."""

import sys
import zlib
from pathlib import Path
from random import Random

from splitrank.catalog.readers.files import read_catalog
from splitrank.protocol.compression import RAW_DEFLATE
from splitrank.protocol.displays import DisplayFields, create_dictionary, format_display

HELD_OUT_COUNT = 512


def measure_size(lines, chunk_size, dictionary):
    byte_count = 0
    for start in range(0, len(lines), chunk_size):
        compressor = zlib.compressobj(9, wbits=RAW_DEFLATE, zdict=dictionary)
        chunk = b"\n".join(lines[start : start + chunk_size])
        byte_count += len(compressor.compress(chunk) + compressor.flush())
    return byte_count / len(lines)


if __name__ == "__main__":
    items = read_catalog(Path(sys.argv[1])).items
    displays = [
        DisplayFields(item.item_id, item.title, item.category, item.brand, item.image) for item in items
    ]
    Random(1).shuffle(displays)
    lines = [format_display(display) for display in displays[:HELD_OUT_COUNT]]
    for dictionary in b"", create_dictionary(displays[HELD_OUT_COUNT:]):
        sizes = {size: round(measure_size(lines, size, dictionary), 1) for size in (1, 4, 16, 256)}
        print(f"dictionary of {len(dictionary)} bytes; bytes per item by chunk size: {sizes}")
