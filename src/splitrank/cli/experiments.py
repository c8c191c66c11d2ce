"""Commands for experiments."""

import math
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from splitrank.cli.catalog_options import (
    EncodingOption,
    TimestampFormatOption,
    TimeZoneOption,
    ValidStatusesOption,
    VoidStatusesOption,
    parse_columns,
    parse_time_zone,
    print_warning,
)
from splitrank.cli.common import (
    DEFAULT_CONFIG_PATH,
    ConfigOption,
    JsonOption,
    TimeOption,
    console,
    format_time,
    print_json,
    print_table,
    run_operator,
)
from splitrank.tables.delimited import DEFAULT_ENCODING

if TYPE_CHECKING:
    from splitrank.feed_settings.experiment_report import Estimate, ExperimentReport
    from splitrank.feed_settings.experiments import Experiment

app = typer.Typer()
commands = typer.Typer(no_args_is_help=True)
app.add_typer(
    commands, name="experiment", help="Compare feeds on live traffic.\n\nExample: splitrank experiment list"
)


def _print_experiments(*experiments: "Experiment") -> None:
    print_table(
        ["Arm", "Devices", "Re-ranking", "Weights", "Excluded sources", "Changed (UTC)", "Stopped"],
        [
            (
                f"{each.name}/{arm.name}",
                f"{arm.fraction:.2%}",
                "on" if arm.is_reranking_enabled else "off",
                f"version {arm.frozen_version}" if arm.frozen_version else "latest",
                ", ".join(arm.excluded_sources),
                format_time(each.changed_at),
                format_time(each.stopped_at) if each.stopped_at else "",
            )
            for each in experiments
            for arm in each.arms
        ],
    )


@commands.command("set")
def set_arm(
    name: str,
    arm: str,
    fraction: Annotated[float | None, typer.Option(help="Of all devices, from 0 to 1.")] = None,
    reranking: Annotated[bool | None, typer.Option(help="Without it, the arm shows server order.")] = None,
    frozen_version: Annotated[
        int | None, typer.Option(help="Rank with its weights; 0 for the latest.")
    ] = None,
    excluded_sources: Annotated[str | None, typer.Option(help="Any of orders,exploration,new_items.")] = None,
    config: ConfigOption = DEFAULT_CONFIG_PATH,
) -> None:
    """Create an arm, or change the given settings. The other devices form the arm "control".

    Example: splitrank experiment set holdout server-order --fraction 0.05 --no-reranking
    """
    options = {
        "fraction": fraction,
        "is_reranking_enabled": reranking,
        "frozen_version": frozen_version,
        "excluded_sources": None if excluded_sources is None else excluded_sources.replace(",", " ").split(),
    }
    changes = {key: value for key, value in options.items() if value is not None}
    _print_experiments(run_operator(config, lambda operator: operator.feed.set_arm(name, arm, **changes)))


@commands.command("stop")
def stop_experiment(name: str, config: ConfigOption = DEFAULT_CONFIG_PATH) -> None:
    """Return every device to the default feed. The report stays available.

    Example: splitrank experiment stop holdout
    """
    _print_experiments(run_operator(config, lambda operator: operator.feed.stop_experiment(name)))


@commands.command("list")
def list_experiments(config: ConfigOption = DEFAULT_CONFIG_PATH, as_json: JsonOption = False) -> None:
    """Show the running and the recently stopped experiments.

    Example: splitrank experiment list
    """
    experiments = run_operator(config, lambda operator: operator.feed.read_settings()).experiments.values()
    if as_json:
        print_json([each.get_summary() for each in experiments])
    else:
        _print_experiments(*experiments)


@commands.command("arms")
def show_arms(
    devices: Annotated[list[str], typer.Argument(help="Each token's experiment unit, or else its device.")],
    config: ConfigOption = DEFAULT_CONFIG_PATH,
    as_json: JsonOption = False,
) -> None:
    """Show the arms of devices in the running experiments, unless their tokens name an arm.

    Example: splitrank experiment arms phone-42
    """
    arms = run_operator(config, lambda operator: operator.feed.read_settings()).find_arms(devices)
    if as_json:
        print_json(arms)
    else:
        rows = [(device, *each) for device, assignments in arms.items() for each in assignments.items()]
        print_table(["Device", "Experiment", "Arm"], rows)


def _format_estimate(estimate: "Estimate | None", spec: str) -> str:
    if estimate is None:
        return ""
    return f"{estimate.value:{spec}} ({estimate.lower_bound:{spec}} to {estimate.upper_bound:{spec}})"


def _print_report(report: "ExperimentReport") -> None:
    for title, name, spec in (("Conversion", "conversion", ".2%"), ("Revenue per device", "revenue", ",.3f")):
        print_table(
            ["Arm", "Devices", "Buyers", f"{title} (95% interval)", "Lift over control", "Significant"],
            [
                (
                    arm.name,
                    f"{arm.fraction:.2%}" if arm.device_count is None else f"{arm.device_count:,}",
                    f"{arm.buyer_count:,}",
                    _format_estimate((metric := getattr(arm, name)).per_device, spec),
                    _format_estimate(metric.lift, "+.1%"),
                    "" if metric.lift is None else "yes" if metric.is_significant else "no",
                )
                for arm in report.arms
            ],
        )
        console.print()
    if report.sample_ratio_p_value is not None:
        console.print(f"Sample ratio: p = {report.sample_ratio_p_value:.3g}")
    for warning in report.warnings:
        console.print(warning)


@commands.command("report")
def report_experiment(
    orders: Annotated[Path, typer.Option(help="CSV with device, revenue and optionally timestamp.")],
    name: Annotated[str | None, typer.Argument(help="Needed only if there are several experiments.")] = None,
    devices: Annotated[Path | None, typer.Option(help="CSV of all devices, buyers or not.")] = None,
    device_count: Annotated[int | None, typer.Option(min=1, help="Their number, without --devices.")] = None,
    start: TimeOption = None,
    end: TimeOption = None,
    column: Annotated[list[str] | None, typer.Option(metavar="FIELD=NAME", help="Repeatable.")] = None,
    decimal_separator: Annotated[str | None, typer.Option(help="'.' or ','.")] = None,
    timestamp_format: TimestampFormatOption = None,
    time_zone: TimeZoneOption = None,
    valid_statuses: ValidStatusesOption = None,
    void_statuses: VoidStatusesOption = None,
    encoding: EncodingOption = DEFAULT_ENCODING,
    config: ConfigOption = DEFAULT_CONFIG_PATH,
    as_json: JsonOption = False,
) -> None:
    """Compare conversion and revenue by arm, by default from the experiment's last change until its stop.

    Example: splitrank experiment report holdout --orders orders.csv --devices devices.csv
    """
    from splitrank.feed_settings.experiment_report import create_report
    from splitrank.feed_settings.records import require_name
    from splitrank.tables.devices import DEVICE_COLUMNS, read_devices
    from splitrank.tables.orders import OrderOptions, read_revenues
    from splitrank.tables.rows import IGNORED_FIELD, TableOptions

    columns = parse_columns("--column", column)
    device_columns = {field: columns[field] for field in columns.keys() & {*DEVICE_COLUMNS, IGNORED_FIELD}}
    columns.pop("arm", None)
    columns.pop("experiment", None)
    options = OrderOptions(
        columns=columns,
        encoding=encoding,
        timestamp_format=timestamp_format,
        time_zone=parse_time_zone(time_zone),
        valid_statuses=valid_statuses or (),
        void_statuses=void_statuses or (),
        decimal_separator=decimal_separator,
        report_warning=print_warning,
    )
    experiments = run_operator(config, lambda operator: operator.feed.read_settings()).experiments
    name = name or (next(iter(experiments)) if len(experiments) == 1 else "")
    require_name(experiments, name, "experiment")
    experiment = experiments[name]
    first_time, last_time = experiment.changed_at, experiment.stopped_at or math.inf
    start_time, end_time = start.timestamp() if start else first_time, end.timestamp() if end else last_time
    report = create_report(
        experiment,
        read_revenues(orders, start_time, end_time, options, requires_times=bool(start or end)),
        read_devices(
            devices,
            TableOptions(columns=device_columns, encoding=encoding, report_warning=print_warning),
            name,
            experiments.keys() - {name},
            [arm.name for arm in experiment.arms],
        )
        if devices
        else None,
        device_count,
        has_token_arms=run_operator(config, lambda operator: operator.feed.has_token_arms(experiment.name)),
    )
    if start_time < first_time or end_time > last_time:
        report.warnings.append("These arms did not apply throughout the period, which dilutes the lifts.")
    print_json(report) if as_json else _print_report(report)
