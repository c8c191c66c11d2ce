"""The admin API's endpoints for versions, switches and the change log."""

from typing import Annotated

import msgspec
from msgspec import UNSET, Meta, UnsetType

from splitrank.access.change_log import MAX_ENTRY_COUNT, LogEntry, Stream, read_entries
from splitrank.admin.operator import Operator
from splitrank.admin.routes import RouteTable, Scope
from splitrank.admin.status import VersionSummary, summarize_recent_versions, summarize_version
from splitrank.aggregation.version_records import MAX_VERSION
from splitrank.membership.heartbeats import Controls
from splitrank.versions import audit

_Version = Annotated[int, Meta(ge=1, le=MAX_VERSION)]


class RollbackBody(msgspec.Struct, forbid_unknown_fields=True):
    version: _Version


class SwitchesBody(msgspec.Struct, forbid_unknown_fields=True):
    is_training_enabled: bool | UnsetType = UNSET
    is_reranking_enabled: bool | UnsetType = UNSET


def create_operation_routes(operator: Operator) -> RouteTable:
    routes = RouteTable(Scope.OPERATION)

    @routes.add("GET", "/v1/versions")
    async def list_versions(limit: Annotated[int, Meta(ge=1, le=1000)] = 20) -> list[VersionSummary]:
        """List the latest versions, oldest first."""
        return await summarize_recent_versions(operator.stores.control, limit)

    @routes.add("GET", "/v1/versions/{version}/audit")
    async def audit_version(version: _Version) -> audit.AuditReport:
        """Recompute a version from the upload log."""
        return await audit.audit_version(operator.stores, version)

    @routes.add("POST", "/v1/publish")
    async def publish_version() -> VersionSummary:
        """Fold the buffered uploads into a new version now."""
        return await summarize_version(operator.stores.control, await operator.publish())

    @routes.add("POST", "/v1/rollback")
    async def roll_back(body: RollbackBody) -> VersionSummary:
        """Publish an earlier version's weights under a new number."""
        return await summarize_version(operator.stores.control, await operator.roll_back(body.version))

    @routes.add("POST", "/v1/reencode")
    async def reencode_catalog() -> VersionSummary:
        """Build a new feature space, and publish a version in it."""
        return await summarize_version(operator.stores.control, await operator.reencode_catalog())

    @routes.add("PATCH", "/v1/switches")
    async def set_switches(body: SwitchesBody) -> Controls:
        """Switch training or re-ranking on devices."""
        return await operator.set_controls(**msgspec.to_builtins(body))

    @routes.add("GET", "/v1/changes")
    async def list_changes(
        limit: Annotated[int, Meta(ge=1, le=MAX_ENTRY_COUNT)] = 50, stream: Stream | None = None
    ) -> list[LogEntry]:
        """List who changed what, oldest first."""
        return await read_entries(operator.stores.control, limit, stream)

    return routes
