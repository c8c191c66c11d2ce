"""Options and output shared by the commands.

Conventions: a command imports heavy modules inside its function, so that `--help` is quick; its docstring
ends with an example; it raises SplitRankError for a one-line error; a command that reports takes `--json`.
"""

import asyncio
import contextlib
import datetime
import os
import sys
from collections.abc import Awaitable, Callable, Iterable, Iterator, Sequence
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, TypeVar

import msgspec
import typer
from rich.console import Console
from rich.progress import BarColumn, Progress, SpinnerColumn, TextColumn, TimeElapsedColumn
from rich.table import Column, Table

from splitrank.errors import SplitRankError

if TYPE_CHECKING:
    from splitrank.admin.operator import Operator

DEFAULT_CLUSTER_DIRECTORY = Path("splitrank-data")
DEFAULT_CONFIG_PATH = DEFAULT_CLUSTER_DIRECTORY / "node-1" / "node.toml"
DEFAULT_EXECUTABLE = "/opt/splitrank/bin/splitrank"
_STORE_TIMEOUT_SECONDS = 5.0


def _parse_time(text: str) -> datetime.datetime:
    try:
        moment = datetime.datetime.fromisoformat(text)
    except ValueError:
        raise typer.BadParameter(f"expected ISO 8601, such as 2027-03-01T08:00+01:00, got {text!r}") from None
    return moment.replace(tzinfo=moment.tzinfo or datetime.UTC)


TimeOption = Annotated[
    datetime.datetime | None,
    typer.Option(parser=_parse_time, metavar="TIME", help="ISO 8601; UTC without an offset."),
]
ConfigOption = Annotated[
    Path, typer.Option("--config", envvar="SPLITRANK_CONFIG", help="Configuration file of any node.")
]
ExecutableOption = Annotated[str, typer.Option("--executable", help="The splitrank command on each machine.")]
JsonOption = Annotated[bool, typer.Option("--json", help="Print the result as JSON.")]

ResultT = TypeVar("ResultT")

# Markup is off because catalog text is printed.
console = Console(markup=False, highlight=False, emoji=False, soft_wrap=True)
_pipe_console = Console(markup=False, highlight=False, emoji=False, width=10_000)  # Keeps a row on one line.
error_console = Console(stderr=True, markup=False, highlight=False, emoji=False, soft_wrap=True)


def print_json(result: object) -> None:
    typer.echo(msgspec.json.format(msgspec.json.encode(result)))  # UTF-8 bytes, whatever the locale.


def format_time(unix_time: float) -> str:
    return f"{datetime.datetime.fromtimestamp(unix_time, datetime.UTC):%Y-%m-%d %H:%M:%S}"


def print_table(headers: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    table = Table(*(Column(header, overflow="fold") for header in headers), box=None, pad_edge=False)
    for row in rows:
        table.add_row(*map(str, row))
    (console if console.is_terminal else _pipe_console).print(table, soft_wrap=False)


@contextlib.contextmanager
def show_progress() -> Iterator[Callable[[str, float], None]]:
    """Yield `report_progress(stage, fraction)`, which draws a bar on a terminal and logs stages elsewhere."""
    columns = (
        SpinnerColumn(),
        TextColumn("{task.description}", markup=False),
        BarColumn(),
        TimeElapsedColumn(),
    )
    with Progress(*columns, console=error_console, transient=True, disable=not sys.stderr.isatty()) as bar:
        task_id = bar.add_task("", total=1)

        def report_progress(stage: str, fraction: float) -> None:
            if bar.disable and stage != bar.tasks[0].description:
                error_console.print(f"{stage} ...")
            bar.update(task_id, description=stage, completed=min(fraction, 0.999))

        yield report_progress


def run_operator(config_path: Path, action: Callable[["Operator"], Awaitable[ResultT]]) -> ResultT:
    """Connect to the cluster of `config_path`, and return the result of `action`."""
    from splitrank.admin.operator import open_operator
    from splitrank.config.node import load_node_config

    config = load_node_config(config_path)
    # The operator shares the node's catalog cache and, with SQLite, its store.
    if not config.data_directory.is_dir() or config.data_directory.stat().st_uid != os.geteuid():
        raise SplitRankError(
            f"data_directory {config.data_directory} is absent or belongs to another user; run this command "
            "on a machine whose node has started, as the node's user"
        )

    async def run_action() -> ResultT:
        async with open_operator(config, timeout=_STORE_TIMEOUT_SECONDS) as operator:
            return await action(operator)

    return asyncio.run(run_action())


def record_change(config_path: Path, action: str, detail: str = "") -> None:
    """Enter a completed command in the change log, unless `Operator` has done so."""

    async def write_entry(operator: "Operator") -> None:
        await operator.change_log.record_result(
            (await operator.start_command()).stores.control, action, detail
        )

    try:
        run_operator(config_path, write_entry)
    except SplitRankError as error:
        error_console.print(f"warning: the change log lacks this command: {error}")
