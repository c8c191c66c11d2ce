"""The store's files and the index's runs on the nodes' disks. See docs/contributor/store.md."""

import asyncio
import contextlib
import os
import shutil
import tomllib
from pathlib import Path
from unittest.mock import patch

import tomli_w

_SEGMENT_FILE_BYTES = 1024  # About 25 uploads.
_PATTERNS_BY_KIND = {
    "catalog file": "store/**/files/catalog_*",
    "segment file": "store/**/files/shards_*",
    "run": "index/*/*",
}


def lower_limits():
    """Return a context, which affects the processes that start in it."""
    directory = str(Path(__file__).with_name("small_limits"))
    return patch.dict(
        os.environ, PYTHONPATH=os.pathsep.join(filter(None, [directory, os.getenv("PYTHONPATH")]))
    )


def configure_small_files(node):
    config = tomllib.loads(node.config_path.read_text())
    config["aggregation"]["segment_file_bytes"] = _SEGMENT_FILE_BYTES
    node.config_path.write_text(tomli_w.dumps(config))


def list_paths(data_directory, *kinds):
    paths = []
    for kind in kinds:
        with contextlib.suppress(OSError):  # A fault may be deleting the directory.
            paths += data_directory.glob(_PATTERNS_BY_KIND[kind])
    return sorted(path for path in paths if path.suffix != ".tmp")


def read_contents(paths):
    contents = {}
    for path in paths:
        with contextlib.suppress(OSError):
            contents[path] = path.read_bytes()
    return contents


async def record_file_names(history, cluster, is_stopping):
    while not is_stopping.is_set():
        for kind in _PATTERNS_BY_KIND:
            paths = list_paths(cluster.store_nodes[0].config.data_directory, kind)
            history.file_names.setdefault(kind, set()).update(path.name for path in paths)
        await asyncio.sleep(3)


async def wait_for_repair(data_directory, intact_data_directory, *kinds):
    """Wait until each file that the intact disk now has is equal on the other, or is deleted."""
    for intact_path in list_paths(intact_data_directory, *kinds):
        paths = intact_path, data_directory / intact_path.relative_to(intact_data_directory)
        while len({read_contents([path]).get(path) for path in paths}) > 1 and intact_path.exists():
            await asyncio.sleep(0.5)


def corrupt_files(contents, random):
    """Flip a bit of each file, zero it, truncate it, or give it another file's content."""
    for path, content in contents.items():
        offset = random.randrange(len(content) or 1)
        flipped = content[:offset] + bytes(byte ^ 1 for byte in content[offset:][:1]) + content[offset + 1 :]
        choices = [flipped, bytes(len(content)), content[:offset], random.choice(list(contents.values()))]
        with contextlib.suppress(OSError):
            path.with_name("corrupt").write_bytes(random.choice(choices))
            path.with_name("corrupt").replace(path)


def replace_directories(data_directory, pattern, earlier_data_directory=None):
    """Delete the directories that match `pattern`, and copy those of `earlier_data_directory` instead."""
    for path in data_directory.glob(pattern):
        shutil.rmtree(path, ignore_errors=True)
    for path in earlier_data_directory.glob(pattern) if earlier_data_directory else ():
        shutil.copytree(path, data_directory / path.relative_to(earlier_data_directory), dirs_exist_ok=True)
