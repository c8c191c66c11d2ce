"""Giving up the files that no node can read. See journal/bug-lost-files.md."""

from splitrank.admin.epochs import finish_recovery
from splitrank.admin.operator import Operator
from splitrank.aggregation.log import ShardLog
from splitrank.catalog.lost_garbage import delete_lost_garbage
from splitrank.store.fencing import delete_record_for_recovery


async def discard_lost_files(operator: Operator) -> int:
    """Read every segment file, delete those that are lost, and return their number.

    A retry or a fold may need a file that has not expired. So its deletion fences the log until a new epoch.
    """
    await finish_recovery(operator)  # On SQLite, no node continues an interrupted call.
    await delete_lost_garbage(operator.stores.control)
    file_count = 0
    for shard in range(operator.config.aggregation.shard_count):
        log = ShardLog(operator.stores, shard)
        for file in await log.files.list_files(0):
            if not await log.files.file_store.is_file_lost(file.entry):
                continue
            await log.renew_fence()
            if await log.files.find_file(file.layout.last_sequence) != file:
                continue  # Retention, an erasure or an epoch has deleted or replaced it.
            if file.layout.last_sequence <= (await log.read_head()).deleted_sequence:
                await log.files.delete_file(file)
                file_count += 1
            elif await delete_record_for_recovery(log.store, file.entry.store_key, file.entry.encode()):
                await finish_recovery(operator)
                file_count += 1
    return file_count
