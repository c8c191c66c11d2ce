"""The admin API's endpoints for experiments, campaigns and private metrics."""

import asyncio
from datetime import date
from typing import Annotated

import msgspec
from msgspec import UNSET, UnsetType
from msgspec.structs import asdict

from splitrank.admin.operator import Operator
from splitrank.admin.routes import RouteTable, Scope
from splitrank.feed_settings.campaigns import Campaign, CampaignResult
from splitrank.feed_settings.experiment_report import ExperimentReport, create_report
from splitrank.feed_settings.experiments import CandidateSource, ExperimentSummary, Fraction
from splitrank.feed_settings.metrics_report import MetricsReport, read_metrics_report
from splitrank.feed_settings.records import MetricsSettings, SurfaceNames, require_name
from splitrank.protocol.framing import UInt32
from splitrank.tables.orders import Revenues


class ArmBody(msgspec.Struct, forbid_unknown_fields=True):
    """An absent field keeps its value.

    `fraction` is the arm's share of devices. If `is_reranking_enabled` is false, they show server order. With
    a `frozen_version` other than 0, they rank with that version's weights and do not train. Their slates
    leave out the `excluded_sources`.
    """

    fraction: Fraction | UnsetType = UNSET
    is_reranking_enabled: bool | UnsetType = UNSET
    frozen_version: UInt32 | UnsetType = UNSET
    excluded_sources: tuple[CandidateSource, ...] | UnsetType = UNSET


class ReportBody(msgspec.Struct, forbid_unknown_fields=True):
    """`revenues` has the total of each device that ordered since the experiment's last change.

    `devices` maps every device, buyer or not, to the arm that its token named, or else to "". Without it,
    `device_count` may give their number.
    """

    revenues: Annotated[dict[str, Annotated[float, msgspec.Meta(ge=0, le=1e15)]], msgspec.Meta(min_length=1)]
    devices: dict[str, str] | None = None
    device_count: Annotated[int, msgspec.Meta(ge=1, le=10**12)] | None = None


class MetricsBody(msgspec.Struct, forbid_unknown_fields=True):
    """`fraction` of the uploads are counters, which cover `surfaces` too. An absent field stays."""

    fraction: Fraction | UnsetType = UNSET
    surfaces: SurfaceNames | UnsetType = UNSET


def create_metrics_routes(operator: Operator) -> RouteTable:
    routes, monitoring_routes = RouteTable(Scope.OPERATION), RouteTable(Scope.METRICS)

    @routes.add("PATCH", "/v1/metrics/settings")
    async def set_metrics(body: MetricsBody) -> MetricsSettings:
        """Choose how many uploads are counters, and the surfaces that they cover."""
        return await operator.feed.set_metrics(**msgspec.to_builtins(body))

    @monitoring_routes.add("GET", "/v1/metrics/report")
    async def report_metrics(start: date | None = None, end: date | None = None) -> MetricsReport:
        """Get the tap and cart rates from `start` through `end` in UTC, by default of the last 7 days."""
        return await read_metrics_report(operator.stores.control, start, end)

    routes.extend(monitoring_routes)
    return routes


def create_experiment_routes(operator: Operator) -> RouteTable:
    routes = RouteTable(Scope.OPERATION)

    @routes.add("GET", "/v1/experiments")
    async def list_experiments() -> list[ExperimentSummary]:
        """List the running and the recently stopped experiments."""
        return [each.get_summary() for each in (await operator.feed.read_settings()).experiments.values()]

    @routes.add("PATCH", "/v1/experiments/{name}/arms/{arm}")
    async def set_arm(name: str, arm: str, body: ArmBody) -> ExperimentSummary:
        """Create an arm, or change some of its settings."""
        return (await operator.feed.set_arm(name, arm, **msgspec.to_builtins(body))).get_summary()

    @routes.add("POST", "/v1/experiments/{name}/stop")
    async def stop_experiment(name: str) -> ExperimentSummary:
        """Return every device to the default feed."""
        return (await operator.feed.stop_experiment(name)).get_summary()

    @routes.add("POST", "/v1/experiments/{name}/report")
    async def report_experiment(name: str, body: ReportBody) -> ExperimentReport:
        """Compare conversion and revenue by arm."""
        experiments = (await operator.feed.read_settings()).experiments
        require_name(experiments, name, "experiment")
        return await asyncio.to_thread(
            create_report,
            experiments[name],
            Revenues(body.revenues, []),
            body.devices,
            body.device_count,
            has_token_arms=await operator.feed.has_token_arms(name),
        )

    backend_routes = RouteTable(Scope.TOKENS)

    @backend_routes.add("GET", "/v1/experiment-arms")
    async def get_arms(device: list[str]) -> dict[str, dict[str, str]]:
        """Get each device's arm by running experiment. For a token with an experiment unit, pass that."""
        return (await operator.feed.read_settings()).find_arms(device)

    routes.extend(backend_routes)
    return routes


def create_campaign_routes(operator: Operator) -> RouteTable:
    routes = RouteTable(Scope.CATALOG)

    @routes.add("GET", "/v1/campaigns")
    async def list_campaigns() -> dict[str, Campaign]:
        """Get the campaigns by name."""
        return (await operator.feed.read_settings()).campaigns

    @routes.add("PUT", "/v1/campaigns/{name}")
    async def set_campaign(name: str, body: Campaign) -> CampaignResult:
        """Create or replace a campaign."""
        return await operator.set_campaign(name, **asdict(body))

    @routes.add("DELETE", "/v1/campaigns/{name}")
    async def delete_campaign(name: str) -> None:
        """Withdraw a campaign."""
        await operator.feed.delete_campaign(name)

    return routes
