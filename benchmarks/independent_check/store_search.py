"""Searches the store for identifiers, in its own process: the harness's event loop would delay each read.

python -m benchmarks.independent_check.store_search CONFIG DATA_DIRECTORY... < identifiers.json
"""

import asyncio
import json
import sys
from pathlib import Path

from benchmarks.independent_check import files, wire
from splitrank.admin.operator import open_operator
from splitrank.config.node import load_node_config
from splitrank.errors import SplitRankError

_UNAVAILABLE_STATUS = 3


async def _find_identifiers(config_path, data_directories, identifiers):
    async with open_operator(load_node_config(config_path)) as operator:
        while not await operator.get_latest_version():
            await asyncio.sleep(0.5)  # An empty store has confirmed the erasure, so the restore performs it.
        records = [
            value
            for store in operator.stores.groups
            async for page in store.read_snapshot()
            for key, value in page
            if not key.startswith("access/")  # The list of revoked devices.
        ]
        copies = files.read_contents(
            path for each in data_directories for path in files.list_paths(each, "segment file")
        )
        names = await files.read_listed_names(operator.stores)
    listed = {content for path, content in copies.items() if path.name in names}
    contents = b"".join([*records, *listed]), b"".join(set(copies.values()) - listed)
    return [[each for each in identifiers if bytes.fromhex(each) in content] for content in contents]


async def search_store(node, store_nodes, identifiers):
    """Return the identifiers in records and listed files, and those in unlisted copies. None in an outage."""
    process = await asyncio.create_subprocess_exec(
        *(sys.executable, "-m", __name__, node.config_path),
        *(each.config.data_directory for each in store_nodes),
        stdin=asyncio.subprocess.PIPE,
        stdout=asyncio.subprocess.PIPE,
        cwd=wire.REPOSITORY,
    )
    try:
        output, _ = await process.communicate(json.dumps([each.hex() for each in identifiers]).encode())
    finally:
        if process.returncode is None:
            process.kill()
    return None if process.returncode == _UNAVAILABLE_STATUS else json.loads(output)


if __name__ == "__main__":
    config_path, *data_directories = map(Path, sys.argv[1:])
    try:
        print(json.dumps(asyncio.run(_find_identifiers(config_path, data_directories, json.load(sys.stdin)))))
    except SplitRankError:
        sys.exit(_UNAVAILABLE_STATUS)
