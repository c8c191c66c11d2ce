"""A store node's holders of files, and the routes by which other store nodes and commands reach them."""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Awaitable, Callable, Mapping
from http import HTTPStatus

import aiohttp
from aiohttp import web
from aiohttp.http import HttpProcessingError

from splitrank.config.node import NodeConfig
from splitrank.errors import SplitRankError
from splitrank.files.client import get_transfer_timeout
from splitrank.files.entries import FileEntry, parse_name
from splitrank.files.holders import PART_BYTES, HolderSet, SpacePriority
from splitrank.files.maintenance import FileHolder
from splitrank.membership.connections import open_group_store
from splitrank.membership.file_holders import (
    ERROR_BY_STATUS,
    FILES_PATH_PREFIX,
    PURGE_NAME,
)
from splitrank.membership.placement import get_files_directory
from splitrank.membership.topology import get_topology
from splitrank.store.interface import Store

_STATUS_BY_ERROR = {error_type: status for status, error_type in ERROR_BY_STATUS.items()}


async def run_file_holder(
    config: NodeConfig, group_index: int, control: Store, holders: dict[int, FileHolder]
) -> None:
    """Keep this node's holder of a group in `holders` until cancelled."""

    async with contextlib.AsyncExitStack() as stack:
        store = control  # Its periodic read of watched keys then serves the holder too.
        if group_index:
            store = await stack.enter_async_context(open_group_store(config, group_index, control))
        assert isinstance(store.file_holders, HolderSet)
        holders[group_index] = FileHolder(
            config.name,
            store,
            get_files_directory(config, group_index),
            config.store.integrity_check_interval_seconds,
            store.file_holders,
            lambda: get_topology(config).revision,
        )
        stack.callback(holders.pop, group_index)
        await holders[group_index].run()


def create_sqlite_holder(config: NodeConfig, store: Store) -> FileHolder | None:
    """Return None with etcd, whose holders the supervisor runs."""
    if config.store.backend != "sqlite" or config.is_gateway_node:
        return None
    interval_seconds = config.store.integrity_check_interval_seconds
    return FileHolder(config.name, store, get_files_directory(config, 0), interval_seconds)


def _parse_entry(request: web.Request) -> FileEntry:
    if (entry := parse_name(name := request.match_info["name"])) is None:
        raise web.HTTPBadRequest(text=f"{name[:300]!r} is not the name of a file")
    return entry


def _parse_number(request: web.Request, name: str, max_value: int) -> int:
    with contextlib.suppress(KeyError, ValueError):
        if 0 <= (value := int(request.query[name])) <= max_value:
            return value
    raise web.HTTPBadRequest(text=f"{name} must be in [0, {max_value}], got {request.query.get(name)!r:.40}")


async def _read_range(holder: FileHolder, request: web.Request) -> bytes:
    offset = _parse_number(request, "offset", (entry := _parse_entry(request)).size)
    length = _parse_number(request, "length", min(entry.size - offset, PART_BYTES))
    return await holder.read_range(entry, offset, length)


async def _receive_copy(holder: FileHolder, request: web.Request) -> bytes:
    entry = _parse_entry(request)
    priority = SpacePriority(_parse_number(request, "priority", max(SpacePriority)))

    async def read_parts() -> AsyncIterator[bytes]:
        for offset in range(0, entry.size, PART_BYTES):
            yield await request.content.readexactly(min(PART_BYTES, entry.size - offset))

    try:
        async with asyncio.timeout(get_transfer_timeout(entry)):
            await holder.receive_copy(entry, read_parts(), priority)
    except (
        TimeoutError,
        EOFError,
        aiohttp.ClientError,
        HttpProcessingError,
        web.RequestPayloadError,
    ) as error:
        raise web.HTTPBadRequest(text=f"the file {entry.key} did not arrive whole") from error
    return b""


async def _purge_copies(holder: FileHolder, request: web.Request) -> bytes:
    return b"true" if await holder.purge_copies() else b"false"


def create_file_routes(holders: Mapping[int, FileHolder]) -> list[web.RouteDef]:
    """Each needs a store node's certificate. A gateway node gets catalog blobs from the store's proxy."""

    def create_route(
        method: str, name: str, handle: Callable[[FileHolder, web.Request], Awaitable[bytes]]
    ) -> web.RouteDef:
        async def handle_request(request: web.Request) -> web.Response:
            if (holder := holders.get(int(request.match_info["index"]))) is None:
                raise web.HTTPNotFound(text="this node holds no files of that store group")
            try:
                return web.Response(body=await handle(holder, request))
            except SplitRankError as error:
                status = _STATUS_BY_ERROR.get(type(error), HTTPStatus.SERVICE_UNAVAILABLE)
                return web.Response(status=status, text=str(error))

        return web.route(method, f"{FILES_PATH_PREFIX}{{index:[0-9]}}/{name}", handle_request)

    return [
        create_route("POST", PURGE_NAME, _purge_copies),
        create_route("POST", "{name}", _receive_copy),
        create_route("GET", "{name}", _read_range),
    ]
