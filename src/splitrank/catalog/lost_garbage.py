"""Lost files of blobs that the head does not refer to. They would fail `store status` until collected."""

from splitrank.catalog.blob_contents import get_file_key
from splitrank.catalog.blobs import MARKER_PREFIX, delete_blob
from splitrank.catalog.head import read_head
from splitrank.files.client import FileStore
from splitrank.files.entries import scan_prefix
from splitrank.store.interface import Store


async def delete_lost_garbage(store: Store) -> None:
    # Markers are read first: a blob that was committed by then and is not in a later head never returns.
    markers = {key: state async for key, state in scan_prefix(store, MARKER_PREFIX)}
    head, files = await read_head(store), FileStore(store)
    for blob in head.list_blobs() if head else ():
        markers.pop(blob.marker_key, None)
    for marker_key, state in markers.items():
        entry = await files.get_entry(get_file_key(marker_key.removeprefix(MARKER_PREFIX)))
        if entry and await files.is_file_lost(entry):
            await delete_blob(store, marker_key, state)
