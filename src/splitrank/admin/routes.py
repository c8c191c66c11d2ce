"""Routes of the admin API. A handler's annotations determine its parsing, its JSON and its description."""

import inspect
import typing
from collections.abc import Awaitable, Callable
from typing import Any, TypeVar

import msgspec
from aiohttp import web

from splitrank.access.credentials import Scope as Scope
from splitrank.errors import SplitRankError
from splitrank.runtime.authorization import check_authorization
from splitrank.runtime.request_timeouts import limit_body_time

MAX_BODY_BYTES = 8 << 20
JSON_TYPE = "application/json"

BodyT = TypeVar("BodyT")
HandlerT = TypeVar("HandlerT", bound=Callable[..., Awaitable[Any]])


class ErrorBody(msgspec.Struct):
    error: str


def create_json_response(content: object, status: int = 200) -> web.Response:
    return web.Response(body=msgspec.json.encode(content), status=status, content_type=JSON_TYPE)


def decode_body(content: bytes | bytearray, body_type: type[BodyT]) -> BodyT:
    try:
        return msgspec.json.decode(content, type=body_type)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise SplitRankError(f"invalid request body: {error}") from error


class Route:
    """Of a handler's parameters, `body` is the JSON body and `request` the request itself.

    Any other comes from the path or the query. A result of None is sent as status 204, and bytes as they are.
    """

    def __init__(
        self,
        method: str,
        path: str,
        scope: Scope | None,
        handler: Callable[..., Awaitable[Any]],
        content_type: str,
        body_type: type | None,
    ) -> None:
        self.method, self.path, self.scope = method, path, scope
        self.handler, self.content_type = handler, content_type
        self.parameters = inspect.signature(handler).parameters
        self.parameter_types = typing.get_type_hints(handler, include_extras=True)
        self.result_type = self.parameter_types.pop("return")
        self.body_type = self.parameter_types.pop("body", body_type)
        self.parameter_types.pop("request", None)

    def is_required(self, name: str) -> bool:
        return self.parameters[name].default is inspect.Parameter.empty

    def _parse_parameter(self, request: web.Request, name: str) -> object:
        values = [request.match_info[name]] if name in request.match_info else request.query.getall(name, [])
        if not values:
            if self.is_required(name):
                raise SplitRankError(f"the query parameter {name} is required")
            return self.parameters[name].default
        is_list = typing.get_origin(value_type := self.parameter_types[name]) is list
        try:
            return msgspec.convert(values if is_list else values[-1], value_type, strict=False)
        except (msgspec.ValidationError, UnicodeError) as error:
            raise SplitRankError(f"invalid parameter {name}: {error}") from error

    async def handle_request(self, request: web.Request) -> web.Response:
        arguments = {name: self._parse_parameter(request, name) for name in self.parameter_types}
        if "body" in self.parameters:
            async with limit_body_time():
                content = await request.read()
            check_authorization()
            arguments["body"] = decode_body(content, self.body_type)
        if "request" in self.parameters:
            arguments["request"] = request
        result = await self.handler(**arguments)
        if isinstance(result, bytes):
            return web.Response(body=result, headers={"Content-Type": self.content_type})
        return web.Response(status=204) if result is None else create_json_response(result)


class RouteTable(list[Route]):
    """Routes that require `scope`, or with None any valid credential."""

    def __init__(self, scope: Scope | None) -> None:
        super().__init__()
        self._scope = scope

    def add(
        self, method: str, path: str, *, content_type: str = JSON_TYPE, body_type: type | None = None
    ) -> Callable[[HandlerT], HandlerT]:
        """`body_type` describes a body that the handler reads from `request` by itself."""

        def register_handler(handler: HandlerT) -> HandlerT:
            self.append(Route(method, path, self._scope, handler, content_type, body_type))
            return handler

        return register_handler
