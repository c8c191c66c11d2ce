"""Bounds on the version numbers that a lost history has used, from sources that outlive the store."""

import contextlib

from splitrank.aggregation.version_records import LATEST_KEY
from splitrank.config.node import NodeConfig
from splitrank.environment import get_unix_time
from splitrank.errors import SplitRankError
from splitrank.protocol.versions import Manifest
from splitrank.runtime.files import write_atomically
from splitrank.runtime.secrets import SecretFiles
from splitrank.store.interface import CorruptRecordError, Store
from splitrank.store.records import decode_record, encode_record
from splitrank.versions.manifests import require_manifest

_MAX_AGE_SECONDS = 10 * 365 * 86400  # Bounds the effect of a wrong clock.
_NEW_CLUSTER_SECONDS = 86400
_CHECKSUM_KEY = "epoch"


def has_saved_epoch(config: NodeConfig) -> bool:
    return SecretFiles(config.secrets_directory).epoch.exists()


def _is_deployment_new(files: SecretFiles) -> bool:
    with contextlib.suppress(FileNotFoundError, ValueError):
        return abs(get_unix_time() - int(files.creation_time.read_bytes())) < _NEW_CLUSTER_SECONDS
    return False


def find_import_obstacle(config: NodeConfig, *, is_new_cluster: bool = False) -> str | None:
    """Return why a store without a version must not begin at version 1, or None if it may.

    Saved files are the same before a cluster's first start and after the loss of every machine, so only
    their age or the operator's `is_new_cluster` distinguishes the two.
    """
    files = SecretFiles(config.secrets_directory)
    if has_saved_epoch(config):
        return (
            "this cluster has had versions, but its store is empty; stop every node and mount its data "
            "volume, or run `splitrank store restore`. To start again without a backup, delete "
            f"{files.epoch} on this node, and import with --new-cluster"
        )
    if is_new_cluster or _is_deployment_new(files):
        return None
    return (
        "the store is empty; if this cluster has never had a catalog, run `splitrank catalog import FILE "
        "--new-cluster`, and otherwise `splitrank store restore`"
    )


async def require_restored_store(config: NodeConfig, store: Store, *, is_new_cluster: bool) -> None:
    """Call this before an import, which would reuse the version numbers of an erased store."""
    obstacle = find_import_obstacle(config, is_new_cluster=is_new_cluster)
    if obstacle and await store.get_value(LATEST_KEY) is None:
        raise SplitRankError(obstacle)


def load_saved_epoch(config: NodeConfig) -> int:
    with contextlib.suppress(FileNotFoundError, CorruptRecordError):
        return int(decode_record(_CHECKSUM_KEY, SecretFiles(config.secrets_directory).epoch.read_bytes()))
    return 0


def save_epoch(config: NodeConfig, epoch: int) -> None:
    with contextlib.suppress(OSError):  # On a full disk, the node's next poll repeats this.
        if epoch > load_saved_epoch(config) or not has_saved_epoch(config):
            content = encode_record(_CHECKSUM_KEY, str(epoch).encode())
            files = SecretFiles(config.secrets_directory)
            write_atomically(files.epoch, content)
            files.creation_time.unlink(missing_ok=True)


async def compute_clock_version(store: Store, parent: Manifest) -> int:
    """Return the version that the epoch of `parent` would have reached by now at one version a second.

    It is the same for an older and a newer copy of that epoch, and only rises, so it passes the epoch of an
    earlier recovery that was lost too.
    """
    first = await require_manifest(store, parent.epoch or 1)
    return max(
        each.model.version + min(max(int(get_unix_time() - each.published_at), 0), _MAX_AGE_SECONDS)
        for each in (first, parent)
    )
