"""Commands that show, resize, back up, restore, resume and recover the store."""

import signal
from pathlib import Path
from typing import Annotated

import typer

from splitrank.cli.access import print_restore_advice
from splitrank.cli.common import (
    DEFAULT_CONFIG_PATH,
    DEFAULT_EXECUTABLE,
    ConfigOption,
    ExecutableOption,
    JsonOption,
    check_data_directory,
    console,
    lower_priority,
    print_json,
    print_table,
    record_change,
    run_coroutine,
    run_operator,
    show_progress,
)
from splitrank.cli.versions import run_publication
from splitrank.errors import SplitRankError

_RECOVERY_TIMEOUT_SECONDS = 120.0

HostArgument = Annotated[
    str,
    typer.Argument(
        help="The new machine, as HOST[:BASE_PORT][=PUBLIC_HOST], with an optional @ZONE or @POOL/ZONE."
    ),
]
NameArgument = Annotated[str, typer.Argument(help="A node's name from `splitrank store status`.")]
OutputOption = Annotated[Path, typer.Option("--output", help="Receives a directory with the node's name.")]

app = typer.Typer()
store_app = typer.Typer(
    help="Show, resize, back up, restore, resume and recover the store.\n\nExample: splitrank store status",
    no_args_is_help=True,
)
app.add_typer(store_app, name="store")


@store_app.command("status")
def show_status(as_json: JsonOption = False, config: ConfigOption = DEFAULT_CONFIG_PATH) -> None:
    """Show each etcd member's role, or what it waits for. This works without a quorum.

    The exit status is 1 unless every member votes and commits writes, every node has a valid copy of each
    file, no recovery is pending, and every aggregator can append.

    Example: splitrank store status
    """
    from splitrank.aggregation.status import check_aggregators
    from splitrank.cluster.etcd.recovery import check_recovery_finished
    from splitrank.cluster.etcd.status import check_group, fetch_member_statuses
    from splitrank.cluster.file_service import create_sqlite_holder
    from splitrank.cluster.sole_database import list_database_problems
    from splitrank.config.node import load_node_config
    from splitrank.membership.connections import open_stores
    from splitrank.membership.topology import list_zone_risks

    async def check_files_and_uploads() -> None:
        async with await open_stores(node_config, is_command=True) as stores:
            holder = create_sqlite_holder(node_config, stores.control)
            if holder and (problem := await holder.find_problem()):
                raise SplitRankError(f"the store is damaged, because {problem}")
            await check_aggregators(node_config, stores)

    statuses = run_coroutine(fetch_member_statuses(node_config := load_node_config(config)))
    if as_json:
        print_json(statuses)
    elif statuses:
        rows = (
            (status.group_index, status.node_name, status.state + " (leaving)" * status.is_leaving)
            for status in statuses
        )
        print_table(["group", "node", "state"], rows)
    else:
        console.print("This cluster uses SQLite or an external etcd, so it supervises no member.")
    for risk in list_zone_risks(node_config):
        typer.echo(risk, err=True)
    if not all(status.is_voting and not status.is_leaving for status in statuses):
        raise typer.Exit(1)
    for group_index in sorted({status.group_index for status in statuses}):
        run_coroutine(check_group(node_config, group_index))
    if node_config.store.backend == "sqlite" and not node_config.is_gateway_node:
        check_data_directory(node_config.data_directory)
    if problems := list_database_problems(node_config):
        raise SplitRankError(f"the store is damaged, because {problems[0]}")
    run_coroutine(check_recovery_finished(node_config))
    run_coroutine(check_files_and_uploads())


def _add_node(
    host: str, replaced_name: str | None, output_directory: Path, executable: str, config: Path
) -> None:
    from splitrank.cluster.deployment import parse_address
    from splitrank.cluster.node_changes import add_store_node
    from splitrank.cluster.systemd import CONFIG_DIRECTORY, write_unit_file
    from splitrank.config.node import load_node_config

    node_config = load_node_config(config)
    address = parse_address(host, "unnamed", node_config.address.base_port)
    data_directory, node_directory = node_config.data_directory, config.resolve().parent
    if data_directory.is_relative_to(node_directory):
        data_directory = data_directory.relative_to(node_directory)
    path = run_coroutine(
        add_store_node(
            node_config, address, output_directory, data_directory=data_directory, replaced_name=replaced_name
        )
    )
    write_unit_file(path.parent, executable)
    if replaced_name:
        record_change(config, "store replace-node", f"{replaced_name} by {host}")
    else:
        record_change(config, "store add-node", host)
    console.print(f"Copy {path.parent}, which holds private keys, to {address.host}:{CONFIG_DIRECTORY}")
    console.print("Then start that node. `splitrank store status` succeeds once the change is complete.")


@store_app.command("add-node")
def add_node(
    host: HostArgument,
    output_directory: OutputOption = Path("deployment"),
    executable: ExecutableOption = DEFAULT_EXECUTABLE,
    config: ConfigOption = DEFAULT_CONFIG_PATH,
) -> None:
    """Add a store node to the running cluster, and write its files.

    Example: splitrank store add-node 10.0.0.4 --output /tmp/new
    """
    _add_node(host, None, output_directory, executable, config)


@store_app.command("replace-node")
def replace_node(
    name: NameArgument,
    host: HostArgument,
    output_directory: OutputOption = Path("deployment"),
    executable: ExecutableOption = DEFAULT_EXECUTABLE,
    config: ConfigOption = DEFAULT_CONFIG_PATH,
) -> None:
    """Add a store node and write its files. Once it votes, the node NAME leaves, whether it runs or not.

    Example: splitrank store replace-node node-3 10.0.0.4 --output /tmp/new
    """
    _add_node(host, name, output_directory, executable, config)


@store_app.command("remove-node")
def remove_node(name: NameArgument, config: ConfigOption = DEFAULT_CONFIG_PATH) -> None:
    """Remove a store node for good, and wait until it has left. If it runs, it then drains and exits.

    Example: splitrank store remove-node node-4
    """
    from splitrank.cluster.node_changes import remove_store_node, wait_for_departure
    from splitrank.config.node import load_node_config

    run_coroutine(remove_store_node(node_config := load_node_config(config), name))
    record_change(config, "store remove-node", name)
    with show_progress() as report_progress:
        report_progress("Waiting until every other store node votes", 0)
        run_coroutine(wait_for_departure(node_config, name, report_progress=report_progress))
    console.print(f"{name} has left the store. Erase its files, which hold private keys.")


@store_app.command("backup")
def back_up_store(
    file: Annotated[Path, typer.Argument(help="The backup to create.")],
    as_json: JsonOption = False,
    config: ConfigOption = DEFAULT_CONFIG_PATH,
) -> None:
    """Copy the versions, the catalog and the upload logs of a running cluster to one file.

    Keep the nodes' configuration and secrets as well: the backup does not hold them.

    Example: splitrank store backup monday.backup
    """
    from splitrank.admin.backup import create_backup

    signal.signal(signal.SIGTERM, signal.default_int_handler)  # Deletes the unfinished copy.
    with show_progress() as report_progress:
        summary = run_operator(config, lambda operator: create_backup(operator, file, report_progress))
    record_change(config, "store backup", f"version {summary.version}")
    if as_json:
        return print_json(summary)
    return console.print(f"Wrote {file}: {summary.byte_count / 1e6:.1f} MB, up to version {summary.version}.")


def _list_suspended_credentials(config: Path) -> str:
    credentials = run_operator(config, lambda operator: operator.list_credentials())
    return ", ".join(each.name for each in credentials if each.is_suspended)


@store_app.command("restore")
def restore_store(
    file: Annotated[Path, typer.Argument(help="A file from `splitrank store backup`.")],
    as_json: JsonOption = False,
    config: ConfigOption = DEFAULT_CONFIG_PATH,
) -> None:
    """Load a backup into a running, empty cluster, and start a new epoch above every lost version.

    Uploads acknowledged after the backup are reported to their devices as lost.

    Example: splitrank store restore monday.backup
    """
    from splitrank.admin.backup import restore_backup

    lower_priority(config)  # Its transfers then need no pacing.
    with show_progress() as report_progress:
        summary = run_publication(config, lambda operator: restore_backup(operator, file, report_progress))
    print_restore_advice(_list_suspended_credentials(config))
    if as_json:
        return print_json(summary)
    return console.print(f"Restored version {summary.parent_version} as version {summary.version}.")


@store_app.command("resume")
def resume_store(
    names: Annotated[list[str], typer.Argument(metavar="NODE...", help="The nodes that will never return.")],
    is_lost: Annotated[
        bool, typer.Option("--lost", help="Required: the nodes are removed for good.")
    ] = False,
    config: ConfigOption = DEFAULT_CONFIG_PATH,
) -> None:
    """Restart a store that waits for a lost minority of its nodes.

    Every other node must run, with its disk intact. No upload expires, and no library is reset.

    Example: splitrank store resume --lost node-3
    """
    from splitrank.admin.epoch_numbers import load_saved_epoch
    from splitrank.cluster.etcd.resumption import describe_resume_losses, resume_groups
    from splitrank.config.node import load_node_config
    from splitrank.runtime.processes import get_process_age

    if not is_lost:
        raise SplitRankError(f"{', '.join(names)} can never return after a resume; pass --lost")
    epoch = load_saved_epoch(node_config := load_node_config(config))
    with show_progress() as report_progress:
        report_progress("Waiting for a leader", 0)
        is_resumed = run_coroutine(
            resume_groups(node_config, names, _RECOVERY_TIMEOUT_SECONDS, get_process_age())
        )
    if not is_resumed:
        console.print("The store has a leader, so nothing was changed.")
    elif losses := run_operator(config, lambda operator: describe_resume_losses(operator.stores, epoch)):
        typer.echo(losses, err=True)
    if is_resumed and (suspended_credentials := _list_suspended_credentials(config)):
        typer.echo(
            f"An old disk could lack a revocation, so credentials are suspended: {suspended_credentials}. "
            "Pass those that are still valid to `splitrank credential confirm`.",
            err=True,
        )
    console.print(
        "The store accepts writes. Now replace each lost machine with `splitrank store replace-node`."
    )


@store_app.command("recover")
def recover_store(
    accept_data_loss: Annotated[
        bool, typer.Option("--accept-data-loss", help="Required: writes held only by absent nodes are lost.")
    ] = False,
    config: ConfigOption = DEFAULT_CONFIG_PATH,
) -> None:
    """Restart a waiting store from the most recent log among the nodes that answer.

    First make sure that the other nodes are powered off, and erase their data directories before they return.
    It also deletes the files of uploads of which no node has a valid copy.

    Example: splitrank store recover --accept-data-loss
    """
    from splitrank.admin.lost_files import discard_lost_files
    from splitrank.cluster.etcd.recovery import recover_groups
    from splitrank.config.node import load_node_config
    from splitrank.runtime.processes import get_process_age

    if not accept_data_loss:
        raise SplitRankError("recovery can lose acknowledged uploads and versions; pass --accept-data-loss")
    with show_progress() as report_progress:
        report_progress("Waiting for a leader", 0)
        node_config = load_node_config(config)
        accepts_writes = node_config.store.backend == "sqlite" or run_coroutine(
            recover_groups(node_config, _RECOVERY_TIMEOUT_SECONDS, get_process_age())
        )
        if accepts_writes:
            report_progress("Reading the files of uploads", 0)
            if file_count := run_operator(config, discard_lost_files):
                console.print(f"Files of uploads that were deleted for lack of a valid copy: {file_count}.")
    if not accepts_writes:
        return console.print(
            "Now replace every lost machine. A new epoch starts once a majority of the nodes has joined. "
            "Then check `splitrank credential list` for suspended credentials, and repeat the lost changes."
        )
    if suspended_credentials := _list_suspended_credentials(config):
        print_restore_advice(suspended_credentials)
    return console.print("The store accepts writes.")
