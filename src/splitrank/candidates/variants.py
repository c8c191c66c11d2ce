"""The rules of a device's arms and campaigns, and their promoted items, as cached response fields."""

from bisect import bisect_right
from collections.abc import Collection, Mapping
from dataclasses import replace

import msgspec
import numpy as np

from splitrank.candidates.frames import FrameEncoder, Plan, find_changed_slots
from splitrank.candidates.library import RegionLibrary
from splitrank.candidates.ordered_items import OrderIndex
from splitrank.catalog.view import AVAILABILITIES, ITEMS, PRICES, PRIORS, REVISION_DTYPE, Availability
from splitrank.feed_settings.campaigns import Campaign
from splitrank.protocol.digests import compute_digest, compute_item_key, compute_name_code
from splitrank.protocol.messages import MAX_RESPONSE_BYTES, SyncRequest, SyncResponse
from splitrank.protocol.refusals import RefusalCode, RefusalError
from splitrank.protocol.rules import NO_RULES, RULES_DIGEST_SIZE, CampaignRule, FeedRules, RuleAction
from splitrank.protocol.wire import encode_fields, encode_message

_MAX_CACHED_UPDATE_COUNT = 32


class CampaignSet:
    """Some campaigns in one region and feature space. Their promoted items form a second, small library."""

    def __init__(self, campaigns: Mapping[str, Campaign]) -> None:
        self.rules: tuple[CampaignRule, ...] = ()
        self.promoted_numbers = np.zeros(0, np.uint32)
        self.catalog_revision = 0
        self.is_empty = not campaigns
        self.change_revisions = [0]  # Ascending: those at which the promoted items' rows last changed.
        self._campaigns = campaigns
        self._item_keys = [b"".join(map(compute_item_key, each.item_ids)) for each in campaigns.values()]
        self._updates: dict[int, bytes] = {}  # By starting revision.

    def follow_catalog(self, encoder: FrameEncoder, orders: OrderIndex) -> None:
        self.catalog_revision = encoder.revision
        if self.is_empty:
            return
        view, region, rules = encoder.view, encoder.region, []
        for (name, campaign), item_keys in zip(self._campaigns.items(), self._item_keys, strict=True):
            numbers = np.array([item[0] for item in orders.find_items(item_keys)], "<u4")
            numbers = numbers[view.get_availabilities(region, numbers) != Availability.HIDDEN]
            rules.append(_create_rule(name, campaign, numbers.tobytes()))
        if tuple(rules) != self.rules:
            promoted = b"".join(rule.item_numbers for rule in rules if rule.action != RuleAction.BURY)
            self.rules, self.promoted_numbers = tuple(rules), np.unique(np.frombuffer(promoted, "<u4"))
            self._updates = {}
        revisions = {0}
        for name in {ITEMS, PRIORS, PRICES, PRICES + region, AVAILABILITIES, AVAILABILITIES + region}:
            rows = view.get_chain(name).get_rows(self.promoted_numbers, REVISION_DTYPE)
            revisions.update(rows["revision"].tolist())
        if sorted(revisions) != self.change_revisions:
            self.change_revisions, self._updates = sorted(revisions), {}

    def get_updates(self, library: RegionLibrary, since_revision: int) -> bytes:
        """Return the field with what changed after `since_revision`; for 0, with every promoted item."""
        index = bisect_right(self.change_revisions, since_revision) - 1
        if (
            self.change_revisions[index] not in self._updates
            and len(self._updates) >= _MAX_CACHED_UPDATE_COUNT
        ):
            # Rounding the number of missed revisions up to a power of two bounds the encodings.
            missed_count = len(self.change_revisions) - 1 - index
            index = max(index + missed_count - (1 << missed_count.bit_length()), 0)
        since_revision = self.change_revisions[index]
        if since_revision not in self._updates:
            numbers = self.promoted_numbers
            plan = Plan(numbers, np.ones(len(numbers), np.uint64))
            encoder = replace(library.encoder, plan=plan)
            changed = find_changed_slots(encoder.read_slot_revisions(plan.sorted_slots), since_revision)
            frames = encoder.encode_overlay(changed, MAX_RESPONSE_BYTES)
            self._updates[since_revision] = encode_fields(SyncResponse, promoted_updates=frames.content)
        return self._updates[since_revision]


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
    """What the devices with the same arms, segment and region share."""

    def __init__(
        self,
        arm_rules: FeedRules,
        revision: int,
        campaigns: CampaignSet,
        excluded_sources: Collection[str],
        switch_fields: bytes,
    ) -> None:
        self.excluded_sources = excluded_sources
        self.has_rules = arm_rules != NO_RULES or not campaigns.is_empty
        self._arm_rules = arm_rules
        self._revision = revision
        self._campaigns = campaigns
        self.switch_fields = switch_fields
        self._encoded_campaigns: tuple[CampaignRule, ...] | None = None
        self._digest = self._rules_field = b""

    def get_fields(
        self, request: SyncRequest, keeps_rules: bool, library: RegionLibrary, orders: OrderIndex
    ) -> bytes:
        """Return the switches, with whatever the device lacks of the rules and the promoted items."""
        campaigns = self._campaigns
        if campaigns.catalog_revision != library.encoder.revision:
            campaigns.follow_catalog(library.encoder, orders)
        if campaigns.rules is not self._encoded_campaigns:
            self._encode_rules()
        if request.rules_digest == self._digest and (keeps_rules or not self._digest):
            if request.catalog_revision >= campaigns.change_revisions[-1]:
                return self.switch_fields
            return self.switch_fields + campaigns.get_updates(library, request.catalog_revision)
        # A restore may lower the revision, but then no device keeps its library or its rules.
        if keeps_rules and request.rules_revision > self._revision:
            raise RefusalError(
                RefusalCode.RETRY_ELSEWHERE,
                f"this gateway has rules revision {self._revision}; the device has {request.rules_revision}",
            )
        updates = campaigns.get_updates(library, 0) if len(campaigns.promoted_numbers) else b""
        return self.switch_fields + self._rules_field + updates

    def _encode_rules(self) -> None:
        self._encoded_campaigns = self._campaigns.rules
        rules = msgspec.structs.replace(
            self._arm_rules,
            campaigns=self._campaigns.rules,
            promoted_item_count=len(self._campaigns.promoted_numbers),
        )
        self._digest = b"" if rules == NO_RULES else compute_digest(encode_message(rules))[:RULES_DIGEST_SIZE]
        rules = msgspec.structs.replace(rules, digest=self._digest, revision=self._revision)
        self._rules_field = encode_fields(SyncResponse, rules=rules)
