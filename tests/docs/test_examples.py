"""The worked examples of the manual, run as the pages print them."""

import asyncio
import contextlib
import json
import os
import re
import shutil
import signal
import subprocess
import sys
from pathlib import Path

import pytest

from fixtures.waiting import wait_until
from splitrank.cluster.launcher import LocalCluster
from splitrank.cluster.ports import reserve_port_block
from splitrank.demo.storefront.server import STATIC_DIRECTORY
from splitrank.device import BackgroundRunner, Device, MemoryStorage

ROOT = Path(__file__).parents[2]

pytestmark = pytest.mark.slow


@pytest.fixture(autouse=True)
def link_example_files(tmp_path):
    (tmp_path / "examples").symlink_to(ROOT / "examples")


def read_example(page_name, language):
    return re.search(rf"```{language}\n(.*?)```", (ROOT / "docs" / page_name).read_text(), re.DOTALL)[1]


def run_script(script, directory, **variables):
    """Return the standard output. Any failing command fails the test."""
    search_path = f"{Path(sys.executable).parent}{os.pathsep}{os.environ['PATH']}"
    output_path = directory / "script.out"
    with output_path.open("w") as output_file:
        process = subprocess.Popen(
            ["bash", "-euc", script],
            cwd=directory,
            env=os.environ | variables | {"PATH": search_path},
            stdout=output_file,
            start_new_session=True,
        )
    try:
        assert process.wait(timeout=400) == 0, output_path.read_text()
    finally:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(process.pid, signal.SIGKILL)
    return output_path.read_text()


@contextlib.asynccontextmanager
async def run_node(directory):
    """Do what `splitrank up` does. Commands refuse to run until the node has created its data directory."""
    async with LocalCluster.create(directory / "splitrank-data") as cluster:
        await wait_until(cluster.config.data_directory.is_dir)
        yield cluster


def fetch_prices(gateways, token):
    device = Device(gateways=gateways, token=token, storage=MemoryStorage())
    with BackgroundRunner(device):
        device.start_session()
        assert device.wait_for_slate(120)
        return {tile.item_id: tile.price for tile in device.get_next_tiles(10)}


@pytest.mark.parametrize(
    ("page_name", "language", "interpreter", "file_name"),
    [
        ("app/python-sdk.md", "python", "python", "feed.py"),
        ("app/typescript-sdk.md", "js", "node", "feed.mjs"),
    ],
)
async def test_app_example_shows_the_dwelled_category(tmp_path, page_name, language, interpreter, file_name):
    if interpreter == "node" and shutil.which("node") is None:
        pytest.skip("node is not on PATH")
    shutil.copy(STATIC_DIRECTORY / "splitrank.js", tmp_path / "splitrank.mjs")
    program = read_example(page_name, language).replace("@splitrank/device", "./splitrank.mjs")
    (tmp_path / file_name).write_text(program)
    async with run_node(tmp_path) as cluster:
        await asyncio.to_thread(
            run_script, "splitrank catalog import examples/products.csv --new-cluster", tmp_path
        )
        await cluster.wait_until_ready()
        script = f'{interpreter} {file_name} {cluster.gateway_urls[0]} "$(splitrank token my-phone)"'
        output = await asyncio.to_thread(run_script, script, tmp_path)
    dwelled_category, *next_categories = [line.partition(":")[0] for line in output.splitlines()]
    assert len(next_categories) == 4
    assert next_categories.count(dwelled_category) >= 2


async def test_backend_example_changes_the_feed(tmp_path, monkeypatch):
    async with run_node(tmp_path) as cluster:
        script = read_example("backend/admin-api.md", "sh")
        output = await asyncio.to_thread(run_script, script, tmp_path, ADMIN_URL=cluster.config.admin_url)
        monkeypatch.chdir(cluster.config.secrets_directory)
        exec(read_example("backend/admin-api.md", "python"), namespace := {})
        tokens = json.loads(output.splitlines()[-1])["token"], namespace["token"]

        async def is_change_served():
            prices = [await asyncio.to_thread(fetch_prices, cluster.gateways, token) for token in tokens]
            return prices == [{"jacket": "69.00", "boots": "120.00"}] * 2

        await wait_until(is_change_served)


async def test_contributor_example_counts_one_upload(tmp_path):
    async with run_node(tmp_path) as cluster:
        example = read_example("contributor/architecture.md", "python")
        program, replacement_count = re.subn(r"http://127\.0\.0\.1:\d+", cluster.gateway_urls[0], example)
        assert replacement_count == 1
        (tmp_path / "example.py").write_text(program)
        (tmp_path / "manifest.py").write_text(read_example("contributor/aggregation.md", "python"))
        script = f"""
            splitrank catalog import examples/products.csv --new-cluster
            python example.py
            until python manifest.py {cluster.gateway_urls[0]} | grep 'version 2' > manifest.out; do
                sleep 0.2
            done
        """
        output = await asyncio.to_thread(run_script, script, tmp_path)
    audit_report = json.loads(output[output.index("{") :])
    assert (audit_report["is_match"], audit_report["counted_upload_count"]) == (True, 1)
    assert (tmp_path / "manifest.out").read_text() == "version 2 (fold), uploads: 1\n"


def test_operator_example_replaces_a_lost_node(tmp_path):
    with contextlib.ExitStack() as reservations:

        def reserve_address(_):
            base_port, reservation = reserve_port_block()
            reservations.enter_context(reservation)
            return f"127.0.0.1:{base_port}"

        script = re.sub(r"127\.0\.0\.1:\d+", reserve_address, read_example("operator/operations.md", "sh"))
        output = run_script(script, tmp_path)
    states = dict(re.findall(r"(node-\d) +(\w+)", output.rpartition("state")[2]))
    assert sorted(states) == ["node-1", "node-2", "node-4"]
    assert sorted(states.values()) == ["follower", "follower", "leader"]
    assert (tmp_path / "trial.backup").stat().st_size > 0
