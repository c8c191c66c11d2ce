"""The rules of a device's arms and campaigns, and their promoted items, as cached response fields."""

from bisect import bisect_right
from collections.abc import Collection, Mapping, Sequence
from dataclasses import replace
from itertools import accumulate, chain, pairwise, starmap
from typing import NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from splitrank.candidates.change_counts import ChangeCounts, tally_changes
from splitrank.candidates.frames import (
    Change,
    FrameEncoder,
    Frames,
    Plan,
    deflate_vectors,
    find_changed_slots,
)
from splitrank.candidates.index import CatalogState
from splitrank.candidates.ordered_items import OrderIndex
from splitrank.candidates.sized_cache import SizedCache
from splitrank.catalog.segments import TableChain
from splitrank.catalog.view import AVAILABILITIES, ITEMS, PRICES, PRIORS, REVISION_DTYPE, Availability
from splitrank.compilation.fragments import FragmentTable
from splitrank.feed_settings.campaigns import Campaign
from splitrank.protocol.digests import compute_digest, compute_item_key, compute_name_code
from splitrank.protocol.framing import encode_frame, omit_empty_last_field
from splitrank.protocol.messages import MAX_RESPONSE_BYTES, SyncResponse
from splitrank.protocol.rules import (
    COUNTER_RULES_DIGEST_SIZE,
    NO_RULES,
    RULES_DIGEST_SIZE,
    CampaignRule,
    FeedRules,
    RuleAction,
)
from splitrank.protocol.sync_body import MAX_PROMOTED_UPDATE_COUNT
from splitrank.protocol.versions import Model
from splitrank.protocol.wire import encode_fields

_MAX_PROMOTED_TEXT_BYTES = 750_000  # With SKU codes. A response also has room for the first blocks.
_MAX_UPDATE_BYTES = 1 << 17  # For each library.
_MAX_LIBRARY_BYTES = 64 << 20  # For all of them.
_LIBRARY_OVERHEAD_BYTES, _BYTES_PER_ITEM = 8192, 128
_MAX_APPENDED_CHANGE_COUNT = 16
_MAX_EXCESS_CHANGE_FRACTION = 0.25  # Of inherited frames that start before the requested revision.
_MAX_COMPARED_COUNT = 4096  # After more changes, reading the items of the campaigns is faster.


class RegionCampaigns(NamedTuple):
    """Each sequence is by campaign."""

    item_numbers: tuple[bytes, ...]  # Without those that are hidden in the region.
    rules: Sequence[CampaignRule]
    rule_digests: Sequence[bytes]
    last_revisions: Sequence[int]  # At which the rows of its promoted items last changed.


class PromotedItems:
    """The small library of some campaigns in one region, until one of its items changes."""

    def __init__(self, encoder: FrameEncoder, item_numbers: bytes, last_revision: int) -> None:
        numbers = _list_distinct_items(item_numbers)
        self.key, self.last_revision = (encoder.region, item_numbers), last_revision
        self._plan = plan = Plan(numbers, np.ones(len(numbers), np.uint64))
        changes = list(Change)[: Change.RELATED]
        self._revisions = replace(encoder, plan=plan).read_slot_revisions(plan.sorted_slots, None, changes)
        self.counts = ChangeCounts(0)
        self._change_revisions = np.concatenate(self._revisions[: Change.RELATED])
        self.counts.add_changes(tally_changes(self._change_revisions, 0))
        self._inherited_revisions: list[int] = []  # Keys of `_frames`, ascending.
        self._frames: dict[int, Frames] = {}  # By starting revision. They outlast the feature space.
        self._updates: dict[bytes, FragmentTable] = {}  # This and the next are by feature space.
        self._vectors: dict[bytes, bytes] = {}

    def _count_changes(self, since_revision: int) -> int:
        return int(np.count_nonzero(self._change_revisions > since_revision))

    def inherit_frames(self, previous: "PromotedItems", encoder: FrameEncoder) -> None:
        """Append a few changes to the frames of `previous`, which has the same `key`.

        Otherwise one new price would make every worker encode hundreds of frames at the same time.
        """
        changed_slots = find_changed_slots(self._revisions, previous.last_revision)
        is_small = 0 < self._count_changes(previous.last_revision) <= _MAX_APPENDED_CHANGE_COUNT
        if not (previous._frames and is_small) or len(changed_slots.items):  # Only a first frame has vectors.
            return
        tail = replace(encoder, plan=self._plan).encode_overlay(changed_slots, MAX_RESPONSE_BYTES)
        for since_revision, frames in previous._frames.items():
            # A refill adds one table.
            if (frame_count := frames.frame_count + tail.frame_count) < MAX_PROMOTED_UPDATE_COUNT:
                self._frames[since_revision] = frames._replace(
                    content=frames.content + tail.content, frame_count=frame_count, revision=tail.revision
                )
        self._inherited_revisions = sorted(self._frames)

    def _find_frames(self, since_revision: int) -> Frames | None:
        """A change moves the revisions that cursors are rounded to, so inherited frames may start earlier."""
        index = bisect_right(self._inherited_revisions, since_revision)
        if index and since_revision not in self._frames:
            start_revision, count = self._inherited_revisions[index - 1], self._count_changes(since_revision)
            if self._count_changes(start_revision) - count <= _MAX_EXCESS_CHANGE_FRACTION * count:
                return self._frames[start_revision]
        return self._frames.get(since_revision)

    def count_bytes(self) -> int:
        contents = *(each.content for each in self._frames.values()), *self._vectors.values()
        cached_bytes = sum(map(len, contents)) + sum(each.byte_count for each in self._updates.values())
        return _LIBRARY_OVERHEAD_BYTES + _BYTES_PER_ITEM * len(self._plan.item_numbers) + cached_bytes

    def get_updates(self, feature_space: bytes) -> FragmentTable:
        """The caller must keep the table, because only those of the latest spaces stay here."""
        if feature_space not in self._updates:
            self._updates = dict(list(self._updates.items())[-1:]) | {
                feature_space: FragmentTable(_MAX_UPDATE_BYTES)
            }
            self._vectors = {key: value for key, value in self._vectors.items() if key in self._updates}
        return self._updates[feature_space]

    def encode_updates(self, encoder: FrameEncoder, since_revision: int, *, refills_vectors: bool) -> bytes:
        """Return the fields with what changed after `since_revision`; for 0, with every item."""
        encoder = replace(encoder, plan=self._plan)
        if (frames := self._find_frames(since_revision)) is None:
            changed_slots = find_changed_slots(self._revisions, since_revision)
            frames = encoder.encode_overlay(changed_slots, MAX_RESPONSE_BYTES, _MAX_PROMOTED_TEXT_BYTES)
            if (
                len(frames.content) + sum(len(each.content) for each in self._frames.values())
                <= _MAX_UPDATE_BYTES
            ):
                self._frames[since_revision] = frames
        elif frames.feature_space != encoder.feature_space:
            frames = encoder.replace_vectors(frames)
        if refills_vectors and encoder.feature_space not in self._vectors:
            vectors = encoder.encode_vectors(0, self._plan.block_count).content
            self._vectors[encoder.feature_space] = vectors and deflate_vectors(vectors)
        content = frames.content + (self._vectors[encoder.feature_space] if refills_vectors else b"")
        return encode_fields(SyncResponse, promoted_updates=content, keeps_promoted_items=refills_vectors)


class CampaignTracker:
    """All campaigns. It follows the catalog once for each region, whatever the arms and the feature space."""

    def __init__(self, campaigns: Mapping[str, Campaign]) -> None:
        self._campaigns = list(campaigns.items())
        self._item_keys = [b"".join(map(compute_item_key, each.item_ids)) for each in campaigns.values()]
        self._orders: OrderIndex | None = None
        self._history_id = b""
        self._item_numbers: list[list[int]] = []  # By campaign.
        self._item_set: set[int] = set()
        self._regions: dict[str, tuple[int, RegionCampaigns]] = {}  # With the revision that it was read at.
        self._libraries = SizedCache[tuple[str, bytes], PromotedItems](_MAX_LIBRARY_BYTES)  # By `key`.

    def follow_catalog(self, encoder: FrameEncoder, catalog: CatalogState) -> RegionCampaigns:
        """Return the same object until an item of a campaign changes."""
        if catalog.history_id != self._history_id:
            self._history_id, self._regions = catalog.history_id, {}
            self._libraries = SizedCache(_MAX_LIBRARY_BYTES)
        if catalog.orders is not self._orders:
            self._orders, lists = catalog.orders, list(map(catalog.orders.find_items, self._item_keys))
            if lists != self._item_numbers:
                self._item_numbers, self._item_set, self._regions = lists, set(chain(*lists)), {}
        view, region = encoder.view, encoder.region
        names = {ITEMS, PRIORS, PRICES, PRICES + region, AVAILABILITIES, AVAILABILITIES + region}
        chains = list(map(view.get_chain, names))
        revision, state = self._regions.get(region, (0, None))
        if (
            not state
            or encoder.revision < revision
            or (self._item_set and self._has_changes(chains, revision))
        ):
            state = self._read_campaigns(encoder, chains)
        self._regions[region] = encoder.revision, state
        return state

    def _has_changes(self, chains: Sequence[TableChain], since_revision: int) -> bool:
        changes = (each.list_keys(since_revision) for each in chains)
        return any(
            len(keys) > _MAX_COMPARED_COUNT or not self._item_set.isdisjoint(keys.tolist())
            for keys in changes
        )

    def _read_campaigns(self, encoder: FrameEncoder, chains: Sequence[TableChain]) -> RegionCampaigns:
        numbers = np.array(list(chain(*self._item_numbers)), "<u4")
        parts = list(starmap(slice, pairwise(accumulate(map(len, self._item_numbers), initial=0))))
        is_visible = encoder.view.get_availabilities(encoder.region, numbers) != Availability.HIDDEN
        table = np.stack([each.get_rows(numbers, REVISION_DTYPE)["revision"] for each in chains])
        item_revisions = table.max(axis=0).tolist()
        last_revisions = [
            max(item_revisions[part], default=0) if campaign.action != "bury" else 0
            for part, (_, campaign) in zip(parts, self._campaigns, strict=True)
        ]
        item_numbers = tuple(numbers[part][is_visible[part]].tobytes() for part in parts)
        # Variants recognize unchanged lists by their identity.
        for _, state in self._regions.values():
            if state.item_numbers == item_numbers:
                return state._replace(last_revisions=last_revisions)
        rules = [
            _create_rule(*each, numbers) for each, numbers in zip(self._campaigns, item_numbers, strict=True)
        ]
        digests = [compute_digest(encode_frame(rule)) for rule in rules]
        return RegionCampaigns(item_numbers, rules, digests, last_revisions)

    def join_promoted_items(self, state: RegionCampaigns, indexes: Sequence[int]) -> bytes:
        """They form a second, small library. An item may repeat."""
        return b"".join(
            state.item_numbers[each] for each in indexes if self._campaigns[each][1].action != "bury"
        )

    def get_promoted_items(
        self, encoder: FrameEncoder, state: RegionCampaigns, indexes: Sequence[int]
    ) -> PromotedItems:
        last_revision = max([state.last_revisions[index] for index in indexes], default=0)
        key = encoder.region, self.join_promoted_items(state, indexes)
        if (library := self._libraries.get_value(key)) is None or library.last_revision != last_revision:
            previous, library = library, PromotedItems(encoder, key[1], last_revision)
            if previous:
                library.inherit_frames(previous, encoder)
            self._libraries.add_value(key, library, library.count_bytes())
        return library

    def update_size(self, library: PromotedItems) -> None:
        """Call it after `library` has cached more."""
        if self._libraries.get_value(library.key) is library:
            self._libraries.add_value(library.key, library, library.count_bytes())


def _list_distinct_items(item_numbers: bytes) -> NDArray[np.uint32]:
    return np.unique(np.frombuffer(item_numbers, "<u4"))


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
        frozen_source: Model | None = None,
    ) -> None:
        """`frozen_source` is the origin of a frozen model. With it, the digest is the same in every space."""
        self.excluded_sources = excluded_sources
        self.switch_fields = switch_fields
        self.revision = revision
        self.campaign_indexes = campaign_indexes
        self._has_rules = arm_rules != NO_RULES or bool(campaign_indexes)
        self._arm_rules = arm_rules
        # Without counters, the digest is that of release 0.4.0, so an upgrade resends no rules.
        digested_rules = msgspec.structs.replace(arm_rules, frozen_model=frozen_source)
        self._arm_digest = compute_digest(encode_frame(omit_empty_last_field(digested_rules)))
        self._digest_size = COUNTER_RULES_DIGEST_SIZE if arm_rules.counters else RULES_DIGEST_SIZE
        self._campaigns = campaigns
        self._digested_numbers: tuple[bytes, ...] | None = None
        self._digest = b""

    def get_digest(self, state: RegionCampaigns) -> bytes:
        """Return that of its rules, which is empty if it has none."""
        if self._has_rules and state.item_numbers is not self._digested_numbers:
            digests = [self._arm_digest, *map(state.rule_digests.__getitem__, self.campaign_indexes)]
            self._digest = compute_digest(b"".join(digests))[: self._digest_size]
            self._digested_numbers = state.item_numbers
        return self._digest

    def encode_rules(self, state: RegionCampaigns) -> bytes:
        promoted_items = self._campaigns.join_promoted_items(state, self.campaign_indexes)
        rules = msgspec.structs.replace(
            self._arm_rules,
            digest=self.get_digest(state),
            revision=self.revision,
            campaigns=tuple(state.rules[index] for index in self.campaign_indexes),
            promoted_item_count=len(_list_distinct_items(promoted_items)),
        )
        return encode_fields(SyncResponse, rules=rules)
