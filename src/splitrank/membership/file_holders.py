"""A store node's connections to the holders of a group's files, on their supervisors' listeners."""

import asyncio
import contextlib
import os
from collections.abc import AsyncIterator, Callable, Sequence
from http import HTTPStatus
from typing import Any

import aiohttp

from splitrank.config.node import NodeAddress, NodeConfig
from splitrank.errors import SplitRankError
from splitrank.files.directory import FileDirectory
from splitrank.files.entries import FileEntry
from splitrank.files.format import Content, DamagedFileError
from splitrank.files.holders import Holder, HolderSet, HolderStoppedError, SpacePriority
from splitrank.membership.placement import get_files_directory
from splitrank.membership.topology import Topology, get_topology, read_topology
from splitrank.runtime.resources import get_core_count
from splitrank.runtime.secrets import SecretFiles
from splitrank.runtime.tls import create_mutual_tls_context
from splitrank.store.compatibility import FILES_FORMAT, read_cluster_format
from splitrank.store.interface import Store, StoreUnavailableError
from splitrank.store.quota import StoreFullError

FILES_PATH_PREFIX = "/v1/files/"
PURGE_NAME = "purge"
ERROR_BY_STATUS: dict[int, type[SplitRankError]] = {
    HTTPStatus.GONE: DamagedFileError,
    HTTPStatus.INSUFFICIENT_STORAGE: StoreFullError,
}
_CONNECTION_TIMEOUT_SECONDS = 2.0
_PURGE_TIMEOUT_SECONDS = 30.0
_KEEPALIVE_SECONDS = 3600.0  # aiohttp reads the system's clock for it, so it must outlast a simulation.
_WRITE_BYTES = 256 << 10  # The event loop encrypts this much at a time.
_PACED_BYTES_PER_CORE_SECOND = 24 << 20  # For each holder. Three cost the sender about 15% of a core.


class _RemoteHolder(Holder):
    def __init__(
        self,
        node: NodeAddress,
        group_index: int,
        get_session: Callable[[], aiohttp.ClientSession],
        *,
        is_paced: bool,
    ) -> None:
        self.name = node.name
        self._url = f"https://{node.host}:{node.store_report_port}{FILES_PATH_PREFIX}{group_index}/"
        self._get_session = get_session
        self._pause_seconds = _WRITE_BYTES / _PACED_BYTES_PER_CORE_SECOND / get_core_count() * is_paced

    async def _send_request(
        self,
        method: str,
        name: str,
        parameters: dict[str, int],
        create_body: Callable[[], Any] = lambda: None,
        timeout_seconds: float | None = None,
        headers: dict[str, str] | None = None,
    ) -> bytes:
        async def send_once() -> bytes:
            timeout = aiohttp.ClientTimeout(timeout_seconds, sock_connect=_CONNECTION_TIMEOUT_SECONDS)
            async with self._get_session().request(
                method,
                self._url + name,
                params=parameters,
                data=create_body(),
                headers=headers,
                timeout=timeout,
            ) as response:
                body = await response.read()
            if response.status != HTTPStatus.OK:
                error_type = ERROR_BY_STATUS.get(response.status, StoreUnavailableError)
                raise error_type(body.decode(errors="replace"))
            return body

        try:
            # A connection that was kept alive may predate a restart of the holder's machine.
            with contextlib.suppress(aiohttp.ServerDisconnectedError, aiohttp.ClientOSError):
                return await send_once()
            return await send_once()
        except (aiohttp.ClientConnectorError, aiohttp.ConnectionTimeoutError) as error:
            raise HolderStoppedError(f"no connection ({error})") from error
        except (aiohttp.ClientError, OSError) as error:
            raise StoreUnavailableError(f"no answer ({type(error).__name__}: {error})") from error

    async def read_range(self, entry: FileEntry, offset: int, length: int) -> bytes:
        return await self._send_request("GET", entry.name, {"offset": offset, "length": length})

    async def store_copy(self, entry: FileEntry, content: Content, priority: SpacePriority) -> None:
        async def generate_body() -> AsyncIterator[Content]:
            for offset in range(0, len(content), _WRITE_BYTES):
                if offset and self._pause_seconds:
                    await asyncio.sleep(self._pause_seconds)
                yield memoryview(content)[offset : offset + _WRITE_BYTES]

        headers = {"Content-Length": str(len(content))}  # The chunked encoding would copy the content.
        await self._send_request(
            "POST", entry.name, {"priority": priority.value}, generate_body, headers=headers
        )

    async def purge_copies(self) -> bool:
        body = await self._send_request("POST", PURGE_NAME, {}, timeout_seconds=_PURGE_TIMEOUT_SECONDS)
        return body == b"true"


class GroupHolderSet(HolderSet):
    """A group's holders are its nodes in the topology, whether or not their members vote."""

    def __init__(self, config: NodeConfig, group_index: int, control: Store) -> None:
        super().__init__(get_files_directory(config, group_index))
        self._config, self._group_index, self._control = config, group_index, control
        self._holders: dict[NodeAddress, Holder] = {}
        self._session: aiohttp.ClientSession | None = None
        self.local_disk = FileDirectory(self.local_path)

    def _get_session(self) -> aiohttp.ClientSession:
        if self._session is None:
            context = create_mutual_tls_context(SecretFiles(self._config.secrets_directory), is_server=False)
            connector = aiohttp.TCPConnector(ssl=context, keepalive_timeout=_KEEPALIVE_SECONDS)
            self._session = aiohttp.ClientSession(connector=connector)
        return self._session

    def _list_holders(self, topology: Topology, *, includes_leaving: bool) -> list[Holder]:
        index = self._group_index
        names = topology.groups[index] if includes_leaving else topology.list_active_members(index)
        nodes = [node for node in topology.nodes if node.name in names]
        # A process that outranks the gateway workers would stop them for a whole transfer.
        is_paced = self._config.gateway.niceness > max(os.nice(0), 0)
        for node in nodes:
            if node not in self._holders:
                self._holders[node] = _RemoteHolder(node, index, self._get_session, is_paced=is_paced)
        return [
            self._holders[node] for node in sorted(nodes, key=lambda node: node.name != self._config.name)
        ]

    async def is_writable(self) -> bool:
        return await read_cluster_format(self._control) >= FILES_FORMAT

    async def read_active_holders(self) -> Sequence[Holder]:
        _, topology = await read_topology(self._config, self._control)
        return self._list_holders(topology, includes_leaving=False)

    def list_known_holders(self, *, includes_leaving: bool) -> Sequence[Holder]:
        return self._list_holders(get_topology(self._config), includes_leaving=includes_leaving)

    async def close(self) -> None:
        if self._session:
            await self._session.close()
