"""Commands for campaigns."""

from typing import Annotated

import typer

from splitrank.cli.common import (
    DEFAULT_CONFIG_PATH,
    ConfigOption,
    JsonOption,
    TimeOption,
    console,
    error_console,
    print_json,
    print_table,
    run_operator,
)

app = typer.Typer()
commands = typer.Typer(no_args_is_help=True)
app.add_typer(commands, name="campaign", help="Boost, bury or pin items.\n\nExample: splitrank campaign list")

_AudienceOption = Annotated[list[str] | None, typer.Option(help="Apply only to these. Repeatable.")]


@commands.command("set")
def set_campaign(
    name: str,
    action: Annotated[str, typer.Argument(help="boost, bury or pin.")],
    item_ids: list[str],
    interval: Annotated[int | None, typer.Option(help="A boost takes every Nth tile.  [default: 5]")] = None,
    position: Annotated[list[int] | None, typer.Option(help="Of a pin, from 1. Repeatable.")] = None,
    label: Annotated[str, typer.Option(help="Text on each tile, such as Sponsored.")] = "",
    daily_cap: Annotated[int, typer.Option(help="The most tiles for one device in a day; 0 for any.")] = 0,
    start: TimeOption = None,
    end: TimeOption = None,
    region: _AudienceOption = None,
    segment: _AudienceOption = None,
    arm: _AudienceOption = None,
    config: ConfigOption = DEFAULT_CONFIG_PATH,
) -> None:
    """Create or replace a campaign.

    Example: splitrank campaign set acme pin rain-jacket-7 --position 3 --label Sponsored --daily-cap 2
    """
    options: dict[str, object] = {
        "action": action,
        "item_ids": item_ids,
        "interval": interval,
        "positions": position,
    }
    options |= {"label": label, "daily_cap": daily_cap, "start": start, "end": end}
    options |= {"regions": region, "segments": segment, "arms": arm}
    fields = {key: value for key, value in options.items() if value is not None}
    result = run_operator(config, lambda operator: operator.set_campaign(name, **fields))
    console.print(f"Saved campaign {name}. Devices receive it with their next sync.")
    if result.unknown_item_ids:
        console.print(f"Not in the catalog yet: {', '.join(result.unknown_item_ids)}")
    for warning in result.warnings:
        error_console.print(f"warning: {warning}")


@commands.command("delete")
def delete_campaign(name: str, config: ConfigOption = DEFAULT_CONFIG_PATH) -> None:
    """Withdraw a campaign.

    Example: splitrank campaign delete acme
    """
    run_operator(config, lambda operator: operator.feed.delete_campaign(name))
    console.print(f"Deleted campaign {name}.")


@commands.command("list")
def list_campaigns(config: ConfigOption = DEFAULT_CONFIG_PATH, as_json: JsonOption = False) -> None:
    """Show the campaigns.

    Example: splitrank campaign list
    """
    campaigns = run_operator(config, lambda operator: operator.feed.read_settings()).campaigns
    if as_json:
        print_json(campaigns)
        return
    print_table(
        ["Campaign", "Action", "Items", "Label", "Daily cap", "Start", "End", "Audience"],
        [
            (
                *(name, each.action, len(each.item_ids), each.label, each.daily_cap or ""),
                *(each.start or "", each.end or "", ", ".join(each.regions + each.segments + each.arms)),
            )
            for name, each in campaigns.items()
        ],
    )
