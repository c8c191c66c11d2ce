import random

import pytest

from fixtures.seeds import list_seeds
from splitrank.files.format import (
    PAGE_BYTES,
    DamagedFileError,
    FileWriter,
    get_file_length,
    read_local_file,
    read_local_range,
    write_local_file,
)


@pytest.mark.parametrize("size", [0, 1, PAGE_BYTES - 1, PAGE_BYTES, PAGE_BYTES + 1, 5 * PAGE_BYTES + 7])
def test_every_range_reads_back(tmp_path, size):
    rng, path = random.Random(size), tmp_path / "new" / "file"
    write_local_file(path, content := rng.randbytes(size))
    assert list(path.parent.iterdir()) == [path]
    assert path.stat().st_size == get_file_length(size)
    assert path.stat().st_mode & 0o777 == 0o600
    assert path.read_bytes().startswith(content)
    assert read_local_file(path) == content
    for _ in range(50):
        start, end = sorted(rng.randint(0, size) for _ in range(2))
        assert read_local_range(path, start, end - start) == content[start:end]
    with pytest.raises(DamagedFileError):
        read_local_range(path, size, 1)


def test_every_flipped_byte_and_truncation_is_detected(tmp_path):
    write_local_file(path := tmp_path / "file", bytes(PAGE_BYTES + 100))
    original = path.read_bytes()
    for index in [*range(0, PAGE_BYTES, 97), *range(PAGE_BYTES, len(original))]:
        for damaged in (
            original[:index],
            original[:index] + bytes([original[index] ^ 1]) + original[index + 1 :],
        ):
            path.write_bytes(damaged)
            with pytest.raises(DamagedFileError):
                read_local_file(path)


@pytest.mark.parametrize("seed", list_seeds(10))
def test_misplaced_page_fails_even_with_its_checksum(tmp_path, seed):
    rng = random.Random(seed)
    write_local_file(path := tmp_path / "file", content := rng.randbytes(4 * PAGE_BYTES))
    source, destination, other = rng.sample(range(4), 3)
    damaged = bytearray(path.read_bytes())
    for start, length in ((0, PAGE_BYTES), (len(content), 4)):
        damaged[start + destination * length : start + (destination + 1) * length] = damaged[
            start + source * length : start + (source + 1) * length
        ]
    path.write_bytes(damaged)
    with pytest.raises(DamagedFileError):
        read_local_range(path, destination * PAGE_BYTES + 5, 1)
    assert read_local_range(path, other * PAGE_BYTES, 9) == content[other * PAGE_BYTES :][:9]


def test_zeroed_renamed_and_absent_files_fail(tmp_path):
    write_local_file(path := tmp_path / "file", b"\1" * PAGE_BYTES)
    (tmp_path / "renamed").write_bytes(original := path.read_bytes())
    path.write_bytes(bytes(PAGE_BYTES + 4) + original[PAGE_BYTES + 4 :])
    for name in ("file", "renamed", "absent"):
        with pytest.raises(DamagedFileError, match=name):
            read_local_file(tmp_path / name)


def test_unfinished_write_keeps_the_earlier_file(tmp_path):
    write_local_file(path := tmp_path / "file", b"earlier")
    with pytest.raises(ValueError, match="multiple of 4096"), FileWriter(path) as writer:
        writer.append_part(b"later")
        writer.append_part(b"unaligned")
    assert list(tmp_path.iterdir()) == [path]
    assert read_local_file(path) == b"earlier"
