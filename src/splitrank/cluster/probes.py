"""Readiness of a node's gateway."""

import aiohttp

from splitrank.config.node import NodeConfig

_TIMEOUT_SECONDS = 2.0


async def is_gateway_ready(config: NodeConfig) -> bool:
    """Ask on the first-slate port, which is the last to shed connections.

    The certificate is not verified: the probe sends no secret, and it may name only the shop's public host.
    """
    url = f"{config.gateway_scheme}://{config.address.host}:{config.address.first_slate_port}/readyz"
    timeout = aiohttp.ClientTimeout(total=_TIMEOUT_SECONDS)
    try:
        async with (
            aiohttp.ClientSession(timeout=timeout) as session,
            session.get(url, ssl=False) as response,
        ):
            return response.ok
    except (aiohttp.ClientError, TimeoutError):
        return False
