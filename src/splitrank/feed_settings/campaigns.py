"""Campaigns: named lists of items that devices boost, bury or pin."""

from collections.abc import Collection, Mapping, Sequence
from datetime import datetime
from typing import Annotated, Literal

import msgspec
import numpy as np
from msgspec import Meta

from splitrank.errors import SplitRankError
from splitrank.model.arrays import FloatArray
from splitrank.protocol import rules
from splitrank.protocol.digests import normalize_text
from splitrank.protocol.tokens import MAX_REGION_BYTES, normalize_segment

DEFAULT_INTERVAL = 5

_MAX_TEXT_LENGTH = 255
_Time = Annotated[datetime, Meta(tz=True)] | None
_Text = Annotated[str, Meta(pattern=r"\S", max_length=_MAX_TEXT_LENGTH)]
_Audience = Annotated[tuple[_Text, ...], Meta(max_length=32)]
_MAX_AUDIENCE_NAME_COUNT = 1024


class Campaign(msgspec.Struct, kw_only=True, forbid_unknown_fields=True):
    """An empty `regions`, `segments` or `arms` matches every device."""

    item_ids: Annotated[tuple[_Text, ...], Meta(min_length=1, max_length=rules.MAX_RULE_ITEM_COUNT)]
    action: Literal["boost", "bury", "pin"] = "boost"
    interval: rules.Position = DEFAULT_INTERVAL
    positions: rules.Positions = ()
    label: rules.Label = ""
    daily_cap: rules.DailyCap = 0
    start: _Time = None
    end: _Time = None
    regions: _Audience = ()
    segments: _Audience = ()
    arms: _Audience = ()  # Each is EXPERIMENT/ARM.

    def __post_init__(self) -> None:
        self.item_ids = tuple(dict.fromkeys(map(normalize_text, self.item_ids)))
        self.label = normalize_text(self.label)
        self.positions = tuple(sorted(set(self.positions)))
        self.regions = tuple(region.strip().upper() for region in self.regions)
        self.segments = tuple(map(normalize_segment, self.segments))
        for name in ("item_ids", "regions", "segments"):  # Normalization can empty or lengthen an entry.
            for text in getattr(self, name):
                if not 1 <= len(text) <= _MAX_TEXT_LENGTH:
                    raise ValueError(
                        f"each of {name} must have 1 to {_MAX_TEXT_LENGTH} characters after normalization, "
                        f"got {len(text)}"
                    )
        if (self.action == "pin") != bool(self.positions):
            raise ValueError("positions must be given if and only if action is pin")
        if self.action != "boost" and self.interval != DEFAULT_INTERVAL:
            raise ValueError("interval applies only if action is boost")
        if self.action == "bury" and (self.label or self.daily_cap):
            raise ValueError("label and daily_cap do not apply if action is bury")
        if any(len(region.encode()) > MAX_REGION_BYTES for region in self.regions):
            raise ValueError(f"a region has at most {MAX_REGION_BYTES} bytes")
        if not all(1 <= time.timestamp() < 2**32 for time in (self.start, self.end) if time):
            raise ValueError("start and end must be between 1970 and 2106")
        if self.start and self.has_ended(self.start.timestamp()):
            raise ValueError(f"end must be after start, got {self.end}")

    def has_ended(self, unix_time: float) -> bool:
        return self.end is not None and self.end.timestamp() <= unix_time

    def overlaps_campaign(self, other: "Campaign") -> bool:
        """Whether both can apply to one device at one time."""
        are_consecutive = any(
            a.start and b.has_ended(a.start.timestamp()) for a, b in ((self, other), (other, self))
        )
        audiences = (self.regions, other.regions), (self.segments, other.segments)
        # A device is in one arm of each experiment.
        arm_conflicts = [a != b and a.split("/")[0] == b.split("/")[0] for a in self.arms for b in other.arms]
        return not (
            are_consecutive
            or any(a and b and set(a).isdisjoint(b) for a, b in audiences)
            or (arm_conflicts and all(arm_conflicts))
        )


class CampaignResult(msgspec.Struct, omit_defaults=True):
    unknown_item_ids: list[str]  # They are placed once the catalog has them.
    warnings: list[str] = []


def list_conflicts(
    name: str, campaign: Campaign, campaigns: Mapping[str, Campaign], product_ids: Mapping[str, str]
) -> list[str]:
    """Describe each of `campaigns` that overrides a part of `campaign`, or that it overrides.

    `product_ids` has the `item_id` by each SKU of the products of `campaign`.
    """
    conflicts = []
    for other_name, other in campaigns.items():
        if other_name == name or not campaign.overlaps_campaign(other):
            continue
        if positions := sorted({*campaign.positions} & {*other.positions}):
            conflicts.append(
                f"campaign {other_name!r} also pins position {', '.join(map(str, positions))};"
                f" {min(name, other_name)!r} takes precedence"
            )
        own_ids, other_ids = (
            {product_ids.get(key, key) for key in each.item_ids} for each in (campaign, other)
        )
        item_ids = sorted(own_ids & other_ids)
        if item_ids and (campaign.action == "bury") != (other.action == "bury"):
            action = "pin" if "pin" in (campaign.action, other.action) else "bury"
            conflicts.append(
                f"campaign {other_name!r} has the action {other.action} for {len(item_ids)} of these items,"
                f" such as {item_ids[0]!r}; {action} takes precedence"
            )
    return conflicts


def _match_audiences(audiences: Sequence[Collection[str]]) -> FloatArray:
    """Return a row for each name, and one for all others, with 1 for each campaign that matches it."""
    names = {""}.union(*audiences)
    if len(names) > _MAX_AUDIENCE_NAME_COUNT + 1:
        raise SplitRankError(f"campaigns name at most {_MAX_AUDIENCE_NAME_COUNT} regions or segments in all")
    return np.array([[not each or name in each for each in audiences] for name in names], np.float32)


def check_device_limits(campaigns: Collection[Campaign]) -> None:
    """Raise SplitRankError if any pair of a region and a segment gets more than a device accepts."""
    if not campaigns:
        return
    regions = _match_audiences([set(each.regions) for each in campaigns])
    segments = _match_audiences([set(each.segments) for each in campaigns])
    promoted_counts = [len(each.item_ids) * (each.action != "bury") for each in campaigns]
    for name, limit, counts in (
        ("campaigns", rules.MAX_RULE_COUNT, [1] * len(campaigns)),
        ("boosted or pinned items", rules.MAX_PROMOTED_ITEM_COUNT, promoted_counts),
        ("campaign items", rules.MAX_RULE_ITEM_COUNT, [len(each.item_ids) for each in campaigns]),
    ):
        if (count := int((regions * counts @ segments.T).max())) > limit:
            raise SplitRankError(f"one region and segment may have {limit} {name}, but would have {count}")
