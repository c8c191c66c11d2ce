import asyncio
import contextlib
import json
import shutil
import signal

import aiohttp
import pytest

from fixtures.cluster import run_cluster
from fixtures.devices import (
    RecordingObserver,
    add_uploading_devices,
    run_device,
    wait_for_new_acknowledgments,
)
from fixtures.waiting import wait_until
from splitrank.cluster import key_rotation
from splitrank.cluster.children import get_metrics_directory
from splitrank.cluster.supervisor import run_node
from splitrank.errors import SplitRankError
from splitrank.protocol.messages import UPLOADS_PATH, OutcomeStatus, UploadKind, UploadRequest
from splitrank.protocol.token_format import parse_token
from splitrank.protocol.wire import encode_message

pytestmark = pytest.mark.slow


async def test_rolling_restart_and_key_rotation_lose_nothing_and_fail_no_device(tmp_path):
    observer = RecordingObserver()
    async with run_cluster(tmp_path, node_count=3) as (cluster, operator):
        old_token = operator.issue_token("phone-with-old-key")
        with contextlib.ExitStack() as stack:
            traffic = asyncio.create_task(add_uploading_devices(stack, cluster.gateways, operator, observer))
            key_rotation.update_key_files(tmp_path, key_rotation.add_key)
            for node in cluster.nodes:
                await wait_for_new_acknowledgments(observer)
                await node.stop()
                await wait_for_new_acknowledgments(observer)
                await node.start()
                await cluster.wait_until_ready()
            key_rotation.update_key_files(tmp_path, key_rotation.activate_key)
            await wait_for_new_acknowledgments(observer)
            traffic.cancel()
            await wait_until(lambda: observer.acknowledged_ids == observer.trained_ids)
            await operator.publish()
            await wait_until(lambda: observer.outcomes.keys() == observer.trained_ids)
        assert set(observer.outcomes.values()) == {OutcomeStatus.COUNTED}
        assert observer.token_refusal_count == 0
        for node in cluster.nodes:
            assert all(json.loads(line)["node"] for line in node.log_path.read_text().splitlines())
        versions = (await operator.get_status()).recent_versions
        assert sum(version.counted_upload_count for version in versions) == len(observer.trained_ids)

        key_rotation.update_key_files(tmp_path, key_rotation.retire_keys)
        with run_device(cluster.gateways, old_token, observer) as device:
            await wait_until(lambda: observer.token_refusal_count)
            install_count = observer.install_count
            device.set_token(operator.issue_token("phone-with-old-key"))
            await wait_until(lambda: observer.install_count > install_count)


async def test_supervisor_restarts_killed_processes_and_locks_its_directory(tmp_path):
    async with run_cluster(tmp_path) as (cluster, operator):
        node = cluster.nodes[0]
        with pytest.raises(SplitRankError, match="a running node uses"):
            await run_node(node.config, node.config_path)
        for process in node.list_processes()[1:]:
            process.send_signal(signal.SIGKILL)
        observer = RecordingObserver()
        with contextlib.ExitStack() as stack:
            traffic = asyncio.create_task(add_uploading_devices(stack, cluster.gateways, operator, observer))
            await wait_for_new_acknowledgments(observer)
            traffic.cancel()
        assert node.log_path.read_text().count("exited with code -9") == 4


async def test_processes_restart_after_the_metrics_directory_is_deleted(tmp_path):
    async with run_cluster(tmp_path) as (cluster, _):
        node = cluster.nodes[0]
        shutil.rmtree(get_metrics_directory(node.config))
        for process in node.list_processes()[1:]:
            process.send_signal(signal.SIGKILL)
        await wait_until(lambda: node.log_path.read_text().count("exited with code -9") == 4)
        await cluster.wait_until_ready(30)


async def test_restarted_gateway_accepts_no_upload_before_it_has_read_the_revoked_devices(tmp_path):
    async with run_cluster(tmp_path) as (cluster, operator):
        await operator.revoke_devices(["phone"], 1)
        processes = {process.cmdline()[4]: process for process in cluster.nodes[0].list_processes()}
        processes["follower"].suspend()
        processes["gateway"].kill()
        token = parse_token(operator.issue_token("phone"))
        body = encode_message(UploadRequest(token, bytes(16), 1, UploadKind.DELTA, b"\0"))

        async def send_upload():
            with contextlib.suppress(aiohttp.ClientError):
                async with aiohttp.request(
                    "POST", cluster.gateway_urls[0] + UPLOADS_PATH, data=body
                ) as response:
                    return response.status

        assert await wait_until(send_upload) in (401, 503)
