"""One node's configuration, and the addresses and paths that follow from it."""

import ipaddress
from pathlib import Path
from typing import Annotated

import msgspec
import tomli_w

from splitrank.config.aggregation import AggregationConfig
from splitrank.config.gateway import GatewayConfig
from splitrank.config.section import PositiveFloat, Section
from splitrank.config.store import StoreConfig
from splitrank.errors import SplitRankError
from splitrank.protocol.messages import GatewayAddress

DEFAULT_BASE_PORT = 7400
PORTS_PER_NODE = 20
MIN_WEIGHT, MAX_WEIGHT = 0.001, 1000.0


LocationName = Annotated[str, msgspec.Meta(pattern=r"^[A-Za-z0-9._-]*$", max_length=63)]


class ConfigError(SplitRankError):
    """A configuration that cannot be used."""


class NodeAddress(Section, frozen=True):
    """A cluster member. It listens on ports from `base_port` up to `base_port + PORTS_PER_NODE`."""

    name: Annotated[str, msgspec.Meta(pattern=r"^[A-Za-z0-9][A-Za-z0-9._-]*$")]
    host: Annotated[str, msgspec.Meta(pattern=r"^[A-Za-z0-9._-]+$")] = (
        "127.0.0.1"  # How other nodes reach it.
    )
    base_port: Annotated[int, msgspec.Meta(ge=1, le=65536 - PORTS_PER_NODE)] = DEFAULT_BASE_PORT
    # How devices reach it, if not by `host`. It may be an IPv6 address, without brackets.
    public_host: Annotated[
        str, msgspec.Meta(pattern=r"^([A-Za-z0-9._-]*|[0-9A-Fa-f]*(:[0-9A-Fa-f]*){2,7})$")
    ] = ""
    weight: Annotated[float, msgspec.Meta(ge=MIN_WEIGHT, le=MAX_WEIGHT)] = 1.0  # Its share of the devices.
    # A node of release 0.4.0 cannot read these two.
    zone: LocationName = ""  # Nodes that may fail together. A device's retry goes to another zone.
    pool: LocationName = ""  # A device keeps to the nodes of one pool, while any of them is live.

    @property
    def gateway_port(self) -> int:
        return self.base_port

    @property
    def health_port(self) -> int:
        return self.base_port + 1

    @property
    def admin_port(self) -> int:
        return self.base_port + 2

    @property
    def aggregator_port(self) -> int:
        return self.base_port + 3

    @property
    def store_report_port(self) -> int:
        return self.base_port + 4

    @property
    def retry_port(self) -> int:
        return self.base_port + PORTS_PER_NODE - 1

    def get_etcd_client_port(self, group_index: int) -> int:
        return self.base_port + 5 + 2 * group_index

    def get_etcd_peer_port(self, group_index: int) -> int:
        return self.get_etcd_client_port(group_index) + 1


class NodeConfig(Section, frozen=True):
    """Every node of a cluster has the same file, except for `name` and local paths."""

    name: str
    nodes: tuple[NodeAddress, ...]  # The store nodes when this file was written; see `get_topology`.
    data_directory: Path
    secrets_directory: Path
    gateway_node: NodeAddress | None = None  # This node's address, if it is not a store node.
    # How long the node keeps serving after SIGTERM. Default: 0 for a store node, and for a gateway node
    # long enough for every scrolling device to sync.
    drain_seconds: Annotated[float, msgspec.Meta(ge=0, le=86400)] | None = None
    listen_host: str = "127.0.0.1"  # With "::", devices may use IPv4 and IPv6.
    admin_listen_host: str = "127.0.0.1"
    time_scale: PositiveFloat = 1.0  # Accelerates retention and cadence policies, for simulations.
    store: StoreConfig = StoreConfig()
    gateway: GatewayConfig = GatewayConfig()
    aggregation: AggregationConfig = AggregationConfig()

    def __post_init__(self) -> None:
        nodes = (*self.nodes, self.gateway_node) if self.gateway_node else self.nodes
        names = [node.name for node in nodes]
        if self.name not in names or len(set(names)) != len(names):
            raise ValueError(f"nodes must have distinct names that include {self.name!r}, got {names}")
        endpoints = [(node.host, node.base_port) for node in nodes]
        if len(set(endpoints)) != len(endpoints):
            raise ValueError(f"nodes must differ in host or base_port, got {endpoints}")
        ipaddress.ip_address(self.listen_host)
        ipaddress.IPv4Address(self.admin_listen_host)
        if self.store.backend == "sqlite" and len(names) > 1:
            raise ValueError(f'{len(names)} nodes cannot share SQLite; set store.backend = "etcd"')

    @property
    def address(self) -> NodeAddress:
        return self.gateway_node or next(node for node in self.nodes if node.name == self.name)

    @property
    def is_gateway_node(self) -> bool:
        return self.gateway_node is not None

    @property
    def cluster_listen_host(self) -> str:
        """Where the ports for other nodes listen. Nodes reach each other over IPv4."""
        address = ipaddress.ip_address(self.listen_host)
        if address.version == 4:
            return self.listen_host
        return "127.0.0.1" if address.is_loopback else "0.0.0.0"

    @property
    def gateway_listen_hosts(self) -> tuple[str, ...]:
        """For TCP. Nodes check each other's gateways, so one IPv6 address is not enough."""
        if ipaddress.ip_address(self.listen_host).is_unspecified:
            return (self.listen_host,)
        return tuple(dict.fromkeys((self.listen_host, self.cluster_listen_host)))

    @property
    def format_error_path(self) -> Path:
        """Exists while the store cannot be decoded, and holds the message for readiness probes."""
        return self.data_directory / "store-format-error"

    @property
    def credentials_marker_path(self) -> Path:
        """Exists once the cluster is known not to await a restore, which would suspend its credentials."""
        return self.data_directory / "credentials-are-current"

    @property
    def preview_directory(self) -> Path:
        return self.data_directory / "previews"

    @property
    def gateway_scheme(self) -> str:
        return "https" if self.gateway.tls_enabled else "http"

    @property
    def is_admin_tls_enabled(self) -> bool:
        return not ipaddress.ip_address(self.admin_listen_host).is_loopback

    @property
    def admin_url(self) -> str:
        return self.get_admin_url(self.address)

    def get_admin_url(self, node: NodeAddress) -> str:
        if self.is_admin_tls_enabled:
            return f"https://{node.host}:{node.admin_port}"
        return f"http://{self.admin_listen_host}:{node.admin_port}"

    def get_gateway_address(self, node: NodeAddress) -> GatewayAddress:
        host = f"[{node.public_host}]" if ":" in node.public_host else node.public_host or node.host
        origin = f"{self.gateway_scheme}://{host}"
        retry_url = f"{origin}:{node.retry_port}" if self.gateway.retry_port_enabled else ""
        return GatewayAddress(f"{origin}:{node.gateway_port}", retry_url=retry_url)

    def list_gateway_addresses(self) -> list[GatewayAddress]:
        return list(map(self.get_gateway_address, self.nodes))


def load_node_config(path: Path) -> NodeConfig:
    """Read `path`. Relative paths in it are resolved against its directory."""
    try:
        return msgspec.toml.decode(
            path.read_bytes(), type=NodeConfig, dec_hook=lambda _, value: (path.parent / value).resolve()
        )
    except OSError as error:
        raise ConfigError(
            f"cannot read {path}: {error.strerror}; name a node's file, or run `splitrank up`"
        ) from error
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise ConfigError(f"{path}: {error}; see docs/operator/configuration.md") from error


def format_node_config(config: NodeConfig) -> str:
    return tomli_w.dumps(msgspec.to_builtins(config, enc_hook=str))
