"""The rules of a device's arms and campaigns, and their promoted items, as cached response fields."""

from bisect import bisect_right
from collections.abc import Collection, Mapping, Sequence
from dataclasses import replace
from itertools import accumulate, chain, pairwise, starmap
from typing import NamedTuple, Protocol

import msgspec
import numpy as np
from numpy.typing import NDArray

from splitrank.candidates.frames import Change, FrameEncoder, Plan, SlotRevisions, find_changed_slots
from splitrank.candidates.ordered_items import OrderIndex
from splitrank.candidates.overlays import ENTRY_BYTES
from splitrank.catalog.view import AVAILABILITIES, ITEMS, PRICES, PRIORS, REVISION_DTYPE, Availability
from splitrank.feed_settings.campaigns import Campaign
from splitrank.feed_settings.experiments import Experiment
from splitrank.protocol.digests import compute_digest, compute_item_key, compute_name_code
from splitrank.protocol.framing import encode_frame
from splitrank.protocol.messages import MAX_RESPONSE_BYTES, SyncResponse
from splitrank.protocol.rules import NO_RULES, RULES_DIGEST_SIZE, CampaignRule, FeedRules, RuleAction
from splitrank.protocol.wire import encode_fields

_MAX_PROMOTED_TEXT_BYTES = 750_000  # With SKU codes. A response also has room for the first blocks.
_MAX_CACHED_BYTES = 16 << 20
_MAX_LIBRARY_COUNT = 512


class _RegionCampaigns(NamedTuple):
    """Each sequence is by campaign."""

    item_numbers: tuple[bytes, ...]  # Without those that are hidden in the region.
    rules: Sequence[CampaignRule]
    rule_digests: Sequence[bytes]
    catalog_revision: int = 0
    last_revisions: Sequence[int] = ()  # At which the rows of its promoted items last changed.


class _PromotedItems(NamedTuple):
    """The small library of some campaigns in one region, until one of its items changes."""

    last_revision: int
    plan: Plan
    slot_revisions: SlotRevisions
    change_revisions: list[int]  # Ascending. Devices between two of them lack the same changes.


class CampaignTracker:
    """All campaigns in one feature space. It follows the catalog once for each region, whatever the arms."""

    def __init__(self, campaigns: Mapping[str, Campaign]) -> None:
        self._campaigns = list(campaigns.items())
        self._item_keys = [b"".join(map(compute_item_key, each.item_ids)) for each in campaigns.values()]
        self._orders: OrderIndex | None = None
        self._item_numbers = np.zeros(0, "<u4")  # Of all campaigns, one after another.
        self._parts: list[slice] = []
        self._regions: dict[str, _RegionCampaigns] = {}
        self._libraries: dict[tuple[str, bytes], _PromotedItems] = {}  # By region and item numbers.
        self._updates: dict[tuple[object, ...], bytes] = {}
        self._update_bytes = 0

    def follow_catalog(self, encoder: FrameEncoder, orders: OrderIndex) -> _RegionCampaigns:
        view, region, state = encoder.view, encoder.region, self._regions.get(encoder.region)
        if state and state.catalog_revision == encoder.revision:
            return state
        if orders is not self._orders:
            lists = list(map(orders.find_items, self._item_keys))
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
            catalog_revision=encoder.revision, last_revisions=last_revisions
        )
        return state

    def join_promoted_items(self, state: _RegionCampaigns, indexes: Sequence[int]) -> bytes:
        """They form a second, small library. An item may repeat."""
        return b"".join(
            state.item_numbers[each] for each in indexes if self._campaigns[each][1].action != "bury"
        )

    def get_updates(self, encoder: FrameEncoder, indexes: tuple[int, ...], since_revision: int) -> bytes:
        """Return the field with what changed after `since_revision`; for 0, with every promoted item."""
        state = self._regions[encoder.region]
        last_revision = max([state.last_revisions[index] for index in indexes], default=0)
        numbers = self.join_promoted_items(state, indexes)
        library_key = encoder.region, numbers
        library = self._libraries.get(library_key)
        if library is None or library.last_revision != last_revision:
            if len(self._libraries) >= _MAX_LIBRARY_COUNT:
                del self._libraries[next(iter(self._libraries))]
            library = self._libraries[library_key] = _read_promoted_items(encoder, numbers, last_revision)
        key = library_key, last_revision, bisect_right(library.change_revisions, since_revision)
        if key not in self._updates:
            changed_slots = find_changed_slots(library.slot_revisions, since_revision)
            frames = replace(encoder, plan=library.plan).encode_overlay(
                changed_slots, MAX_RESPONSE_BYTES, _MAX_PROMOTED_TEXT_BYTES
            )
            while self._update_bytes > _MAX_CACHED_BYTES:
                self._update_bytes -= ENTRY_BYTES + len(self._updates.pop(next(iter(self._updates))))
            self._updates[key] = encode_fields(SyncResponse, promoted_updates=frames.content)
            self._update_bytes += ENTRY_BYTES + len(self._updates[key])
        return self._updates[key]


def _list_distinct_items(item_numbers: bytes) -> NDArray[np.uint32]:
    return np.unique(np.frombuffer(item_numbers, "<u4"))


def _read_promoted_items(encoder: FrameEncoder, item_numbers: bytes, last_revision: int) -> _PromotedItems:
    numbers = _list_distinct_items(item_numbers)
    plan, changes = Plan(numbers, np.ones(len(numbers), np.uint64)), list(Change)[: Change.RELATED]
    revisions = replace(encoder, plan=plan).read_slot_revisions(plan.sorted_slots, None, changes)
    return _PromotedItems(last_revision, plan, revisions, np.unique(revisions).tolist())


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
        self.switch_fields = switch_fields
        self.revision = revision
        self.campaign_indexes = campaign_indexes
        self._has_rules = arm_rules != NO_RULES or bool(campaign_indexes)
        self._arm_rules = arm_rules
        self._arm_digest = compute_digest(encode_frame(arm_rules))
        self._campaigns = campaigns
        self._digested_numbers: tuple[bytes, ...] | None = None
        self._digest = b""

    def follow_catalog(self, encoder: FrameEncoder, orders: OrderIndex) -> tuple[bytes, int]:
        """Return the digest of its rules, and the revision at which its promoted items last changed."""
        state, indexes = self._campaigns.follow_catalog(encoder, orders), self.campaign_indexes
        if self._has_rules and state.item_numbers is not self._digested_numbers:
            digests = [self._arm_digest, *map(state.rule_digests.__getitem__, indexes)]
            self._digest = compute_digest(b"".join(digests))[:RULES_DIGEST_SIZE]
            self._digested_numbers = state.item_numbers
        return self._digest, max([state.last_revisions[index] for index in indexes], default=0)

    def encode_rules(self, encoder: FrameEncoder, orders: OrderIndex) -> bytes:
        state = self._campaigns.follow_catalog(encoder, orders)
        promoted_items = self._campaigns.join_promoted_items(state, self.campaign_indexes)
        rules = msgspec.structs.replace(
            self._arm_rules,
            digest=self.follow_catalog(encoder, orders)[0],
            revision=self.revision,
            campaigns=tuple(state.rules[index] for index in self.campaign_indexes),
            promoted_item_count=len(_list_distinct_items(promoted_items)),
        )
        return encode_fields(SyncResponse, rules=rules)

    def get_updates(self, encoder: FrameEncoder, since_revision: int) -> bytes:
        return self._campaigns.get_updates(encoder, self.campaign_indexes, since_revision)


class VariantSource(Protocol):
    @property
    def experiments(self) -> Sequence[Experiment]:
        """The running ones."""

    @property
    def segment_codes(self) -> Sequence[int]:
        """Those of the segments that campaigns name, ascending."""

    def get_variant(
        self, arm_digits: int, arm_code: int, segment_code: int | None, region: str
    ) -> FeedVariant:
        """`arm_digits` are as in ArmAssigner, and `arm_code` is -1 for a token without an arm."""


class SingleVariant:
    """A source without experiments, campaigns and switches."""

    experiments: Sequence[Experiment] = ()
    segment_codes: Sequence[int] = ()

    def __init__(self) -> None:
        self._variant = FeedVariant(NO_RULES, 0, CampaignTracker({}), (), (), b"")

    def get_variant(
        self, arm_digits: int, arm_code: int, segment_code: int | None, region: str
    ) -> FeedVariant:
        return self._variant
