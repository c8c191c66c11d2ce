"""`store recover` after every copy of a segment file was damaged."""

import asyncio
import contextlib
import shutil
import subprocess
import sys

import pytest

from fixtures.cluster import create_items, run_cluster
from fixtures.http_client import HttpConnection
from fixtures.waiting import wait_until
from splitrank.admin.backup import create_backup
from splitrank.admin.lost_files import discard_lost_files
from splitrank.admin.operator import open_operator
from splitrank.aggregation.log import ShardLog
from splitrank.cluster.etcd.decision_table import OVERRIDE_COMMAND
from splitrank.files.holders import FileLostError
from splitrank.protocol.messages import (
    SYNC_PATH,
    UPLOADS_PATH,
    OutcomeStatus,
    SyncRequest,
    UploadKind,
    UploadRequest,
    UploadResponse,
)
from splitrank.protocol.refusals import RefusalCode
from splitrank.protocol.sync_body import decode_sync_body
from splitrank.protocol.token_format import parse_token
from splitrank.protocol.wire import decode_response, encode_message
from splitrank.simulation.virtual.machines import VirtualFaults

pytestmark = pytest.mark.slow

AGGREGATION_SETTINGS = {"segment_file_bytes": 1, "shard_count": 1, "min_publish_interval_seconds": 1800}
SETTINGS = {"gateway": {"worker_count": 1}, "aggregation": AGGREGATION_SETTINGS}


async def send_message(operator, path, message):
    """Return the first response that is not a temporary refusal."""

    async def send_once():
        address = operator.config.address
        with contextlib.suppress(OSError, EOFError):
            connection = await HttpConnection.open(address.gateway_port, host=address.host)
            with contextlib.closing(connection):
                response = await connection.send_request(path, encode_message(message))
            return response if response.status not in (429, 503) else None

    return await wait_until(send_once, 120)


async def send_upload(operator, number, base_version):
    token = parse_token(operator.issue_token(f"device-{number}"))
    upload = UploadRequest(token, number.to_bytes(16), base_version, UploadKind.DELTA, b"\1")
    return token, await send_message(operator, UPLOADS_PATH, upload)


async def read_status(operator, token, response):
    request = SyncRequest(token=token, receipts=(decode_response(response.body, UploadResponse).receipt,))

    async def read_once():
        return (
            decode_sync_body((await send_message(operator, SYNC_PATH, request)).body)
            .response.outcomes[0]
            .status
        )

    return await wait_until(read_once, 120)


async def check_recovery(
    cluster, operator, recover, is_folded, backup_path, check_damage=lambda: asyncio.sleep(0)
):
    first_upload, log = await send_upload(operator, 1, 1), ShardLog(operator.stores, 0)
    (file,) = await wait_until(lambda: log.files.list_files(0), 120)
    if is_folded:
        await operator.publish()
    await recover()
    assert await operator.get_latest_version() == 1 + is_folded
    for node in cluster.nodes:
        await node.kill()
    for node in cluster.nodes:
        (path,) = node.config.data_directory.rglob(file.entry.name)
        path.write_bytes(bytes(path.stat().st_size))
        shutil.rmtree(node.config.data_directory / "index", ignore_errors=True)
        await node.start()
    await wait_until(lambda: log.files.file_store.is_file_lost(file.entry), 120)
    with pytest.raises(FileLostError):
        await create_backup(operator, backup_path, lambda *_: None)

    await check_damage()
    await recover()
    await cluster.wait_until_ready()
    expected_status = OutcomeStatus.COUNTED if is_folded else OutcomeStatus.LOST
    assert await read_status(operator, *first_upload) == expected_status
    assert (await send_upload(operator, 1, 1))[1].refusal.code == RefusalCode.EXPIRED
    epoch = await operator.get_latest_version()
    second_upload = await send_upload(operator, 2, epoch)
    assert (await operator.publish()).model.version == epoch + 1
    assert await read_status(operator, *second_upload) == OutcomeStatus.COUNTED
    await create_backup(operator, backup_path, lambda *_: None)


@pytest.mark.virtual_time
@pytest.mark.parametrize(("is_folded", "log_group_count"), [(False, 0), (True, 0), (False, 1)])
async def test_lost_file_ends_in_a_new_epoch(tmp_path, is_folded, log_group_count):
    settings = {**SETTINGS, "store": {"log_group_count": log_group_count}}
    async with (
        VirtualFaults(tmp_path, node_count=3, kinds=(), settings=settings) as faults,
        open_operator(faults.cluster.config) as operator,
    ):
        await operator.import_catalog(create_items(20))
        await faults.cluster.wait_until_ready()
        await check_recovery(
            faults.cluster, operator, lambda: discard_lost_files(operator), is_folded, tmp_path / "backup"
        )


async def test_command_recovers_a_single_node(tmp_path):
    async def run_command(*arguments):
        arguments = ("-m", "splitrank", "store", *arguments, "--config", cluster.nodes[0].config_path)
        process = await asyncio.create_subprocess_exec(sys.executable, *arguments, stderr=subprocess.PIPE)
        output = " ".join((await process.communicate())[1].decode().split())
        return process.returncode, output

    async def recover():
        assert (await run_command("recover", "--accept-data-loss"))[0] == 0

    async def is_recovery_advised():
        return any(OVERRIDE_COMMAND in warning for warning in (await operator.get_status()).warnings)

    async def check_damage():
        exit_code, output = await run_command("status")
        assert exit_code == 1 and OVERRIDE_COMMAND in output
        await wait_until(is_recovery_advised)

    async def is_store_complete():
        return (await run_command("status"))[0] == 0

    async with run_cluster(tmp_path / "cluster", create_items(20), settings=SETTINGS) as (cluster, operator):
        await check_recovery(cluster, operator, recover, True, tmp_path / "backup", check_damage)
        await wait_until(is_store_complete)
