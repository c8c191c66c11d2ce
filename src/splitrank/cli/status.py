"""Commands that show the cluster's state and set its switches."""

from enum import StrEnum
from typing import TYPE_CHECKING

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
    from splitrank.admin.status import ClusterStatus
    from splitrank.membership.heartbeats import Controls

app = typer.Typer()


class Switch(StrEnum):
    ON = "on"
    OFF = "off"


def _print_controls(controls: "Controls") -> None:
    training, reranking = (
        Switch.ON if is_enabled else Switch.OFF
        for is_enabled in (controls.is_training_enabled, controls.is_reranking_enabled)
    )
    console.print(f"Switches  training {training}, re-ranking {reranking}")


def _print_status(status: "ClusterStatus") -> None:
    for warning in status.warnings:
        console.print(f"Warning   {warning}", style="bold red")
    if status.catalog is not None:
        console.print(f"Catalog   {status.catalog.item_count} items, revision {status.catalog.revision}")
        console.print(f"Model     version {status.latest_version}")
        for latest in status.recent_versions[-1:]:
            evidence = f", validated by {latest.accepted_by}" if latest.accepted_by else ""
            console.print(f"Ranking   with the weights of version {latest.validated_version}{evidence}")
        console.print(f"Buffer    {status.pending_upload_count} of {status.buffer_size} uploads")
    if (trend := status.quality_trend) and (recent := trend.recent):
        console.print(
            f"Quality   {trend.direction}: versions {recent.first_version} to {recent.last_version} won "
            f"{recent.rate:.0%} ({recent.lower_bound:.0%} to {recent.upper_bound:.0%}) of "
            f"{recent.report_count} comparisons with earlier ones"
        )
    usages = ("unavailable" if usage is None else f"{usage:.1%}" for usage in status.store_usage_fractions)
    console.print(f"Store     quota used: {', '.join(usages)}")
    _print_controls(status.controls)
    console.print()
    print_table(
        ["node", "state", "gateway", "version", "busy", "syncs/s", "uploads/s", "refusals/s"],
        (
            [
                node.name,
                node.state,
                node.url,
                node.report.model_version or "-",
                f"{node.report.utilization:.0%}",
                f"{sum(node.report.sync_rates.values()):.1f}",
                f"{node.report.upload_rates.get('acknowledged', 0):.1f}",
                f"{sum(node.report.refusal_rates.values()):.1f}",
            ]
            for node in status.nodes
        ),
    )


@app.command("status")
def show_status(as_json: JsonOption = False, config: ConfigOption = DEFAULT_CONFIG_PATH) -> None:
    """Show the nodes, the catalog, the latest version and the upload buffer.

    Example: splitrank status --json
    """
    status = run_operator(config, lambda operator: operator.get_status())
    (print_json if as_json else _print_status)(status)


@app.command("training")
def set_training(switch: Switch, config: ConfigOption = DEFAULT_CONFIG_PATH) -> None:
    """Pause or resume training on devices. Acknowledged uploads are still folded.

    Example: splitrank training off
    """
    is_enabled = switch is Switch.ON
    _print_controls(
        run_operator(config, lambda operator: operator.set_controls(is_training_enabled=is_enabled))
    )


@app.command("reranking")
def set_reranking(switch: Switch, config: ConfigOption = DEFAULT_CONFIG_PATH) -> None:
    """Switch re-ranking on devices. While it is off, they show server order.

    Example: splitrank reranking off
    """
    is_enabled = switch is Switch.ON
    _print_controls(
        run_operator(config, lambda operator: operator.set_controls(is_reranking_enabled=is_enabled))
    )
