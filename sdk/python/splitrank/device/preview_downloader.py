"""Downloading previews. It starts only after a sync and stops with the session, whatever the shopper did."""

import asyncio
import logging
from collections.abc import Callable

from splitrank.device.client import DownloadFile, ProtocolClient
from splitrank.device.images import ImagePlanner
from splitrank.device.observer import Observer
from splitrank.errors import SplitRankError

_TIMEOUT_SECONDS = 60.0

_logger = logging.getLogger(__name__)


class PreviewDownloader:
    def __init__(
        self,
        client: ProtocolClient,
        images: ImagePlanner,
        observer: Observer,
        save_spending: Callable[[], None],
    ) -> None:
        self._client = client
        self._images = images
        self._observer = observer
        self._save_spending = save_spending
        self._is_running = False

    async def download_previews(self, download_file: DownloadFile) -> None:
        """Download files until none is missing, the day's budget is spent, or one fails."""
        if self._is_running:
            return
        self._is_running = True
        try:
            while self._client.scheduler.is_in_session and await self._download_next_file(download_file):
                self._observer.on_previews()
        except Exception as error:  # An app's HTTP library has its own types.
            self._images.postpone_previews()
            _logger.warning("cannot download previews: %r", error)
        finally:
            self._is_running = False

    async def _download_next_file(self, download_file: DownloadFile) -> bool:
        """Return False if no file is due."""
        if (file := self._images.reserve_preview_file(self._client.packs.is_metered)) is None:
            return False
        gateway_url = self._client.gateways.ordered[0].url
        url = gateway_url + file.url if file.url.startswith("/") else file.url
        if gateway_url.startswith("https:") and not url.startswith("https:"):
            raise SplitRankError(f"previews need HTTPS, as the gateways have, got {url!r}")
        self._save_spending()
        async with asyncio.timeout(_TIMEOUT_SECONDS):
            content = await download_file(url)
        self._images.add_preview_file(file, content)
        return True
