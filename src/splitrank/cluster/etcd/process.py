"""One member's etcd process and its files."""

import asyncio
import contextlib
import functools
import logging
import os
import platform
import shutil
import signal
import subprocess
import sys
import tempfile
from collections.abc import AsyncIterator, Callable, Collection, Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import msgspec
from aetcd import rpc

from splitrank.aggregation.final_batches import mark_uncommitted_batches
from splitrank.cluster.etcd import member_copies
from splitrank.cluster.etcd.database import get_database_path, read_applied_index
from splitrank.cluster.etcd.decision_table import GroupMember
from splitrank.cluster.etcd.history import VoterMark
from splitrank.cluster.etcd.raft_log import (
    VERIFIED_ETCD_SERIES,
    RaftLog,
    list_segments,
    list_uncommitted_entries,
    read_raft_log,
    read_snapshot_index,
)
from splitrank.config.node import NodeConfig
from splitrank.environment import get_environment, get_random
from splitrank.errors import SplitRankError
from splitrank.membership.placement import get_client_url, get_group_directory, get_peer_url
from splitrank.runtime.checksummed_json import encode_checksummed, is_corrupt
from splitrank.runtime.files import get_file_stamp, sync_directory, write_atomically
from splitrank.runtime.processes import stop_process
from splitrank.runtime.progress import wait_for_stall
from splitrank.runtime.resources import get_core_count
from splitrank.runtime.secrets import SecretFiles
from splitrank.store.etcd import WRITE_BARRIER_KEY, EtcdStore, has_corrupt_record
from splitrank.store.etcd_client import EtcdClient, MemberConnection, RpcError
from splitrank.store.etcd_maintenance import clear_quota_alarms, get_backend_limit
from splitrank.store.fencing import require_recovery
from splitrank.store.interface import CorruptRecordError, StoreUnavailableError
from splitrank.store.records import STORE_FORMAT_VERSION, decode_record, encode_record

_STOP_TIMEOUT_SECONDS = 3.0
_RESEED_MARKER_PATH = Path("member", "reseeding")
_MAX_THREAD_COUNT = 2  # More only adds idle spinning; see journal/store-etcd-client.md.
_MAX_LINE_BYTES = 16 << 20  # Above etcd's request limit, since an error may quote a request.
MIN_FREE_BYTES = 160 << 20  # etcd preallocates two WAL segments of 64 MB.
# Without it, etcd 3.4 refuses to run on ARM.
_ARCHITECTURE_OPT_IN = (
    {"ETCD_UNSUPPORTED_ARCH": "arm64"} if platform.machine() in ("aarch64", "arm64") else {}
)
_TUNING_FLAGS = {
    "pre-vote": "true",
    "heartbeat-interval": 100,
    "election-timeout": 1000,
    "snapshot-count": 2000,  # Bounds the entries kept in memory.
    "max-wals": 2,
    "strict-reconfig-check": "false",  # The supervisor changes membership only after a committed write.
    "enable-grpc-gateway": "false",
    "logger": "zap",
    "log-level": "error",
}

_etcd_logger = logging.getLogger("etcd")


class UnusableCopyError(StoreUnavailableError):
    """A reseed found this member's files damaged. It has not changed them."""


class _MembersFile(msgspec.Struct):
    format_version: int
    members: tuple[GroupMember, ...]
    position: tuple[int, int] = (0, 0)  # See `MemberReport.members_position`.


@functools.cache
def _read_etcd_version(path: str, modification_time: int) -> str:
    """`modification_time` is part of the cache key, since a package upgrade replaces the file."""
    environment = os.environ | _ARCHITECTURE_OPT_IN
    output = subprocess.run([path, "--version"], capture_output=True, text=True, env=environment).stdout
    return output.partition("etcd Version: ")[2].partition("\n")[0]


def get_series(etcd_version: str) -> str:
    return ".".join(etcd_version.split(".")[:2])


def find_etcd() -> str:
    """Return the path of an etcd whose log format raft_log.py is known to read and write."""
    if get_environment().is_virtual:
        return "etcd"
    path = shutil.which("etcd")
    if path is None:
        raise SplitRankError(
            "etcd is not on PATH; install etcd 3.5 (`make etcd`, or `apt install etcd-server`), "
            "or run a single node, which uses SQLite"
        )
    version = _read_etcd_version(path, os.stat(path).st_mtime_ns)
    if get_series(version) not in VERIFIED_ETCD_SERIES:
        raise SplitRankError(
            f"{path} has version {version!r}, whose log format is unverified; install etcd "
            f"{' or '.join(VERIFIED_ETCD_SERIES)}, or run it separately and set store.external_endpoints"
        )
    return path


def find_required_series(member_versions: Collection[str]) -> str | None:
    """Return the series that this node must install to join members of `member_versions`, if it lacks that.

    A group takes the lowest series of its members, and refuses a new member with a lower one.
    """
    if get_environment().is_virtual or not member_versions:
        return None
    local_version = _read_etcd_version(path := find_etcd(), os.stat(path).st_mtime_ns)
    series = min(map(get_series, member_versions))
    return series if series > get_series(local_version) else None


async def _forward_output(output: asyncio.StreamReader) -> None:
    """etcd's gRPC library and Go's runtime write plain lines, which would break the node's JSON log."""
    while line := await output.readline():
        _etcd_logger.warning("%s", line.decode(errors="replace").rstrip())


async def _set_write_barrier(member: MemberConnection) -> Any:
    await clear_quota_alarms(member)
    return await member.kv.Put(rpc.PutRequest(key=WRITE_BARRIER_KEY))


class EtcdProcess:
    def __init__(self, config: NodeConfig, group_index: int) -> None:
        self._config = config
        self._group_index = group_index
        self._process: asyncio.subprocess.Process | None = None
        self._log_task: tuple[object, asyncio.Future[RaftLog | None]] | None = None
        self._scan_executor = ThreadPoolExecutor(1, "raft-log")
        self.directory = get_group_directory(config, group_index)
        self._members_path = self.directory / "members.json"
        # Exists until the members of a reseeded log are recorded. Not empty if the reseed may lose writes.
        self._reseed_marker_path = self.directory / _RESEED_MARKER_PATH
        self._retained_directory = self.directory / "retained"
        self._voter_mark_path = self.directory / "member" / "voter"
        self._verified_inode_path = self.directory / "member" / "verified"
        self._output_task: asyncio.Task[None] | None = None

    @property
    def is_reseed_unfinished(self) -> bool:
        return self._reseed_marker_path.exists()

    @property
    def has_retained_copy(self) -> bool:
        """Whether the files from before a rebuild still exist. See `erase_log`."""
        return (self._retained_directory / "member").exists()

    @property
    def is_running(self) -> bool:
        return self._process is not None and self._process.returncode is None

    @contextlib.contextmanager
    def hold_directory(self) -> Iterator[Callable[[], bool]]:
        """Keep the directory mounted. The yielded function returns whether its path still leads to it."""
        descriptor = os.open(self.directory, os.O_RDONLY)
        try:
            status = os.fstat(descriptor)  # A thread may call the function after the block.
            yield lambda: os.path.samestat(status, self.directory.stat())
        finally:
            os.close(descriptor)

    def get_free_bytes(self) -> int:
        return shutil.disk_usage(self._config.data_directory).free

    async def read_log(self) -> RaftLog | None:
        """The scan can take seconds, so it outlives a caller's timeout and its result is cached.

        One scan runs at a time. While etcd appends, a scan for each caller would starve the event loop.
        """
        if (earlier_task := self._log_task) and not earlier_task[1].done():
            await asyncio.wait([earlier_task[1]])
        stamp = [(path, get_file_stamp(path)) for path in list_segments(self.directory)]
        if self._log_task is None or (self._log_task is earlier_task and earlier_task[0] != stamp):
            # The default threads yield to the node's other processes, which a start of etcd cannot wait for.
            executor = None if self.is_running else self._scan_executor
            scan = asyncio.get_running_loop().run_in_executor(executor, read_raft_log, self.directory)
            self._log_task = stamp, scan
        return await asyncio.shield(self._log_task[1])

    def _load_members_file(self) -> _MembersFile:
        try:
            if is_corrupt(encoded := self._members_path.read_bytes()):
                return _MembersFile(STORE_FORMAT_VERSION, ())
            content = msgspec.json.decode(encoded, type=_MembersFile)
        except (FileNotFoundError, msgspec.DecodeError):
            return _MembersFile(STORE_FORMAT_VERSION, ())
        if content.format_version != STORE_FORMAT_VERSION:
            raise SplitRankError(
                f"{self._members_path} has format {content.format_version}; upgrade SplitRank"
            )
        return content

    def load_members(self) -> tuple[GroupMember, ...]:
        return self._load_members_file().members

    def load_members_position(self) -> tuple[int, int]:
        return self._load_members_file().position

    def save_members(
        self,
        members: tuple[GroupMember, ...],
        position: tuple[int, int] = (0, 0),
        *,
        may_replace: Callable[[], bool] = lambda: True,
    ) -> None:
        content = _MembersFile(STORE_FORMAT_VERSION, members, position)
        write_atomically(self._members_path, encode_checksummed(content), may_replace)

    def load_voter_mark(self) -> VoterMark | None:
        try:
            return msgspec.json.decode(
                decode_record("voter", self._voter_mark_path.read_bytes()), type=VoterMark
            )
        except (FileNotFoundError, CorruptRecordError):
            return None

    def save_voter_mark(self, mark: VoterMark, *, may_replace: Callable[[], bool] = lambda: True) -> None:
        write_atomically(
            self._voter_mark_path, encode_record("voter", msgspec.json.encode(mark)), may_replace
        )

    def erase_log(self, members: tuple[GroupMember, ...], *, retains_copy: bool = False) -> None:
        """Record `members`, then erase etcd's files. A crash leaves all of those files or none.

        Without the record, this node would look like a lost disk, and forget who may hold later writes.
        With `retains_copy`, the files stay available to `reseed_group` if the disk has room for them.
        """
        self._create_directory()
        self.save_members(members)
        if retains_copy and not self.has_retained_copy and self._get_missing_bytes(self.directory, 2) <= 0:
            self._retained_directory.mkdir(exist_ok=True)
            (self.directory / "member").rename(self._retained_directory / "member")
            sync_directory(self._retained_directory)
            sync_directory(self.directory)
        else:
            self._delete_member_files(self.directory)

    def delete_retained_copy(self) -> None:
        self._delete_member_files(self._retained_directory)

    def _delete_member_files(self, directory: Path) -> None:
        erased_directory = self.directory.with_suffix(".erased")
        shutil.rmtree(erased_directory, ignore_errors=True)
        if (directory / "member").exists():
            (directory / "member").rename(erased_directory)
            sync_directory(directory)
            shutil.rmtree(erased_directory)

    def _get_missing_bytes(self, directory: Path, copy_count: int) -> int:
        """Return the free space that the disk lacks for `copy_count` more copies of `directory`."""
        member_bytes = member_copies.measure_member_bytes(directory)
        return copy_count * member_bytes + MIN_FREE_BYTES - self.get_free_bytes()

    async def delete_staged_copies(self) -> None:
        if member_copies.list_staging_directories(self.directory):
            member_copies.undo_partial_installation(self.directory)  # Before any report reads the log.
            await asyncio.to_thread(member_copies.delete_staging_directories, self.directory)

    def _create_directory(self) -> None:
        self.directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        for directory in self.directory.parents[:3]:
            sync_directory(directory)

    async def start(self, peer_urls: Mapping[str, str], new_group_token: str = "") -> None:
        """Start serving. etcd reads the arguments only if it has no log."""
        address, listen_host = self._config.address, self._config.cluster_listen_host
        files = SecretFiles(self._config.secrets_directory)
        tls_flags = {
            "cert-file": files.node_certificate,
            "key-file": files.node_key,
            "trusted-ca-file": files.ca_certificate,
            "client-cert-auth": "true",
        }
        await self._spawn(
            {
                **tls_flags,
                **{f"peer-{name}": value for name, value in tls_flags.items()},
                # A peer needs a store node's certificate, but behind NAT that lacks its source address.
                "experimental-peer-skip-client-san-verification": "true",
                "listen-client-urls": f"https://{listen_host}:{address.get_etcd_client_port(self._group_index)}",
                "listen-peer-urls": f"https://{listen_host}:{address.get_etcd_peer_port(self._group_index)}",
                "initial-cluster": ",".join(f"{name}={url}" for name, url in peer_urls.items()),
                "initial-cluster-state": "new" if new_group_token else "existing",
                "initial-cluster-token": new_group_token,
            }
        )

    async def reseed_group(
        self,
        *,
        may_lose_writes: bool,
        is_resume: bool = False,
        discards_uncommitted: bool = False,
        verifies_records: bool = False,
        uses_retained_copy: bool = False,
    ) -> None:
        """Make this stopped member its group's only one, with the write barrier set.

        Without the barrier, a write would be acknowledged with a single copy. An empty disk gets a new group.
        All of this happens in a copy of the files, which replaces them only once etcd has committed on it.
        With `discards_uncommitted`, only the entries that this member knows to be committed are kept.
        """
        self._create_directory()
        await self.delete_staged_copies()
        may_lose_writes |= self.is_reseed_unfinished and bool(self._reseed_marker_path.read_bytes())
        source_directory = self._retained_directory if uses_retained_copy else self.directory
        if (missing_bytes := self._get_missing_bytes(source_directory, 1)) > 0:
            raise StoreUnavailableError(
                f"the group restarts from a copy of {source_directory}; free {(missing_bytes >> 20) + 1} MiB"
            )
        staging_directory = member_copies.create_staging_directory(self.directory)
        try:
            flags: dict[str, object] = {"force-new-cluster": "true"}
            min_snapshot_index, uncommitted_entries = 0, []
            if is_resume and self._group_index:
                uncommitted_entries = await asyncio.to_thread(
                    list_uncommitted_entries, source_directory, read_applied_index(source_directory)
                )
            if uses_retained_copy or await self.read_log():
                min_snapshot_index = await asyncio.to_thread(
                    member_copies.stage_reseed,
                    source_directory,
                    staging_directory,
                    discards_uncommitted=discards_uncommitted,
                )
            else:
                token = get_random().randbytes(16).hex()
                flags = {"initial-cluster-state": "new", "initial-cluster-token": token}
            if min_snapshot_index:
                flags["snapshot-count"] = 1
            async with self._run_privately(staging_directory, flags) as client:
                member_id = await self._commit_write_barrier(client, may_lose_writes, is_resume)
                await mark_uncommitted_batches(EtcdStore(client, obeys_barrier=False), uncommitted_entries)
                if verifies_records and await has_corrupt_record(client.members[0]):
                    raise UnusableCopyError(f"{source_directory} has a corrupt record")
                while min_snapshot_index and min_snapshot_index > await asyncio.to_thread(
                    read_snapshot_index, staging_directory
                ):
                    await client.call_any_member(MemberConnection.commit_probe)
            write_atomically(staging_directory / _RESEED_MARKER_PATH, b"lossy" * may_lose_writes)
            await asyncio.to_thread(member_copies.sync_member_files, staging_directory)
            member_copies.install_staged_copy(self.directory, staging_directory)
            self.save_members((GroupMember(self._config.name, member_id, is_voter=True),))
            self._reseed_marker_path.unlink()
            sync_directory(self._reseed_marker_path.parent)
        finally:
            await self.delete_staged_copies()

    @contextlib.asynccontextmanager
    async def _run_privately(self, directory: Path, flags: Mapping[str, object]) -> AsyncIterator[EtcdClient]:
        """Run etcd on `directory`, with sockets that no client or peer knows."""
        peer_url = get_peer_url(self._config.address, self._group_index)
        with tempfile.TemporaryDirectory(prefix="splitrank-") as socket_directory:
            private_flags = {
                # etcd takes a socket's name from the URL's host and port, relative to its directory.
                "listen-client-urls": "unix://client:0",
                "listen-peer-urls": "unix://peer:0",
                "initial-cluster": f"{self._config.name}={peer_url}",
                "data-dir": directory.resolve(),
                "heartbeat-interval": 20,
                "election-timeout": 100,  # etcd waits for it even as the only member.
            }
            await self._spawn({**flags, **private_flags}, working_directory=socket_directory)
            client = EtcdClient([f"unix://{socket_directory}/client:0"], SecretFiles(Path()))
            try:
                yield client
            except (StoreUnavailableError, RpcError) as error:
                # Neither a kill nor a full disk is evidence of damaged files.
                exit_code = self._process and self._process.returncode
                if exit_code in (None, -signal.SIGKILL) or self.get_free_bytes() < MIN_FREE_BYTES // 2:
                    raise
                raise UnusableCopyError("etcd exits on a copy of this member's files") from error
            finally:
                await client.close()
                await self.stop()

    async def _commit_write_barrier(self, client: EtcdClient, may_lose_writes: bool, is_resume: bool) -> int:
        """Return the member's identifier."""
        while True:
            try:
                _, response = await client.call_any_member(_set_write_barrier)
                if may_lose_writes or is_resume:
                    store = EtcdStore(client, obeys_barrier=False)
                    await require_recovery(store, is_resume=not may_lose_writes)
                return int(response.header.member_id)
            except StoreUnavailableError:
                if not self.is_running:
                    raise

    async def _spawn(self, flags: Mapping[str, object], working_directory: str | None = None) -> None:
        self._create_directory()
        flags = {
            **_TUNING_FLAGS,
            "data-dir": self.directory.resolve(),
            **flags,
            "name": self._config.name,
            "quota-backend-bytes": get_backend_limit(self._config.store.quota_bytes),
            "advertise-client-urls": get_client_url(self._config.address, self._group_index),
            "initial-advertise-peer-urls": get_peer_url(self._config.address, self._group_index),
        }
        # An orphaned member would run on while the next supervisor takes it for stopped.
        prefix: Sequence[str] = ("setpriv", "--pdeathsig=KILL") if sys.platform == "linux" else ()
        environment = {key: value for key, value in os.environ.items() if not key.startswith("ETCD_")}
        thread_count = min(get_core_count(), _MAX_THREAD_COUNT)
        self._process = await asyncio.create_subprocess_exec(
            *prefix,
            find_etcd(),
            *(f"--{name}={value}" for name, value in flags.items()),
            stdin=asyncio.subprocess.DEVNULL,
            stdout=asyncio.subprocess.PIPE,
            stderr=asyncio.subprocess.STDOUT,
            limit=_MAX_LINE_BYTES,
            cwd=working_directory,
            env={"GOMAXPROCS": str(thread_count), **environment, **_ARCHITECTURE_OPT_IN, "NO_PROXY": "*"},
        )
        assert self._process.stdout
        self._output_task = asyncio.create_task(_forward_output(self._process.stdout))

    async def wait_for_exit(self) -> int:
        """Return the exit code."""
        return 0 if self._process is None else await self._process.wait()

    def get_database_inode(self) -> int:
        """It changes when etcd installs a snapshot of the leader, or defragments."""
        return (get_file_stamp(get_database_path(self.directory)) or (0,))[0]

    def has_installed_snapshot(self) -> bool:
        """etcd saves a received database as *.snap.db, then records the snapshot, then renames that file."""
        directory = get_database_path(self.directory).parent
        return any(directory.glob("*.snap")) and not any(directory.glob("*.snap.db"))

    def is_database_verified(self) -> bool:
        with contextlib.suppress(OSError):
            if self._verified_inode_path.read_bytes() == b"%d" % self.get_database_inode():
                return True
            self._verified_inode_path.unlink()  # A later file may get that number again.
        return False

    def mark_database_verified(self, inode: int) -> None:
        write_atomically(self._verified_inode_path, b"%d" % inode)

    def _get_database_bytes(self) -> int:
        """etcd answers no request while it receives or defragments a database, but that file grows."""
        stamps = map(get_file_stamp, (self.directory / "member" / "snap").glob("*"))
        return sum(stamp[-1] for stamp in stamps if stamp)

    def get_write_stamps(self) -> object:
        """Return a value that changes when etcd appends or applies an entry."""
        paths = [*list_segments(self.directory), get_database_path(self.directory)]
        return list(map(get_file_stamp, paths))

    async def kill_when_stalled(self, get_progress: Callable[[], object]) -> None:
        assert self._process
        await wait_for_stall(self._process.pid, lambda: (get_progress(), self._get_database_bytes()))
        with contextlib.suppress(ProcessLookupError):
            self._process.kill()

    async def stop(self) -> None:
        """On SIGTERM, a leader hands over its role before it exits."""
        if self._process is not None:
            await stop_process(self._process, _STOP_TIMEOUT_SECONDS)
