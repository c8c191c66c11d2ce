"""Bytes per item of the ways to send SKUs to devices. See journal/device-skus.md.

Run: python -m benchmarks.alternatives.sku_coding FILE...
"""

import sys
from pathlib import Path
from random import Random
from unittest.mock import patch

from msgspec.structs import replace

from splitrank.catalog.display_encoder import create_dictionary, encode_displays
from splitrank.catalog.indexing import get_display_fields
from splitrank.catalog.readers.files import read_catalog
from splitrank.protocol import sku_lists

SIZES = ("L", "M", "S", "XL", "XS")


def list_sku_styles(random):
    def draw_barcodes(_):
        first = random.randrange(10**6)
        return [f"400638{first + index:06}{random.randrange(10)}" for index in range(len(SIZES))]

    return {
        "own SKUs": lambda item: item.skus,
        "identifier and 5 sizes": lambda item: [f"{item.item_id}-{size}" for size in SIZES],
        "5 consecutive barcodes": draw_barcodes,
        "5 random 10-digit codes": lambda _: [random.randbytes(5).hex() for _ in SIZES],
        "5 UUIDs": lambda _: [random.randbytes(16).hex() for _ in SIZES],
    }


def measure_bytes(displays):
    """The dictionary is fitted to the other items."""
    held_out = displays[::4]
    dictionary = create_dictionary([each for index, each in enumerate(displays) if index % 4])
    return sum(map(len, encode_displays(held_out, dictionary))) / len(held_out)


def compare_codings(items):
    plain = [get_display_fields(item)._replace(sku_list=" ".join(item.skus)) for item in items]
    sizes = {"whole SKUs": measure_bytes(plain)}
    for name, limit in ("entries", sku_lists._MAX_DECODED_LENGTH), ("codes", 0):
        with patch.object(sku_lists, "_MAX_DECODED_LENGTH", limit):
            sizes[name] = measure_bytes(list(map(get_display_fields, items)))
    return sizes


def main():
    for path in sys.argv[1:]:
        items = read_catalog(Path(path)).items
        base_size = measure_bytes([get_display_fields(replace(item, skus=())) for item in items])
        print(f"{Path(path).name}: {len(items)} items, {base_size:.1f} bytes without SKUs")
        for style, list_skus in list_sku_styles(Random(0)).items():
            styled = [replace(item, skus=tuple(sorted(list_skus(item)))) for item in items]
            sizes = ", ".join(
                f"{name} {size - base_size:.1f}" for name, size in compare_codings(styled).items()
            )
            print(f"  {style}, {sum(len(item.skus) for item in styled) / len(items):.1f} an item: {sizes}")


if __name__ == "__main__":
    main()
