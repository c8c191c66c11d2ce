"""Downloading previews. It starts only after a sync and stops with the session, whatever the shopper did."""

import asyncio
import logging
import ssl

from splitrank.device.device import Device
from splitrank.device.transport import Transport
from splitrank.errors import SplitRankError

_TIMEOUT_SECONDS = 60.0

_logger = logging.getLogger(__name__)


async def download_previews(device: Device, gateway_tls_context: ssl.SSLContext | None = None) -> None:
    """Download files until none is missing, the day's budget is spent, or one fails."""
    client, images = device.client, device.images
    gateway_url = client.gateways.ordered[0].url
    is_served_by_gateway = client.cache.state.rules.preview_index_url.startswith("/")
    transport = Transport(gateway_tls_context if is_served_by_gateway else None)
    try:
        while client.scheduler.is_in_session and (
            file := images.reserve_preview_file(client.packs.is_metered)
        ):
            url = gateway_url + file.url if is_served_by_gateway else file.url
            if gateway_url.startswith("https:") and not url.startswith("https:"):
                raise SplitRankError(f"previews need HTTPS, as the gateways have, got {url!r}")
            device.save_image_spending()
            async with asyncio.timeout(_TIMEOUT_SECONDS):
                content = await transport.download(url)
            images.add_preview_file(file, content)
            device.observer.on_previews()
    except (SplitRankError, TimeoutError, ValueError) as error:
        images.postpone_previews()
        _logger.warning("cannot download previews: %r", error)
    finally:
        transport.close_idle_connection()
