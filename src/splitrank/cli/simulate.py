"""`splitrank simulate`."""

import asyncio
import math
import re
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from splitrank.cli.common import JsonOption, console, print_json, print_table, show_progress
from splitrank.errors import SplitRankError

if TYPE_CHECKING:
    from splitrank.simulation.harness.report import Report
    from splitrank.simulation.workload import Workload

app = typer.Typer()

_MAX_PRINTED_VIOLATION_COUNT = 3


def _print_report(report: "Report", workload: "Workload") -> None:
    from splitrank.simulation.harness.lag import LAG_BOUND, get_effective_bounds

    rows, limits = [], get_effective_bounds(workload)
    for name in dict.fromkeys([*report.metrics, *(bound[4:] for bound in limits)]):
        bounds = [
            f"{bound[:3]} {limit:g}: {'FAILED' if bound in report.failed_bounds else 'ok'}"
            for bound, limit in limits.items()
            if bound[4:] == name
        ]
        value = report.metrics.get(name, math.nan)
        text = "no samples" if math.isnan(value) else f"{value:.5g}"
        rows.append(
            (name, f"{text} (invalid)" if name in report.lagging_metrics else text, ", ".join(bounds))
        )
    print_table(("Metric", "Value", "Bound"), rows)
    console.print()
    for name, value in report.capacity.items():
        console.print(f"{name}: {value}")
    for name, check in report.checks.items():
        for example in check.examples:
            console.print(f"Violation of {name} ({check.title}): {example}")
    console.print(f"Not exercised: {', '.join(report.not_exercised) or 'nothing'}")
    if report.lagging_metrics or LAG_BOUND in report.failed_bounds:
        lag_ms = report.metrics.get("generator_lag_p99_ms", math.nan)
        subject = "the run" if LAG_BOUND in report.failed_bounds else "the marked durations"
        console.print(
            f"The simulator lagged by {lag_ms:.0f} ms at p99, which invalidates {subject}; give it more cores"
            " and --processes, or lower run.time_scale or the population with --set."
        )
    console.print("PASSED" if report.has_passed else "FAILED")


def _run_role(
    workload: "Workload",
    config_path: Path,
    role: str,
    start_time: float | None,
    process_count: int,
    *,
    is_pooled: bool,
) -> bytes | None:
    """Return the role's encoded fragment, if it has one."""
    from splitrank.config.node import load_node_config
    from splitrank.simulation.harness import distributed

    config = load_node_config(config_path)
    if role == "import":
        asyncio.run(distributed.import_catalog(workload, config))
        return None
    if start_time is None:
        raise SplitRankError(f"--role {role} needs --start-time")
    if role == "operator":
        return distributed.encode_fragment(
            asyncio.run(distributed.run_operator(workload, config, start_time))
        )
    match = re.fullmatch(r"(\d+)/(\d+)", role)
    if match is None or not 1 <= int(match[1]) <= int(match[2]):
        raise SplitRankError(f"--role must be import, operator or I/N with 1 <= I <= N, got {role!r}")
    run = distributed.run_machine(
        workload,
        config,
        start_time,
        machine_index=int(match[1]) - 1,
        machine_count=int(match[2]),
        process_count=process_count,
        is_pooled=is_pooled,
    )
    return distributed.encode_fragment(asyncio.run(run))


@app.command("simulate")
def simulate_workload(
    workload_path: Annotated[
        Path, typer.Argument(metavar="WORKLOAD", help="A TOML file; see docs/contributor/simulation.md.")
    ],
    report_path: Annotated[
        Path | None, typer.Option("--report", help="Write the JSON report, or a role's fragment.")
    ] = None,
    process_count: Annotated[
        int | None, typer.Option("--processes", min=1, help="Simulator processes.")
    ] = None,
    seed: Annotated[int | None, typer.Option(help="Replace run.seed.")] = None,
    overrides: Annotated[
        list[str] | None,
        typer.Option("--set", metavar="TABLE.PARAMETER=VALUE", help="Replace a parameter. Repeatable."),
    ] = None,
    directory: Annotated[Path | None, typer.Option(help="Keep the cluster's files and logs here.")] = None,
    keeps_history: Annotated[
        bool, typer.Option("--history", help="Write every record to --directory.")
    ] = False,
    is_pooled: Annotated[
        bool, typer.Option("--pooled", help="Share plaintext connections, as a load balancer does.")
    ] = False,
    is_virtual: Annotated[
        bool, typer.Option("--virtual", help="Run in one process, in virtual time. Latencies omit computing.")
    ] = False,
    is_cluster: Annotated[
        bool, typer.Option("--cluster", help="Apply the workload's [cluster] table.")
    ] = False,
    config_path: Annotated[
        Path | None, typer.Option("--config", help="A node's file of an existing cluster.")
    ] = None,
    role: Annotated[
        str | None, typer.Option(help="With --config: import, operator, or the fleet's part I or I/N.")
    ] = None,
    start_time: Annotated[
        float | None, typer.Option(help="With --role: Unix time at which measurement starts.")
    ] = None,
    fragment_directory: Annotated[
        Path | None, typer.Option("--merge", help="Report on the *.fragment files under this directory.")
    ] = None,
    is_json: JsonOption = False,
) -> None:
    """Run a workload against real servers, check the history, and exit with 1 if a bound fails.

    Example: splitrank simulate workloads/smoke.toml --report report.json
    """
    from msgspec.structs import replace

    from splitrank.environment.virtual.runner import run_in_virtual_time
    from splitrank.simulation.harness.distributed import merge_fragments, read_fragment
    from splitrank.simulation.harness.local import LocalOptions, run_workload
    from splitrank.simulation.harness.report import apply_bounds, encode_report
    from splitrank.simulation.workload import load_workload, scale_to_cluster

    workload = load_workload(workload_path, overrides or ())
    machine_count = workload.cluster.simulator_machine_count if is_cluster and workload.cluster else 1
    role = f"{role}/{machine_count}" if role is not None and role.isdigit() else role
    workload = scale_to_cluster(workload) if is_cluster else workload
    workload = workload if seed is None else replace(workload, run=replace(workload.run, seed=seed))
    if (config_path is None) != (role is None) or (role not in (None, "import") and report_path is None):
        raise SplitRankError("--config and --role go together, and every role but import needs --report")
    if keeps_history and directory is None:
        raise SplitRankError("--history needs --directory")
    if report_path is not None:
        report_path.parent.mkdir(parents=True, exist_ok=True)
        report_path.write_bytes(b"")  # Fails before the run if the path is not writable.
    if config_path is not None and role is not None:
        fragment = _run_role(workload, config_path, role, start_time, process_count or 1, is_pooled=is_pooled)
        if fragment is not None and report_path is not None:
            report_path.write_bytes(fragment)
        return
    if fragment_directory is not None:
        report = merge_fragments(
            workload, [read_fragment(path) for path in fragment_directory.rglob("*.fragment")]
        )
    else:
        with show_progress() as report_progress:
            options = LocalOptions(
                process_count=process_count,
                directory=directory,
                keeps_history=keeps_history,
                is_pooled=is_pooled,
            )
            run = run_workload(workload, options, report_progress)
            report = run_in_virtual_time(run, workload.run.seed) if is_virtual else asyncio.run(run)
    if machine_count not in (1, actual_count := report.details.get("simulator_machine_count", 1)):
        report.not_exercised_reasons["cluster.simulator_machine_count"] = f"the run had {actual_count}"
        apply_bounds(report, workload)
    if report_path is not None:
        report_path.write_bytes(encode_report(report))
    if is_json:
        typer.echo(encode_report(report), nl=False)
    else:
        _print_report(report, workload)
    raise typer.Exit(0 if report.has_passed else 1)


@app.command("simulate-seeds")
def simulate_seeds(
    first_seed: Annotated[int, typer.Argument(min=0)],
    last_seed: Annotated[int | None, typer.Argument(min=0, help="Default: only FIRST_SEED.")] = None,
    process_count: Annotated[
        int | None, typer.Option("--processes", min=1, help="Default: one for each core.")
    ] = None,
    stops_at_failure: Annotated[bool, typer.Option("--fail-fast", help="Stop at the first failure.")] = False,
    prints_log: Annotated[bool, typer.Option("--log", help="Print the log of every process.")] = False,
    is_json: JsonOption = False,
) -> None:
    """Run random faults and commands on a cluster in virtual time, and exit with 1 if a check fails.

    A seed gives the same run every time, so it replays a failure.

    Example: splitrank simulate-seeds 1 200
    """
    from splitrank.runtime.resources import get_core_count
    from splitrank.simulation.scenarios.campaign import run_seeds

    seeds = range(first_seed, (first_seed if last_seed is None else last_seed) + 1)
    if not seeds:
        raise SplitRankError(f"LAST_SEED must be at least FIRST_SEED, got {last_seed} and {first_seed}")
    results = []
    for result in run_seeds(
        seeds, 1 if prints_log else process_count or get_core_count(), prints_log=prints_log
    ):
        results.append(result)
        if not is_json and (result.violations or len(seeds) == 1):
            typer.echo(f"Seed {result.seed} has the trace {result.trace_digest}.")
            for violation in result.violations[:_MAX_PRINTED_VIOLATION_COUNT]:
                typer.echo(f"  Violation: {violation}")
        if result.violations and stops_at_failure:
            break
    failed_seeds = [result.seed for result in results if result.violations]
    if is_json:
        print_json(results)
    else:
        typer.echo(
            f"{len(results) - len(failed_seeds)} of {len(results)} seeds passed:"
            f" {sum(result.virtual_seconds for result in results):.0f} s of virtual time"
            f" in {sum(result.cpu_seconds for result in results):.1f} s of CPU time."
        )
        if failed_seeds:
            typer.echo(f"Replay the first failure with `splitrank simulate-seeds {failed_seeds[0]} --log`.")
    raise typer.Exit(1 if failed_seeds else 0)
