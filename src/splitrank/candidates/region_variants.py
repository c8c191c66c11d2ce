"""The variants of one token's region as fragments, which outlast the revisions that change no campaign."""

from splitrank.candidates.frames import FrameEncoder
from splitrank.candidates.layout import VARIANT, Fragment
from splitrank.candidates.variants import FeedVariant, PromotedItems, RegionCampaigns, VariantSource
from splitrank.compilation.fragments import FragmentKey, FragmentTable
from splitrank.compilation.memory import Record


class RegionVariants:
    def __init__(self, name: str, source: VariantSource, campaigns: RegionCampaigns) -> None:
        self.name, self.campaigns = name, campaigns
        self.table = FragmentTable()
        self._source = source
        self._variants: list[tuple[FeedVariant, PromotedItems]] = []

    def add_fragment(self, key: FragmentKey, encoder: FrameEncoder) -> None:
        kind, first, second, third = key
        if kind == Fragment.VARIANT:
            self.table.add_fragment(key, self._create_variant(encoder, first, second, third))
            return
        variant, promoted = self._variants[second]
        if kind == Fragment.RULES:
            self._source.rules.add_fragment((kind, first, 0, 0), variant.encode_rules(self.campaigns))
        else:
            fields = promoted.encode_updates(encoder, first, refills_vectors=kind == Fragment.PROMOTED_REFILL)
            promoted.get_updates(encoder.feature_space).add_fragment((kind, first, 0, 0), fields)

    def _create_variant(self, encoder: FrameEncoder, segment: int, arm_digits: int, arm_code: int) -> Record:
        segment_code = self._source.segment_codes[segment - 1] if segment else None
        variant = self._source.get_variant(arm_digits, arm_code, segment_code, self.name)
        promoted = self._source.campaigns.get_promoted_items(
            encoder, self.campaigns, variant.campaign_indexes
        )
        self._variants.append((variant, promoted))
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
            promoted_updates=promoted.get_updates(encoder.feature_space).record,
        )
