"""The variants of one token's region as fragments, which outlast the revisions that change no campaign."""

from collections.abc import Sequence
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


class VariantSource(Protocol):
    campaigns: CampaignTracker
    rules: FragmentTable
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
        self.campaigns, self.rules = CampaignTracker({}), FragmentTable()
        self.regions: dict[str, RegionVariants] = {}
        self._variant = FeedVariant(NO_RULES, 0, self.campaigns, (), (), b"")

    def get_variant(
        self, arm_digits: int, arm_code: int, segment_code: int | None, region: str
    ) -> FeedVariant:
        return self._variant


class _Variant(NamedTuple):
    variant: FeedVariant
    promoted: PromotedItems
    updates: FragmentTable


class RegionVariants:
    """Its source owns it. So it takes that as an argument, because a cycle would outlive both."""

    def __init__(self, name: str, campaigns: RegionCampaigns) -> None:
        self.name, self.campaigns = name, campaigns
        self.table = FragmentTable()
        self._variants: list[_Variant] = []

    def add_fragment(self, key: FragmentKey, source: VariantSource, encoder: FrameEncoder) -> None:
        kind, first, second, _ = key
        if kind == Fragment.VARIANT:
            self.table.add_fragment(key, self._create_variant(key, source, encoder))
            return
        variant, promoted, updates = self._variants[second]
        if kind == Fragment.RULES:
            source.rules.add_fragment((kind, first, 0, 0), variant.encode_rules(self.campaigns))
        else:
            fields = promoted.encode_updates(encoder, first, refills_vectors=kind == Fragment.PROMOTED_REFILL)
            updates.add_fragment((kind, first, 0, 0), fields)

    def _create_variant(self, key: FragmentKey, source: VariantSource, encoder: FrameEncoder) -> Record:
        _, segment, arm_digits, arm_code = key
        segment_code = source.segment_codes[segment - 1] if segment else None
        variant = source.get_variant(arm_digits, arm_code, segment_code, self.name)
        promoted = source.campaigns.get_promoted_items(encoder, self.campaigns, variant.campaign_indexes)
        self._variants.append(_Variant(variant, promoted, promoted.get_updates(encoder.feature_space)))
        return Record(
            VARIANT,
            variant_index=len(self._variants) - 1,
            rules_revision=variant.revision,
            last_promoted_revision=promoted.last_revision,
            has_exploration="exploration" not in variant.excluded_sources,
            has_new_items="new_items" not in variant.excluded_sources,
            has_orders="orders" not in variant.excluded_sources,
            switch_fields=variant.switch_fields,
            rules_digest=variant.get_digest(self.campaigns),
            promoted_counts=promoted.counts.record,
            promoted_updates=self._variants[-1].updates.record,
        )


def get_region_variants(
    source: VariantSource, name: str, encoder: FrameEncoder, state: CatalogState
) -> RegionVariants:
    """`name` is the token's region, and `encoder` that of its library."""
    campaigns, regions = source.campaigns.follow_catalog(encoder, state), source.regions
    if name not in regions or regions[name].campaigns is not campaigns:
        if len(regions) >= _MAX_REGION_COUNT:
            del regions[next(iter(regions))]
        regions[name] = RegionVariants(name, campaigns)
    return regions[name]
