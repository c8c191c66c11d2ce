import os
import pwd

import pytest

from splitrank.compilation import cache
from splitrank.compilation.cache import DIRECTORY_VARIABLE, read_or_compile

FIRST, SECOND = "a" * 64, "b" * 64


def read_code(fingerprint, compiled_code):
    """Return the cached code, or else `compiled_code`."""
    return read_or_compile([fingerprint], lambda missing: dict.fromkeys(missing, compiled_code))[0]


@pytest.fixture
def directory(tmp_path, monkeypatch):
    monkeypatch.setenv(DIRECTORY_VARIABLE, str(tmp_path / "cache"))
    assert read_code(FIRST, b"cached") == b"cached"
    return tmp_path / "cache"


def test_only_missing_files_are_compiled(directory):
    files = read_or_compile([SECOND, FIRST], lambda missing: dict.fromkeys(missing, b"new"))
    assert files == [b"new", b"cached"]


def test_damaged_file_is_replaced(directory):
    content = (directory / FIRST).read_bytes()
    for index in range(len(content)):
        for damaged in (
            content[:index],
            content[:index] + bytes([content[index] ^ 1]) + content[index + 1 :],
        ):
            (directory / FIRST).write_bytes(damaged)
            assert read_code(FIRST, b"new") == b"new"
            assert read_code(FIRST, b"newer") == b"new"


def test_file_of_another_fingerprint_is_not_used(directory):
    (directory / FIRST).rename(directory / SECOND)
    assert read_code(SECOND, b"new") == b"new"


@pytest.mark.parametrize("name", ["", FIRST])
@pytest.mark.parametrize("mode", [0o775, 0o757, 0o1777])
def test_file_that_another_user_can_write_is_not_used(directory, monkeypatch, name, mode):
    other_user = pwd.struct_passwd(("other", "", 12345, directory.stat().st_gid, "", "", ""))
    monkeypatch.setattr(pwd, "getpwall", lambda: [other_user])
    (directory / name).chmod(mode)
    assert read_code(FIRST, b"new") == b"new"


@pytest.mark.parametrize("mode", [0o2775, 0o777])
def test_shared_volume_behind_a_link_keeps_the_kernels(tmp_path, monkeypatch, mode):
    (volume := tmp_path / "volume").mkdir()
    volume.chmod(mode)
    (tmp_path / "link").symlink_to(volume)
    monkeypatch.setenv(DIRECTORY_VARIABLE, str(tmp_path / "link"))
    assert read_code(FIRST, b"cached") == read_code(FIRST, b"new") == b"cached"


def test_kernels_outlast_the_mount_of_a_volume_with_an_fs_group(directory, monkeypatch):
    """At each mount, Kubernetes makes every file writable for a group that only the pod has."""
    group_id = os.getegid() or 54321
    monkeypatch.setattr(os, "getgroups", lambda: [group_id])
    for path in (directory, *directory.iterdir()):
        os.chown(path, -1, group_id)
        path.chmod(path.stat().st_mode | 0o060)
    assert read_code(FIRST, b"new") == b"cached"


def test_directory_of_another_user_is_not_used(directory, monkeypatch):
    if os.geteuid() == 0:
        os.chown(directory, 12345, -1)
    else:
        monkeypatch.setattr(os, "geteuid", lambda: 0)
    assert read_code(FIRST, b"new") == b"new"


def test_next_directory_is_used_if_one_cannot_be_written(tmp_path, monkeypatch):
    (tmp_path / "file").touch()
    monkeypatch.setattr(cache, "list_directories", lambda: [tmp_path / "file/cache", tmp_path / "second"])
    assert read_code(FIRST, b"cached") == read_code(FIRST, b"new") == b"cached"


def test_kernels_load_without_any_writable_directory(monkeypatch, caplog):
    monkeypatch.setenv(DIRECTORY_VARIABLE, "/dev/null/cache")
    assert read_code(FIRST, b"new") == b"new"
    assert "/dev/null/cache: Not a directory" in caplog.text


def test_old_files_are_deleted_and_foreign_ones_are_kept(directory):
    (directory / "notes.txt").touch()
    for index in range(300):
        read_code(f"{index:064x}", b"code")
    assert len(list(directory.iterdir())) == 256 + 2
    assert (directory / "notes.txt").exists()
