"""Commands that create and run nodes."""

import asyncio
import re
import socket
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from splitrank.catalog.readers.options import CatalogOptions
from splitrank.cli.catalog_options import (
    add_catalog_options,
    describe_counts,
    read_catalog_file,
)
from splitrank.cli.common import (
    DEFAULT_CLUSTER_DIRECTORY,
    DEFAULT_CONFIG_PATH,
    DEFAULT_EXECUTABLE,
    ConfigOption,
    ExecutableOption,
    console,
    run_operator,
    show_progress,
)
from splitrank.config.node import DEFAULT_BASE_PORT, NodeAddress, load_node_config
from splitrank.errors import SplitRankError
from splitrank.runtime.logs import configure_logging
from splitrank.runtime.resources import get_core_count
from splitrank.runtime.signals import run_until_terminated

if TYPE_CHECKING:
    from splitrank.admin.operator import Operator, ProgressCallback
    from splitrank.catalog.readers.files import CatalogFile
    from splitrank.cluster.launcher import LocalCluster

app = typer.Typer()
cluster_app = typer.Typer(no_args_is_help=True)
app.add_typer(
    cluster_app,
    name="cluster",
    help="Prepare a cluster of separate machines.\n\nExample: splitrank cluster init host-a host-b host-c",
)

SettingsOption = Annotated[
    list[str] | None,
    typer.Option(
        "--set", metavar="KEY=VALUE", help="A line of the configuration file, such as gateway.worker_count=4."
    ),
]


async def _import_first_catalog(
    operator: "Operator", catalog: "CatalogFile", report_progress: "ProgressCallback"
) -> None:
    from splitrank.catalog.readers.file_imports import ImportChecks, WholeFileImport

    if await operator.get_latest_version():
        console.print(
            "The cluster keeps its catalog and the changes made to it, so --catalog was not imported;"
            " run `splitrank catalog import FILE` to replace it."
        )
        return

    def refuse_replacement(item_count: int) -> None:
        raise SplitRankError(
            f"another import has stored {item_count} items; start without --catalog, "
            "and run `splitrank catalog import FILE` to replace them"
        )

    source = WholeFileImport(catalog, ImportChecks())
    await operator.import_catalog(
        source, report_progress, check_replacement=refuse_replacement, may_start_cluster=True
    )
    summary = source.summary
    console.print(
        f"Imported {summary.item_count} items; left out {describe_counts(summary.exclusion_counts)}."
    )


async def _run_local_cluster(cluster: "LocalCluster", catalog: "CatalogFile | None") -> None:
    from splitrank.admin.epoch_numbers import describe_empty_store
    from splitrank.admin.operator import open_operator

    async with cluster:
        with show_progress() as report_progress:
            report_progress("Starting nodes", 0)
            async with cluster.watch_nodes(), open_operator(cluster.config) as operator:
                if catalog is not None:
                    await _import_first_catalog(operator, catalog, report_progress)
                has_catalog = await operator.get_latest_version() > 0
            if has_catalog:
                report_progress("Waiting for gateways", 1)
                await cluster.wait_until_ready()
            await cluster.wait_until_listening()
        for node, url in zip(cluster.nodes, cluster.gateway_urls, strict=True):
            console.print(f"{node.config.name}  gateway {url}  log {node.log_path}")
        console.print(f"Dashboard: {cluster.config.admin_url} (any user name)")
        console.print(f"Password and admin credential: {cluster.secret_files.admin_credential}")
        if not has_catalog:
            console.print(f"There is no catalog yet: {describe_empty_store(cluster.config)}.")
        console.print("Running. Press Ctrl-C to stop.")
        while any(node.is_running for node in cluster.nodes):
            await asyncio.sleep(1)
        cluster.nodes[0].check_running()


@app.command("up")
@add_catalog_options
def start_local_cluster(
    nodes: Annotated[
        int | None, typer.Option(min=1, help="1 uses SQLite; 3 or more use etcd.  [default: 1]")
    ] = None,
    catalog: Annotated[
        Path | None, typer.Option(help="A catalog file to import, unless the cluster has a catalog.")
    ] = None,
    directory: Annotated[Path, typer.Option(help="Holds each node's files.")] = DEFAULT_CLUSTER_DIRECTORY,
    base_port: Annotated[
        int | None, typer.Option(help=f"The first node's first port.  [default: {DEFAULT_BASE_PORT}]")
    ] = None,
    settings: SettingsOption = None,
    *,
    catalog_options: CatalogOptions,
) -> None:
    """Run a cluster on this machine until Ctrl-C. A directory that holds one is started again.

    Example: splitrank up --nodes 3 --catalog products.csv
    """
    from splitrank.cluster.deployment import has_cluster_files, parse_settings
    from splitrank.cluster.launcher import LocalCluster

    catalog_file = None if catalog is None else read_catalog_file(catalog, catalog_options)
    if has_cluster_files(directory):
        cluster = LocalCluster(directory)
        first_port = cluster.config.address.base_port
        if settings or nodes not in (None, len(cluster.nodes)) or base_port not in (None, first_port):
            raise SplitRankError(
                f"{directory} holds a cluster of {len(cluster.nodes)} node(s) from port {first_port}; edit "
                "its node.toml files, or pass another --directory for a new cluster"
            )
    else:
        cluster = LocalCluster.create(
            directory,
            node_count=nodes or 1,
            base_port=DEFAULT_BASE_PORT if base_port is None else base_port,
            settings=parse_settings(settings or ()),
        )
    asyncio.run(run_until_terminated(_run_local_cluster(cluster, catalog_file)))


@app.command("node")
def start_node(config_path: Annotated[Path, typer.Argument(help="The node's TOML file.")]) -> None:
    """Run one machine of a cluster until SIGTERM or Ctrl-C. Logs go to standard error.

    Example: splitrank node /etc/splitrank/node.toml
    """
    import uvloop

    from splitrank.cluster.supervisor import run_node

    config = load_node_config(config_path)
    configure_logging(node_name=config.name, role="supervisor")
    uvloop.run(run_until_terminated(run_node(config, config_path.resolve())))


def _find_local_host(peer: NodeAddress) -> str:
    """Return the address from which this machine reaches `peer`. No packet is sent."""
    with socket.socket(type=socket.SOCK_DGRAM) as probe:
        try:
            probe.connect((peer.host, peer.store_report_port))
        except OSError as error:
            raise SplitRankError(
                f"cannot reach {peer.host} ({error}); correct --store, or pass --host"
            ) from error
        return str(probe.getsockname()[0])


@app.command("gateway")
def start_gateway_node(
    store: Annotated[
        str, typer.Option(envvar="SPLITRANK_STORE", help="Store nodes as HOST[:BASE_PORT], with commas.")
    ],
    join_credential: Annotated[
        str,
        typer.Option(envvar="SPLITRANK_JOIN_CREDENTIAL", help="From `splitrank cluster join-credential`."),
    ],
    host: Annotated[
        str, typer.Option(envvar="SPLITRANK_HOST", help="By default, the address that routes to the store.")
    ] = "",
    public_host: Annotated[
        str, typer.Option(envvar="SPLITRANK_PUBLIC_HOST", help="Where devices reach it, if not at --host.")
    ] = "",
    zone: Annotated[
        str, typer.Option(envvar="SPLITRANK_ZONE", help="A device's retry goes to another zone.")
    ] = "",
    pool: Annotated[
        str, typer.Option(envvar="SPLITRANK_POOL", help="A device stays in one pool, such as a continent.")
    ] = "",
    base_port: Annotated[int, typer.Option(envvar="SPLITRANK_BASE_PORT")] = DEFAULT_BASE_PORT,
    directory: Annotated[
        Path, typer.Option(envvar="SPLITRANK_DIRECTORY", help="For its files, none of which need to be kept.")
    ] = Path("splitrank-gateway"),
    tls_directory: Annotated[
        Path | None,
        typer.Option(
            envvar="SPLITRANK_TLS_DIRECTORY", help="Holds this machine's gateway.crt and gateway.key."
        ),
    ] = None,
    settings: SettingsOption = None,
) -> None:
    """Join a cluster as a gateway node. SIGTERM drains the node, and Ctrl-C stops it at once.

    Example: splitrank gateway --store 10.0.0.1,10.0.0.2,10.0.0.3 --join-credential CREDENTIAL
    """
    from splitrank.cluster.deployment import parse_address, parse_settings
    from splitrank.cluster.joining import join_cluster

    store_nodes = [parse_address(entry, "store", DEFAULT_BASE_PORT) for entry in store.strip(", ").split(",")]
    host = host or _find_local_host(store_nodes[0])
    joining = join_cluster(
        directory,
        store_nodes,
        join_credential,
        parse_address(f"{host}={public_host}@{pool}/{zone}", f"gateway-{host}-{base_port}", base_port),
        core_count=get_core_count(),
        settings=parse_settings(settings or ()),
        tls_directory=tls_directory,
    )
    start_node(asyncio.run(joining))


@cluster_app.command("join-credential")
def print_join_credential(config: ConfigOption = DEFAULT_CONFIG_PATH) -> None:
    """Print the credential with which gateway nodes join. It gives access to the token keys.

    Example: splitrank cluster join-credential --config deployment/node-1/node.toml
    """
    from splitrank.cluster.joining import format_join_credential
    from splitrank.membership.connections import require_etcd
    from splitrank.runtime.secrets import SecretFiles

    require_etcd(node_config := load_node_config(config))
    typer.echo(format_join_credential(SecretFiles(node_config.secrets_directory)))


@cluster_app.command("revoke-gateway")
def revoke_gateway_node(
    name: Annotated[str, typer.Argument(help="As `splitrank status` shows it: gateway-HOST-BASE_PORT.")],
    config: ConfigOption = DEFAULT_CONFIG_PATH,
) -> None:
    """End a gateway node's access to the cluster, on open connections too.

    Example: splitrank cluster revoke-gateway gateway-10.0.0.7-7400
    """
    if not re.fullmatch(r"gateway-[A-Za-z0-9._-]{1,300}", name):
        raise SplitRankError(f"name must have the form gateway-HOST-BASE_PORT, got {name[:100]!r}")
    run_operator(config, lambda operator: operator.revoke_gateway_node(name))
    console.print(
        f"Revoked {name}. If the machine was compromised, also replace the join secret and the token keys: "
        'see "Revoke a gateway node" in docs/operator/maintenance.md.'
    )


@cluster_app.command("upgrade")
def upgrade_cluster_files(
    directory: Annotated[Path, typer.Option(help="The output of `cluster init` or `up`.")] = Path(
        "deployment"
    ),
    executable: ExecutableOption = DEFAULT_EXECUTABLE,
) -> None:
    """Update the files of a cluster from release 0.1.0, so that it can issue certificates.

    Example: splitrank cluster upgrade --directory deployment
    """
    from splitrank.cluster.deployment import add_authority
    from splitrank.cluster.systemd import write_unit_file

    for node_directory in add_authority(directory):
        write_unit_file(node_directory, executable)
    console.print(
        f"Updated splitrank.service and secrets/{{ca.crt,authority.pem,join-secret}} in {directory}/*. "
        "Install them on the machines during a rolling restart."
    )


@cluster_app.command("init")
def initialize_cluster(
    hosts: Annotated[
        list[str],
        typer.Argument(
            help="Each machine as HOST, or as HOST=PUBLIC_HOST if devices use another name. "
            "Append @ZONE or @POOL/ZONE."
        ),
    ],
    output_directory: Annotated[Path, typer.Option("--output")] = Path("deployment"),
    base_port: int = DEFAULT_BASE_PORT,
    data_directory: Annotated[str, typer.Option(help="On each machine.")] = "/var/lib/splitrank",
    executable: ExecutableOption = DEFAULT_EXECUTABLE,
    settings: SettingsOption = None,
) -> None:
    """Write the configuration, keys, certificates and systemd unit of each machine.

    Example: splitrank cluster init 10.0.0.1 10.0.0.2 10.0.0.3 --output deployment
    """
    from splitrank.cluster.deployment import (
        create_node_configs,
        get_node_name,
        merge_settings,
        parse_address,
        parse_settings,
        write_cluster_files,
    )
    from splitrank.cluster.systemd import CONFIG_DIRECTORY, write_unit_file

    addresses = [parse_address(entry, get_node_name(index), base_port) for index, entry in enumerate(hosts)]
    defaults = {"listen_host": "0.0.0.0", "data_directory": data_directory, "gateway": {"niceness": 10}}
    configs = create_node_configs(addresses, merge_settings(defaults, parse_settings(settings or ())))
    config_paths = write_cluster_files(output_directory, configs)
    for address, config_path in zip(addresses, config_paths, strict=True):
        write_unit_file(config_path.parent, executable)
        console.print(f"Copy {config_path.parent} to {address.host}:{CONFIG_DIRECTORY}")
    console.print(
        f"Then follow docs/operator/deployment.md. {output_directory} holds private keys: keep it safe."
    )
