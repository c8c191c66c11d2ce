"""The store nodes that the operator has declared lost, as this node has saved them.

A declaration is never withdrawn, and a name is never used again. It is not part of the topology, which can
change only by a commit.
"""

import functools
from collections.abc import Iterable
from pathlib import Path

import msgspec

from splitrank.config.node import NodeConfig
from splitrank.runtime.checksummed_json import encode_checksummed, is_corrupt
from splitrank.runtime.files import get_file_stamp, write_atomically


class _LostNodes(msgspec.Struct, frozen=True):
    names: tuple[str, ...]


def _get_path(config: NodeConfig) -> Path:
    return config.data_directory / "store" / "lost-nodes.json"


@functools.lru_cache(maxsize=16)
def _load_names(path: Path, stamp: object) -> tuple[str, ...]:
    """A corrupt file counts as absent, so the other nodes replace it."""
    return (
        ()
        if is_corrupt(encoded := path.read_bytes())
        else msgspec.json.decode(encoded, type=_LostNodes).names
    )


def get_lost_names(config: NodeConfig) -> tuple[str, ...]:
    """It costs one system call."""
    stamp = get_file_stamp(path := _get_path(config))
    return _load_names(path, stamp) if stamp else ()


def add_lost_names(config: NodeConfig, names: Iterable[str]) -> None:
    saved_names = get_lost_names(config)
    if (names := tuple(sorted({*saved_names, *names}))) != saved_names:
        (path := _get_path(config)).parent.mkdir(mode=0o700, parents=True, exist_ok=True)
        write_atomically(path, encode_checksummed(_LostNodes(names)))
