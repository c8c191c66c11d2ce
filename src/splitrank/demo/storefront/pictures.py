"""The demo shop's pictures: preview packs, and a relay for photos whose host sends no CORS headers."""

import re
from collections.abc import Sequence
from pathlib import Path

from aiohttp import web

from splitrank.admin.operator import Operator
from splitrank.catalog.item import CatalogItem
from splitrank.previews.downloads import create_image_session, download_image
from splitrank.previews.encoding import ImageError
from splitrank.previews.limits import ImageLimits
from splitrank.previews.packs import PreviewReport
from splitrank.previews.publishing import publish_previews

_LOOPBACK_URL = re.compile(r"https?://(127\.0\.0\.1|localhost)[:/]")
_PREVIEWS_PATH = "previews"


class ShopPictures:
    """Without `hosts`, images come from public hosts, or from loopback if most of the catalog's do."""

    def __init__(self, items: Sequence[CatalogItem], directory: Path, hosts: Sequence[str] = ()) -> None:
        self.urls = {item.image for item in items if item.image}
        loopback_hosts = [match[1] for match in map(_LOOPBACK_URL.match, self.urls) if match]
        default_hosts = loopback_hosts if 2 * len(loopback_hosts) > len(self.urls) else ()
        self._limits = ImageLimits(allowed_hosts=frozenset(hosts or default_hosts))
        self._directory = directory
        self.routes = [
            web.get("/photo", self._relay_photo),
            web.get(f"/{_PREVIEWS_PATH}/" + r"{name:\w+\.\w+}", self._get_preview_file),
        ]

    async def publish_previews(self, operator: Operator, storefront_url: str) -> PreviewReport:
        return await publish_previews(
            operator,
            output_directory=self._directory,
            base_url=storefront_url + _PREVIEWS_PATH,
            limits=self._limits,
        )

    async def _get_preview_file(self, request: web.Request) -> web.FileResponse:
        path = self._directory / request.match_info["name"]
        return web.FileResponse(path, headers={"Access-Control-Allow-Origin": "*"})

    async def _relay_photo(self, request: web.Request) -> web.Response:
        if (url := request.query.get("url", "")) not in self.urls:
            raise web.HTTPNotFound(text="url must be the image of a catalog item")
        try:
            # A session stops asking a host that keeps failing, so each request has its own.
            async with create_image_session(self._limits) as session:
                return web.Response(body=await download_image(session, url, self._limits.max_image_bytes))
        except ImageError as error:
            raise web.HTTPBadGateway(text=str(error)) from None
