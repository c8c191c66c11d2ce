"""The operator's actions on versions. Any process may call them, at the same time as any publisher."""

from collections.abc import Callable

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from splitrank.aggregation.heads import read_heads
from splitrank.aggregation.log import ShardLog
from splitrank.aggregation.version_records import LATEST_KEY, MAX_VERSION, RESTORED_KEY, VersionError
from splitrank.config.node import NodeConfig
from splitrank.model.weights import carry_over_weights, create_initial_weights, decode_weights
from splitrank.protocol.versions import Manifest, VersionKind
from splitrank.store.stores import Stores
from splitrank.versions.folding import fold_logs
from splitrank.versions.lineage import commit_version, create_manifest, read_parent
from splitrank.versions.manifests import read_manifests, require_manifest


async def publish_initial_version(config: NodeConfig, stores: Stores, feature_space: bytes) -> Manifest:
    """Publish version 1 if there is none, and return the latest version."""
    settings = config.aggregation
    manifest = create_manifest(settings, None, VersionKind.INITIAL, feature_space, create_initial_weights())
    if published := await commit_version(
        settings, stores.control, manifest, None, (0,) * settings.shard_count
    ):
        return published
    return (await read_parent(settings, stores.control)).manifest


async def publish_now(config: NodeConfig, stores: Stores) -> Manifest:
    """Fold every upload that an available shard has acknowledged, even if there is none."""
    while True:
        parent = await read_parent(config.aggregation, stores.control)
        heads = await read_heads(stores, parent.record)
        manifest, upload_counts = await fold_logs(config.aggregation, stores, parent, heads)
        if published := await commit_version(
            config.aggregation, stores.control, manifest, parent.record, upload_counts
        ):
            return published


async def _publish_successor(
    config: NodeConfig, stores: Stores, create_successor: Callable[[Manifest], Manifest]
) -> Manifest:
    while True:
        parent, record = await read_parent(config.aggregation, stores.control)
        manifest = create_successor(parent)
        if published := await commit_version(
            config.aggregation, stores.control, manifest, record, record.upload_counts
        ):
            return published


async def publish_feature_space(config: NodeConfig, stores: Stores, feature_space: bytes) -> Manifest:
    """Move to `feature_space`. Uploads on earlier versions that are not yet folded become stale."""

    def create_successor(parent: Manifest) -> Manifest:
        weights = carry_over_weights(decode_weights(parent.model.weights))
        return create_manifest(config.aggregation, parent, VersionKind.FEATURE_SPACE, feature_space, weights)

    return await _publish_successor(config, stores, create_successor)


async def publish_weights(config: NodeConfig, stores: Stores, weights: NDArray[np.floating]) -> Manifest:
    """Publish the operator's `weights` in the current feature space."""
    return await _publish_successor(
        config,
        stores,
        lambda parent: create_manifest(
            config.aggregation, parent, VersionKind.OVERRIDE, parent.model.feature_space, weights
        ),
    )


async def roll_back(config: NodeConfig, stores: Stores, version: int) -> Manifest:
    """Publish the weights and the feature space of `version` under a new number.

    The caller checks that the catalog still holds that feature space.
    """
    source = (await require_manifest(stores.control, version)).model

    def create_successor(parent: Manifest) -> Manifest:
        manifest = create_manifest(
            config.aggregation,
            parent,
            VersionKind.ROLLBACK,
            source.feature_space,
            decode_weights(source.weights),
        )
        return replace(manifest, source_version=version)

    return await _publish_successor(config, stores, create_successor)


async def publish_restore(config: NodeConfig, stores: Stores, version_floor: int) -> Manifest:
    """Start the epoch `version_floor + 1` in a restored store, with the version of that number.

    `version_floor` is at least the highest version that any device may have seen. The new version folds the
    uploads that the backup holds. An interrupted call can be repeated.
    """
    settings, store = config.aggregation, stores.control
    if await store.get_value(LATEST_KEY) is not None or await store.get_value(RESTORED_KEY) is None:
        raise VersionError("the store holds no restored versions that await a new epoch")
    parent = await read_parent(settings, store, RESTORED_KEY)
    if not parent.record.version <= version_floor < MAX_VERSION // 2:
        raise VersionError(
            f"version_floor must be in [{parent.record.version}, {MAX_VERSION // 2}), got {version_floor}"
        )
    if newer := await read_manifests(store, parent.record.version + 1, 1):
        raise VersionError(
            f"the backup holds version {newer[0].model.version} but names {parent.record.version} as the "
            "latest; restore a backup whose control group is one snapshot"
        )
    epoch = version_floor + 1
    heads = [
        await ShardLog(stores, shard).start_epoch(epoch, folded_sequence)
        for shard, folded_sequence in enumerate(parent.record.log_ends)
    ]
    manifest, upload_counts = await fold_logs(settings, stores, parent, heads)
    manifest = replace(
        manifest, model=replace(manifest.model, version=epoch), kind=VersionKind.RESTORE, epoch=epoch
    )
    if manifest.log_ends == tuple(head.sequence for head in heads) and (
        published := await commit_version(settings, store, manifest, parent.record, upload_counts)
    ):
        return published
    raise VersionError(f"epoch {epoch} was not started; check `splitrank status` and repeat the restore")
