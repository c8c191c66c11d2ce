"""How supervisors and the operator's commands ask a node about its members."""

import asyncio
from collections.abc import Awaitable, Callable, Collection, Mapping

import msgspec
from aiohttp import web
from msgspec.structs import replace

from splitrank.cluster.etcd.decision_table import MemberReport, Override
from splitrank.cluster.peers import PeerClient
from splitrank.config.node import NodeAddress, NodeConfig
from splitrank.errors import SplitRankError
from splitrank.files.inventory import FileInventory
from splitrank.files.maintenance import FileHolder
from splitrank.membership.lost_nodes import get_lost_names
from splitrank.membership.placement import get_group_nodes

_REPORT_PATH = "/v1/store-groups/{}"
_INVENTORY_PATH = "/v1/store-groups/{}/files"  # Release 0.5.0 lacks it.
_NO_LOG_PARAMETER = "no-log"

ReportHandler = Callable[[Override | None, bool], Awaitable[MemberReport]]


def create_report_routes(
    handlers: Mapping[int, ReportHandler], file_holders: Mapping[int, FileHolder] = {}
) -> list[web.RouteDef]:
    """GET returns a group's report. POST does too, and also carries the operator's override."""

    async def handle_request(request: web.Request) -> web.Response:
        handler = handlers.get(group_index := int(request.match_info["index"]))
        if handler is None:
            raise web.HTTPNotFound
        override = msgspec.json.decode(await request.read() or b"null", type=Override | None)
        report = await handler(override, _NO_LOG_PARAMETER not in request.query)
        if holder := file_holders.get(group_index):
            report = replace(report, file_problem=holder.get_problem())
        return web.Response(body=msgspec.json.encode(report))

    async def send_inventory(request: web.Request) -> web.Response:
        if (holder := file_holders.get(int(request.match_info["index"]))) is None:
            raise web.HTTPNotFound
        try:
            return web.Response(body=msgspec.json.encode(await holder.read_inventory()))
        except (SplitRankError, OSError) as error:
            raise web.HTTPServiceUnavailable(text=str(error)) from error

    return [
        *(route(_REPORT_PATH.format("{index:[0-9]}"), handle_request) for route in (web.get, web.post)),
        web.get(_INVENTORY_PATH.format("{index:[0-9]}"), send_inventory),
    ]


class ReportClient(PeerClient):
    def __init__(self, config: NodeConfig) -> None:
        super().__init__(config)
        self._config = config

    async def fetch_reports(
        self,
        group_index: int,
        *,
        overrides: Mapping[str, Override] = {},
        includes_log: bool = True,
        skipped_names: Collection[str] = (),
    ) -> dict[str, MemberReport | None]:
        """Return the report of each node of the group, or None where there is no answer.

        A member that is catching up may need longer than the timeout to read its log. Only the decision table
        needs `includes_log`. Neither `skipped_names` nor the nodes that were declared lost are asked.
        """
        nodes = get_group_nodes(self._config, group_index)
        skipped_names = {*skipped_names, *get_lost_names(self._config)}
        asked_nodes = [node for node in nodes if node.name not in skipped_names]
        reports = await asyncio.gather(
            *(
                self.fetch_report(node, group_index, overrides.get(node.name), includes_log=includes_log)
                for node in asked_nodes
            )
        )
        return dict.fromkeys(node.name for node in nodes) | {
            node.name: report for node, report in zip(asked_nodes, reports, strict=True)
        }

    async def fetch_inventory(self, node: NodeAddress, group_index: int) -> FileInventory | None:
        body = await self.send_request(node, _INVENTORY_PATH.format(group_index))
        return msgspec.json.decode(body, type=FileInventory) if body else None

    async def may_have_inventory(self, node: NodeAddress, group_index: int) -> bool:
        """Return False only if the node answers that its release keeps none."""
        return await self.has_route(node, _INVENTORY_PATH.format(group_index)) is not False

    async def fetch_report(
        self, node: NodeAddress, group_index: int, override: Override | None = None, *, includes_log: bool
    ) -> MemberReport | None:
        path = _REPORT_PATH.format(group_index) + ("" if includes_log else f"?{_NO_LOG_PARAMETER}")
        body = await self.send_request(
            node, path, None if override is None else msgspec.json.encode(override)
        )
        try:
            return msgspec.json.decode(body or b"", type=MemberReport)
        except msgspec.DecodeError:
            return None
