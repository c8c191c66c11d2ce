"""Choosing an epoch above every number that a lost history has used. See journal/epochs-from-the-clock.md."""

import contextlib

from splitrank.aggregation.version_records import LATEST_KEY, MAX_VERSION
from splitrank.config.node import NodeConfig
from splitrank.errors import SplitRankError
from splitrank.protocol.versions import Manifest
from splitrank.runtime.files import write_atomically
from splitrank.runtime.secrets import SecretFiles
from splitrank.store.interface import CorruptRecordError, Store
from splitrank.store.records import decode_record, encode_record
from splitrank.versions.manifests import require_manifest
from splitrank.versions.pacing import MAX_LEAD_SECONDS

_MIN_UNIX_TIME = 1_700_000_000  # In 2023, before the first release.
_MAX_AGE_SECONDS = 10 * 365 * 86400  # Of a surviving version. It bounds the effect of a wrong clock.
_MIN_SKIPPED_COUNT = 100_000  # A year of versions at the default cadence.
_CHECKSUM_KEY = "epoch"


def has_saved_epoch(config: NodeConfig) -> bool:
    return SecretFiles(config.secrets_directory).epoch.exists()


def describe_empty_store(config: NodeConfig) -> str:
    """Return what the operator can do about a store without a version."""
    if has_saved_epoch(config):
        return (
            "this cluster has had versions, but its store is empty; stop every node and mount its data "
            "volume, or run `splitrank store restore`. To start again without a backup, delete "
            f"{SecretFiles(config.secrets_directory).epoch} on this node, and import with --new-cluster"
        )
    return (
        "the store is empty; if this cluster has never had a catalog, run `splitrank catalog import FILE "
        "--new-cluster`, and otherwise `splitrank store restore`"
    )


async def require_restored_store(config: NodeConfig, store: Store, *, may_start_cluster: bool) -> None:
    """Call this before an import, which would reuse the version numbers of an erased store.

    Saved files are the same before a cluster's first start and after the loss of every machine, so only the
    operator's `may_start_cluster` distinguishes the two.
    """
    if (has_saved_epoch(config) or not may_start_cluster) and await store.get_value(LATEST_KEY) is None:
        raise SplitRankError(describe_empty_store(config))


def load_saved_epoch(config: NodeConfig) -> int:
    with contextlib.suppress(FileNotFoundError, CorruptRecordError):
        return int(decode_record(_CHECKSUM_KEY, SecretFiles(config.secrets_directory).epoch.read_bytes()))
    return 0


def save_epoch(config: NodeConfig, epoch: int) -> None:
    with contextlib.suppress(OSError):  # On a full disk, the node's next poll repeats this.
        if epoch > load_saved_epoch(config) or not has_saved_epoch(config):
            content = encode_record(_CHECKSUM_KEY, str(epoch).encode())
            write_atomically(SecretFiles(config.secrets_directory).epoch, content)


async def choose_epoch(store: Store, parent: Manifest, known_epoch: int, unix_time: float) -> int:
    """Return the epoch that follows `parent`, which is the latest surviving version in `store`.

    That is the next second of `unix_time`, because `wait_until_unix_time` kept every lost number below it.
    If the surviving numbers contradict the clock, the epoch is counted from them instead.
    """
    known_version = max(parent.model.version, known_epoch)
    is_plausible = _MIN_UNIX_TIME < unix_time < max(parent.published_at, _MIN_UNIX_TIME) + _MAX_AGE_SECONDS
    if is_plausible and known_version <= unix_time + MAX_LEAD_SECONDS:
        epoch = max(int(unix_time), known_version) + 1
    else:
        # One version a second, so that a later attempt from any copy of this epoch passes an earlier one.
        first = await require_manifest(store, parent.epoch or 1)
        extrapolated_versions = [
            each.model.version + min(max(int(unix_time - each.published_at), 0), _MAX_AGE_SECONDS)
            for each in (first, parent)
        ]
        epoch = max(known_version, *extrapolated_versions) + _MIN_SKIPPED_COUNT
    if epoch > MAX_VERSION - _MIN_SKIPPED_COUNT:
        raise SplitRankError(
            f"the next epoch must be at most {MAX_VERSION - _MIN_SKIPPED_COUNT}, got {epoch} at Unix time "
            f"{unix_time:.0f}; correct the clocks"
        )
    return epoch
