"""Building the previews of a cluster's libraries, and telling devices where they are."""

import re
from collections.abc import Callable
from pathlib import Path

from splitrank.admin.operator import Operator
from splitrank.errors import SplitRankError
from splitrank.previews.limits import DEFAULT_LIMITS, ImageLimits
from splitrank.previews.packs import PreviewReport, build_previews, list_image_urls
from splitrank.protocol.previews import PREVIEWS_PATH


async def publish_previews(
    operator: Operator,
    *,
    output_directory: Path | None = None,
    base_url: str = "",
    limits: ImageLimits = DEFAULT_LIMITS,
    is_refresh: bool = False,
    report_fraction: Callable[[float], None] = lambda _: None,
) -> PreviewReport:
    """`base_url` is where a web server serves `output_directory`. Without both, the only node serves them."""
    if bool(base_url) != bool(output_directory):
        raise SplitRankError("pass both --output and --url, or neither")
    if base_url and not re.fullmatch(r"https?://[\w.:\[\]-]+(/[\w.~%/-]{0,200})?", base_url, re.ASCII):
        raise SplitRankError(f"--url must have the form https://HOST/PATH, got {base_url!r}")
    if not base_url and len((await operator.get_status()).nodes) > 1:
        raise SplitRankError(
            "only a single node serves previews; pass --output and --url for your image host"
        )
    _, view = await operator.catalog.load_view()
    directory = output_directory or operator.config.preview_directory
    published_url = (await operator.feed.read_settings()).preview_index_url
    report = await build_previews(
        list_image_urls(view),
        directory,
        limits,
        report_fraction,
        is_refresh=is_refresh,
        published_index_name=published_url.rpartition("/")[2],
    )
    await operator.feed.set_preview_index(f"{(base_url or PREVIEWS_PATH).rstrip('/')}/{report.index_name}")
    return report
