"""`splitrank demo`."""

import asyncio
from pathlib import Path
from typing import Annotated

import typer

from splitrank.catalog.readers.options import CatalogOptions
from splitrank.cli.catalog_options import (
    add_catalog_options,
    read_catalog_file,
)
from splitrank.cli.common import console, show_progress
from splitrank.errors import SplitRankError

app = typer.Typer()


@app.command("demo")
@add_catalog_options
def start_demo(
    node_count: Annotated[int, typer.Option("--nodes", min=1, help="1 uses SQLite; 3 or more use etcd.")] = 1,
    catalog_path: Annotated[Path | None, typer.Option("--catalog", help="A shop's own catalog file.")] = None,
    is_web: Annotated[bool, typer.Option("--web", help="Serve a feed for a browser until Ctrl-C.")] = False,
    port: Annotated[int, typer.Option(min=0, max=65535, help="The port of --web; 0 picks a free one.")] = 0,
    seed: Annotated[int, typer.Option(min=0, help="Seed of the simulated shop and shoppers.")] = 1,
    image_hosts: Annotated[
        list[str] | None,
        typer.Option("--host", help="With --web, download images only from this host, even a private one."),
    ] = None,
    *,
    catalog_options: CatalogOptions,
) -> None:
    """Show re-ranking, offline use and private learning on a temporary cluster, in about a minute.

    Example: splitrank demo --nodes 3 --catalog products_export.csv
    """
    from splitrank.demo.kernels import run_while_compiling
    from splitrank.demo.narration import run_demo
    from splitrank.runtime.signals import run_until_terminated

    if node_count == 2:
        raise SplitRankError("--nodes must be 1, or at least 3 so that a majority survives a failure; got 2")
    shop_items = None if catalog_path is None else read_catalog_file(catalog_path, catalog_options).items
    if is_web:
        from splitrank.demo.web import run_web_demo

        demo = run_web_demo(console, show_progress, node_count, shop_items, port, image_hosts or ())
        asyncio.run(run_until_terminated(run_while_compiling(demo)))
        return
    has_passed = asyncio.run(
        run_until_terminated(
            run_while_compiling(run_demo(console, show_progress, node_count, shop_items, seed))
        )
    )
    raise typer.Exit(0 if has_passed else 1)
