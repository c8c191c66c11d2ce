"""The rules of a device's arms and campaigns, and their promoted items, as cached response fields."""

from collections.abc import Collection, Mapping, Sequence
from dataclasses import replace
from itertools import accumulate, chain, pairwise, starmap
from typing import NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from splitrank.candidates.change_counts import round_start
from splitrank.candidates.frames import Change, FrameEncoder, Plan, find_changed_slots
from splitrank.candidates.library import RegionLibrary
from splitrank.candidates.ordered_items import OrderIndex
from splitrank.candidates.overlays import ENTRY_BYTES
from splitrank.catalog.view import AVAILABILITIES, ITEMS, PRICES, PRIORS, REVISION_DTYPE, Availability
from splitrank.feed_settings.campaigns import Campaign
from splitrank.protocol.digests import compute_digest, compute_item_key, compute_name_code
from splitrank.protocol.framing import encode_frame
from splitrank.protocol.messages import MAX_RESPONSE_BYTES, SyncRequest, SyncResponse
from splitrank.protocol.refusals import RefusalCode, RefusalError
from splitrank.protocol.rules import NO_RULES, RULES_DIGEST_SIZE, CampaignRule, FeedRules, RuleAction
from splitrank.protocol.wire import encode_fields

_MAX_CACHED_BYTES = 16 << 20


class _RegionCampaigns(NamedTuple):
    """Each sequence is by campaign."""

    item_numbers: tuple[bytes, ...]  # Without those that are hidden in the region.
    rules: Sequence[CampaignRule]
    rule_digests: Sequence[bytes]
    catalog_revision: int = 0
    last_revisions: Sequence[int] = ()  # At which the rows of its promoted items last changed.
    last_revision: int = 0


class CampaignTracker:
    """All campaigns in one feature space. It follows the catalog once for each region, whatever the arms."""

    def __init__(self, campaigns: Mapping[str, Campaign]) -> None:
        self._campaigns = list(campaigns.items())
        self._item_keys = [b"".join(map(compute_item_key, each.item_ids)) for each in campaigns.values()]
        self._orders: OrderIndex | None = None
        self._item_numbers = np.zeros(0, "<u4")  # Of all campaigns, one after another.
        self._parts: list[slice] = []
        self._regions: dict[str, _RegionCampaigns] = {}
        self._updates: dict[tuple[object, ...], bytes] = {}
        self._update_bytes = 0

    def follow_catalog(self, encoder: FrameEncoder, orders: OrderIndex) -> _RegionCampaigns:
        view, region, state = encoder.view, encoder.region, self._regions.get(encoder.region)
        if state and state.catalog_revision == encoder.revision:
            return state
        if orders is not self._orders:
            lists = [[item[0] for item in orders.find_items(keys)] for keys in self._item_keys]
            self._orders, self._item_numbers = orders, np.array(list(chain(*lists)), "<u4")
            self._parts = list(starmap(slice, pairwise(accumulate(map(len, lists), initial=0))))
        numbers = self._item_numbers
        is_visible = view.get_availabilities(region, numbers) != Availability.HIDDEN
        names = dict.fromkeys(
            [ITEMS, PRIORS, PRICES, PRICES + region, AVAILABILITIES, AVAILABILITIES + region]
        )
        table = np.stack(
            [view.get_chain(name).get_rows(numbers, REVISION_DTYPE)["revision"] for name in names]
        )
        item_revisions = table.max(axis=0).tolist()
        last_revisions = [
            max(item_revisions[part], default=0) if campaign.action != "bury" else 0
            for part, (_, campaign) in zip(self._parts, self._campaigns, strict=True)
        ]
        item_numbers = tuple(numbers[part][is_visible[part]].tobytes() for part in self._parts)
        # Variants recognize unchanged lists by their identity.
        state = next((each for each in self._regions.values() if each.item_numbers == item_numbers), None)
        if state is None:
            pairs = zip(self._campaigns, item_numbers, strict=True)
            rules = [_create_rule(*campaign, each) for campaign, each in pairs]
            state = _RegionCampaigns(
                item_numbers, rules, [compute_digest(encode_frame(rule)) for rule in rules]
            )
        state = self._regions[region] = state._replace(
            catalog_revision=encoder.revision,
            last_revisions=last_revisions,
            last_revision=max(last_revisions, default=0),
        )
        return state

    def list_promoted_items(self, state: _RegionCampaigns, indexes: Sequence[int]) -> NDArray[np.uint32]:
        """They form a second, small library."""
        lists = (state.item_numbers[index] for index in indexes if self._campaigns[index][1].action != "bury")
        return np.unique(np.frombuffer(b"".join(lists), "<u4"))

    def get_updates(self, encoder: FrameEncoder, indexes: tuple[int, ...], since_revision: int) -> bytes:
        """Return the field with what changed after `since_revision`; for 0, with every promoted item."""
        state = self._regions[encoder.region]
        last_revision = max([state.last_revisions[index] for index in indexes], default=0)
        if since_revision >= last_revision:
            return b""
        if since_revision:  # Rounding the distance up bounds the encodings.
            since_revision = max(
                round_start(since_revision, last_revision), min(encoder.first_revision, since_revision)
            )
        key = encoder.region, state.item_numbers, indexes, since_revision, last_revision
        if key not in self._updates:
            numbers = self.list_promoted_items(state, indexes)
            encoder = replace(encoder, plan=Plan(numbers, np.ones(len(numbers), np.uint64)))
            revisions = encoder.read_slot_revisions(
                encoder.plan.sorted_slots, None, list(Change)[: Change.RELATED]
            )
            frames = encoder.encode_overlay(find_changed_slots(revisions, since_revision), MAX_RESPONSE_BYTES)
            while self._update_bytes > _MAX_CACHED_BYTES:
                self._update_bytes -= ENTRY_BYTES + len(self._updates.pop(next(iter(self._updates))))
            self._updates[key] = encode_fields(SyncResponse, promoted_updates=frames.content)
            self._update_bytes += ENTRY_BYTES + len(self._updates[key])
        return self._updates[key]


def _create_rule(name: str, campaign: Campaign, item_numbers: bytes) -> CampaignRule:
    return CampaignRule(
        campaign_id=compute_name_code(name),
        action=RuleAction[campaign.action.upper()],
        item_numbers=item_numbers,
        interval=campaign.interval,
        positions=campaign.positions,
        label=campaign.label,
        daily_cap=campaign.daily_cap,
        start_time=int(campaign.start.timestamp()) if campaign.start else 0,
        end_time=int(campaign.end.timestamp()) if campaign.end else 0,
    )


class FeedVariant:
    """What the devices with the same arms and campaigns share. It holds nothing large."""

    def __init__(
        self,
        arm_rules: FeedRules,
        revision: int,
        campaigns: CampaignTracker,
        campaign_indexes: tuple[int, ...],
        excluded_sources: Collection[str],
        switch_fields: bytes,
    ) -> None:
        self.excluded_sources = excluded_sources
        self.has_rules = arm_rules != NO_RULES or bool(campaign_indexes)
        self.switch_fields = switch_fields
        self._arm_rules = arm_rules
        self._arm_digest = compute_digest(encode_frame(arm_rules))
        self._revision = revision
        self._campaigns = campaigns
        self._indexes = campaign_indexes
        self._digested_numbers: tuple[bytes, ...] | None = None
        self._digest = b""

    def get_fields(
        self, request: SyncRequest, keeps_rules: bool, library: RegionLibrary, orders: OrderIndex
    ) -> bytes:
        """Return the switches, with whatever the device lacks of the rules and the promoted items."""
        campaigns, encoder, indexes = self._campaigns, library.encoder, self._indexes
        state = campaigns.follow_catalog(encoder, orders)
        if self.has_rules and state.item_numbers is not self._digested_numbers:
            digests = [self._arm_digest, *map(state.rule_digests.__getitem__, indexes)]
            self._digest = compute_digest(b"".join(digests))[:RULES_DIGEST_SIZE]
            self._digested_numbers = state.item_numbers
        if request.rules_digest == self._digest and (keeps_rules or not self._digest):
            if request.catalog_revision >= state.last_revision:
                return self.switch_fields
            return self.switch_fields + campaigns.get_updates(encoder, indexes, request.catalog_revision)
        # A restore may lower the revision, but then no device keeps its library or its rules.
        if keeps_rules and request.rules_revision > self._revision:
            raise RefusalError(
                RefusalCode.RETRY_ELSEWHERE,
                f"this gateway has rules revision {self._revision}; the device has {request.rules_revision}",
            )
        rules = msgspec.structs.replace(
            self._arm_rules,
            digest=self._digest,
            revision=self._revision,
            campaigns=tuple(state.rules[index] for index in indexes),
            promoted_item_count=len(campaigns.list_promoted_items(state, indexes)),
        )
        rules_field = encode_fields(SyncResponse, rules=rules)
        return self.switch_fields + rules_field + campaigns.get_updates(encoder, indexes, 0)
