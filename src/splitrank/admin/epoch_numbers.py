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
_CHECKSUM_KEY = "epoch"


def has_saved_epoch(config: NodeConfig) -> bool:
    return SecretFiles(config.secrets_directory).epoch.exists()


async def require_restored_store(config: NodeConfig, store: Store) -> None:
    """Call this before an import, which would reuse the versions and receipts of an erased store."""
    if has_saved_epoch(config) and await store.get_value(LATEST_KEY) is None:
        raise SplitRankError(
            "this cluster has had versions, but its store is empty; run `splitrank store restore`. To start "
            f"again without a backup, delete {SecretFiles(config.secrets_directory).epoch} on this node"
        )


def load_saved_epoch(config: NodeConfig) -> int:
    with contextlib.suppress(FileNotFoundError, CorruptRecordError):
        return int(decode_record(_CHECKSUM_KEY, SecretFiles(config.secrets_directory).epoch.read_bytes()))
    return 0


def save_epoch(config: NodeConfig, epoch: int) -> None:
    with contextlib.suppress(OSError):  # On a full disk, the node's next poll repeats this.
        if epoch > load_saved_epoch(config) or not has_saved_epoch(config):
            content = encode_record(_CHECKSUM_KEY, str(epoch).encode())
            write_atomically(SecretFiles(config.secrets_directory).epoch, content)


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
