"""The demo's workload, its narration and its checks."""

from collections.abc import Callable, Sequence
from contextlib import AbstractContextManager, AsyncExitStack

from rich.console import Console
from rich.table import Table
from rich.text import Text

from splitrank.catalog.item import CatalogItem
from splitrank.demo.scene import (
    DWELL_SECONDS,
    DemoPhone,
    ProductGroup,
    Scene,
    choose_groups,
)
from splitrank.device.tiles import Tile
from splitrank.simulation import workload as schema
from splitrank.simulation.checker.verdict import CheckStatus
from splitrank.simulation.fleet.plan import create_catalog
from splitrank.simulation.harness.local import LocalOptions, open_simulation
from splitrank.simulation.harness.report import Report

ShowProgress = Callable[[], AbstractContextManager[Callable[[str, float], None]]]

_BAR_WIDTH = 30
_MIN_GAIN_ITEM_COUNT = 300
# The default shoppers gain too little from a short training. See journal/shopper-model.md.
_PRICE_AVERSION = 5.0


def create_demo_workload(node_count: int = 1, seed: int = 1) -> schema.Workload:
    """Many short visits by different shoppers, since each may upload only twice a day."""
    return schema.Workload(
        run=schema.RunConfig(warmup_s=1, duration_s=36, drain_s=6, time_scale=30, seed=seed),
        server=schema.ServerConfig(machine_count=node_count),
        population=schema.PopulationConfig(
            registered_count=1_000_000, scrolling_count=320, full_client_count=32, activity_zipf_exponent=0.3
        ),
        behaviour=schema.BehaviourConfig(
            session_median_sim_s=60, session_sigma=0.4, price_aversion=_PRICE_AVERSION
        ),
        catalog=schema.CatalogConfig(item_count=20_000),
        connectivity=schema.ConnectivityConfig(
            tls_enabled=False, rtt_median_ms=10, response_loss_fraction=0.02
        ),
        releases=schema.ReleaseConfig(interval_sim_s=150),
        misbehaviour=schema.MisbehaviourConfig(duplicate_upload_fraction=0.02),
    )


def create_demo_items() -> list[CatalogItem]:
    return create_catalog(create_demo_workload()).create_items()


def _describe_tile(tile: Tile) -> str:
    return " ".join(
        filter(
            None,
            (tile.title.removeprefix(f"{tile.brand} ") or tile.item_id, tile.price and f"({tile.price})"),
        )
    )


class _Narrator:
    def __init__(
        self, console: Console, skipped: ProductGroup, dwelled: ProductGroup, *, expects_gain: bool
    ) -> None:
        self.failures: list[str] = []
        self._expects_gain = expects_gain
        self._console = console
        self._skipped, self._dwelled = skipped, dwelled

    def print_heading(self, heading: str) -> None:
        self._console.print(f"\n{heading}", style="bold cyan")

    def _check(self, description: str, is_true: bool) -> None:
        self._console.print(
            Text.assemble(("  ok    ", "green") if is_true else ("  FAIL  ", "bold red"), description)
        )
        if not is_true:
            self.failures.append(description)

    def _print_note(self, description: str) -> None:
        self._console.print(Text.assemble(("  note  ", "yellow"), description))

    def _check_quality(self, description: str, is_true: bool) -> None:
        """A catalog without categories, or smaller than one slate, may leave nothing to gain."""
        if not (self._expects_gain or is_true):
            self._print_note(description)
        else:
            self._check(description, is_true)

    def _format_tile(self, tile: Tile) -> Text:
        if tile.item_id in self._dwelled.item_ids:
            return Text(f"+ {_describe_tile(tile)}", "green")
        if tile.item_id in self._skipped.item_ids:
            return Text(f"- {_describe_tile(tile)}", "red")
        return Text(f"  {_describe_tile(tile)}")

    def print_scene(self, scene: Scene) -> None:
        for tile in scene.skipped:
            self._console.print(f"  skip       {_describe_tile(tile)}")
        self._console.print(f"  dwell {DWELL_SECONDS} s  {_describe_tile(scene.dwelled)}\n")
        if any(tile.item_id == scene.dwelled.item_id for tile in scene.after):
            self._console.print("  The library is exhausted, so these are the tiles of the next session.\n")
        table = Table(box=None, padding=(0, 0, 0, 2))
        for header in ("Next tiles, before", "Next tiles, after"):
            table.add_column(header, no_wrap=True, max_width=48)
        for tiles in zip(scene.before, scene.after, strict=False):
            table.add_row(*map(self._format_tile, tiles))
        self._console.print(table, soft_wrap=False)
        self._console.print()
        is_reranked = bool(scene.after) and all(tile.is_reranked for tile in scene.after)
        self._check(
            f"chose {len(scene.after)} tiles from the library in {1000 * scene.rerank_seconds:.2f} ms",
            is_reranked,
        )
        for group, sign, mark in ((self._dwelled, 1, "+"), (self._skipped, -1, "-")):
            before, after = scene.count_tiles(group)
            if before == after:
                self._print_note(f"{group.name} ({mark}) stayed at {before} of these tiles")
            else:
                self._check_quality(
                    f"{group.name} ({mark}) went from {before} to {after} of these tiles",
                    sign * (after - before) > 0,
                )

    def print_learning(self, report: Report, *, has_prices: bool) -> None:
        lifts, upload_counts = report.details["session_lifts"], report.details["upload_counts"]
        table = Table(box=None, padding=(0, 0, 0, 2))
        for header in ("Version", "Uploads folded", "Tap rate of held-out shoppers"):
            table.add_column(header, justify="left" if header.startswith("Tap") else "right")
        largest_gain = max(max(lifts.values()) - 1, 1e-9)
        for version, lift in lifts.items():
            folded_count = sum(count for each, count in upload_counts.items() if each <= version)
            bar = "#" * round(_BAR_WIDTH * max(lift - 1, 0) / largest_gain)
            table.add_row(
                str(version), f"{folded_count:,}", Text.assemble(f"{lift - 1:+6.1%} ", (bar, "green"))
            )
        self._console.print(table, soft_wrap=False)
        self._console.print()
        metrics = report.metrics
        gain = metrics["model_lift"] - 1
        if gain == 0 and not has_prices:
            self._print_note("without prices there is little to learn, and no new weights passed validation")
        else:
            self._check_quality(
                f"the shared model {'improved' if gain > 0 else 'changed'} by {gain:.1%}", gain > 0
            )
        self._console.print(
            f"        at epsilon {metrics.get('upload_epsilon', 0):.1f} per upload, the default budget"
        )

    def print_verdict(self, report: Report) -> None:
        details, checks = report.details, report.checks
        for letter, promise in (
            (
                "U",
                f"{details['acknowledged_upload_count']:,} acknowledged uploads have one outcome each",
            ),
            ("V", f"{details['version_count']} versions persist, and only increase on each device"),
            ("D", "devices re-rank only with a compatible model and slate"),
            ("P", "no message holds raw events, and every delta is clipped and noised"),
            ("LS", "weights stay finite, and every successful sync delivers a usable slate"),
        ):
            results = [result for name, result in checks.items() if name[0] in letter]
            statuses = {result.status for result in results}
            self._check(promise, CheckStatus.PASSED in statuses and CheckStatus.FAILED not in statuses)
            for result in results:
                for example in result.examples:
                    self._console.print(f"        {result.title}: {example}")


async def run_demo(
    console: Console,
    show_progress: ShowProgress,
    node_count: int,
    shop_items: Sequence[CatalogItem] | None,
    seed: int,
) -> bool:
    """Run and print the demo, and return whether all of its checks passed."""
    workload = create_demo_workload(node_count, seed)
    items = create_catalog(workload).create_items() if shop_items is None else list(shop_items)
    groups = choose_groups(items)
    expects_gain = len(items) >= _MIN_GAIN_ITEM_COUNT and len({item.category for item in items}) > 1
    has_prices = any(item.price for item in items)
    narrator = _Narrator(console, *groups, expects_gain=expects_gain)
    store = "1 node on SQLite" if node_count == 1 else f"{node_count} nodes on etcd"
    console.print(f"SplitRank demo: {len(items):,} products, {store}, in a temporary directory", style="bold")
    options = LocalOptions(
        shop_items=None if shop_items is None else items,
        imports_views=True,
        # With views of mostly best sellers, the gate serves less of the training.
        has_uniform_web_pages=True,
        holdout_session_count=500,
        max_sessions_per_held_out_user=6 if expects_gain else 1,
        curve_point_count=4,
        is_pinned=False,
    )
    async with AsyncExitStack() as stack:
        with show_progress() as report_progress:
            simulation = await stack.enter_async_context(open_simulation(workload, options, report_progress))
        phone = DemoPhone(simulation.plan, *groups)
        narrator.print_heading("1. The feed reacts on the phone")
        narrator.print_scene(await phone.play_online())
        narrator.print_heading("2. The same with the network cut, after a restart of the app")
        narrator.print_scene(await phone.play_offline())
        narrator.print_heading("3. A fleet trains the shared model, and no tap leaves a phone")
        console.print(
            f"  {workload.population.scrolling_count} phones scroll for {workload.run.duration_s:g} s, "
            f"at {workload.run.time_scale:g}x speed. "
            "2% of responses are lost, and 2% of uploads sent again."
        )
        if has_prices:
            console.print(
                "  These simulated shoppers strongly prefer low prices, which version 1 does not know:\n"
                f"  a price 10% lower multiplies the odds of a tap by {0.9**-_PRICE_AVERSION:.1f}."
            )
        console.print(
            "  Phones rank with new weights once those win on held-out views from the shop's web site.\n"
            "  Its pages show all items of a category equally often. With mostly best sellers on them,\n"
            "  less of the gain passes validation. This run does not estimate a real shop's gain.\n"
        )
        with show_progress() as report_progress:
            report = await simulation.run(report_progress)
    narrator.print_learning(report, has_prices=has_prices)
    narrator.print_heading("4. The checker's verdict, from what the phones sent and received")
    narrator.print_verdict(report)
    if narrator.failures:
        console.print(f"\nFAILED: {'; '.join(narrator.failures)}", style="bold red")
    else:
        console.print(
            "\nPASSED. Next, try `splitrank demo --web` or `splitrank up --help`.",
            style="bold green",
        )
    return not narrator.failures
