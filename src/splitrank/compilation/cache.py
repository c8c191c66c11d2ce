"""Object files on disk. Whoever can write them can run code as this user."""

import contextlib
import fcntl
import grp
import hashlib
import logging
import os
import pwd
import stat
import tempfile
from collections.abc import Callable, Iterator
from pathlib import Path

DIRECTORY_VARIABLE = "SPLITRANK_KERNEL_CACHE"
_MAX_FILE_COUNT = 256
_DIGEST_SIZE = 32

logger = logging.getLogger(__name__)


def list_directories() -> list[Path]:
    """Return the candidates for the cache directory, in order of preference."""
    if configured := os.environ.get(DIRECTORY_VARIABLE):
        directory = Path(configured).resolve()
        return [directory, directory / f"user-{os.geteuid()}"]  # Others may write to a volume's root.
    return [
        Path(__file__).parent / "__pycache__" / "kernels",
        Path(os.environ.get("XDG_CACHE_HOME") or os.path.expanduser("~/.cache")) / "splitrank" / "kernels",
        Path(tempfile.gettempdir()) / f"splitrank-kernels-{os.geteuid()}",
    ]


def _read_file(fingerprint: str) -> bytes:
    """Return the object code, or no bytes."""
    for directory in list_directories():
        with contextlib.suppress(OSError), _open_directory(directory) as descriptor:
            with open(os.open(fingerprint, os.O_RDONLY | os.O_NOFOLLOW, dir_fd=descriptor), "rb") as file:
                _check_writers(file.fileno())
                digest, object_code = file.read(_DIGEST_SIZE), file.read()
            if digest == _compute_digest(fingerprint, object_code):
                return object_code
    return b""


def read_or_compile(
    fingerprints: list[str], compile_missing: Callable[[list[str]], dict[str, bytes]]
) -> list[bytes]:
    """Of the processes that miss the cache at once, one compiles. Without a writable directory, each does."""
    files = {each: _read_file(each) for each in fingerprints}
    if not all(files.values()):
        with _lock_writable_directory() as directory:
            files = {each: files[each] or _read_file(each) for each in fingerprints}
            missing = [each for each in fingerprints if not files[each]]
            for fingerprint, object_code in compile_missing(missing).items() if missing else ():
                files[fingerprint] = object_code
                if directory is not None:
                    with contextlib.suppress(OSError):  # A full disk only costs another compilation.
                        _write_file(directory, fingerprint, object_code)
    return list(files.values())


def _compute_digest(fingerprint: str, object_code: bytes) -> bytes:
    return hashlib.sha256(fingerprint.encode() + object_code).digest()


def _is_private_group(group_id: int) -> bool:
    """Return whether this user is its only member. Kubernetes lets such a group write all of a volume."""
    if not group_id or group_id not in (os.getegid(), *os.getgroups()):
        return False
    users = pwd.getpwall()
    member_names = {user.pw_name for user in users if user.pw_gid == group_id}
    with contextlib.suppress(KeyError):
        member_names.update(grp.getgrgid(group_id).gr_mem)
    return member_names <= {user.pw_name for user in users if user.pw_uid in (0, os.geteuid())}


def _check_writers(descriptor: int) -> None:
    status = os.fstat(descriptor)
    is_shared = status.st_mode & stat.S_IWGRP and not _is_private_group(status.st_gid)
    if status.st_uid not in (0, os.geteuid()) or status.st_mode & stat.S_IWOTH or is_shared:
        raise PermissionError("another user can write to it")


@contextlib.contextmanager
def _open_directory(directory: Path) -> Iterator[int]:
    """Files are opened relative to the descriptor, so the directory cannot be replaced after the check."""
    descriptor = os.open(directory, os.O_RDONLY | os.O_DIRECTORY | os.O_NOFOLLOW)
    try:
        _check_writers(descriptor)
        yield descriptor
    finally:
        os.close(descriptor)


@contextlib.contextmanager
def _lock_writable_directory() -> Iterator[int | None]:
    causes = []
    for directory in list_directories():
        with contextlib.ExitStack() as stack:
            try:
                directory.mkdir(0o755, parents=True, exist_ok=True)
                descriptor = stack.enter_context(_open_directory(directory))
                # Unlike the directory itself, no other user can open this file and hold its lock.
                lock = os.open(".lock", os.O_WRONLY | os.O_CREAT, 0o600, dir_fd=descriptor)
                stack.callback(os.close, lock)
                fcntl.flock(lock, fcntl.LOCK_EX)
            except OSError as error:
                causes.append(f"{directory}: {error.strerror or error}")
                continue
            yield descriptor
            return
    logger.warning("each start compiles the kernels, because no cache is writable (%s)", "; ".join(causes))
    yield None


def _write_file(directory: int, fingerprint: str, object_code: bytes) -> None:
    """Readers reject a partly written file by its digest, so this needs neither a rename nor fsync."""
    names = [
        name
        for name in os.listdir(directory)
        if len(name) == len(fingerprint) and set(name) <= set("0123456789abcdef")
    ]
    names.sort(key=lambda name: -os.stat(name, dir_fd=directory).st_mtime)
    for name in {*names[_MAX_FILE_COUNT - 1 :], *({fingerprint} & {*names})}:
        os.unlink(name, dir_fd=directory)
    with open(
        os.open(fingerprint, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o644, dir_fd=directory), "wb"
    ) as file:
        file.write(_compute_digest(fingerprint, object_code) + object_code)
