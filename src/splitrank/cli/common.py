"""Options and output shared by the commands.

Conventions: a command imports heavy modules inside its function, so that `--help` is quick; its docstring
ends with an example; it raises SplitRankError for a one-line error; a command that reports takes `--json`.
"""

import asyncio
import contextlib
import contextvars
import datetime
import functools
import os
import re
import sys
from collections.abc import Awaitable, Callable, Coroutine, Iterable, Iterator, Sequence
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any, TypeVar

import msgspec
import typer
from rich.console import Console
from rich.progress import BarColumn, Progress, SpinnerColumn, TextColumn, TimeElapsedColumn
from rich.table import Column, Table
from rich.text import Text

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

# Control characters other than the tab and the line feed, bidirectional overrides, and lone surrogates.
_CONTROL_CHARACTER = re.compile(r"[\x00-\x08\x0b-\x1f\x7f-\x9f\u202a-\u202e\u2066-\u2069\ud800-\udfff]")


def _escape_controls(text: str) -> str:
    """Replace each character that a terminal would interpret with its JSON escape."""
    return _CONTROL_CHARACTER.sub(lambda match: f"\\u{ord(match[0]):04x}", text)


class _LiteralConsole(Console):
    """Prints every string as text, because any of them may come from a file, a backend or another node."""

    def __init__(self, **options: Any) -> None:
        super().__init__(markup=False, highlight=False, emoji=False, **options)

    def render_str(self, text: str, **options: Any) -> Text:
        return super().render_str(_escape_controls(text), **options)


console = _LiteralConsole(soft_wrap=True)
_pipe_console = _LiteralConsole(width=10_000)  # Keeps a row on one line.
error_console = _LiteralConsole(stderr=True, soft_wrap=True)


def print_json(result: object) -> None:
    text = msgspec.json.format(msgspec.json.encode(result)).decode()
    typer.echo(_escape_controls(text).encode())  # UTF-8 bytes, whatever the locale.


def format_time(unix_time: float) -> str:
    return f"{datetime.datetime.fromtimestamp(unix_time, datetime.UTC):%Y-%m-%d %H:%M:%S}"


def print_table(headers: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    table = Table(*(Column(header, overflow="fold") for header in headers), box=None, pad_edge=False)
    for row in rows:
        table.add_row(*(str(cell).replace("\n", "\\n") for cell in row))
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
            stage = _escape_controls(stage)
            if bar.disable and stage != bar.tasks[0].description:
                error_console.print(f"{stage} ...")
            bar.update(task_id, description=stage, completed=min(fraction, 0.999))

        yield report_progress


@functools.cache
def _get_runner() -> asyncio.Runner:
    return asyncio.Runner(loop_factory=asyncio.new_event_loop)


def close_event_loop() -> None:
    _get_runner().close()
    _get_runner.cache_clear()


def run_coroutine(coroutine: Coroutine[Any, Any, ResultT]) -> ResultT:
    """Run one step of a command. All steps share an event loop, to which connections and timers belong."""
    return _get_runner().run(coroutine, context=contextvars.copy_context())


def check_data_directory(data_directory: Path) -> None:
    """A command shares the node's catalog cache and, with SQLite, its store, and may create their files."""
    if not data_directory.is_dir() or data_directory.stat().st_uid != os.geteuid():
        raise SplitRankError(
            f"data_directory {data_directory} is absent or belongs to another user; run this command "
            "on a machine whose node has started, as the node's user"
        )


def run_operator(config_path: Path, action: Callable[["Operator"], Awaitable[ResultT]]) -> ResultT:
    """Connect to the cluster of `config_path`, and return the result of `action`, run on most nodes' time."""
    from splitrank.admin.operator import open_operator
    from splitrank.cluster.node_clock import load_node_correction
    from splitrank.config.node import load_node_config
    from splitrank.environment import correct_clock
    from splitrank.membership.heartbeats import measure_clock_offset

    config = load_node_config(config_path)
    check_data_directory(config.data_directory)

    async def run_action() -> ResultT:
        async with open_operator(config, timeout=_STORE_TIMEOUT_SECONDS) as operator:
            offset_seconds = await measure_clock_offset(config, operator.stores.control)
            with correct_clock(offset_seconds or load_node_correction(config).offset_seconds):
                return await action(operator)

    return run_coroutine(run_action())


def lower_priority(config_path: Path) -> None:
    """Keep a batch command from overloading the gateway worker whose core it shares."""
    from splitrank.config.node import load_node_config

    os.nice(max(load_node_config(config_path).gateway.bulk_niceness - os.nice(0), 0))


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
