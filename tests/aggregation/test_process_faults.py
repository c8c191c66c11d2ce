"""Real processes on three etcd members, killed or paused on either side of a commit."""

import asyncio
import contextlib
import signal
import sys
from pathlib import Path

import psutil
import pytest

from fixtures.aggregation import FEATURE_SPACE, Harness, create_upload
from fixtures.etcd import EtcdCluster
from fixtures.waiting import wait_until
from splitrank.aggregation.version_records import read_latest_record
from splitrank.cluster.deployment import CONFIG_FILE_NAME
from splitrank.versions.manifests import read_manifest
from splitrank.versions.releases import publish_initial_version

pytestmark = pytest.mark.slow

FAULTS = [(moment, name) for moment in ("before", "after") for name in ("SIGKILL", "SIGSTOP")]


@pytest.fixture
async def harness(tmp_path):
    settings = {"time_scale": 600, "aggregation": {"shard_count": 1, "buffer_size": 1}}
    async with EtcdCluster(tmp_path, settings=settings) as cluster, contextlib.AsyncExitStack() as exit_stack:
        harness = Harness(cluster.configs, cluster.stores, exit_stack)
        harness.etcd = cluster
        await publish_initial_version(harness.config, harness.stores, FEATURE_SPACE)
        harness.start_aggregator(1)
        yield harness


@contextlib.asynccontextmanager
async def start_faulty_process(config, role, key_fragment, moment, signal_name):
    config_path = config.secrets_directory.parent / CONFIG_FILE_NAME
    arguments = [
        "-m",
        "tests.aggregation.faulty_process",
        role,
        config_path,
        key_fragment,
        moment,
        signal_name,
    ]
    process = await asyncio.create_subprocess_exec(
        sys.executable, *arguments, stdout=asyncio.subprocess.PIPE, cwd=Path(__file__).parents[2]
    )
    try:
        assert await process.stdout.readline() == b"ready\n"
        yield process
    finally:
        if process.returncode is None:
            process.kill()
        await process.wait()


def has_faulted(process):
    try:
        return psutil.Process(process.pid).status() == psutil.STATUS_STOPPED
    except psutil.NoSuchProcess:
        return True


async def test_aggregator_killed_or_paused_around_an_append_counts_each_upload_once(harness):
    positions = []
    for moment, signal_name in FAULTS:
        async with start_faulty_process(
            harness.config, "aggregator", "/segments/", moment, signal_name
        ) as process:
            while not has_faulted(process):
                uploads = [create_upload() for _ in range(20)]
                answers = await harness.submit_all(uploads, harness.create_client())
                positions += answers
            if signal_name == "SIGSTOP":
                process.send_signal(signal.SIGCONT)
                assert await process.stdout.readline() == (
                    b"fenced\n" if moment == "before" else b"committed\n"
                )
            assert await harness.submit_all(uploads, harness.create_client()) == answers
    await harness.assert_counted_once(positions)


@pytest.mark.parametrize("key_fragment", ["versions/prepared", "/manifests/"])
async def test_publisher_killed_or_paused_around_either_commit_leaves_one_lineage(harness, key_fragment):
    positions = []
    for moment, signal_name in FAULTS:
        positions += await harness.submit_all([create_upload() for _ in range(20)])
        parent = await read_latest_record(harness.stores.control)
        async with start_faulty_process(
            harness.config, "publisher", key_fragment, moment, signal_name
        ) as process:
            await wait_until(lambda: has_faulted(process))
            positions += await harness.submit_all([create_upload() for _ in range(20)])
            replacement = await harness.publish()
            is_prepared = (key_fragment, moment) != ("versions/prepared", "before")
            assert replacement.model.version == parent.version + 1 + is_prepared
            if signal_name == "SIGSTOP":
                process.send_signal(signal.SIGCONT)
                assert await process.stdout.readline() == (
                    b"fenced\n" if moment == "before" else b"committed\n"
                )
        assert await read_manifest(harness.stores.control, replacement.model.version) == replacement
    await harness.assert_counted_once(positions)


async def test_acknowledged_uploads_survive_the_loss_of_the_etcd_leader_under_load(harness):
    harness.start_aggregator(0)
    positions = []

    async def submit_waves(wave_count):
        for _ in range(wave_count):
            positions.extend(await harness.submit_all([create_upload() for _ in range(100)]))

    load = harness.start_task(submit_waves(20))
    await wait_until(lambda: len(positions) >= 500)
    await harness.etcd.kill(await harness.etcd.find_leader())
    await load
    await harness.assert_counted_once(positions)
