"""The command that builds previews of the catalog's images."""

from functools import partial
from pathlib import Path
from typing import Annotated

import typer

from splitrank.cli.common import (
    DEFAULT_CONFIG_PATH,
    ConfigOption,
    JsonOption,
    console,
    print_json,
    run_operator,
    show_progress,
)
from splitrank.previews.limits import DEFAULT_LIMITS, ImageLimits

app = typer.Typer()


@app.command("build-previews")
def build_previews(
    output: Annotated[Path | None, typer.Option(help="A directory that your image host serves.")] = None,
    url: Annotated[str, typer.Option(help="The public URL of --output.")] = "",
    hosts: Annotated[
        list[str] | None,
        typer.Option("--host", help="Download only from these hosts. Default: any with a public address."),
    ] = None,
    max_bytes: Annotated[int, typer.Option(min=1, help="Of an image.")] = DEFAULT_LIMITS.max_image_bytes,
    max_pixels: Annotated[
        int, typer.Option(min=1, max=80_000_000, help="Of an image.")
    ] = DEFAULT_LIMITS.max_pixel_count,
    connections: Annotated[
        int, typer.Option(min=1, max=100, help="Concurrent downloads.")
    ] = DEFAULT_LIMITS.connection_count,
    is_refresh: Annotated[
        bool, typer.Option("--refresh", help="Also download images with a known URL.")
    ] = False,
    as_json: JsonOption = False,
    config: ConfigOption = DEFAULT_CONFIG_PATH,
) -> None:
    """Build a small preview of each library item's image, which devices then download in packs.

    Example: splitrank catalog build-previews --output /srv/images/previews --url https://img.example/previews
    """
    from splitrank.previews.publishing import publish_previews

    limits = ImageLimits(
        allowed_hosts=frozenset(hosts or ()),
        max_image_bytes=max_bytes,
        max_pixel_count=max_pixels,
        connection_count=connections,
    )
    with show_progress() as report_progress:
        report = run_operator(
            config,
            partial(
                publish_previews,
                output_directory=output,
                base_url=url,
                limits=limits,
                is_refresh=is_refresh,
                report_fraction=partial(report_progress, "Downloading images"),
            ),
        )
    if as_json:
        print_json(report)
        return
    console.print(
        f"{report.preview_count} of {report.image_count} images have a preview, of which "
        f"{report.downloaded_count} were downloaded now. The packs take {report.byte_count / 1e6:.1f} MB."
    )
    for cause, urls in report.failed_urls.items():
        console.print(f"{len(urls)} failed, such as {urls[0]!r}: {cause}.")
