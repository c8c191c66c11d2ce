"""gRPC connections to the members of one etcd group, and failover between them."""

import asyncio
import math
import ssl
from collections.abc import Awaitable, Callable, Sequence
from typing import Any, TypeVar

import grpc
from aetcd import rpc

from splitrank.environment import get_environment, get_monotonic_time
from splitrank.errors import SplitRankError
from splitrank.runtime.events import discard_future
from splitrank.runtime.files import get_file_stamp
from splitrank.runtime.secrets import SecretFiles, read_secret
from splitrank.store.grpc_channel import GrpcChannel
from splitrank.store.interface import CorruptRecordError, StoreUnavailableError

REQUEST_TIMEOUT_SECONDS = 5.0
STATUS_TIMEOUT_SECONDS = 1.0
# A member without a leader refuses such a request at once, instead of holding it until the timeout.
REQUIRE_LEADER = (("hasleader", "true"),)
_HEDGE_DELAY_SECONDS = 0.3
_RETRY_DELAY_SECONDS = 0.1
_OUTAGE_RETRY_DELAY_SECONDS = 0.4  # From a timeout to the next answer. Retries take CPU time from gateways.
_FAILBACK_INTERVAL_SECONDS = 10.0
_REFRESH_INTERVAL_SECONDS = 1.0
_MIN_REPLICATED_MEMBER_COUNT = 3
PROBE_KEY = b"splitrank-internal/probe"
# The first release of each series in which a paused leader cannot serve a stale read (etcd issue 20418).
_FIXED_PATCH_VERSIONS = {"3.4": 42, "3.5": 28, "3.6": 9}

RpcError = grpc.aio.AioRpcError
_Result = TypeVar("_Result")


class UnconfirmedAnswerError(Exception):
    """No second member has given the same answer yet. The request may be repeated on the same member."""


class DivergedCopyError(StoreUnavailableError):
    """A member's copy contradicts what another node holds. The request is not repeated on that member."""


def has_read_defect(etcd_version: str) -> bool:
    series, _, patch = etcd_version.rpartition(".")
    return not (patch.isdigit() and int(patch) >= _FIXED_PATCH_VERSIONS.get(series, math.inf))


def _create_tls_context(files: SecretFiles) -> ssl.SSLContext:
    """It allows TLS 1.2, the highest version of etcd 3.4."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.set_alpn_protocols(["h2"])
    for path in (files.ca_certificate, files.node_key, files.node_certificate):
        read_secret(path)  # Its error names the file and the remedy.
    try:
        context.load_verify_locations(files.ca_certificate)
        context.load_cert_chain(files.node_certificate, files.node_key)
    except OSError as error:
        raise SplitRankError(
            f"cannot load the certificates and the key in {files.directory}: {error}"
        ) from error
    return context


class MemberConnection:
    """The stubs of one member, at an `https://`, `http://` or `unix://` URL."""

    def __init__(self, url: str, secret_files: SecretFiles) -> None:
        self.url = url
        if open_virtual_channel := get_environment().open_virtual_channel:
            self.channel = open_virtual_channel(url)
        else:
            self.channel = GrpcChannel(
                url, _create_tls_context(secret_files) if url.startswith("https://") else None
            )
        self.kv = rpc.KVStub(self.channel)
        self.watch = rpc.WatchStub(self.channel)
        self.lease = rpc.LeaseStub(self.channel)
        self.cluster = rpc.ClusterStub(self.channel)
        self.maintenance = rpc.MaintenanceStub(self.channel)
        self.has_read_defect: bool | None = None

    async def get_status(self) -> Any:
        return await self.maintenance.Status(rpc.StatusRequest(), timeout=STATUS_TIMEOUT_SECONDS)

    async def is_only_voter(self) -> bool:
        response = await self.cluster.MemberList(rpc.MemberListRequest())
        return sum(not member.isLearner for member in response.members) == 1

    async def commit_probe(self) -> None:
        """A deletion goes through the Raft log even if the key is absent, and works at the quota too."""
        await self.kv.DeleteRange(rpc.DeleteRangeRequest(key=PROBE_KEY), metadata=REQUIRE_LEADER)

    async def prepare_read(self) -> bool:
        """Make the next read linearizable, and return whether that took a probe.

        A member applies every earlier write before it answers a probe.
        """
        if self.has_read_defect is None:
            self.has_read_defect = has_read_defect(
                (await self.maintenance.Status(rpc.StatusRequest())).version
            )
        if self.has_read_defect:
            await self.commit_probe()
        return self.has_read_defect


class EtcdClient:
    """Prefers the first URL, and stays with another member for a while when that one answers sooner."""

    def __init__(self, urls: Sequence[str] | Callable[[], Sequence[str]], secret_files: SecretFiles) -> None:
        self._get_urls = urls if callable(urls) else lambda: urls
        self._secret_files = secret_files
        self._connections: dict[
            tuple[str, object], MemberConnection
        ] = {}  # A former one may still be in use.
        self._members: list[MemberConnection] = []
        self._responsive_member: MemberConnection | None = None
        self._witness: MemberConnection | None = None  # The member that last confirmed an answer.
        self._failback_time = self._refresh_time = 0.0
        self._retry_delay_seconds = _RETRY_DELAY_SECONDS

    @property
    def members(self) -> list[MemberConnection]:
        """Follows changes of the URLs and of the TLS files.

        While the certificate or its key is absent, the previous connections stay in use.
        """
        if get_monotonic_time() >= self._refresh_time:
            files = self._secret_files
            stamps = tuple(
                map(get_file_stamp, (files.node_certificate, files.node_key, files.ca_certificate))
            )
            keys = [(url, stamps) for url in self._get_urls()]
            try:
                for key in keys:
                    if key not in self._connections:
                        self._connections[key] = MemberConnection(key[0], self._secret_files)
            except SplitRankError as error:
                if not self._members:
                    raise StoreUnavailableError(str(error)) from error
            else:
                self._members = [self._connections[key] for key in keys]
            self._refresh_time = get_monotonic_time() + _REFRESH_INTERVAL_SECONDS
            if self._responsive_member not in self._members:
                self._responsive_member = None
        return self._members

    def get_responsive_member(self) -> MemberConnection | None:
        """Return the member that answered last, if it is still connected and no failback is due."""
        member = self._responsive_member
        if member is None or member.channel.get_state() != grpc.ChannelConnectivity.READY:
            return None
        return member if member is self.members[0] or get_monotonic_time() < self._failback_time else None

    async def call_any_member(
        self,
        send_request: Callable[[MemberConnection], Awaitable[_Result]],
        timeout: float = REQUEST_TIMEOUT_SECONDS,
    ) -> tuple[MemberConnection, _Result]:
        """Return the first answer to an idempotent request, and the member that gave it.

        A late member is not abandoned: the next one is asked as well. So a silent member costs the hedge
        delay, and a slow group still gets the whole `timeout`.
        """
        first_member = self.get_responsive_member()
        members = sorted(self.members, key=lambda member: member is not first_member)
        member, result = await self._call_in_order(members, send_request, timeout)
        if member is not first_member:
            self.prefer_member(member)
        return member, result

    def prefer_member(self, member: MemberConnection) -> None:
        self._responsive_member = member
        self._failback_time = get_monotonic_time() + _FAILBACK_INTERVAL_SECONDS

    async def confirm_answer(
        self,
        source: MemberConnection,
        answer: _Result,
        confirm: Callable[[MemberConnection], Awaitable[_Result]],
    ) -> _Result:
        """Return the first result of `confirm` on a member other than `source`, which gave `answer`.

        `answer` itself is returned if the group is too small to outvote a corrupt copy.
        """

        async def ask_witness(member: MemberConnection) -> _Result:
            if member.url != source.url:
                return await confirm(member)
            if await member.is_only_voter():
                return answer
            raise DivergedCopyError(f"no other member confirms the answer of {source.url}")

        if len(self.members) < _MIN_REPLICATED_MEMBER_COUNT:
            return answer
        members = sorted(self.members, key=lambda member: (member is source, member is not self._witness))
        self._witness, result = await self._call_in_order(members, ask_witness, REQUEST_TIMEOUT_SECONDS)
        return result

    async def _call_in_order(
        self,
        members: Sequence[MemberConnection],
        send_request: Callable[[MemberConnection], Awaitable[_Result]],
        timeout: float,
    ) -> tuple[MemberConnection, _Result]:
        deadline, idle_members = get_monotonic_time() + timeout, list(members)
        attempts: dict[asyncio.Future[_Result], MemberConnection] = {}
        failure_count, cause = 0, "no answer"
        copy_error: Exception | None = None
        try:
            while (remaining_seconds := deadline - get_monotonic_time()) > 0:
                if idle_members:
                    member = idle_members.pop(0)
                    attempts[asyncio.ensure_future(send_request(member))] = member
                finished, _ = await asyncio.wait(
                    attempts,
                    timeout=min(_HEDGE_DELAY_SECONDS, remaining_seconds),
                    return_when=asyncio.FIRST_COMPLETED,
                )
                for attempt in [each for each in attempts if each in finished]:
                    member = attempts.pop(attempt)
                    try:
                        result = attempt.result()
                    except (CorruptRecordError, DivergedCopyError) as error:
                        copy_error = error
                        if not attempts and not idle_members:
                            raise
                    except (RpcError, UnconfirmedAnswerError) as error:
                        failure_count, cause = failure_count + 1, f"{member.url}: {describe_error(error)}"
                        idle_members.append(member)
                    else:
                        self._retry_delay_seconds = _RETRY_DELAY_SECONDS
                        return member, result
                if finished and failure_count >= len(members):
                    await asyncio.sleep(min(self._retry_delay_seconds, deadline - get_monotonic_time()))
        finally:
            for attempt in attempts:
                discard_future(attempt)
        self._responsive_member = None
        self._retry_delay_seconds = _OUTAGE_RETRY_DELAY_SECONDS
        if copy_error:  # It explains more than the silence of the other members.
            raise StoreUnavailableError(str(copy_error))
        raise StoreUnavailableError(f"no etcd member answered ({cause}); run `splitrank store status`")

    async def call_once(self, member: MemberConnection, request: Any, raft_term: int) -> Any:
        """Send the transaction `request` exactly once: after a lost answer, a repetition could not tell
        its own earlier effect from another writer's.

        Raft drops a proposal silently when the leader changes, so the wait ends early if the member
        is silent or has left `raft_term`.
        """
        attempt = asyncio.ensure_future(
            member.kv.Txn(request, timeout=REQUEST_TIMEOUT_SECONDS, metadata=REQUIRE_LEADER)
        )
        try:
            while not (await asyncio.wait([attempt], timeout=_HEDGE_DELAY_SECONDS))[0]:
                status = await member.get_status()
                raft_term = raft_term or status.raftTerm  # It is 0 before the store's first read or commit.
                if not status.leader or status.raftTerm != raft_term:
                    break
            cause = attempt.result() if attempt.done() else "the leader changed"
        except RpcError as error:
            cause = error.details()
        finally:
            discard_future(attempt)
        if attempt.done() and not attempt.cancelled() and attempt.exception() is None:
            return attempt.result()
        self._responsive_member = None
        raise StoreUnavailableError(f"the outcome of a commit is unknown ({member.url}: {cause})")

    async def fetch_statuses(self) -> dict[MemberConnection, Any]:
        """Return the status of each member that answers, of which there is at least one."""
        members = self.members
        results = await asyncio.gather(*(member.get_status() for member in members), return_exceptions=True)
        statuses = {
            member: result
            for member, result in zip(members, results, strict=True)
            if not isinstance(result, BaseException)
        }
        if not statuses:
            raise StoreUnavailableError("no etcd member gave its status; run `splitrank store status`")
        return statuses

    async def close(self) -> None:
        for member in list(self._connections.values()):
            await member.channel.close()


def describe_error(error: Exception) -> str:
    return str(error.details() if isinstance(error, RpcError) else error)
