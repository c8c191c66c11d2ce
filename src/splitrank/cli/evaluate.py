"""`splitrank evaluate`: try SplitRank on a shop's own event log."""

from pathlib import Path
from typing import Annotated, Literal

import msgspec
import typer

from splitrank.catalog.readers.delimited import DEFAULT_ENCODING
from splitrank.cli.catalog_options import (
    ColumnsOption,
    DecimalSeparatorOption,
    EncodingOption,
    FormatOption,
    create_catalog_options,
    parse_columns,
)
from splitrank.cli.common import JsonOption, console, print_json, print_table, show_progress
from splitrank.config.aggregation import AggregationConfig
from splitrank.errors import SplitRankError

app = typer.Typer()

_DEFAULT_BUFFER_SIZE = AggregationConfig().buffer_size


@app.command("evaluate")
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
        int, typer.Option(min=0, help="Seed of the slates and of the replay's privacy noise.")
    ] = 0,
    epsilon: Annotated[float | None, typer.Option(help="Privacy loss per upload.  [default: 4]")] = None,
    mechanism: Annotated[
        Literal["codebook", "gaussian"], typer.Option(help="Local randomizer.")
    ] = "codebook",
    buffer_size: Annotated[int, typer.Option(min=1, help="Uploads per version.")] = _DEFAULT_BUFFER_SIZE,
    tap_events: Annotated[
        list[str] | None, typer.Option("--tap-event", help="An event value that means a tap. Repeatable.")
    ] = None,
    event_columns: Annotated[
        list[str] | None, typer.Option("--event-column", help="FIELD=NAME: a column of the event log.")
    ] = None,
    timestamp_format: Annotated[
        str | None, typer.Option(help="A strptime pattern, such as %d/%m/%Y.")
    ] = None,
    catalog_format: FormatOption = None,
    columns: ColumnsOption = None,
    decimal_separator: DecimalSeparatorOption = None,
    encoding: EncodingOption = DEFAULT_ENCODING,
    as_json: JsonOption = False,
) -> None:
    """Replay an event log through private federated training, and compare it with other rankers.

    Example: splitrank evaluate --catalog catalog.csv --events events.csv.gz --report report.json
    """
    from splitrank.catalog.readers.files import read_catalog
    from splitrank.evaluation.dataset import build_dataset
    from splitrank.evaluation.evaluation import evaluate_dataset
    from splitrank.evaluation.event_log import EventLogOptions, read_taps
    from splitrank.privacy.randomizer import DEFAULT_PRIVACY, validate_privacy
    from splitrank.protocol.versions import Mechanism

    privacy = msgspec.structs.replace(
        DEFAULT_PRIVACY,
        mechanism=Mechanism[mechanism.upper()],
        epsilon=DEFAULT_PRIVACY.epsilon if epsilon is None else epsilon,
    )
    validate_privacy(privacy)
    if report_path and (report_path.is_dir() or not report_path.parent.is_dir()):
        raise SplitRankError(f"--report must name a file in an existing directory, got {report_path}")
    if report_path and report_path.resolve() in (catalog_path.resolve(), events_path.resolve()):
        raise SplitRankError(f"--report would overwrite the input file {report_path}")
    catalog_options = create_catalog_options(catalog_format, columns, decimal_separator, encoding)
    log_options = EventLogOptions(
        columns=parse_columns("--event-column", event_columns),
        tap_events=tap_events or (),
        timestamp_format=timestamp_format,
        encoding=encoding,
    )
    with show_progress() as report_progress:
        report_progress("Reading", 0)
        items = read_catalog(catalog_path, catalog_options).items
        log = read_taps(events_path, [item.item_id for item in items], log_options)
        evaluation = evaluate_dataset(build_dataset(items, log), privacy, buffer_size, seed, report_progress)
    settings = {"mechanism": mechanism, "epsilon": privacy.epsilon, "buffer_size": buffer_size, "seed": seed}
    report = msgspec.structs.asdict(evaluation) | {
        "ignored_row_counts": log.ignored_counts,
        "settings": settings,
    }
    if report_path:
        report_path.write_bytes(msgspec.json.format(msgspec.json.encode(report)) + b"\n")
    if as_json:
        print_json(report)
        return
    print_table(
        ["ranker", "ndcg_at_10"], [(name, f"{ndcg:.4f}") for name, ndcg in evaluation.ndcg_at_10.items()]
    )
    console.print()
    print_table(
        ["version", "uploads", "ndcg_at_10"],
        [
            (point.version, point.upload_count, f"{point.ndcg_at_10:.4f}")
            for point in evaluation.learning_curve
        ],
    )
    console.print()
    for name, count in evaluation.counts.items():
        console.print(f"{name}: {count}")
    for reason, count in log.ignored_counts.items():
        console.print(f"ignored rows, {reason}: {count}")
