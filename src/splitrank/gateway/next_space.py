"""A worker's preparation for the release of a feature space that its catalog has loaded."""

import asyncio

from splitrank.candidates.index import CandidateIndex
from splitrank.candidates.space_warming import warm_space
from splitrank.gateway.sync import Release
from splitrank.gateway.variants import VariantSelector


class NextSpace:
    def __init__(self, release: Release, index: CandidateIndex) -> None:
        served, controls, _, switch_revision = release.variants.inputs
        self.variants = VariantSelector(
            served, controls, index.feature_space, switch_revision, release.variants
        )
        self._served_index, self._index = release.candidates, index
        self._task = asyncio.create_task(
            warm_space(release.candidates, release.variants, index, self.variants)
        )

    def is_between(self, served_index: CandidateIndex, index: CandidateIndex | None) -> bool:
        return served_index is self._served_index and index is self._index

    def cancel_warming(self) -> None:
        self._task.cancel()
