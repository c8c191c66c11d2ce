import os

import pytest

from splitrank.catalog.blob_memory import BlobMemory
from splitrank.compilation.errors import CompilationError
from splitrank.compilation.loader import _run_compiler
from splitrank.compilation.memory_files import create_memory_file


@pytest.fixture(autouse=True)
def python_without_memfd_create(monkeypatch):
    monkeypatch.delattr(os, "memfd_create", raising=False)


def test_blob_is_copied_and_shared(tmp_path):
    (path := tmp_path / "blob").write_bytes(b"content")
    memory = BlobMemory(tmp_path, "content", 7, lambda content: content[:].decode())
    with path.open("rb") as file:
        first_copy = memory.map_new_copy(file)
    assert first_copy[:] == memory.map_shared_copy()[:] == b"content"


@pytest.mark.slow
def test_errors_of_the_compiler_are_reported():
    with pytest.raises(CompilationError, match="absent_module"):
        _run_compiler({"fingerprint": "absent_module"})


def test_file_is_not_inherited_and_a_failure_has_its_cause():
    with open(create_memory_file("name"), "wb") as file:
        assert not os.get_inheritable(file.fileno())
    with pytest.raises(OSError, match="Invalid argument"):
        create_memory_file("x" * 300)
