"""Encoding ahead of a release what every device needs at once when a worker changes its feature space."""

import asyncio
from collections.abc import Iterator
from dataclasses import replace

from splitrank.candidates.details import encode_whole_items, list_whole_items
from splitrank.candidates.index import CandidateIndex, WarmRows
from splitrank.candidates.region_variants import VariantSource, get_region_variants
from splitrank.catalog.pages import SLATE_SIZE
from splitrank.environment import get_cpu_time
from splitrank.protocol.messages import BLOCK_SIZE

_SLICE_SECONDS, _PAUSE_FACTOR = 0.002, 4  # Of CPU time; a pause is this many times as long as its slice.
_MAX_ROW_COUNT, _SLICE_ROW_COUNT = 2048, 256  # Of the details of a region.
_SLATE_BLOCK_COUNT = -(-SLATE_SIZE // BLOCK_SIZE)  # A device first gets the vectors of this many blocks.


def _iterate_steps(
    served: CandidateIndex, served_source: VariantSource, index: CandidateIndex, source: VariantSource
) -> Iterator[None]:
    for name, served_variants in list(served_source.regions.items()):
        library, slates = served.get_region(name)
        current, encoder = library.current, replace(library.encoder, feature_space=index.feature_space)
        variants = get_region_variants(source, name, encoder, served.state)
        slates.warm_pages(_SLATE_BLOCK_COUNT)
        yield
        if encoder.region not in index.warm_rows:
            warm = index.warm_rows[encoder.region] = WarmRows(encoder.plan, encoder.revision, {})
            slots = list_whole_items(current.rows)[-_MAX_ROW_COUNT:]
            for start in range(0, len(slots), _SLICE_ROW_COUNT):
                warm.rows.update(encode_whole_items(encoder, slots[start : start + _SLICE_ROW_COUNT]))
                yield
        yield from variants.iterate_warming(served_variants, source, encoder)


async def warm_space(
    served: CandidateIndex, served_source: VariantSource, index: CandidateIndex, source: VariantSource
) -> None:
    """Cancel it before `index` replaces `served`, which would otherwise take its regions back."""
    start_time = get_cpu_time()
    for _ in _iterate_steps(served, served_source, index, source):
        if (cpu_seconds := get_cpu_time() - start_time) >= _SLICE_SECONDS:
            await asyncio.sleep(_PAUSE_FACTOR * cpu_seconds)
            start_time = get_cpu_time()
