"""Loaded blobs are independent of the disk, and the processes of a node share them."""

import hashlib
import os
import subprocess
import sys
from pathlib import Path

from splitrank.catalog.blob_memory import BlobMemory

CONTENT = bytes(range(256)) * 1024
DIGEST = hashlib.sha256(CONTENT).hexdigest()
HOLDER_PROGRAM = """
import hashlib, pathlib, sys
from splitrank.catalog.blob_memory import BlobMemory
directory, digest, size = pathlib.Path(sys.argv[1]), sys.argv[2], int(sys.argv[3])
memory = BlobMemory(directory, digest, size, lambda content: hashlib.sha256(content).hexdigest())
content = memory.map_new_copy((directory / "file").open("rb"))
print(flush=True)
sys.stdin.read()
"""


def create_memory(directory):
    return BlobMemory(directory, DIGEST, len(CONTENT), lambda content: hashlib.sha256(content).hexdigest())


def list_mapped_inodes(process_id):
    lines = Path(f"/proc/{process_id}/maps").read_text().splitlines()
    return [line.split()[4] for line in lines if DIGEST in line]


def test_copy_is_shared_outlives_its_creator_and_ends_with_its_last_mapping(tmp_path):
    (tmp_path / "file").write_bytes(CONTENT + b"trailer")
    memory = create_memory(tmp_path)
    command = [sys.executable, "-c", HOLDER_PROGRAM, tmp_path, DIGEST, str(len(CONTENT))]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as holder:
        holder.stdout.readline()
        (inode,) = list_mapped_inodes(holder.pid)
        (tmp_path / "file").write_bytes(b"")
        first = memory.map_shared_copy()
    second = memory.map_shared_copy()
    assert first[:] == second[:] == CONTENT
    assert list_mapped_inodes(os.getpid()) == [inode, inode]
    del first, second
    assert memory.map_shared_copy() is None
    assert not list(tmp_path.glob("*.memory"))


def test_damaged_file_and_reused_descriptor_are_not_mapped(tmp_path):
    (path := tmp_path / "file").write_bytes(CONTENT[::-1])
    with path.open("rb") as file:
        assert create_memory(tmp_path).map_new_copy(file) is None
        path.write_bytes(CONTENT)
        (tmp_path / f"{DIGEST}.{os.getpid()}-{file.fileno()}.memory").touch()
        assert create_memory(tmp_path).map_shared_copy() is None
