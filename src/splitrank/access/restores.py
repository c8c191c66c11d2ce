"""What a restore does to the access records."""

from pathlib import Path

from splitrank.access.credentials import suspend_credentials
from splitrank.access.formats import CREDENTIALS_NAME
from splitrank.access.records import AccessRecords, list_record_names, merge_records, read_stored_record
from splitrank.runtime.files import write_atomically
from splitrank.runtime.secrets import SecretFiles
from splitrank.store.interface import StoreReader


def _get_marker_path(files: SecretFiles) -> Path:
    return files.access_directory / ".has-served"


def mark_copy_as_served(files: SecretFiles) -> None:
    """Record that the node's copy has followed a store with versions, unlike the copy on a new machine."""
    if not _get_marker_path(files).exists():
        files.access_directory.mkdir(0o700, exist_ok=True)
        write_atomically(_get_marker_path(files), b"")


async def merge_backup(records: AccessRecords, backup: StoreReader) -> None:
    """Merge the backup's records into the store's.

    Every credential is suspended, unless the node's copy has outlived the store and includes `backup`.
    """
    saved = await read_stored_record(backup, CREDENTIALS_NAME)
    current = await records.read_record(CREDENTIALS_NAME)
    is_outdated = merge_records(CREDENTIALS_NAME, current, saved).content != current.content
    if is_outdated or not _get_marker_path(records.files).exists():
        await suspend_credentials(records, saved)
    for name in await list_record_names(backup):
        await records.merge_record(name, await read_stored_record(backup, name))
