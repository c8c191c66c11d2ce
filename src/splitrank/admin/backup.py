"""Backup of every store group to one file, and its restore as a new epoch.

A backup is a SQLite database of the records, followed by the contents of the store's files.
"""

import asyncio
import contextlib
import sys
from collections.abc import Iterable
from functools import partial
from pathlib import Path

import msgspec
from msgspec.structs import replace

from splitrank.access.change_log import CHANGES_PREFIX, merge_change_logs
from splitrank.access.credentials import suspend_credentials
from splitrank.access.formats import CREDENTIALS_NAME
from splitrank.access.records import ACCESS_PREFIX, AccessRecords, list_record_names, read_stored_record
from splitrank.access.revocations import read_erased_revisions
from splitrank.admin.backup_files import BackupFiles, list_backup_entries
from splitrank.admin.epoch_numbers import choose_epoch, load_saved_epoch
from splitrank.admin.epochs import start_epoch
from splitrank.admin.operator import Operator, ProgressCallback
from splitrank.aggregation.log import ShardLog
from splitrank.aggregation.log_files import decode_file_entry
from splitrank.aggregation.version_records import LATEST_KEY
from splitrank.catalog.blob_contents import split_into_chunks
from splitrank.catalog.blobs import BlobStore, get_cache_directory
from splitrank.catalog.head import HEAD_KEY, read_head
from splitrank.config.node import NodeConfig
from splitrank.environment import get_monotonic_time, get_unix_time
from splitrank.errors import SplitRankError
from splitrank.feed_settings.records import SETTINGS_KEY, merge_settings
from splitrank.files.client import FileStore
from splitrank.files.entries import (
    CATALOG_KEY_PREFIX,
    ENTRY_PREFIX,
    FILES_PREFIX,
    PENDING_PREFIX,
    SHARD_KEY_PREFIX,
    FileEntry,
    compute_content_digest,
)
from splitrank.files.holders import get_space_priority
from splitrank.files.local import LocalHolderSet
from splitrank.membership.heartbeats import CONTROLS_KEY, is_node_record
from splitrank.protocol.versions import Manifest
from splitrank.runtime.files import sync_directory
from splitrank.runtime.secrets import SecretFiles, compute_receipt_key_digest
from splitrank.runtime.staging import create_staging_directory
from splitrank.store.compatibility import OWN_FORMAT, require_cluster_format
from splitrank.store.fencing import (
    FENCE_PREFIX,
    INCARNATION_BYTES,
    RESTORING_KEY,
    FencedStore,
    fence_store,
    start_incarnation,
)
from splitrank.store.interface import (
    MAX_COMMIT_BYTES,
    MAX_COMMIT_OPERATIONS,
    Store,
    StoreUnavailableError,
    get_prefix_range,
)
from splitrank.store.quota import StoreFullError
from splitrank.store.sqlite import SqliteStore
from splitrank.store.stores import Stores
from splitrank.versions.follower import UNVERIFIED_EPOCH_KEY
from splitrank.versions.lineage import read_parent

_SUMMARY_KEY = "backup/summary"
# Replaces that key in a backup with files, which an earlier release would restore without them.
_FILES_SUMMARY_KEY = "backup/summary-with-files"
_REPLACED_PREFIXES = (
    SHARD_KEY_PREFIX,
    "versions/",
    "validation/",
    "catalog/",
    CONTROLS_KEY,
    ENTRY_PREFIX,
    PENDING_PREFIX,
)
_MERGED_PREFIXES = (ACCESS_PREFIX, CHANGES_PREFIX, SETTINGS_KEY)
_UNCOPIED_PREFIXES = (*_MERGED_PREFIXES, _SUMMARY_KEY, ENTRY_PREFIX)
_FILE_TIMEOUT_SECONDS = 30.0  # An election must not discard minutes of a restore.
_RETRY_DELAY_SECONDS = 0.2
_MAX_PUT_BYTES = MAX_COMMIT_BYTES - INCARNATION_BYTES  # The limit also covers compared values.
_HAS_VERSIONS_MESSAGE = (
    "this cluster already has versions. If they are from an interrupted restore, that restore has finished, "
    "and `splitrank credential list` shows what to confirm. To replace them, stop every node, erase its data "
    "directory (in an existing etcd, delete the prefix splitrank/), start the nodes and restore again"
)


class BackupSummary(msgspec.Struct, frozen=True):
    version: int  # The latest one that the backup holds.
    record_count: int
    byte_count: int
    receipt_key_digest: str = ""  # Releases before 0.4.0 omit it.


async def _write_entries(store: Store, entries: Iterable[tuple[str, bytes]]) -> None:
    """Write `entries` in order, in as few commits as the limits allow."""
    puts: dict[str, bytes] = {}
    for key, value in entries:
        if len(puts) == MAX_COMMIT_OPERATIONS or sum(map(len, puts.values())) + len(value) > _MAX_PUT_BYTES:
            await store.commit(expected={}, puts=puts)
            puts = {}
        puts[key] = value
    if puts:
        await store.commit(expected={}, puts=puts)


async def _restore_trial_copy(config: NodeConfig, path: Path, files: BackupFiles, version: int) -> None:
    """Restore the backup to a store in its own directory, and read the whole catalog from that store.

    That store reads the backup's `files` where they are, so they take no space again.
    """
    directory = path.with_name("trial")
    config = replace(config, data_directory=directory, secrets_directory=directory)
    async with SqliteStore(directory / "store", quota_bytes=sys.maxsize) as store:
        store.file_holders = holders = LocalHolderSet(store, directory / "files")
        holders.local_disk = files
        try:
            operator = Operator(config, Stores((store,)))
            manifest = await restore_backup(
                operator, path, lambda *_: None, trial_epoch=version + 1, copies_files=False
            )
            head = await read_head(store)
            if head is None or not head.find_space(manifest.model.feature_space):
                raise SplitRankError(f"the catalog lacks the feature space of version {version}")
            for blob in head.list_blobs():
                await BlobStore(store, get_cache_directory(config)).get_blob(blob)
        except SplitRankError as error:
            raise SplitRankError(
                f"no backup was written, because its trial restore failed: {error}"
            ) from error


def _is_backed_up(key: str) -> bool:
    return key.startswith(ENTRY_PREFIX) or not (
        key.startswith((FENCE_PREFIX, FILES_PREFIX)) or is_node_record(key)
    )


async def _copy_snapshots(
    config: NodeConfig, stores: Stores, backup: Store, report_progress: ProgressCallback
) -> tuple[int, int]:
    """Return the numbers of records and of their bytes."""
    expected_bytes = (
        sum([await store.get_usage_fraction() for store in stores.groups]) * config.store.quota_bytes
    )
    record_count = byte_count = 0
    # The control group goes first, so that the logs hold every upload that its versions count.
    for store in stores.groups:
        async for page in store.read_snapshot():
            entries = [
                (key, value)
                for key, value in page
                # A change of `log_group_count` could once leave a log in its former group.
                if _is_backed_up(key) and _get_destination(stores, key) is store
            ]
            await _write_entries(backup, entries)
            record_count += len(entries)
            byte_count += sum(len(value) for _, value in entries)
            report_progress("Copying records", byte_count / expected_bytes)
    return record_count, byte_count


async def _write_backup(
    operator: Operator, path: Path, report_progress: ProgressCallback
) -> tuple[BackupSummary, BackupFiles]:
    config, stores = operator.config, operator.stores
    # A recovery that waits for nodes has one copy left. An unfinished restore has no version.
    fenced_stores = [await fence_store(store, allows_restore=True) for store in stores.groups]
    await read_parent(config.aggregation, stores.control)  # Raises if nothing is published.
    async with contextlib.AsyncExitStack() as holds:
        for store in fenced_stores:  # Unlike a snapshot, these keep none of etcd's history.
            await holds.enter_async_context(FileStore(store).hold_files())
        async with SqliteStore(path) as backup:
            record_count, byte_count = await _copy_snapshots(config, stores, backup, report_progress)
            for fenced_store in fenced_stores:  # Snapshots from both sides of a restore do not match.
                await fenced_store.check_incarnation()
            record = (await read_parent(config.aggregation, backup)).record
            for shard, log_end in enumerate(record.log_ends):
                if (await ShardLog(Stores((backup,)), shard).read_head()).deleted_sequence > log_end:
                    raise SplitRankError(
                        "no backup was written, because uploads expired during it; repeat it"
                    )
            entries = await list_backup_entries(backup)
            byte_count += sum(entry.size for entry in entries)
            key_digest = compute_receipt_key_digest(SecretFiles(config.secrets_directory))
            summary = BackupSummary(record.version, record_count, byte_count, key_digest)
            summary_key = _FILES_SUMMARY_KEY if entries else _SUMMARY_KEY
            await backup.commit(expected={}, puts={summary_key: msgspec.json.encode(summary)})
        files = BackupFiles(path, entries)
        await files.process_entries(
            lambda entry: files.write_content(entry, FileStore(_get_destination(stores, entry.key))),
            partial(report_progress, "Copying files"),
        )
    return summary, files


async def create_backup(operator: Operator, path: Path, report_progress: ProgressCallback) -> BackupSummary:
    """Copy one snapshot of each group while the cluster runs. `path` appears only after a trial restore."""
    exists_error = SplitRankError(f"{path} exists; choose another name for the backup")
    if path.exists():
        raise exists_error
    with create_staging_directory(path.parent) as directory:
        temporary_path = directory / "backup"
        erased_revisions = await read_erased_revisions(operator.stores.control)
        try:
            summary, files = await _write_backup(operator, temporary_path, report_progress)
        except StoreUnavailableError as error:
            with contextlib.suppress(StoreUnavailableError):
                if await read_erased_revisions(operator.stores.control) != erased_revisions:
                    raise SplitRankError(
                        "no backup was written. An erasure ran meanwhile, which ends a backup that seems to "
                        f"have stopped; repeat the backup ({error})"
                    ) from error
            raise
        report_progress("Restoring a trial copy", 0)
        await _restore_trial_copy(operator.config, temporary_path, files, summary.version)
        temporary_path.chmod(0o600)
        try:
            path.touch(0o600, exist_ok=False)  # Another backup may have taken the name meanwhile.
        except FileExistsError:
            raise exists_error from None
        temporary_path.replace(path)
    sync_directory(path.parent)
    return summary


def _parse_shard(key: str) -> int:
    return int(key.split("/")[1])


def _get_destination(stores: Stores, key: str) -> Store:
    """`key` is that of a record or of a file."""
    key = key.removeprefix(ENTRY_PREFIX)
    return stores.get_shard_store(_parse_shard(key)) if key.startswith(SHARD_KEY_PREFIX) else stores.control


async def _verify_backup(
    backup: Store, path: Path, stores: Stores, report_progress: ProgressCallback
) -> tuple[BackupSummary, BackupFiles]:
    encoded_summary = await backup.get_value(_SUMMARY_KEY) or await backup.get_value(_FILES_SUMMARY_KEY)
    if encoded_summary is None:
        raise SplitRankError(f"{path} is not a file written by `splitrank store backup`")
    summary, record_count = msgspec.json.decode(encoded_summary, type=BackupSummary), -1
    byte_counts = dict.fromkeys(stores.groups, 0)
    async for page in backup.read_snapshot():
        for key, value in page:
            byte_counts[_get_destination(stores, key)] += len(key) + len(value)
        record_count += len(page)
        report_progress("Verifying checksums", record_count / summary.record_count)
    if record_count != summary.record_count:
        raise SplitRankError(
            f"{path} has {record_count} of {summary.record_count} records; use another backup"
        )
    files = BackupFiles(path, await list_backup_entries(backup))
    for entry in files.entries:
        if (store := _get_destination(stores, entry.key)).file_holders is None:
            byte_counts[store] += entry.size
    for index, (store, byte_count) in enumerate(byte_counts.items()):
        if byte_count > store.quota_bytes:
            raise SplitRankError(
                f"{path} has {byte_count:,} bytes for store group {index}, which exceeds store.quota_bytes "
                f"({store.quota_bytes:,}); raise that setting on every node, and restart them"
            )
    await files.verify_contents(partial(report_progress, "Verifying files"))
    return summary, files


async def _merge_settings(store: Store, backup: Store) -> dict[str, bytes]:
    """Return the writes that apply the empty store's experiments and campaigns to the backup's.

    They include a copy of the former, from which a repeated restore starts, even one of another backup.
    """
    puts = {}
    if (accepted := await store.get_value(copy_key := f"{RESTORING_KEY}/{SETTINGS_KEY}")) is None:
        accepted = puts[copy_key] = await store.get_value(SETTINGS_KEY) or b""
    try:
        puts[SETTINGS_KEY] = merge_settings(await backup.get_value(SETTINGS_KEY), accepted)
    except SplitRankError as error:
        raise SplitRankError(f"the backup's settings cannot be added to this cluster's: {error}") from error
    return puts


async def _merge_records(records: AccessRecords, backup: Store) -> None:
    """Merge every record that a command can write without a catalog. The empty store's entries are newer.

    Every credential is suspended, because nothing shows whether a node's copy has the last revocation.
    """
    await suspend_credentials(records, await read_stored_record(backup, CREDENTIALS_NAME))
    for name in await list_record_names(backup):
        await records.merge_record(name, await read_stored_record(backup, name))
    await merge_change_logs(records.store, backup)
    await _write_entries(records.store, (await _merge_settings(records.store, backup)).items())


async def _restore_file(store: Store, files: BackupFiles, entry: FileEntry) -> None:
    """The file gets a new name, because a holder may be deleting the copy of an interrupted restore."""
    content, priority = await files.read_range(entry, 0, entry.size), get_space_priority(entry.key)
    file_store, deadline = FileStore(store), get_monotonic_time() + _FILE_TIMEOUT_SECONDS
    restored = None
    while restored is None:
        try:
            restored = await file_store.put_file(
                entry.key, content, metadata=entry.metadata, priority=priority, digest=entry.digest
            )
            restored = restored or await file_store.get_entry(entry.key)  # An earlier attempt listed it.
        except StoreUnavailableError:
            if await asyncio.to_thread(compute_content_digest, content) != entry.digest:
                raise files.create_damage_error(entry) from None
            if get_monotonic_time() > deadline:
                raise
            await asyncio.sleep(_RETRY_DELAY_SECONDS)
    if restored.digest != entry.digest:
        raise files.create_damage_error(entry)


async def _restore_file_as_records(stores: Stores, files: BackupFiles, entry: FileEntry) -> None:
    content = await files.read_range(entry, 0, entry.size)
    if await asyncio.to_thread(compute_content_digest, content) != entry.digest:
        raise files.create_damage_error(entry)
    if entry.key.startswith(SHARD_KEY_PREFIX):
        await ShardLog(stores, _parse_shard(entry.key)).write_file_as_segments(entry, bytes(content))
    elif entry.key.startswith(CATALOG_KEY_PREFIX):
        blob_name = entry.key.removeprefix(CATALOG_KEY_PREFIX)
        await _write_entries(stores.control, split_into_chunks(blob_name, content).items())
    else:
        raise SplitRankError(f"the backup's file {entry.key} cannot become records")


async def _restore_files(stores: Stores, files: BackupFiles, report_progress: ProgressCallback) -> None:
    """A file becomes records in an existing etcd, and if it would take the disks' reserve."""
    refusals: dict[FileEntry, str] = {}

    async def restore_file(entry: FileEntry) -> None:
        if (store := _get_destination(stores, entry.key)).file_holders is None:
            refusals[entry] = ""
            return
        try:
            await _restore_file(store, files, entry)
        except StoreFullError as error:
            refusals[entry] = str(error)

    async def restore_records(entry: FileEntry) -> None:
        if entry in refusals:
            await _restore_file_as_records(stores, files, entry)

    await files.process_entries(restore_file, partial(report_progress, "Restoring files"))
    if not refusals:
        return
    for store in stores.groups:
        refused = [entry for entry in refusals if _get_destination(stores, entry.key) is store]
        if refused and (cause := refusals[refused[0]]):
            byte_count = sum(entry.size for entry in refused)
            if await store.get_usage_fraction() + byte_count / store.quota_bytes > 1:
                raise SplitRankError(
                    f"{cause}, and {byte_count:,} more bytes of records would exceed store.quota_bytes "
                    f"({store.quota_bytes:,}); free that space or raise that setting, and repeat the restore"
                )
    await files.process_entries(restore_records, partial(report_progress, "Restoring files as records"))
    first_sequences: dict[int, int] = {}  # A log's files must precede its records.
    for entry in files.entries:
        if entry in refusals and entry.key.startswith(SHARD_KEY_PREFIX):
            first_sequences.setdefault(
                _parse_shard(entry.key), decode_file_entry(entry).layout.first_sequence
            )
    for shard, first_sequence in first_sequences.items():
        await ShardLog(stores, shard).unfile_segments(first_sequence - 1)


async def _copy_records(
    backup: Store, stores: Stores, summary: BackupSummary, report_progress: ProgressCallback
) -> None:
    """Copy all but the catalog's head and the entries of files."""
    for store in stores.groups:  # Removes what an interrupted restore of another backup has left.
        await store.commit(expected={}, puts={}, deleted_ranges=[*map(get_prefix_range, _REPLACED_PREFIXES)])
    record_count = 0
    async for page in backup.read_snapshot():
        entries_by_store: dict[Store, list[tuple[str, bytes]]] = {store: [] for store in stores.groups}
        for key, value in page:
            if is_node_record(key):  # A backup of release 0.1.0 has its nodes' heartbeats.
                continue
            if key not in (HEAD_KEY, LATEST_KEY) and not key.startswith(_UNCOPIED_PREFIXES):
                entries_by_store[_get_destination(stores, key)].append((key, value))
        for store, entries in entries_by_store.items():
            await _write_entries(store, entries)
        record_count += len(page)
        report_progress("Restoring records", record_count / summary.record_count)


async def restore_backup(
    operator: Operator,
    path: Path,
    report_progress: ProgressCallback,
    *,
    trial_epoch: int = 0,
    copies_files: bool = True,
) -> Manifest:
    """Load `path` into a running cluster that has no version yet, and publish the first of a new epoch.

    Nothing is served or acknowledged before that version. An interrupted restore can be repeated, and the
    repetition fences it. `trial_epoch` is for a copy that no device sees, and need not wait for the clock.
    Without `copies_files`, the store must have one group, which can read the backup's files.
    """
    config = operator.config
    if await operator.get_latest_version():
        raise SplitRankError(_HAS_VERSIONS_MESSAGE)
    async with SqliteStore(path, is_read_only=True) as backup:
        summary, files = await _verify_backup(backup, path, operator.stores, report_progress)
        parent = await read_parent(config.aggregation, backup)  # Raises if shard_count differs.
        epoch = trial_epoch or await choose_epoch(
            backup, parent.manifest, load_saved_epoch(config), get_unix_time()
        )
        await require_cluster_format(operator.stores.control, OWN_FORMAT, "a restore")
        await _merge_settings(operator.stores.control, backup)  # Raises while commands can still remove some.
        if (stores := await start_incarnation(operator.stores, {LATEST_KEY: None})) is None:
            raise SplitRankError(_HAS_VERSIONS_MESSAGE)
        await _copy_records(backup, stores, summary, report_progress)
        if copies_files:
            await _restore_files(stores, files, report_progress)
        else:
            await _write_entries(stores.control, ((each.store_key, each.encode()) for each in files.entries))
        # Gateways follow the catalog's head, so it comes after everything that it refers to.
        await _write_entries(stores.control, await backup.get_range(HEAD_KEY, f"{HEAD_KEY}\0", 1))
        if summary.receipt_key_digest != compute_receipt_key_digest(SecretFiles(config.secrets_directory)):
            await _write_entries(stores.control, [(UNVERIFIED_EPOCH_KEY, str(epoch - 1).encode())])
        await _merge_records(operator.get_access_records(stores), backup)
    try:
        return await start_epoch(operator, stores, parent, epoch, "store restore")
    except SplitRankError:
        assert isinstance(stores.control, FencedStore)
        await stores.control.check_incarnation()  # A later restore deletes the records that this one reads.
        raise
