"""The simulated `etcd` program: its start from flags and files, and its gRPC API."""

import asyncio
import signal
from collections.abc import Mapping
from pathlib import Path
from typing import Any

from aetcd import rpc

from splitrank.environment import get_random
from splitrank.environment.virtual.channel import RpcRequest, RpcResponse
from splitrank.environment.virtual.network import Listener
from splitrank.environment.virtual.runner import get_current_process
from splitrank.simulation.sampling import derive_seed
from splitrank.simulation.virtual.etcd.keyspace import Keyspace, RequestError
from splitrank.simulation.virtual.etcd.log import LogEntry, MemberLog
from splitrank.simulation.virtual.etcd.raft import RaftMember

_FLUSH_INTERVAL_SECONDS = 0.1  # etcd's default `--backend-batch-interval`.
_VERSION = "3.5.36"
_REQUEST_TIMEOUT_SECONDS = 7.0
_RETRY_SECONDS = 0.1
_REQUEST_TYPE_NAMES = {"Compact": "Compaction"}  # Where the name is not the method's.

_Call = tuple[asyncio.WriteTransport, int]  # A client's connection, and its identifier of the call.


class _ClientConnection(asyncio.Protocol):
    def __init__(self, server: "EtcdServer") -> None:
        self._server = server

    def connection_made(self, transport: Any) -> None:
        self._transport = transport

    def data_received(self, data: Any) -> None:
        self._server.handle_request((self._transport, data.call_id), data)


def _get_port(url: str) -> int:
    return int(url.rpartition(":")[2])


def _is_read_only(request: RpcRequest) -> bool:
    if request.method == "Txn":
        return all(operation.HasField("request_range") for operation in request.message.success)
    return request.method == "Range"


class EtcdServer:
    def __init__(self, flags: Mapping[str, str], working_directory: str | None) -> None:
        self._flags = flags
        self._working_directory = working_directory
        self._process = get_current_process()
        self._log = MemberLog(Path(flags["data-dir"]))
        self._keyspace = Keyspace(int(flags["quota-backend-bytes"]), self._notify_watchers)
        self._raft = RaftMember(self._log, self._apply_entry)
        self._open_calls: set[_Call] = set()
        self._proposals: dict[int, _Call | None] = {}
        self._watchers: dict[bytes, list[_Call]] = {}

    def _bootstrap_group(self, urls: Mapping[str, str]) -> None:
        token = self._flags["initial-cluster-token"]
        member_ids = {url: derive_seed(token, url) for url in sorted(urls.values())}
        self._log.create_file(derive_seed(*member_ids.values()), member_ids[urls[self._flags["name"]]])
        self._log.state.term, self._log.state.commit = 1, len(urls)
        entries = [
            LogEntry(1, "MemberAdd", rpc.MemberAddRequest(peerURLs=[url]).SerializeToString(), member_id)
            for url, member_id in member_ids.items()
        ]
        self._log.replace_suffix(0, entries)

    def _join_group(self, urls: Mapping[str, str]) -> None:
        for peer in filter(None, map(self._raft.find_peer, urls.values())):
            member_ids = {member.peerURLs[0]: member.ID for member in peer.members.values()}
            if member_ids.keys() == set(urls.values()):
                return self._log.create_file(
                    peer.log.metadata.cluster_id, member_ids[urls[self._flags["name"]]]
                )
        return None

    def _remove_other_members(self) -> None:
        """`--force-new-cluster` also discards the entries after the saved commit index."""
        term, raft = self._log.state.term, self._raft
        requests = [rpc.MemberRemoveRequest(ID=each) for each in raft.members if each != raft.member_id]
        entries = [LogEntry(term, "MemberRemove", request.SerializeToString()) for request in requests]
        self._log.state.commit = raft.applied_index + len(entries)
        self._log.replace_suffix(raft.applied_index, entries)
        raft.commit_entries(self._log.state.commit)

    async def run(self) -> None:
        flags, raft = self._flags, self._raft
        urls = dict(entry.split("=") for entry in flags["initial-cluster"].split(","))
        is_joining = not raft.member_id and flags["initial-cluster-state"] != "new"
        if not raft.member_id:
            (self._bootstrap_group if flags["initial-cluster-state"] == "new" else self._join_group)(urls)
            raft.member_id = self._log.metadata.member_id
        if not raft.member_id:
            return self._process.exit(1)
        raft.commit_entries(self._log.state.commit)
        if flags.get("force-new-cluster"):
            self._remove_other_members()
        self._process.add_signal_handler(signal.SIGTERM, self._handle_sigterm)
        self._process.create_task(self._listen_once_ready(is_joining and raft.member_id % 2 == 1))
        self._process.create_task(self._flush_database())
        return await raft.run(_get_port(flags["listen-peer-urls"]) or self._process.process_id)

    async def _flush_database(self) -> None:
        saved_index = self._raft.applied_index
        while True:
            await asyncio.sleep(_FLUSH_INTERVAL_SECONDS)
            if self._raft.applied_index > saved_index:
                self._log.save_applied_index(saved_index := self._raft.applied_index)

    async def _listen_once_ready(self, receives_snapshot: bool) -> None:
        """etcd serves no client before it has applied an entry of its own, which a snapshot may include."""
        self._proposals[proposal_id := get_random().getrandbits(63)] = None
        while proposal_id in self._proposals:
            self._raft.propose_entry(proposal_id=proposal_id)
            await asyncio.sleep(_RETRY_SECONDS)
        if receives_snapshot:
            self._log.record_snapshot()
            await asyncio.sleep(_REQUEST_TIMEOUT_SECONDS)
        url = self._flags["listen-client-urls"]
        port = _get_port(url) or f"{self._working_directory}/{url.removeprefix('unix://')}"
        Listener(self._process, port, lambda: _ClientConnection(self))

    def _handle_sigterm(self) -> None:
        any(map(self._raft.transfer_leadership, list(self._raft.members)))
        self._process.exit(0)

    def handle_request(self, call: _Call, request: RpcRequest) -> None:
        raft, keyspace, message = self._raft, self._keyspace, request.message
        if not request.method:
            return self._open_calls.discard(call)
        self._open_calls.add(call)
        if request.metadata and not raft.leader_id:
            return self._send_response(call, "etcdserver: no leader")
        is_learner = raft.member_id not in raft.members or raft.members[raft.member_id].isLearner
        if is_learner and request.method != "Status":
            return self._send_response(call, "etcdserver: rpc not supported for learner")
        match request.method:
            case "Status":
                status = rpc.StatusResponse(
                    version=_VERSION,
                    leader=raft.leader_id,
                    raftIndex=raft.applied_index,
                    raftAppliedIndex=raft.applied_index,
                    raftTerm=self._log.state.term,
                    dbSize=keyspace.file_bytes,
                    dbSizeInUse=keyspace.used_bytes,
                    isLearner=is_learner,
                )
                self._send_response(call, status)
            case "Watch":
                self._watchers.setdefault(key := message.create_request.key, []).append(call)
                if keyspace.get_version(key).revision >= message.create_request.start_revision:
                    self._notify_watchers(key)
            case "MoveLeader":
                has_moved = raft.is_leader and raft.transfer_leadership(message.targetID)
                self._send_response(call, rpc.MoveLeaderResponse() if has_moved else "etcdserver: not leader")
            case "MemberPromote" if not raft.is_caught_up(message.ID):
                self._send_response(
                    call, "etcdserver: can only promote a learner member which is in sync with leader"
                )
            case "MemberList" | "HashKV" | "Defragment" | "Alarm" | "LeaseKeepAlive":
                self._send_response(call, self._execute_request(request.method, message))
            case "Range" if message.serializable:
                self._send_response(call, self._execute_request(request.method, message))
            case _ if _is_read_only(request):
                self._read_linearizably(call, request, None)
            case _:
                self._proposals[proposal_id := get_random().getrandbits(63)] = call
                self._process.scheduler.extend_trace(encoded := message.SerializeToString())
                raft.propose_entry(request.method, encoded, proposal_id)
                self._process.call_later(
                    _REQUEST_TIMEOUT_SECONDS, self._send_response, call, "etcdserver: request timed out"
                )
        return None

    def _read_linearizably(
        self, call: _Call, request: RpcRequest, index: int | None, delay: float = 0.002
    ) -> None:
        index = index or self._raft.fetch_read_index()
        if index and self._raft.applied_index >= index:
            self._send_response(call, self._execute_request(request.method, request.message))
        elif call in self._open_calls and not call[0].is_closing():
            next_delay = min(2 * delay, 2 * _RETRY_SECONDS)
            self._process.call_later(delay, self._read_linearizably, call, request, index, next_delay)

    def _send_response(self, call: _Call, response: Any) -> None:
        if call in self._open_calls:
            self._open_calls.remove(call)
            if not isinstance(response, str):
                header = response.header
                header.member_id, header.raft_term = self._raft.member_id, self._log.state.term
                header.cluster_id, header.revision = self._log.metadata.cluster_id, self._keyspace.revision
            transport: Any = call[0]
            transport.write(RpcResponse(call[1], response))

    def _notify_watchers(self, key: bytes) -> None:
        for call in self._watchers.pop(key, ()):
            self._send_response(call, rpc.WatchResponse(events=[{}]))

    def _apply_entry(self, entry: LogEntry) -> None:
        call = self._proposals.pop(entry.proposal_id, None)
        if entry.method:
            request_type = getattr(rpc, f"{_REQUEST_TYPE_NAMES.get(entry.method, entry.method)}Request")
            response = self._execute_request(
                entry.method, request_type.FromString(entry.request), entry.proposal_id
            )
            if call:
                self._send_response(call, response)

    def _execute_request(self, method: str, request: Any, proposal_id: int = 0) -> Any:
        """Return the response or the error. A new member or lease takes `proposal_id` as its identifier."""
        try:
            if method.startswith("Member"):
                return self._change_members(method, request, proposal_id)
            return self._access_keyspace(method, request, proposal_id)
        except RequestError as error:
            return f"etcdserver: {error}"

    def _access_keyspace(self, method: str, request: Any, proposal_id: int) -> Any:
        keyspace = self._keyspace
        match method:
            case "Range":
                return keyspace.read_range(request)
            case "Txn":
                return keyspace.run_transaction(request)
            case "HashKV":
                return keyspace.compute_hash(request.revision)
            case "Put":
                keyspace.leased_keys[request.lease] = request.key
                keyspace.run_transaction(rpc.TxnRequest(success=[{"request_put": request}]))
            case "DeleteRange":
                keyspace.run_transaction(rpc.TxnRequest(success=[{"request_delete_range": request}]))
            case "Compact":
                keyspace.compact_history(request.revision)
            case "Defragment":
                keyspace.file_bytes = keyspace.used_bytes
            case "LeaseGrant":  # A lease holds one key, and never expires.
                return rpc.LeaseGrantResponse(ID=proposal_id)
            case "LeaseRevoke" if key := keyspace.leased_keys.pop(request.ID, None):
                self._access_keyspace("DeleteRange", rpc.DeleteRangeRequest(key=key), proposal_id)
            case _:
                assert method in ("Alarm", "LeaseKeepAlive", "LeaseRevoke"), f"{method} is not simulated"
        return getattr(rpc, f"{_REQUEST_TYPE_NAMES.get(method, method)}Response")()

    def _change_members(self, method: str, request: Any, proposal_id: int) -> Any:
        members = self._raft.members
        response = getattr(rpc, f"{method}Response")()
        if method == "MemberAdd":
            if any(member.peerURLs == request.peerURLs for member in members.values()):
                raise RequestError("Peer URLs already exists")
            members[proposal_id] = rpc.Member(
                ID=proposal_id, peerURLs=request.peerURLs, isLearner=request.isLearner
            )
            response.member.CopyFrom(members[proposal_id])
        elif method != "MemberList" and request.ID not in members:
            raise RequestError("member not found")
        elif method == "MemberPromote":
            members[request.ID].isLearner = False
        elif method == "MemberRemove":
            self._raft.removed_ids.add(members.pop(request.ID).ID)
        response.members.extend(members.values())
        return response
