"""The variants of one token's region as fragments, which outlast the revisions that change no campaign."""

from collections import Counter, OrderedDict
from collections.abc import Sequence
from itertools import count
from typing import NamedTuple, Protocol

from splitrank.candidates.frames import FrameEncoder
from splitrank.candidates.index import CatalogState
from splitrank.candidates.layout import VARIANT, Fragment
from splitrank.candidates.variants import CampaignTracker, FeedVariant, PromotedItems, RegionCampaigns
from splitrank.compilation.fragments import FragmentKey, FragmentTable
from splitrank.compilation.memory import Record
from splitrank.feed_settings.experiments import Experiment
from splitrank.protocol.rules import NO_RULES

_MAX_REGION_COUNT = 512  # Tokens may name regions that the catalog lacks.
_MAX_VARIANT_BYTES = 96 << 20  # Of all regions, with the promoted items that they keep alive.
_BYTES_PER_VARIANT = 3000  # See journal/bug-variants-leak-memory.md.


class _Variant(NamedTuple):
    variant: FeedVariant
    promoted: PromotedItems
    updates: FragmentTable
    table: FragmentTable  # Its record is there, under `key`.
    key: FragmentKey


class VariantCache:
    """The objects behind the VARIANT records of all regions. An eviction also discards the record."""

    def __init__(self) -> None:
        self.variants: OrderedDict[int, _Variant] = OrderedDict()  # By `variant_index`, the oldest first.
        self._indexes = count()
        self._reference_counts: Counter[PromotedItems] = Counter()
        self._promoted_sizes: dict[PromotedItems, int] = {}
        self._promoted_bytes = 0

    def add_variant(self, variant: _Variant) -> int:
        """Return its `variant_index`."""
        self._reference_counts[variant.promoted] += 1
        self.variants[index := next(self._indexes)] = variant
        self.update_size(variant.promoted)
        return index

    def update_size(self, promoted: PromotedItems) -> None:
        size = promoted.count_bytes()
        self._promoted_bytes += size - self._promoted_sizes.get(promoted, 0)
        self._promoted_sizes[promoted] = size

    def evict_variants(self) -> None:
        while (
            self.variants
            and self._promoted_bytes + _BYTES_PER_VARIANT * len(self.variants) > _MAX_VARIANT_BYTES
        ):
            _, (_, promoted, _, table, key) = self.variants.popitem(last=False)
            table.discard_fragment(key)
            self._reference_counts[promoted] -= 1
            if not self._reference_counts[promoted]:
                del self._reference_counts[promoted]
                self._promoted_bytes -= self._promoted_sizes.pop(promoted)


class VariantSource(Protocol):
    campaigns: CampaignTracker
    rules: FragmentTable
    cache: VariantCache
    regions: "dict[str, RegionVariants]"  # By the token's region.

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
        self.campaigns, self.rules, self.cache = CampaignTracker({}), FragmentTable(), VariantCache()
        self.regions: dict[str, RegionVariants] = {}
        self._variant = FeedVariant(NO_RULES, 0, self.campaigns, (), (), b"")

    def get_variant(
        self, arm_digits: int, arm_code: int, segment_code: int | None, region: str
    ) -> FeedVariant:
        return self._variant


class RegionVariants:
    """Its source owns it. So it takes that as an argument, because a cycle would outlive both."""

    def __init__(self, name: str, campaigns: RegionCampaigns) -> None:
        self.name, self.campaigns = name, campaigns
        self.table = FragmentTable()

    def add_fragment(self, key: FragmentKey, source: VariantSource, encoder: FrameEncoder) -> None:
        kind, first, second, _ = key
        if kind == Fragment.VARIANT:
            source.cache.evict_variants()
            self.table.add_fragment(key, self._create_variant(key, source, encoder))
            return
        variant, promoted, updates, *_ = source.cache.variants[second]
        if kind == Fragment.RULES:
            source.rules.add_fragment((kind, first, 0, 0), variant.encode_rules(self.campaigns))
        else:
            fields = promoted.encode_updates(encoder, first, refills_vectors=kind == Fragment.PROMOTED_REFILL)
            updates.add_fragment((kind, first, 0, 0), fields)
            source.campaigns.update_size(promoted)
            source.cache.update_size(promoted)

    def _create_variant(self, key: FragmentKey, source: VariantSource, encoder: FrameEncoder) -> Record:
        _, segment, arm_digits, arm_code = key
        segment_code = source.segment_codes[segment - 1] if segment else None
        variant = source.get_variant(arm_digits, arm_code, segment_code, self.name)
        promoted = source.campaigns.get_promoted_items(encoder, self.campaigns, variant.campaign_indexes)
        updates = promoted.get_updates(encoder.feature_space)
        return Record(
            VARIANT,
            variant_index=source.cache.add_variant(_Variant(variant, promoted, updates, self.table, key)),
            rules_revision=variant.revision,
            last_promoted_revision=promoted.last_revision,
            has_exploration="exploration" not in variant.excluded_sources,
            has_new_items="new_items" not in variant.excluded_sources,
            has_orders="orders" not in variant.excluded_sources,
            switch_fields=variant.switch_fields,
            rules_digest=variant.get_digest(self.campaigns),
            promoted_counts=promoted.counts.record,
            promoted_updates=updates.record,
        )


def get_region_variants(
    source: VariantSource, name: str, encoder: FrameEncoder, state: CatalogState
) -> RegionVariants:
    """`name` is the token's region, and `encoder` that of its library."""
    campaigns, regions = source.campaigns.follow_catalog(encoder, state), source.regions
    source.cache.evict_variants()  # The updates of promoted items also grow between two new variants.
    if name not in regions or regions[name].campaigns is not campaigns:
        if len(regions) >= _MAX_REGION_COUNT:
            del regions[next(iter(regions))]
        regions[name] = RegionVariants(name, campaigns)
    return regions[name]
