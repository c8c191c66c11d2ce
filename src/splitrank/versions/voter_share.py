"""The share of a trial's cohort that can vote. Old apps and some settings stop all devices but attackers."""

from splitrank.protocol.versions import Manifest
from splitrank.store.interface import StoreReader
from splitrank.versions.manifests import read_manifests

_PAGE_LENGTH = 128


async def read_voter_share(store: StoreReader, parent: Manifest, fold: Manifest, voter_limit: float) -> float:
    """Return a lower bound for the trial through `fold`. `voter_limit` follows from the settings."""
    return (
        voter_limit * await _read_voting_app_share(store, parent, fold)
        if parent.model.candidate_weights
        else 1.0
    )


async def _read_voting_app_share(store: StoreReader, parent: Manifest, fold: Manifest) -> float:
    """Return a lower bound, because each DELTA counts as another device."""
    base_versions, tallies = set(), list(fold.tallies)
    end_version = parent.model.version + 1
    for version in range(parent.training.validation.trial_version, end_version, _PAGE_LENGTH):
        for manifest in await read_manifests(store, version, min(_PAGE_LENGTH, end_version - version)):
            tallies += manifest.tallies
            if manifest.model.training_weights:  # Otherwise the apps of all releases send a DELTA.
                base_versions.add(manifest.model.version)
    tallies = [each for each in tallies if each.base_version in base_versions]
    voter_count = sum(each.comparison_count for each in tallies)
    old_app_delta_count = sum(each.delta_count - each.training_delta_count for each in tallies)
    cohort_size = voter_count + parent.model.comparison_fraction * old_app_delta_count
    return voter_count / cohort_size if cohort_size else 1.0
