"""Commands for private metrics."""

import datetime
from typing import TYPE_CHECKING, Annotated

import typer

from splitrank.cli.common import (
    DEFAULT_CONFIG_PATH,
    ConfigOption,
    JsonOption,
    console,
    print_json,
    print_table,
    run_operator,
)

if TYPE_CHECKING:
    from splitrank.feed_settings.metrics_report import MetricsRow
    from splitrank.feed_settings.rate_estimates import Rate
    from splitrank.feed_settings.records import MetricsSettings

_MAX_VERSION_COUNT = 10

app = typer.Typer()
commands = typer.Typer(no_args_is_help=True)
app.add_typer(
    commands,
    name="metrics",
    help="Measure tap and cart rates privately.\n\nExample: splitrank metrics report",
)

_DateOption = Annotated[
    datetime.datetime | None, typer.Option(formats=["%Y-%m-%d"], metavar="DATE", help="In UTC, inclusive.")
]


def _describe_settings(settings: "MetricsSettings") -> str:
    if not settings.fraction:
        return "Devices send no counters. To start them, run `splitrank metrics set --fraction 0.1`."
    sources = ", ".join(("the home feed", *settings.surfaces))
    return f"{100 * settings.fraction:g}% of uploads are counters, about {sources} and the campaigns."


def _format_rate(rate: "Rate | None") -> str:
    return f"{rate.value:.2%} ({rate.lower_bound:.2%} to {rate.upper_bound:.2%})" if rate else "unknown"


def _format_row(row: "MetricsRow") -> list[object]:
    source = f"campaign {row.campaign}" if row.campaign else row.surface or "home feed"
    group = f"version {row.version}" if row.version else row.arm or "all"
    return [
        source,
        group,
        f"{row.counter_count:,}",
        *map(_format_rate, (row.reach, row.tap_rate, row.cart_rate)),
    ]


@commands.command("set")
def set_metrics(
    fraction: Annotated[
        float | None,
        typer.Option(help="The share of uploads that are counters instead of training; 0 for none."),
    ] = None,
    surface: Annotated[
        list[str] | None,
        typer.Option(help="An app's name of a surface, similar or complementary. Repeatable; '' for none."),
    ] = None,
    config: ConfigOption = DEFAULT_CONFIG_PATH,
) -> None:
    """Choose how many uploads are counters, and the surfaces that they cover. An omitted option stays.

    Example: splitrank metrics set --fraction 0.1 --surface jackets --surface similar
    """
    options = {"fraction": fraction, "surfaces": surface and list(filter(None, surface))}
    changes = {name: value for name, value in options.items() if value is not None}
    console.print(
        _describe_settings(run_operator(config, lambda operator: operator.feed.set_metrics(**changes)))
    )


@commands.command("report")
def report_metrics(
    start: _DateOption = None,
    end: _DateOption = None,
    config: ConfigOption = DEFAULT_CONFIG_PATH,
    as_json: JsonOption = False,
) -> None:
    """Show tap and cart rates by surface, campaign, arm and version, by default for the last 7 days.

    Example: splitrank metrics report --start 2027-03-01 --end 2027-03-14
    """
    from splitrank.feed_settings.metrics_report import read_metrics_report

    dates = [each and each.date() for each in (start, end)]
    report = run_operator(config, lambda operator: read_metrics_report(operator.stores.control, *dates))
    if as_json:
        print_json(report)
        return
    console.print(_describe_settings(report.settings))
    console.print(f"{report.counter_count:,} counters from {report.start} to {report.end}.")
    if report.ignored_count:
        console.print(f"{report.ignored_count:,} more named an unknown surface or campaign, and are ignored.")
    if report.rows:
        omitted_count = max(sum(row.version > 0 for row in report.rows) - _MAX_VERSION_COUNT, 0)
        print_table(
            ["Tiles", "Devices", "Counters", "Reach", "Tap rate", "Cart rate"],
            map(_format_row, report.rows[: len(report.rows) - omitted_count]),
        )
        if omitted_count:
            console.print(f"--json also lists {omitted_count} earlier versions.")
        console.print(
            "Intervals are at 95%. The rates are means over the sessions within each device's privacy budget,"
            " by default its first two in a day."
        )
