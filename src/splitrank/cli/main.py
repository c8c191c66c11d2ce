"""The `splitrank` command and its one-line error reporting."""

import io
import sys
from importlib import metadata
from typing import Annotated

import typer

from splitrank.cli import (
    access,
    campaigns,
    catalog,
    cluster,
    demo,
    evaluate,
    experiments,
    history,
    metrics,
    simulate,
    status,
    store,
    tokens,
    versions,
)
from splitrank.cli.common import close_event_loop, error_console
from splitrank.errors import SplitRankError

app = typer.Typer(
    help="A feed recommender that re-ranks on the phone and learns from private uploads.\n\n"
    "Example: splitrank demo",
    no_args_is_help=True,
    add_completion=False,
    pretty_exceptions_enable=False,
    rich_markup_mode=None,
)
_OPERATION_MODULES = (
    cluster,
    status,
    catalog,
    tokens,
    access,
    experiments,
    campaigns,
    metrics,
    versions,
    store,
)
for module in (demo, *_OPERATION_MODULES, evaluate, simulate, history):
    app.add_typer(module.app)


def _print_version(is_requested: bool) -> None:
    if is_requested:
        print(f"splitrank {metadata.version('splitrank')}")
        raise typer.Exit


@app.callback()
def _declare_options(
    version: Annotated[
        bool,
        typer.Option("--version", callback=_print_version, is_eager=True, help="Show the version and exit."),
    ] = False,
) -> None:
    pass


def main() -> None:
    if isinstance(sys.stdout, io.TextIOWrapper):
        sys.stdout.reconfigure(errors="backslashreplace")  # As for standard error.
    try:
        app()
    except (SplitRankError, OSError) as error:
        error_console.print(f"error: {error}")
        sys.exit(1)
    except UnicodeEncodeError as error:
        if error.encoding != "utf-8":
            raise
        error_console.print(f"error: text arguments must be UTF-8, got {error.object[:100]!a}")
        sys.exit(1)
    finally:
        close_event_loop()
