"""The JSON bodies of the admin API's requests and responses."""

from typing import TypeVar

import msgspec
from aiohttp import web

from splitrank.errors import SplitRankError

MAX_BODY_BYTES = 8 << 20

BodyT = TypeVar("BodyT")


def create_json_response(content: object, status: int = 200) -> web.Response:
    return web.Response(body=msgspec.json.encode(content), status=status, content_type="application/json")


async def read_body(request: web.Request, body_type: type[BodyT]) -> BodyT:
    try:
        return msgspec.json.decode(await request.read(), type=body_type)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise SplitRankError(f"invalid request body: {error}") from error
