"""Experiments and campaigns on a running cluster."""

import json
import re
import shlex
import shutil
import sys
import time
from pathlib import Path

import aiohttp
import pytest

from fixtures.admin import serve_api
from fixtures.cluster import run_cluster, run_program
from fixtures.scripted_gateway import RecordingObserver
from fixtures.waiting import wait_until
from splitrank.catalog.readers.files import read_catalog
from splitrank.demo.storefront.server import STATIC_DIRECTORY
from splitrank.device import BackgroundRunner, Device, DeviceOptions, MemoryStorage
from splitrank.feed_settings.records import TOKEN_ARMS_PREFIX
from splitrank.model.weights import carry_over_weights
from splitrank.simulation.checker.observer import describe_model
from splitrank.versions.manifests import require_manifest

GUIDE = (Path(__file__).parents[2] / "docs" / "backend/experiments.md").read_text()
SETTINGS = {"gateway": {"device_request_limit": 10_000}}

pytestmark = pytest.mark.slow


async def sync_until(device, condition):
    await wait_until(lambda: device.request_sync() or condition())


@pytest.mark.skipif(shutil.which("node") is None, reason="node is not on PATH")
async def test_commands_of_the_guide_reach_both_sdks(tmp_path):
    (tmp_path / "devices.csv").write_text("device\n" + "".join(f"phone-{index}\n" for index in range(4000)))
    rows = (f"phone-{index},20.00,{time.time() + 3600:.0f}\n" for index in range(400))
    (tmp_path / "orders.csv").write_text("device,revenue,timestamp\n" + "".join(rows))
    module_path = Path(shutil.copy(STATIC_DIRECTORY / "splitrank.js", tmp_path / "splitrank.mjs"))
    items = read_catalog(Path(__file__).parents[2] / "examples/products.csv").items
    async with run_cluster(tmp_path / "splitrank-data", items, settings=SETTINGS) as (cluster, _):
        *_, token, report = [
            await run_program(sys.executable, "-m", *shlex.split(line), cwd=tmp_path)
            for line in re.findall(r"^splitrank .*", GUIDE, re.MULTILINE)
        ]
        device = Device(gateways=cluster.gateways, token=token, storage=MemoryStorage())
        with BackgroundRunner(device):
            await sync_until(device, lambda: device.experiment_arms)
            tiles = [[tile.item_id, tile.label, tile.is_reranked] for tile in device.get_next_tiles(10)]
        script_path = Path(__file__).with_name("typescript_feed.mjs")
        output = await run_program("node", script_path, module_path.as_uri(), token, cluster.gateway_urls[0])
    for arms, sdk_tiles in [(device.experiment_arms, tiles), json.loads(output)]:
        item_ids, labels, are_reranked = zip(*sdk_tiles, strict=True)
        assert arms == {"holdout": "server-order"} and not any(are_reranked)
        assert labels == ("", "", "Sponsored", "", "Members", "", "", "", "", "Members")
        assert item_ids[2] == "jacket-7" and "sneaker-1" not in item_ids
    assert (
        re.search(r"server-order +\d+ +\d+ +\d+\.\d+% \(.*\) +no", report)
        and "Sample ratio: p = 0." in report
    )


async def test_report_needs_the_arms_once_a_token_has_overridden_one(tmp_path):
    async with run_cluster(tmp_path, settings=SETTINGS) as (cluster, operator), serve_api(operator) as client:
        await operator.feed.set_arm("trial", "new", fraction=0)
        token = operator.issue_token("phone", arm="trial/new")
        device = Device(gateways=cluster.gateways, token=token, storage=MemoryStorage())
        with BackgroundRunner(device):
            await sync_until(device, lambda: device.experiment_arms)
        await operator.stores.control.wait_for_change(TOKEN_ARMS_PREFIX + "trial", None, 60)
        response = await client.post("/v1/experiments/trial/report", json={"revenues": {"phone": 1}})
        assert response.status == 400 and "tokens have named arms" in await response.text()


async def test_frozen_arm_keeps_the_order_and_the_content_of_versions(tmp_path):
    observer, caches = RecordingObserver(), []
    observer.on_install = caches.append
    async with run_cluster(tmp_path, settings=SETTINGS) as (cluster, operator):
        headers = {"Authorization": f"Bearer {cluster.secret_files.admin_credential.read_text()}"}
        device = Device(
            gateways=cluster.gateways,
            token=operator.issue_token("phone"),
            storage=MemoryStorage(),
            has_consent=True,
            options=DeviceOptions(observer=observer),
        )

        async def call_api(method, path, **body):
            url = f"{cluster.config.admin_url}/v1/{path}"
            async with aiohttp.request(
                method, url, json=body or None, headers=headers, raise_for_status=True
            ) as response:
                return await response.json(content_type=None)

        async def install_version(manifest, *arms):
            expected = manifest.model.version, list(arms)
            await sync_until(
                device, lambda: (device.model_version, [*device.experiment_arms.values()]) == expected
            )
            return device.client.cache.weights

        with BackgroundRunner(device):
            priors = await install_version(await operator.publish())
            frozen = await operator.publish_weights(2 * priors)
            await install_version(latest := await operator.publish_weights(3 * priors))
            await call_api(
                "PATCH", "experiments/test/arms/frozen", fraction=0, frozen_version=frozen.model.version
            )
            await call_api("PATCH", "experiments/test/arms/frozen", fraction=1)
            assert (await install_version(latest, "frozen") == 2 * priors).all()
            device.start_session()
            assert device.get_next_tiles(1)[0].is_reranked
            device.end_session()
            weights = await install_version(await operator.reencode_catalog(), "frozen")
            assert (weights == carry_over_weights(2 * priors)).all()
            rollback = await operator.roll_back(latest.model.version)
            assert (await install_version(rollback, "frozen") == 2 * priors).all()
            stopped = await call_api("POST", "experiments/test/stop")
            assert (await install_version(rollback) == 3 * priors).all()
        assert await call_api("GET", "experiments") == [stopped]
        assert await call_api("PUT", "campaigns/a", item_ids=["item-1", "x"]) == {"unknown_item_ids": ["x"]}
        assert list(await call_api("GET", "campaigns")) == ["a"]
        await call_api("DELETE", "campaigns/a")
        assert await call_api("GET", "campaigns") == {}
        for cache in caches[1:]:
            model = (await require_manifest(operator.stores.control, cache.model_version)).model
            assert (cache.model.version, cache.model.weights) == (
                model.version,
                model.weights,
            ) and describe_model(cache)[1] == model.weights_digest
    versions = [cache.model_version for cache in caches]
    assert versions == sorted(versions) and not observer.trained
