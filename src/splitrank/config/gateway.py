"""The `[gateway]` table."""

from splitrank.config.section import PositiveFloat, PositiveInt, Section


class GatewayConfig(Section, frozen=True):
    worker_count: PositiveInt | None = None  # Default: one for each core available to the node.
    tls_enabled: bool = True  # Turn off only behind a TLS-terminating load balancer, or on loopback.
    sync_interval_seconds: PositiveFloat = 60.0
