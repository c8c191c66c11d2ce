"""Commands for credentials, revoked devices, the change log and the API's description."""

from typing import Annotated, Any

import typer

from splitrank.access.change_log import MAX_ENTRY_COUNT, Stream, read_entries
from splitrank.access.credentials import Scope
from splitrank.cli.common import (
    DEFAULT_CONFIG_PATH,
    ConfigOption,
    JsonOption,
    console,
    format_time,
    print_json,
    print_table,
    run_operator,
)
from splitrank.protocol.tokens import DEFAULT_LIFETIME_DAYS

app = typer.Typer()
credential_app = typer.Typer(
    help="Create, list and revoke the admin API's credentials.\n\nExample: splitrank credential list",
    no_args_is_help=True,
)
device_app = typer.Typer(
    help="Revoke, reinstate and erase devices.\n\nExample: splitrank device revoke phone-42",
    no_args_is_help=True,
)
app.add_typer(credential_app, name="credential")
app.add_typer(device_app, name="device")

NameArgument = Annotated[str, typer.Argument(help="The credential's name, which the change log shows.")]
DevicesArgument = Annotated[
    list[str], typer.Argument(help="The identifiers that the tokens were issued for.")
]


def print_restore_advice(suspended_credentials: str) -> None:
    """Say what the operator must confirm or repeat after a restore or a recovery."""
    repeated_changes = "changes of the catalog, campaigns, experiments and switches, recalls and rollbacks"
    if suspended_credentials:
        typer.echo(
            f"A revocation may have been lost, so credentials are suspended: {suspended_credentials}. "
            "Pass those that are still valid to `splitrank credential confirm`.",
            err=True,
        )
        repeated_changes += (
            "; also `device revoke`, `device reinstate`, `device erase`, `credential create` "
            "and `cluster revoke-gateway`"
        )
    typer.echo(f"Repeat what was done after the surviving state: {repeated_changes}.", err=True)


@credential_app.command("create")
def create_credential(
    name: NameArgument,
    scope: Annotated[list[Scope], typer.Option(help="What the credential may do; repeat it for several.")],
    as_json: JsonOption = False,
    config: ConfigOption = DEFAULT_CONFIG_PATH,
) -> None:
    """Create a credential, and print its secret. The secret cannot be shown again.

    Example: splitrank credential create prometheus --scope metrics
    """
    credential = run_operator(config, lambda operator: operator.create_credential(name, scope))
    return print_json(credential) if as_json else print(credential.secret)


@credential_app.command("list")
def list_credentials(as_json: JsonOption = False, config: ConfigOption = DEFAULT_CONFIG_PATH) -> None:
    """List the credentials that are not revoked.

    Example: splitrank credential list --json
    """
    credentials = run_operator(config, lambda operator: operator.list_credentials())
    rows = (
        [
            each.name + " (suspended)" * each.is_suspended,
            ", ".join(each.scopes),
            format_time(each.created_at) if each.created_at else "-",
        ]
        for each in credentials
    )
    return print_json(credentials) if as_json else print_table(["name", "scopes", "created (UTC)"], rows)


@credential_app.command("revoke")
def revoke_credential(name: NameArgument, config: ConfigOption = DEFAULT_CONFIG_PATH) -> None:
    """Revoke a credential on every node. `admin` is the one in the file admin-credential.

    Example: splitrank credential revoke prometheus
    """
    run_operator(config, lambda operator: operator.revoke_credential(name))
    console.print(f"Revoked the credential {name}.")


@credential_app.command("confirm")
def confirm_credentials(
    names: Annotated[list[str], typer.Argument(help="Credentials that you have not revoked.")],
    config: ConfigOption = DEFAULT_CONFIG_PATH,
) -> None:
    """Accept credentials again that a restore or a recovery has suspended.

    Example: splitrank credential confirm admin
    """
    run_operator(config, lambda operator: operator.confirm_credentials(names))
    console.print(f"Confirmed {', '.join(names)}.")


@device_app.command("revoke")
def revoke_devices(
    devices: DevicesArgument,
    days: Annotated[float | None, typer.Option(help="Default: until the device is reinstated.")] = None,
    config: ConfigOption = DEFAULT_CONFIG_PATH,
) -> None:
    """Make the gateways refuse every token of these devices.

    Example: splitrank device revoke phone-42
    """
    run_operator(config, lambda operator: operator.revoke_devices(devices, days))
    console.print(f"Devices revoked: {len(set(devices))}.")


@device_app.command("reinstate")
def reinstate_devices(devices: DevicesArgument, config: ConfigOption = DEFAULT_CONFIG_PATH) -> None:
    """Accept the tokens of revoked devices again.

    Example: splitrank device reinstate phone-42
    """
    run_operator(config, lambda operator: operator.reinstate_devices(devices))
    console.print(f"Devices reinstated: {len(set(devices))}.")


@device_app.command("erase")
def erase_devices(
    devices: DevicesArgument,
    days: Annotated[float, typer.Option(help="How long their uploads are refused.")] = DEFAULT_LIFETIME_DAYS,
    as_json: JsonOption = False,
    config: ConfigOption = DEFAULT_CONFIG_PATH,
) -> None:
    """Remove devices' identity from the stored uploads, and refuse new ones. Backups are not changed.

    Example: splitrank device erase phone-42 tablet-7
    """
    result = run_operator(config, lambda operator: operator.erase_devices(devices, days))
    if as_json:
        return print_json(result)
    return console.print(f"Devices erased: {result.device_count}. Uploads unlinked: {result.upload_count}.")


@app.command("changes")
def list_changes(
    limit: Annotated[
        int, typer.Option(min=1, max=MAX_ENTRY_COUNT, help="How many of the latest entries.")
    ] = 50,
    stream: Annotated[Stream | None, typer.Option(help="Only commands, or only changes of items.")] = None,
    as_json: JsonOption = False,
    config: ConfigOption = DEFAULT_CONFIG_PATH,
) -> None:
    """List who changed what. The table shortens long details, and --json does not.

    Example: splitrank changes --stream commands
    """
    entries = run_operator(config, lambda operator: read_entries(operator.stores.control, limit, stream))
    rows = (
        # `repr` escapes the control characters that a caller may have sent.
        [
            format_time(each.time),
            each.actor,
            each.node,
            each.action,
            each.outcome,
            repr(each.detail[:100])[1:-1],
        ]
        for each in entries
    )
    headers = ["time (UTC)", "actor", "node", "action", "outcome", "detail"]
    return print_json(entries) if as_json else print_table(headers, rows)


@app.command("openapi")
def print_description() -> None:
    """Print the OpenAPI description of the admin API. This needs no cluster.

    Example: splitrank openapi
    """
    from splitrank.admin.api import create_routes
    from splitrank.admin.openapi import describe_routes

    unused: Any = None
    print_json(describe_routes(create_routes(unused, unused, unused)))
