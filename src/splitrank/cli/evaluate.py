"""`splitrank evaluate`: try SplitRank on a shop's own event log."""

from pathlib import Path
from typing import Annotated, Any, Literal

import msgspec
import typer

from splitrank.catalog.readers.options import CatalogOptions
from splitrank.cli.catalog_options import (
    TimestampFormatOption,
    add_catalog_options,
    parse_columns,
    print_warning,
    read_catalog_file,
)
from splitrank.cli.common import JsonOption, console, print_json, print_table, show_progress
from splitrank.config.aggregation import AggregationConfig
from splitrank.errors import SplitRankError

app = typer.Typer()

_DEFAULT_BUFFER_SIZE = AggregationConfig().buffer_size


@app.command("evaluate")
@add_catalog_options
def evaluate_log(
    catalog_path: Annotated[Path, typer.Option("--catalog", help="Catalog file, in any supported format.")],
    events_path: Annotated[
        Path,
        typer.Option("--events", help="Event log with session_id, timestamp, item_id and event; may be .gz."),
    ],
    report_path: Annotated[
        Path | None, typer.Option("--report", help="Write the JSON report to this file.")
    ] = None,
    seed: Annotated[
        int, typer.Option(min=0, help="Seed of the sample of targets and of the privacy noise.")
    ] = 0,
    epsilon: Annotated[float | None, typer.Option(help="Privacy loss per upload.  [default: 4]")] = None,
    mechanism: Annotated[
        Literal["codebook", "gaussian"], typer.Option(help="Local randomizer.")
    ] = "codebook",
    buffer_size: Annotated[int, typer.Option(min=1, help="Uploads per version.")] = _DEFAULT_BUFFER_SIZE,
    projected_upload_count: Annotated[
        int | None,
        typer.Option(
            "--uploads", min=1, max=10**12, help="Project the result of this many uploads in one day."
        ),
    ] = None,
    has_user_history: Annotated[
        bool,
        typer.Option("--user-history", help="Also score devices that know their user's earlier sessions."),
    ] = False,
    has_server_views: Annotated[
        bool,
        typer.Option("--server-views", help="Give the server the training taps as a web site's view log."),
    ] = False,
    has_displayed_tiles: Annotated[
        bool,
        typer.Option("--displayed-tiles", help="In training, display and skip ten tiles before each tap."),
    ] = False,
    library_share: Annotated[
        float | None,
        typer.Option(help="Share of the catalog on a device, such as 0.025 to emulate a million items."),
    ] = None,
    has_lightgbm: Annotated[
        bool, typer.Option("--lightgbm", help="Also score a cloud LightGBM ranker. Needs that package.")
    ] = False,
    tap_events: Annotated[
        list[str] | None, typer.Option("--tap-event", help="An event value that means a tap. Repeatable.")
    ] = None,
    purchase_events: Annotated[
        list[str] | None,
        typer.Option("--purchase-event", help="An event value that means a purchase. Repeatable."),
    ] = None,
    max_target_count: Annotated[
        int, typer.Option("--max-targets", min=1, help="Size of the sample of test taps that is scored.")
    ] = 20_000,
    is_validation: Annotated[
        bool, typer.Option("--validation", help="Leave out the test sessions, and split the others again.")
    ] = False,
    event_columns: Annotated[
        list[str] | None, typer.Option("--event-column", help="FIELD=NAME: a column of the event log.")
    ] = None,
    timestamp_format: TimestampFormatOption = None,
    as_json: JsonOption = False,
    *,
    catalog_options: CatalogOptions,
) -> None:
    """Replay an event log through the whole product, and compare it with other rankers.

    Example: splitrank evaluate --catalog catalog.csv --events events.csv.gz --report report.json
    """
    from splitrank.evaluation.boosted_trees import import_lightgbm
    from splitrank.evaluation.dataset import build_dataset
    from splitrank.evaluation.evaluation import Evaluator
    from splitrank.evaluation.event_log import read_event_log
    from splitrank.privacy.randomizer import DEFAULT_PRIVACY, validate_privacy
    from splitrank.protocol.versions import Mechanism
    from splitrank.tables.events import EventOptions

    privacy = msgspec.structs.replace(
        DEFAULT_PRIVACY,
        mechanism=Mechanism[mechanism.upper()],
        epsilon=DEFAULT_PRIVACY.epsilon if epsilon is None else epsilon,
    )
    validate_privacy(privacy)
    if library_share is not None and not 0 < library_share <= 1:
        raise SplitRankError(f"--library-share must be in (0, 1], got {library_share}")
    if has_lightgbm:
        import_lightgbm()  # Before minutes of work.
    if report_path and (report_path.is_dir() or not report_path.parent.is_dir()):
        raise SplitRankError(f"--report must name a file in an existing directory, got {report_path}")
    if report_path and report_path.resolve() in (catalog_path.resolve(), events_path.resolve()):
        raise SplitRankError(f"--report would overwrite the input file {report_path}")
    log_options = EventOptions(
        columns=parse_columns("--event-column", event_columns),
        tap_events=tap_events or (),
        purchase_events=purchase_events or (),
        timestamp_format=timestamp_format,
        encoding=catalog_options.encoding,
        time_zone=catalog_options.time_zone,
        report_warning=print_warning,
    )
    with show_progress() as report_progress:
        report_progress("Reading", 0)
        items = read_catalog_file(catalog_path, catalog_options).items
        log = read_event_log(events_path, items, log_options)
        evaluator = Evaluator(
            seed=seed,
            privacy=privacy,
            buffer_size=buffer_size,
            has_user_history=has_user_history,
            has_server_views=has_server_views,
            has_displayed_tiles=has_displayed_tiles,
            library_share=library_share,
            has_lightgbm=has_lightgbm,
            projected_upload_count=projected_upload_count,
            report_progress=report_progress,
        )
        dataset = build_dataset(items, log, is_validation=is_validation)
        evaluation = evaluator.evaluate_dataset(dataset, max_target_count)
    settings = {
        "mechanism": mechanism,
        "epsilon": privacy.epsilon,
        "buffer_size": buffer_size,
        "user_history": has_user_history,
        "server_views": has_server_views,
        "displayed_tiles": has_displayed_tiles,
        "library_share": library_share,
        "seed": seed,
        "validation": is_validation,
    }
    report: dict[str, Any] = msgspec.structs.asdict(evaluation) | {
        "is_projection": projected_upload_count is not None,
        "ignored_row_counts": log.ignored_counts,
        "settings": settings,
    }
    if report_path:
        report_path.write_bytes(msgspec.json.format(msgspec.json.encode(report)) + b"\n")
    if as_json:
        print_json(report)
        return
    if has_server_views:
        console.print("With server views: the server saw the training taps, as a view log.\n")
    if projected_upload_count:
        console.print(f"Projection to {projected_upload_count:,} uploads, resampled from this log.\n")
    rows = [
        (name, hit_rate, evaluation.ndcg_at_10[name]) for name, hit_rate in evaluation.hit_rate_at_10.items()
    ]
    for name in ("initial_weights", "training_weights", "shuffled_identifiers"):
        rows.append((f"returning_device, {name}", report[name]["hit_rate_at_10"], report[name]["ndcg_at_10"]))
    held = {name: f"{fraction:.1%}" for name, fraction in evaluation.target_on_device_fraction.items()}
    print_table(
        ["ranker", "hit_rate_at_10", "ndcg_at_10", "on device"],
        [(name, f"{hit_rate:.4f}", f"{ndcg:.4f}", held.get(name, "")) for name, hit_rate, ndcg in rows],
    )
    console.print()
    print_table(
        ["version", "uploads", "hit_rate_at_10"],
        [
            (each.version, each.upload_count, f"{each.hit_rate_at_10:.4f}")
            for each in evaluation.learning_curve
        ],
    )
    console.print()
    if hit_rates := evaluation.returning_user_hit_rate_at_10:
        print_table(
            ["returning users", "hit_rate_at_10"], [(name, f"{rate:.4f}") for name, rate in hit_rates.items()]
        )
        console.print()
    if evaluation.tap_auc:
        print_table(["ranker", "tap_auc"], [(name, f"{auc:.4f}") for name, auc in evaluation.tap_auc.items()])
        console.print()
    console.print(f"validated_by: {evaluation.validated_by or 'nothing, so the initial weights rank'}")
    for name, count in evaluation.counts.items():
        console.print(f"{name}: {count}")
    for reason, count in log.ignored_counts.items():
        console.print(f"ignored rows, {reason}: {count}")
