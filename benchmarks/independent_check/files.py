"""The store's files and the index's runs on the nodes' disks. See docs/contributor/store.md."""

import asyncio
import contextlib
import os
import shutil
import tomllib
from pathlib import Path
from unittest.mock import patch

import tomli_w

from splitrank.files.client import FileStore

_MAX_LISTED_COUNT = 10_000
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


async def read_listed_names(stores):
    return {
        entry.name
        for store in stores.groups
        for entry in await FileStore(store).list_entries("", "~", _MAX_LISTED_COUNT)
    }


def list_differing_names(data_directories, *kinds):
    """Return the names of the files that the first directory has, and that another lacks or has changed."""
    intact, *others = (
        {path.name: content for path, content in read_contents(list_paths(each, *kinds)).items()}
        for each in data_directories
    )
    return {name for name, content in intact.items() if any(each.get(name) != content for each in others)}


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
