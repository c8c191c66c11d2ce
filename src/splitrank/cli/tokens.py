"""Commands for device tokens and their keys."""

from collections.abc import Callable
from pathlib import Path
from typing import Annotated

import typer

from splitrank.cli.common import DEFAULT_CLUSTER_DIRECTORY, DEFAULT_CONFIG_PATH, ConfigOption, console
from splitrank.cluster import key_rotation
from splitrank.config.node import load_node_config
from splitrank.environment import correct_clock
from splitrank.protocol.tokens import DEFAULT_LIFETIME_SECONDS, TokenKeys
from splitrank.runtime.secrets import SecretFiles, load_token_keys
from splitrank.runtime.tokens import issue_token

app = typer.Typer()
keys_app = typer.Typer(no_args_is_help=True)
app.add_typer(
    keys_app, name="keys", help="Rotate token keys: add, activate, retire.\n\nExample: splitrank keys add"
)

DirectoryOption = Annotated[Path, typer.Option(help="The directory written by `cluster init` or `up`.")]


@app.command("token")
def print_token(
    device: Annotated[str, typer.Argument(help="The shop's identifier of one app installation.")],
    region: Annotated[str, typer.Option(help="Region code, for items restricted by region.")] = "",
    order: Annotated[
        list[str] | None, typer.Option(help="An ordered item_id; repeat it, most recent first.")
    ] = None,
    segment: Annotated[str, typer.Option(help="A group of shoppers that campaigns can name.")] = "",
    experiment_unit: Annotated[
        str, typer.Option(help="Assign arms by this, such as a customer number.")
    ] = "",
    arm: Annotated[str, typer.Option(metavar="EXPERIMENT/ARM", help="Put the device in this arm.")] = "",
    lifetime_days: Annotated[float, typer.Option()] = DEFAULT_LIFETIME_SECONDS / 86400,
    keys: Annotated[Path | None, typer.Option(help="A token-keys.json file, instead of --config.")] = None,
    config: ConfigOption = DEFAULT_CONFIG_PATH,
) -> None:
    """Issue a device token.

    Example: splitrank token phone-42 --region DE --order rain-jacket-7
    """
    from splitrank.cluster.node_clock import load_initial_correction
    from splitrank.environment.clock import ClockCorrection

    correction = ClockCorrection()
    if keys is None:
        keys = SecretFiles((node_config := load_node_config(config)).secrets_directory).token_keys
        correction = load_initial_correction(node_config)
    with correct_clock(correction.offset_seconds, correction.min_unix_time):
        token = issue_token(
            load_token_keys(keys),
            device,
            region=region,
            recent_orders=order or (),
            segment=segment,
            experiment_unit=experiment_unit,
            arm=arm,
            lifetime_seconds=lifetime_days * 86400,
        )
    print(token)


def _update_keys(directory: Path, update: Callable[[TokenKeys], TokenKeys], next_step: str) -> None:
    token_keys, paths = key_rotation.update_key_files(directory, update)
    console.print(f"Keys {sorted(token_keys.keys)}, active {token_keys.active_key_id}, written to:")
    console.print(*paths, next_step, sep="\n")


@keys_app.command("add")
def add_key(directory: DirectoryOption = DEFAULT_CLUSTER_DIRECTORY) -> None:
    """Step 1: add a key that gateways accept but that issues no token yet.

    Example: splitrank keys add --directory deployment
    """
    _update_keys(directory, key_rotation.add_key, "Copy the file to every node, then run `keys activate`.")


@keys_app.command("activate")
def activate_key(directory: DirectoryOption = DEFAULT_CLUSTER_DIRECTORY) -> None:
    """Step 2: issue new tokens under the added key.

    Example: splitrank keys activate --directory deployment
    """
    next_step = "Copy the file to every node and to the backend. After one token lifetime, run `keys retire`."
    _update_keys(directory, key_rotation.activate_key, next_step)


@keys_app.command("retire")
def retire_keys(directory: DirectoryOption = DEFAULT_CLUSTER_DIRECTORY) -> None:
    """Step 3: stop accepting tokens issued under earlier keys.

    Example: splitrank keys retire --directory deployment
    """
    _update_keys(directory, key_rotation.retire_keys, "Copy the file to every node and to the backend.")
