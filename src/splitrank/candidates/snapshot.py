"""What kernels see of one catalog revision, one model and one state of the shop's settings."""

import math
from functools import partial

import numpy as np

from splitrank.candidates.assembly import REGION_HALF_SIZE
from splitrank.candidates.fields import encode_value
from splitrank.candidates.index import CandidateIndex, Region
from splitrank.candidates.layout import EXPERIMENT, REGION, SNAPSHOT
from splitrank.candidates.region_variants import RegionVariants, VariantSource, get_region_variants
from splitrank.candidates.samples import clear_sample_cache
from splitrank.catalog.expired_offers import find_first_dated_revision
from splitrank.compilation.fragments import FragmentKey, FragmentTable
from splitrank.compilation.memory import Record, locate_buffer
from splitrank.protocol.messages import SyncResponse
from splitrank.protocol.versions import Model
from splitrank.protocol.wire import encode_fields


class ServingSnapshot:
    """Immutable but for its fragments, which are built when a kernel first misses them.

    It must not be used once the `generation` of its index has changed.
    """

    def __init__(self, index: CandidateIndex, model: Model, variants: VariantSource, samples: Record) -> None:
        """It takes over the cache `samples` from the previous snapshot."""
        clear_sample_cache(samples)
        self.index, self.model, self.variants = index, model, variants
        self.generation = index.generation
        self.fragments = FragmentTable()
        self.regions: list[Region] = []  # This and the next are by the index of a token's region.
        self.region_variants: list[RegionVariants] = []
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
            rules=variants.rules.record,
            samples=samples,
            fragments=self.fragments.record,
        )

    def add_region(self, key: FragmentKey) -> None:
        name = b"".join(half.to_bytes(REGION_HALF_SIZE, "little") for half in key[1:3])
        self.fragments.add_fragment(key, self._create_region(name.rstrip(b"\0").decode()))

    def _create_region(self, token_region: str) -> Record:
        region, state = self.index.get_region(token_region), self.index.state
        variants = get_region_variants(self.variants, token_region, region.library.encoder, state)
        self.regions.append(region)
        self.region_variants.append(variants)
        library_id, encoder = state.catalog_id + token_region.encode(), region.library.encoder
        encode_region_fields = partial(
            encode_fields,
            SyncResponse,
            catalog_revision=state.revision,
            total_block_count=encoder.plan.block_count,
            first_schedule_revision=find_first_dated_revision(state.view, encoder.region),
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
            variants=variants.table.record,
        )
