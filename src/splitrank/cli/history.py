"""`splitrank check-history`."""

from pathlib import Path
from typing import Annotated

import typer

from splitrank.cli.common import JsonOption, console, print_json, print_table, show_progress
from splitrank.errors import SplitRankError

app = typer.Typer()


@app.command("check-history")
def check_history(
    directory: Annotated[Path, typer.Argument(help="The --directory of `splitrank simulate --history`.")],
    as_json: JsonOption = False,
) -> None:
    """Run the safety checks on saved histories, and exit with 1 on a violation. Needs no cluster.

    Example: splitrank check-history run-directory
    """
    from splitrank.simulation.checker.part import summarize_history
    from splitrank.simulation.checker.verdict import evaluate_run

    paths = sorted(directory.rglob("*.history"))
    if not paths:
        raise SplitRankError(f"{directory} holds no *.history file; run `splitrank simulate --history` first")
    parts = []
    with show_progress() as report_progress:
        for index, path in enumerate(paths):
            report_progress("Checking the histories", index / len(paths))
            parts.append(summarize_history(path))
        manifests = max((manifests for _, manifests in parts), key=len)
        verdict = evaluate_run((summary for summary, _ in parts), manifests)
    if as_json:
        print_json({"checks": verdict.checks})
    else:
        print_table(
            ("Check", "Promise", "Status", "Records", "Violations"),
            (
                (name, result.title, result.status, result.checked_count, result.violation_count)
                for name, result in verdict.checks.items()
            ),
        )
        for name, result in verdict.checks.items():
            for example in result.examples:
                console.print(f"Violation of {name}: {example}")
    raise typer.Exit(1 if verdict.metrics["safety_violation_count"] else 0)
