"""The shops of the fleet benchmark: their regions and settings, and the rules that each device must get."""

from collections.abc import Sequence
from dataclasses import dataclass, field
from functools import cached_property, reduce
from typing import Any, NamedTuple

import msgspec

from benchmarks.serving.history import call_admin_api
from splitrank.catalog.item import CatalogItem
from splitrank.config.node import NodeConfig
from splitrank.feed_settings.experiments import Arm, ArmAssigner, Experiment
from splitrank.protocol.digests import compute_name_code


class Region(NamedTuple):
    name: str
    share: float  # Of the devices.
    currency: str
    exchange_rate: float = 1.0
    decimal_digits: int = 2


class CampaignPlan(NamedTuple):
    action: str
    item_count: int
    options: dict[str, Any]  # Further fields of a Campaign.

    def matches_device(self, region: str, segment: str, arm_paths: Sequence[str]) -> bool:
        values = {"regions": [region], "segments": [segment], "arms": arm_paths}
        return all(set(self.options[name]) & set(values[name]) for name in values.keys() & self.options)


@dataclass(frozen=True, kw_only=True)
class Shop:
    regions: Sequence[Region]  # The first has the items' own prices. Each other has an offer for every item.
    segment_shares: dict[str, float] = field(default_factory=lambda: {"": 1.0})
    # Those beside the control arm, by experiment. `apply_settings` replaces a `frozen_version` other than 0.
    arms: dict[str, Sequence[Arm]] = field(default_factory=dict)
    campaigns: dict[str, CampaignPlan] = field(default_factory=dict)
    revoked_device_count: int = 0

    @cached_property
    def experiments(self) -> list[Experiment]:
        return [
            reduce(lambda experiment, arm: experiment.set_arm(arm, 0), arms, Experiment(name=name))
            for name, arms in self.arms.items()
        ]

    def find_arms(self, device: str) -> dict[str, Arm]:
        unit_code = compute_name_code(device)
        return {each.name: each.arms[ArmAssigner(each).assign_arms(unit_code)] for each in self.experiments}

    def list_revoked_devices(self) -> list[str]:
        return [f"revoked-{index}" for index in range(self.revoked_device_count)]

    def create_offers(self, item: CatalogItem) -> dict[str, dict[str, str]]:
        """Return the fields of each offer, by region."""
        price = float(item.price)
        return {
            each.name: {
                "price": f"{price * each.exchange_rate:.{each.decimal_digits}f}",
                "currency": each.currency,
            }
            for each in self.regions[1:]
        }

    async def apply_settings(
        self, config: NodeConfig, items_by_rank: Sequence[CatalogItem], frozen_version: int
    ) -> None:
        """Start the experiments and campaigns, and revoke the devices."""
        for name, arms in self.arms.items():
            for arm in arms:
                body = msgspec.to_builtins(arm) | {"frozen_version": arm.frozen_version and frozen_version}
                await call_admin_api(config, "PATCH", f"/v1/experiments/{name}/arms/{body.pop('name')}", body)
        for index, (name, (action, item_count, options)) in enumerate(self.campaigns.items()):
            # The ranks are spread evenly over their logarithm, so libraries hold only some of the items.
            ranks = (len(items_by_rank) ** ((step + 0.5) / item_count) for step in range(item_count))
            item_ids = [items_by_rank[int(rank) + index].item_id for rank in ranks]
            body = {"action": action, "item_ids": item_ids, **options}
            await call_admin_api(config, "PUT", f"/v1/campaigns/{name}", body)
        if devices := self.list_revoked_devices():
            await call_admin_api(config, "POST", "/v1/devices/revoke", {"devices": devices})


SHOPS = {
    "reference": Shop(
        # The shares follow Zipf's law. No two currencies are equal, so each price identifies its region.
        regions=(
            Region("US", 0.37, "USD"),
            Region("DE", 0.18, "EUR", 0.92),
            Region("GB", 0.12, "GBP", 0.79),
            Region("JP", 0.09, "JPY", 150, decimal_digits=0),
            Region("CA", 0.08, "CAD", 1.36),
            Region("AU", 0.06, "AUD", 1.52),
            Region("SE", 0.05, "SEK", 10.5),
            Region("CH", 0.05, "CHF", 0.88),
        ),
        segment_shares={"": 0.8, "member": 0.2},
        arms={
            "holdout": [Arm(name="server-order", fraction=0.05, is_reranking_enabled=False)],
            "learning": [Arm(name="frozen", fraction=0.05, frozen_version=1)],
            "sources": [
                Arm(name="no-exploration", fraction=0.1, excluded_sources=("exploration",)),
                Arm(name="no-new-items", fraction=0.1, excluded_sources=("new_items",)),
            ],
        },
        campaigns={
            "season": CampaignPlan("boost", 40, {"interval": 10}),
            "own-brand": CampaignPlan("boost", 20, {"interval": 20}),
            "sponsor": CampaignPlan("pin", 5, {"positions": [3], "label": "Sponsored", "daily_cap": 2}),
            "high-returns": CampaignPlan("bury", 50, {}),
            "north-america": CampaignPlan("boost", 20, {"interval": 12, "regions": ["US", "CA"]}),
            "europe": CampaignPlan("boost", 20, {"interval": 12, "regions": ["DE", "GB", "SE", "CH"]}),
            "japan": CampaignPlan("pin", 5, {"positions": [7], "regions": ["JP"]}),
            "members": CampaignPlan("boost", 20, {"interval": 15, "segments": ["member"]}),
            "us-members": CampaignPlan(
                "pin", 5, {"positions": [11], "regions": ["US"], "segments": ["member"]}
            ),
            "curated": CampaignPlan("boost", 20, {"interval": 15, "arms": ["sources/no-exploration"]}),
        },
        revoked_device_count=10_000,
    ),
    "simple": Shop(regions=(Region("", 1.0, "USD"),)),
}
