"""What kernels see of one catalog revision, one model and one state of the shop's settings."""

import math
from functools import partial

import numpy as np

from splitrank.candidates.assembly import REGION_HALF_SIZE, SEGMENT_BITS
from splitrank.candidates.fields import encode_value
from splitrank.candidates.index import CandidateIndex, Region
from splitrank.candidates.layout import EXPERIMENT, REGION, SNAPSHOT, VARIANT, Fragment
from splitrank.candidates.variants import FeedVariant, VariantSource
from splitrank.compilation.fragments import FragmentKey, FragmentTable
from splitrank.compilation.memory import Buffer, Record, locate_buffer
from splitrank.protocol.messages import SyncResponse
from splitrank.protocol.versions import Model
from splitrank.protocol.wire import encode_fields


class ServingSnapshot:
    """Immutable but for its fragments, which are built when a kernel first misses them.

    It must not be used once the `generation` of its index has changed.
    """

    def __init__(self, index: CandidateIndex, model: Model, variants: VariantSource) -> None:
        self.index, self.model, self.variants = index, model, variants
        self.generation = index.generation
        self.fragments = FragmentTable()
        self.regions: list[Region] = []  # This and the next are by the index of a token's region.
        self._region_names: list[str] = []
        self._variants: list[tuple[FeedVariant, Region]] = []
        self._campaign_sets: dict[tuple[str, tuple[int, ...]], int] = {}  # The first variant of each.
        model_fields, versions_with_weights = index.encode_model(model)
        state = index.state
        # `variants` keeps the experiments' buckets alive.
        experiments = [
            (each.compute_multiplier(), locate_buffer(each.bucket_arms)) for each in variants.experiments
        ]
        self.record = Record(
            SNAPSHOT,
            revision=state.revision,
            model_version=model.version,
            cohort_threshold=math.ceil(model.comparison_fraction * 2**32),
            feature_space=index.feature_space,
            cohort_seed=model.cohort_seed,
            version_field=encode_value("model_version", model.version),
            model_fields=model_fields,
            versions_with_weights=np.array(versions_with_weights, np.int64),
            dictionary=state.view.display_dictionary if state.counts.next_item_number else b"",
            orders=state.orders.record,
            experiments=np.array(experiments, EXPERIMENT),
            segment_codes=np.array(variants.segment_codes, np.int64),
            lost_revisions=np.array(state.lost_revisions, np.int64),
            fragments=self.fragments.record,
        )

    def add_fragment(self, key: FragmentKey) -> None:
        kind, first, second, third = key
        content: Buffer
        match kind:
            case Fragment.REGION:
                name = b"".join(half.to_bytes(REGION_HALF_SIZE, "little") for half in (first, second))
                content = self._create_region(name.rstrip(b"\0").decode())
            case Fragment.VARIANT:
                content = self._create_variant(*divmod(first, 1 << SEGMENT_BITS), second, third)
            case Fragment.RULES:
                variant, region = self._variants[first]
                content = variant.encode_rules(region.library.encoder, self.index.state.orders)
            case Fragment.PROMOTED_UPDATES:
                variant, region = self._variants[first]
                content = variant.get_updates(region.library.encoder, second)
            case _:
                raise ValueError(f"a snapshot has no fragment of kind {kind}")
        self.fragments.add_fragment(key, content)

    def _create_region(self, token_region: str) -> Record:
        region, state = self.index.get_region(token_region), self.index.state
        self.regions.append(region)
        self._region_names.append(token_region)
        library_id, encoder = state.catalog_id + token_region.encode(), region.library.encoder
        encode_region_fields = partial(
            encode_fields,
            SyncResponse,
            catalog_revision=state.revision,
            total_block_count=encoder.plan.block_count,
            first_schedule_revision=state.view.find_first_schedule_revision(encoder.region),
        )
        return Record(
            REGION,
            region_index=len(self.regions) - 1,
            library_id=library_id,
            encoded_fields=encode_region_fields(library_id=library_id),
            # Only another identifier makes a device drop its tiles and its product page too.
            lost_revision_fields=encode_region_fields(library_id=bytes([library_id[0] ^ 1]) + library_id[1:]),
            library=region.library.record,
            slates=region.slates.record,
        )

    def _create_variant(self, region_index: int, segment: int, arm_digits: int, arm_code: int) -> Record:
        region, variant_index = self.regions[region_index], len(self._variants)
        segment_code = self.variants.segment_codes[segment - 1] if segment else None
        variant = self.variants.get_variant(
            arm_digits, arm_code, segment_code, self._region_names[region_index]
        )
        digest, last_promoted_revision = variant.follow_catalog(
            region.library.encoder, self.index.state.orders
        )
        self._variants.append((variant, region))
        campaign_set = region.library.encoder.region, variant.campaign_indexes
        return Record(
            VARIANT,
            variant_index=variant_index,
            campaign_set_index=self._campaign_sets.setdefault(campaign_set, variant_index),
            rules_revision=variant.revision,
            last_promoted_revision=last_promoted_revision,
            has_exploration="exploration" not in variant.excluded_sources,
            has_new_items="new_items" not in variant.excluded_sources,
            has_orders="orders" not in variant.excluded_sources,
            switch_fields=variant.switch_fields,
            rules_digest=digest,
        )
