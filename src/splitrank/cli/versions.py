"""Commands that list, publish, roll back and audit model versions."""

from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from splitrank.cli.common import (
    DEFAULT_CONFIG_PATH,
    ConfigOption,
    JsonOption,
    console,
    format_time,
    print_json,
    print_table,
    run_operator,
    show_progress,
)

if TYPE_CHECKING:
    from splitrank.admin.operator import Operator
    from splitrank.admin.status import VersionSummary
    from splitrank.protocol.versions import Manifest
    from splitrank.versions.audit import AuditReport

app = typer.Typer()


def run_publication(config: Path, publish: Callable[["Operator"], Awaitable["Manifest"]]) -> "VersionSummary":
    from splitrank.admin.status import summarize_version

    async def publish_and_summarize(operator: "Operator") -> "VersionSummary":
        return await summarize_version(operator.stores.control, await publish(operator))

    return run_operator(config, publish_and_summarize)


def _print_publication(summary: "VersionSummary", as_json: bool) -> None:
    if as_json:
        print_json(summary)
    elif summary.source_version:
        console.print(f"Published version {summary.version} with the weights of {summary.source_version}.")
    else:
        console.print(
            f"Published version {summary.version}: {summary.counted_upload_count} uploads counted, "
            f"{summary.stale_upload_count} stale. It serves the weights of {summary.validated_version}."
        )


@app.command("versions")
def list_versions(
    limit: Annotated[int, typer.Option(min=1, max=10_000, help="How many of the latest versions.")] = 20,
    as_json: JsonOption = False,
    config: ConfigOption = DEFAULT_CONFIG_PATH,
) -> None:
    """List the published versions.

    Example: splitrank versions --limit 5
    """
    from splitrank.admin.status import summarize_recent_versions

    summaries = run_operator(
        config, lambda operator: summarize_recent_versions(operator.stores.control, limit)
    )
    if as_json:
        return print_json(summaries)
    return print_table(
        ["version", "kind", "published (UTC)", "counted", "stale", "space", "weights", "gate"],
        (
            [
                summary.version,
                f"{summary.kind} to {summary.source_version}" if summary.source_version else summary.kind,
                format_time(summary.published_at),
                summary.counted_upload_count,
                summary.stale_upload_count,
                summary.feature_space[:8],
                summary.weights_digest[:8],
                summary.accepted_by if summary.validated_version == summary.version else "-",
            ]
            for summary in summaries
        ),
    )


@app.command("publish")
def publish_version(as_json: JsonOption = False, config: ConfigOption = DEFAULT_CONFIG_PATH) -> None:
    """Fold the buffered uploads into a new version now.

    Example: splitrank publish
    """
    _print_publication(run_publication(config, lambda operator: operator.publish()), as_json)


@app.command("rollback")
def roll_back(
    version: Annotated[int, typer.Argument(min=1, help="The version whose weights return.")],
    as_json: JsonOption = False,
    config: ConfigOption = DEFAULT_CONFIG_PATH,
) -> None:
    """Publish an earlier version's weights under a new number.

    Example: splitrank rollback 41
    """
    _print_publication(run_publication(config, lambda operator: operator.roll_back(version)), as_json)


@app.command("audit")
def audit_published_version(
    version: Annotated[int | None, typer.Argument(min=1, help="Default: the latest.")] = None,
    as_json: JsonOption = False,
    config: ConfigOption = DEFAULT_CONFIG_PATH,
) -> None:
    """Recompute a version from the upload log. Exits with 1 unless it matches bit for bit.

    Example: splitrank audit 42
    """
    from splitrank.versions.audit import audit_version

    with show_progress() as report_progress:

        async def run_audit(operator: "Operator") -> "AuditReport":
            return await audit_version(
                operator.stores,
                version or await operator.get_latest_version(),
                lambda done, total: report_progress("Reading the log", done / max(total, 1)),
            )

        report = run_operator(config, run_audit)
    if as_json:
        print_json(report)
    else:
        verdict = "matches the log" if report.is_match else f"differs: {'; '.join(report.mismatches)}"
        console.print(
            f"Version {report.version} ({report.kind}, {report.counted_upload_count} uploads counted, "
            f"{report.stale_upload_count} stale) {verdict}."
        )
    raise typer.Exit(0 if report.is_match else 1)
