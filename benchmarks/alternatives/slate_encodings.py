"""Bytes and per-request CPU time of slate encodings. Needs `pip install zstandard brotli`.

python -m benchmarks.alternatives.slate_encodings CATALOG_FILE
"""

import asyncio
import random
import statistics
import sys
import tempfile
import time
import zlib
from collections.abc import Callable
from pathlib import Path

import brotli
import msgspec
import zstandard

from benchmarks.feed.shop import load_index
from splitrank.catalog.encoder import encode_catalog
from splitrank.catalog.grouping import get_display_fields
from splitrank.catalog.item import CatalogItem
from splitrank.catalog.readers.files import read_catalog
from splitrank.catalog.writer import CatalogWriter
from splitrank.protocol.digests import compute_item_key
from splitrank.protocol.groups import encode_group
from splitrank.protocol.items import unpack_vectors
from splitrank.protocol.tokens import TokenClaims
from splitrank.store.sqlite import SqliteStore

SLATE_SIZE = 300
SLATE_COUNT = 50


def print_measurement(name: str, encode_slate: Callable[[int], bytes]) -> None:
    start = time.process_time()
    sizes = [len(encode_slate(slate_index)) for slate_index in range(SLATE_COUNT)]
    microseconds = (time.process_time() - start) / SLATE_COUNT * 1e6
    print(f"{name:52} mean {statistics.mean(sizes):7.0f} B  max {max(sizes):7} B  {microseconds:7.0f} µs")


def measure_per_item_encodings(items: list[CatalogItem]) -> None:
    """Items are encoded in advance; a request joins 300 of them, and may compress the result."""
    records, rng = encode_catalog(items), random.Random(0)
    displays = [get_display_fields(item) for item in items]
    vectors = unpack_vectors(records["vector"]).astype(float).round(2).tolist()
    json_rows = [
        msgspec.json.encode({**display._asdict(), "features": record.tolist()[:-1], "vector": vector})
        for display, record, vector in zip(displays, records, vectors, strict=True)
    ]
    binary_rows = [
        msgspec.msgpack.encode([record.tobytes(), *display])
        for display, record in zip(displays, records, strict=True)
    ]
    slates = [
        sorted(rng.sample(range(len(items)), SLATE_SIZE), key=lambda index: displays[index][2:4])
        for _ in range(SLATE_COUNT)
    ]
    compressors = {
        "": bytes,
        " + DEFLATE 1": lambda content: zlib.compress(content, 1),
        " + DEFLATE 6": zlib.compress,
        " + Zstandard 3": zstandard.ZstdCompressor(3).compress,
        " + Brotli 5": lambda content: brotli.compress(content, quality=5),
    }
    for name, rows in {"JSON": json_rows, "MessagePack": binary_rows}.items():
        for suffix, compress in compressors.items():
            print_measurement(
                name + suffix,
                lambda slate_index: compress(b"".join([rows[index] for index in slates[slate_index]])),  # noqa: B023
            )
    dictionary = zstandard.train_dictionary(16_384, binary_rows)
    compressed_rows = list(
        map(zstandard.ZstdCompressor(19, dict_data=dictionary, write_dict_id=False).compress, binary_rows)
    )
    print_measurement(
        "Zstandard for each item; 16 KB dictionary not sent",
        lambda slate_index: b"".join([compressed_rows[index] for index in slates[slate_index]]),
    )


def measure_uniform_groups(items: list[CatalogItem]) -> None:
    """A slate of equal groups of neighbours in category order, in the product's group format."""
    items = sorted(items, key=lambda item: (item.category, item.brand))
    records, displays = encode_catalog(items), [get_display_fields(item) for item in items]
    for size in (2, 4, 10, 20):
        groups = [
            encode_group(b"", records[start : start + size], displays[start : start + size], b"")
            for start in range(0, len(items) - size, size)
        ]
        slates = [random.Random(seed).sample(groups, SLATE_SIZE // size) for seed in range(SLATE_COUNT)]
        print_measurement(f"Groups of {size}", lambda slate_index: b"".join(slates[slate_index]))  # noqa: B023


async def measure_product(items: list[CatalogItem], directory: Path) -> None:
    store = SqliteStore(directory / "store.sqlite3")
    writer = CatalogWriter(store, directory)
    await writer.import_items(items)
    summary = await writer.get_summary()
    index = await load_index(store, directory, summary.feature_spaces[0])
    await store.close()
    rng = random.Random(0)
    orders = [rng.choices(items, k=max(rng.randint(-2, 5), 0)) for _ in range(SLATE_COUNT)]
    all_claims = [
        TokenClaims(rng.randbytes(16), b"", b"".join(compute_item_key(item.item_id) for item in ordered))
        for ordered in orders
    ]
    print_measurement(
        "Pages and groups with their dictionary (the product)",
        lambda counter: b"".join(
            [index.display_dictionary, *index.build_slate(all_claims[counter], counter)[1]]
        ),
    )


def main() -> None:
    items = read_catalog(Path(sys.argv[1])).items
    measure_per_item_encodings(items)
    measure_uniform_groups(items)
    with tempfile.TemporaryDirectory() as directory:
        asyncio.run(measure_product(items, Path(directory)))


if __name__ == "__main__":
    main()
