"""The trials of category_reaction.py through the TypeScript SDK.

Run: python -m benchmarks.category_reaction_typescript CATALOG_FILE [SEED [MAX_SYNC_COUNT]]
"""

import asyncio
import json
import subprocess
import sys
import tempfile
from collections import Counter
from pathlib import Path

from benchmarks.category_reaction import MIN_CATEGORY_SIZE
from fixtures.cluster import run_cluster
from splitrank.catalog.readers.files import read_catalog
from splitrank.demo.storefront.server import STATIC_DIRECTORY

DEVICE_COUNT = 40
COMMAND = ["node", Path(__file__).parents[1] / "sdk/typescript/benchmark/category-reaction.js"]


async def measure_reactions(directory, catalog_path, seed=0, max_sync_count=200):
    items = read_catalog(Path(catalog_path)).items
    sizes = Counter(item.category for item in items)
    async with run_cluster(directory, items) as (cluster, operator):
        settings = {
            "bundle": str(STATIC_DIRECTORY / "splitrank.js"),
            "gateways": cluster.gateway_urls,
            "tokens": [operator.issue_token(f"device-{seed}-{index}") for index in range(DEVICE_COUNT)],
            "categories": [category for category, size in sizes.items() if size >= MIN_CATEGORY_SIZE],
            "skippedCategory": "Sports Shoes",
            "seed": int(seed),
            "maxSyncCount": int(max_sync_count),
        }
        output = await asyncio.to_thread(
            subprocess.check_output, COMMAND, input=json.dumps(settings).encode()
        )
    pass_counts = json.loads(output)
    for category, count in pass_counts.items():
        if category.endswith("Rain Jacket") or count < DEVICE_COUNT:
            print(f"{category}: {count} of {DEVICE_COUNT} devices")
    print(f"{sum(pass_counts.values()) / len(pass_counts) / DEVICE_COUNT:.1%} of all trials passed")
    print(f"lowest of {len(pass_counts)} categories: {min(pass_counts.values())} of {DEVICE_COUNT}")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary_directory:
        asyncio.run(measure_reactions(Path(temporary_directory), *sys.argv[1:]))
