"""The state of a node's gateway, from its readiness endpoint."""

import contextlib
from enum import StrEnum

import aiohttp
import msgspec

from splitrank.config.node import NodeAddress, NodeConfig
from splitrank.protocol.refusals import Refusal

AGGREGATOR_LOADING_REASON = "this node's aggregator is catching up with the upload logs"
_TIMEOUT_SECONDS = 2.0
_KEEPALIVE_SECONDS = 3600.0  # aiohttp reads the system's clock for it, so it must outlast a simulation.


class NodeState(StrEnum):
    READY = "ready"
    STARTING = "starting"
    DRAINING = "draining"
    FAILING = "failing"  # The gateway reports an error.
    UNRESPONSIVE = "unresponsive"  # The node sends heartbeats, but a gateway worker does not answer it.
    DEGRADED = "degraded"  # The gateway is ready, but the node reports a problem. Never in a heartbeat.
    ISOLATED = "isolated"  # The gateway serves slates, but no heartbeat of the node can be read.
    DOWN = "down"  # The store has no recent heartbeat.
    UNREACHABLE = "unreachable"  # Neither the store nor the gateway answers the observer.


class GatewayHealth(msgspec.Struct, frozen=True, array_like=True):
    state: NodeState
    detail: str = ""


_STATE_BY_PHRASE = {
    "catching up": NodeState.STARTING,
    "compiling": NodeState.STARTING,
    "draining": NodeState.DRAINING,
}


def create_probe_session() -> aiohttp.ClientSession:
    connector = aiohttp.TCPConnector(ssl=False, keepalive_timeout=_KEEPALIVE_SECONDS)
    return aiohttp.ClientSession(connector=connector, timeout=aiohttp.ClientTimeout(total=_TIMEOUT_SECONDS))


async def probe_gateway(
    config: NodeConfig, node: NodeAddress, session: aiohttp.ClientSession | None = None
) -> GatewayHealth | None:
    """Return None without an answer. Another node's `health_port` may be closed by a firewall.

    The certificate is not verified: the probe sends no secret, and it may name only the shop's public host.
    A `session` from `create_probe_session` saves repeated probes their handshakes.
    """
    port = node.health_port if node.name == config.name else node.gateway_port
    url = f"{config.gateway_scheme}://{node.host}:{port}/readyz"
    try:
        async with (
            contextlib.nullcontext(session) if session else create_probe_session() as client,
            client.get(url) as response,
        ):
            body = await response.read()  # Otherwise the connection would be closed.
            if response.ok:
                return GatewayHealth(NodeState.READY)
            message = msgspec.json.decode(body, type=Refusal).message
    except (aiohttp.ClientError, TimeoutError, msgspec.DecodeError):
        return None
    if message == AGGREGATOR_LOADING_REASON:  # The gateway gives it only if it has no other reason.
        return GatewayHealth(NodeState.READY, message)
    states = (state for phrase, state in _STATE_BY_PHRASE.items() if phrase in message)
    return GatewayHealth(next(states, NodeState.FAILING), message)


async def is_gateway_ready(config: NodeConfig) -> bool:
    """Return whether `/readyz` succeeds."""
    return await probe_gateway(config, config.address) == GatewayHealth(NodeState.READY)
