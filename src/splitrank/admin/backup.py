"""Backup of every store group to one SQLite file, and its restore as a new epoch."""

import tempfile
from collections.abc import Iterable
from pathlib import Path

import msgspec

from splitrank.admin.operator import Operator, ProgressCallback
from splitrank.aggregation.version_records import LATEST_KEY, MAX_VERSION, RESTORED_KEY
from splitrank.catalog.blobs import MARKER_PREFIX
from splitrank.catalog.head import HEAD_KEY
from splitrank.errors import SplitRankError
from splitrank.protocol.versions import Manifest
from splitrank.runtime.files import sync_directory
from splitrank.store.interface import MAX_COMMIT_BYTES, MAX_COMMIT_OPERATIONS, Store, get_prefix_range
from splitrank.store.sqlite import SqliteStore
from splitrank.versions.lineage import read_parent
from splitrank.versions.releases import publish_restore

_SUMMARY_KEY = "backup/summary"
_SHARD_PREFIX = "shards/"


class BackupSummary(msgspec.Struct, frozen=True):
    version: int  # The latest one that the backup holds.
    record_count: int
    byte_count: int


async def _write_entries(store: Store, entries: Iterable[tuple[str, bytes]]) -> None:
    """Write `entries` in order, in as few commits as the limits allow."""
    puts: dict[str, bytes] = {}
    for key, value in entries:
        if len(puts) == MAX_COMMIT_OPERATIONS or sum(map(len, puts.values())) + len(value) > MAX_COMMIT_BYTES:
            await store.commit(expected={}, puts=puts)
            puts = {}
        puts[key] = value
    if puts:
        await store.commit(expected={}, puts=puts)


async def create_backup(operator: Operator, path: Path, report_progress: ProgressCallback) -> BackupSummary:
    """Copy one snapshot of each group while the cluster runs. `path` appears only once it is complete."""
    config, stores = operator.config, operator.stores
    if path.exists():
        raise SplitRankError(f"{path} exists; choose another name for the backup")
    await read_parent(config.aggregation, stores.control)  # Raises if nothing is published.
    usages = [await store.get_usage_fraction() for store in stores.groups]
    expected_bytes = sum(usages) * config.store.quota_bytes
    record_count = byte_count = 0
    with tempfile.TemporaryDirectory(dir=path.parent, prefix=f".{path.name}.") as directory:
        temporary_path = Path(directory) / path.name
        async with SqliteStore(temporary_path) as backup:
            # The control group goes last, so that its versions cover every base version in the logs.
            for store in reversed(stores.groups):
                async for page in store.read_snapshot():
                    await _write_entries(backup, page)
                    record_count += len(page)
                    byte_count += sum(len(value) for _, value in page)
                    report_progress("Copying records", byte_count / expected_bytes)
            version = (await read_parent(config.aggregation, backup)).record.version
            summary = BackupSummary(version, record_count, byte_count)
            await backup.commit(expected={}, puts={_SUMMARY_KEY: msgspec.json.encode(summary)})
        temporary_path.chmod(0o600)
        temporary_path.rename(path)
    sync_directory(path.parent)
    return summary


async def _verify_backup(backup: Store, path: Path, report_progress: ProgressCallback) -> BackupSummary:
    encoded_summary = await backup.get_value(_SUMMARY_KEY)
    if encoded_summary is None:
        raise SplitRankError(f"{path} is not a file written by `splitrank store backup`")
    summary, record_count = msgspec.json.decode(encoded_summary, type=BackupSummary), -1
    async for page in backup.read_snapshot():
        record_count += len(page)
        report_progress("Verifying checksums", record_count / summary.record_count)
    if record_count != summary.record_count:
        raise SplitRankError(
            f"{path} has {record_count} of {summary.record_count} records; use another backup"
        )
    return summary


async def restore_backup(
    operator: Operator, path: Path, version_floor: int, report_progress: ProgressCallback
) -> Manifest:
    """Load `path` into a running cluster that has no version yet, and publish `version_floor + 1`.

    Nothing is served or acknowledged before that version, and an interrupted restore can be repeated.
    """
    config, stores = operator.config, operator.stores
    if await stores.control.get_value(LATEST_KEY) is not None:
        raise SplitRankError(
            "this cluster already has versions; to replace them, stop every node, erase its data directory, "
            "start the nodes and restore again"
        )
    async with SqliteStore(path, is_read_only=True) as backup:
        summary = await _verify_backup(backup, path, report_progress)
        await read_parent(config.aggregation, backup)  # Raises if shard_count differs.
        if not summary.version <= version_floor < MAX_VERSION // 2:
            raise SplitRankError(
                f"version_floor must be in [{summary.version}, {MAX_VERSION // 2}), got {version_floor}"
            )
        for store in stores.groups:  # Removes what an interrupted restore of another backup has left.
            ranges = [get_prefix_range(prefix) for prefix in (_SHARD_PREFIX, "versions/", "catalog/")]
            await store.commit(expected={}, puts={}, deleted_ranges=ranges)
        # The nodes act on these keys, so they come after everything that they refer to.
        final_entries: dict[str, bytes] = {}
        record_count = 0
        async for page in backup.read_snapshot():
            entries_by_store: dict[Store, list[tuple[str, bytes]]] = {store: [] for store in stores.groups}
            for key, value in page:
                if key.startswith(_SHARD_PREFIX):
                    entries_by_store[stores.get_shard_store(int(key.split("/")[1]))].append((key, value))
                elif key.startswith(MARKER_PREFIX) or key in (HEAD_KEY, LATEST_KEY):
                    final_entries[RESTORED_KEY if key == LATEST_KEY else key] = value
                elif key not in (_SUMMARY_KEY, RESTORED_KEY):
                    entries_by_store[stores.control].append((key, value))
            for store, entries in entries_by_store.items():
                await _write_entries(store, entries)
            record_count += len(page)
            report_progress("Restoring records", record_count / summary.record_count)
    await _write_entries(stores.control, final_entries.items())
    await operator.catalog.start_epoch(version_floor + 1)
    return await publish_restore(config, stores, version_floor)
