"""The operator's actions on versions. Any process may call them, at the same time as any publisher.

The control group of `stores` must be fenced, or an action could continue after a restore.
"""

from collections.abc import Callable, Sequence

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from splitrank.aggregation.heads import read_heads
from splitrank.aggregation.log import Head
from splitrank.aggregation.version_records import VersionError
from splitrank.config.node import NodeConfig
from splitrank.membership.heartbeats import CONTROLS_KEY, read_controls
from splitrank.model.quality_signal import replaces_weights
from splitrank.model.shapes import (
    DEFAULT_SHAPE,
    convert_weights,
    decode_manifest_weights,
)
from splitrank.model.weights import create_starting_weights
from splitrank.protocol.versions import Manifest, VersionKind
from splitrank.store.interface import Store
from splitrank.store.stores import Stores
from splitrank.versions.folding import fold_logs
from splitrank.versions.gated_manifests import carry_over_training, name_fit_source, resume_monitoring
from splitrank.versions.lineage import (
    Draft,
    SpaceConditionReader,
    Version,
    commit_version,
    create_manifest,
    read_parent,
)
from splitrank.versions.manifests import require_manifest
from splitrank.versions.precedence import defer_publishers
from splitrank.versions.validation_records import read_head_and_condition


async def publish_initial_version(
    config: NodeConfig,
    stores: Stores,
    feature_space: bytes,
    read_space_condition: SpaceConditionReader | None = None,
) -> Manifest:
    """Publish version 1 if there is none, and return the latest version."""
    settings, weights = config.aggregation, create_starting_weights()
    manifest = create_manifest(settings, None, VersionKind.INITIAL, feature_space, weights)
    draft = Draft(manifest, (0,) * settings.shard_count)
    if published := await commit_version(settings, stores.control, draft, None, read_space_condition):
        return published
    return (await read_parent(settings, stores.control)).manifest


async def publish_now(config: NodeConfig, stores: Stores) -> Manifest:
    """Fold every upload that an available shard has acknowledged, even if there is none."""
    async with defer_publishers(stores.control):
        while True:
            parent = await read_parent(config.aggregation, stores.control)
            heads = await read_heads(stores, parent.record)
            draft = await fold_logs(config.aggregation, stores, parent, heads)
            if published := await commit_version(config.aggregation, stores.control, draft, parent.record):
                return published


async def _publish_successor(
    config: NodeConfig,
    stores: Stores,
    create_successor: Callable[[Manifest], Manifest],
    read_space_condition: SpaceConditionReader | None = None,
) -> Manifest:
    settings = config.aggregation
    async with defer_publishers(stores.control):
        while True:
            parent, record = await read_parent(settings, stores.control)
            manifest = create_successor(parent)
            encoded_alert = b"" if replaces_weights(manifest, parent) else None
            draft = Draft(manifest, record.upload_counts, encoded_alert=encoded_alert)
            if published := await commit_version(
                settings, stores.control, draft, record, read_space_condition
            ):
                return published


async def publish_feature_space(
    config: NodeConfig,
    stores: Stores,
    feature_space: bytes,
    read_space_condition: SpaceConditionReader | None = None,
) -> Manifest:
    """Move to `feature_space`. Uploads on earlier versions that are not yet folded become stale."""

    def create_successor(parent: Manifest) -> Manifest:
        kind, weights = VersionKind.FEATURE_SPACE, decode_manifest_weights(parent)
        return carry_over_training(
            create_manifest(config.aggregation, parent, kind, feature_space, weights), parent
        )

    return await _publish_successor(config, stores, create_successor, read_space_condition)


async def publish_weights(config: NodeConfig, stores: Stores, weights: NDArray[np.floating]) -> Manifest:
    """Publish the operator's `weights`, which are for the current feature space and shape."""
    current = (await read_parent(config.aggregation, stores.control)).manifest
    feature_space = current.model.feature_space

    def create_successor(parent: Manifest) -> Manifest:
        if (parent.model.feature_space, parent.shape) != (feature_space, current.shape):
            raise VersionError(
                f"the weights are for version {current.model.version}, but version {parent.model.version} "
                "has another feature space or shape"
            )
        return create_manifest(config.aggregation, parent, VersionKind.OVERRIDE, feature_space, weights)

    return await _publish_successor(config, stores, create_successor)


async def _has_chosen_weights(store: Store, manifest: Manifest) -> bool:
    """Return whether the latest release of weights up to `manifest` was a command of the operator.

    A fit of release 0.4.0 or earlier does not name its source, and therefore counts as one.
    """
    while manifest.kind not in (VersionKind.INITIAL, VersionKind.ROLLBACK, VersionKind.OVERRIDE):
        earlier_version = min(manifest.training.validation.validated_version, manifest.parent_version)
        manifest = await require_manifest(store, earlier_version)
    return manifest.kind is not VersionKind.INITIAL and not manifest.training.validation.accepted_by


async def accepts_fitted_weights(store: Store, latest: Version) -> bool:
    """A fit replaces only the starting weights or another fit, and only while training is on."""
    return (
        latest.manifest.shape == DEFAULT_SHAPE
        and not any(latest.record.upload_counts)
        and (await read_controls(store)).is_training_enabled
        and not await _has_chosen_weights(store, latest.manifest)
    )


async def publish_fitted_weights(
    config: NodeConfig,
    stores: Stores,
    weights: NDArray[np.floating],
    base: Manifest,
    source: str,
    held_out_revision: int,
) -> Manifest | None:
    """Publish `weights`, which beat those of `base` on the import of `source` at `held_out_revision`.

    Return None if a fit is no longer accepted, or the weights, the feature space or the import were replaced.
    """
    settings, store, feature_space = config.aggregation, stores.control, base.model.feature_space
    async with defer_publishers(store):
        while True:
            parent, record = latest = await read_parent(settings, store)
            head, conditions = await read_head_and_condition(store)
            conditions[CONTROLS_KEY] = await store.get_value(CONTROLS_KEY)
            if (
                not await accepts_fitted_weights(store, latest)
                or parent.model.feature_space != feature_space
                or parent.training.validation.validated_version > base.model.version
                or head.held_out_revision > held_out_revision + 1
            ):
                return None
            manifest = create_manifest(settings, parent, VersionKind.OVERRIDE, feature_space, weights)
            manifest = name_fit_source(manifest, source)
            draft = Draft(manifest, record.upload_counts, conditions=conditions, encoded_alert=b"")
            if published := await commit_version(settings, store, draft, record):
                return published


async def roll_back(
    config: NodeConfig, stores: Stores, version: int, read_space_condition: SpaceConditionReader | None = None
) -> Manifest:
    """Publish the validated weights and the feature space of `version` under a new number."""
    source = await require_manifest(stores.control, version)
    shape = DEFAULT_SHAPE
    weights = convert_weights(decode_manifest_weights(source), source.shape, shape)

    def create_successor(parent: Manifest) -> Manifest:
        manifest = create_manifest(
            config.aggregation, parent, VersionKind.ROLLBACK, source.model.feature_space, weights, shape
        )
        return resume_monitoring(replace(manifest, source_version=version), source)

    return await _publish_successor(config, stores, create_successor, read_space_condition)


async def publish_restore(
    config: NodeConfig, stores: Stores, parent: Version, heads: Sequence[Head], *, keeps_floors: bool = False
) -> Manifest:
    """Start the epoch of `heads` with the version of that number, which folds the uploads that remain.

    `stores` come from `start_incarnation`, and hold the backup except for its pointer to `parent`.
    """
    epoch = heads[0].epoch
    draft = await fold_logs(config.aggregation, stores, parent, heads)
    model = replace(draft.manifest.model, version=epoch)
    draft = draft._replace(
        manifest=replace(draft.manifest, model=model, kind=VersionKind.RESTORE, epoch=epoch),
        keeps_floors=keeps_floors,
    )
    if draft.manifest.log_ends == tuple(head.sequence for head in heads) and (
        published := await commit_version(config.aggregation, stores.control, draft, parent.record)
    ):
        return published
    raise VersionError(f"epoch {epoch} was not started; check `splitrank status` and repeat the restore")
