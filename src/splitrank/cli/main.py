"""The `splitrank` command and its one-line error reporting."""

import sys

import typer

from splitrank.cli import catalog, cluster, demo, evaluate, history, simulate, status, store, tokens, versions
from splitrank.cli.common import error_console
from splitrank.errors import SplitRankError

app = typer.Typer(
    help="A feed recommender that re-ranks on the phone and learns from private uploads.\n\n"
    "Example: splitrank demo",
    no_args_is_help=True,
    add_completion=False,
    pretty_exceptions_enable=False,
    rich_markup_mode=None,
)
for module in (demo, cluster, status, catalog, tokens, versions, store, evaluate, simulate, history):
    app.add_typer(module.app)


def main() -> None:
    try:
        app()
    except (SplitRankError, OSError) as error:
        error_console.print(f"error: {error}")
        sys.exit(1)
