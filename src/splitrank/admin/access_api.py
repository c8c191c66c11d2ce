"""The admin API's endpoints for device tokens, revocation, erasure and credentials."""

import msgspec

from splitrank.access.credentials import Credential, IssuedCredential
from splitrank.admin.operator import ErasureResult, Operator
from splitrank.admin.routes import RouteTable, Scope
from splitrank.protocol.tokens import DEFAULT_LIFETIME_DAYS


class TokenBody(msgspec.Struct, forbid_unknown_fields=True):
    device: str
    region: str = ""
    recent_orders: list[str] = []
    segment: str = ""
    experiment_unit: str = ""
    arm: str = ""


class TokenResult(msgspec.Struct):
    token: str


class DevicesBody(msgspec.Struct, forbid_unknown_fields=True):
    devices: list[str]


class RevocationBody(DevicesBody):
    days: float | None = None


class ErasureBody(DevicesBody):
    days: float = DEFAULT_LIFETIME_DAYS


class CredentialBody(msgspec.Struct, forbid_unknown_fields=True):
    name: str
    scopes: list[Scope]


def create_device_routes(operator: Operator) -> RouteTable:
    routes = RouteTable(Scope.TOKENS)

    @routes.add("POST", "/v1/tokens")
    async def issue_token(body: TokenBody) -> TokenResult:
        """Issue a token for one app installation."""
        return TokenResult(operator.issue_token(**msgspec.structs.asdict(body)))

    @routes.add("POST", "/v1/devices/revoke")
    async def revoke_devices(body: RevocationBody) -> None:
        """Refuse every token of the devices, for `days` or until they are reinstated."""
        await operator.revoke_devices(body.devices, body.days)

    @routes.add("POST", "/v1/devices/reinstate")
    async def reinstate_devices(body: DevicesBody) -> None:
        """Accept the tokens of revoked devices again."""
        await operator.reinstate_devices(body.devices)

    @routes.add("POST", "/v1/devices/erase")
    async def erase_devices(body: ErasureBody) -> ErasureResult:
        """Refuse the devices' uploads for `days`, and remove their identity from the stored ones.

        This reads the whole log of each device's shard, so send many devices in one request.
        """
        return await operator.erase_devices(body.devices, body.days)

    return routes


def create_credential_routes(operator: Operator) -> RouteTable:
    routes = RouteTable(Scope.CREDENTIALS)

    @routes.add("GET", "/v1/credentials")
    async def list_credentials() -> list[Credential]:
        """List the valid credentials, without their secrets."""
        return await operator.list_credentials()

    @routes.add("POST", "/v1/credentials")
    async def create_credential(body: CredentialBody) -> IssuedCredential:
        """Create a credential. Its secret is returned only this once."""
        return await operator.create_credential(body.name, body.scopes)

    @routes.add("DELETE", "/v1/credentials/{name}")
    async def revoke_credential(name: str) -> None:
        """Revoke a credential on every node."""
        await operator.revoke_credential(name)

    return routes
