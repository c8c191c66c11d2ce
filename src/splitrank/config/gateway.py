"""The `[gateway]` table."""

from typing import Annotated

import msgspec

from splitrank.config.section import PositiveFloat, PositiveInt, Section


class GatewayConfig(Section, frozen=True):
    worker_count: PositiveInt | None = None  # Default: one for each core available to the node.
    tls_enabled: bool = True  # Turn off only behind a TLS-terminating load balancer, or on loopback.
    # If set, responses list this URL instead of the live nodes.
    load_balancer_url: Annotated[str, msgspec.Meta(pattern=r"^(https?://[^/\s]+)?$")] = ""
    sync_interval_seconds: Annotated[float, msgspec.Meta(gt=0, le=86400)] = 60.0
    idle_timeout_seconds: PositiveFloat = 150.0  # Wall time. Above the sync interval, it saves handshakes.
    max_connections: PositiveInt = 100_000  # For each worker; also bounded by its open-file limit.
    device_request_limit: PositiveInt = 100  # For each device and worker, in 10 s of wall time.
