"""The dashboard in Chromium. Run with `-s` to see how long the page takes to show each change."""

import asyncio
import contextlib
import re
import signal
import time
from functools import partial
from random import Random

import pytest
from playwright.async_api import expect

from fixtures.admin import fetch_status_code
from fixtures.aggregation import create_cohort_ids, create_comparison
from fixtures.browser import launch_chromium
from fixtures.cluster import create_items, run_cluster
from fixtures.counters import create_counter
from fixtures.waiting import wait_until
from splitrank.access.credentials import Scope
from splitrank.admin.operator import open_operator
from splitrank.admin.reports import NodeReport, write_report
from splitrank.aggregation.client import UploadClient
from splitrank.config.node import NodeAddress
from splitrank.device import BackgroundRunner, Device, MemoryStorage
from splitrank.membership.heartbeats import MembershipFollower, send_heartbeat
from splitrank.membership.probes import GatewayHealth, NodeState
from splitrank.model.weights import create_initial_weights
from splitrank.protocol.refusals import RefusalError
from splitrank.simulation.server_faults.injector import ServerFaults

pytestmark = pytest.mark.slow

TIMEOUT_MS = 60_000


@contextlib.asynccontextmanager
async def open_dashboard(cluster, secret=None):
    credentials = {"username": "", "password": secret or cluster.secret_files.admin_credential.read_text()}
    async with launch_chromium([node.config.address.host for node in cluster.nodes]) as browser:
        page = await browser.new_page(http_credentials=credentials, ignore_https_errors=True)
        script_errors = []
        page.on("pageerror", script_errors.append)
        while not (await page.goto(cluster.config.admin_url)).ok:  # A new credential takes a moment.
            await asyncio.sleep(0.2)
        await expect_states(page, *["ready"] * len(cluster.nodes))
        yield page
        assert not script_errors


async def expect_text(page, selector, text):
    start_time = time.monotonic()
    await expect(page.locator(selector)).to_contain_text(text, timeout=TIMEOUT_MS)
    print(f"{time.monotonic() - start_time:4.1f} s until {selector} has {text!r}")


async def expect_states(page, *states):
    await asyncio.gather(
        *(
            expect_text(page, f"[id='node:node-{number}'] .state", state)
            for number, state in enumerate(states, 1)
        )
    )


async def assert_nothing_is_claimed(page):
    assert await page.locator(".good").count() == 0
    assert set(await page.locator(".figure").all_inner_texts()) == {"unknown"}
    assert set(await page.locator("#nodes td:nth-child(n+5)").all_inner_texts()) == {"–"}  # noqa: RUF001


async def test_loss_of_the_quorum_and_suspension_of_the_serving_node(tmp_path):
    async with run_cluster(tmp_path, node_count=3) as (cluster, _), open_dashboard(cluster) as page:
        await asyncio.gather(*(node.kill() for node in cluster.nodes[1:]))
        await expect_states(page, "isolated", "unreachable", "unreachable")
        await expect_text(page, "#alerts", "node-1 gets no answer from the store")
        await expect_text(page, "#alerts", "No other store node answers node-1")
        await assert_nothing_is_claimed(page)
        await asyncio.gather(*(node.start() for node in cluster.nodes[1:]))
        await expect_states(page, "ready", "ready", "ready")

        cluster.nodes[0].send_signal(signal.SIGSTOP)
        await expect_text(page, "#alerts", "state is unknown: node-1")
        await assert_nothing_is_claimed(page)
        await page.locator("#alerts").get_by_role("link", name="node-2").click()
        await expect_states(page, "down", "ready", "ready")


async def test_banner_names_no_node_that_was_down(tmp_path):
    async with run_cluster(tmp_path, node_count=3) as (cluster, _), open_dashboard(cluster) as page:
        await cluster.nodes[1].kill()
        await expect_states(page, "ready", "down", "ready")
        await cluster.nodes[0].kill()
        await expect_text(page, "#alerts", "state is unknown: node-1")
        assert await page.locator("#alerts a").all_inner_texts() == ["node-3"]


async def test_idle_cluster_shows_its_ranking_weights_and_no_latency(tmp_path):
    async with run_cluster(tmp_path) as (cluster, operator), open_dashboard(cluster) as page:
        await operator.publish()
        await expect_text(page, "#adoption .figure", "Version 2")
        assert "rank with the weights of version 1" in await page.inner_text("#adoption")
        await expect(page.locator("#slates .line")).to_have_attribute(
            "d", re.compile("L"), timeout=TIMEOUT_MS
        )
        assert await page.locator("#latency .line").get_attribute("d") == ""


async def submit_counter(client, upload):
    with contextlib.suppress(RefusalError):
        return await client.submit_upload(*upload)


async def test_rates_are_shown_with_their_intervals(tmp_path):
    async with run_cluster(tmp_path) as (cluster, operator):
        await operator.feed.set_metrics(fraction=0.1, surfaces=["<b>jackets"])
        client = UploadClient(cluster.config, MembershipFollower(cluster.config, store=None))
        uploads = [create_counter(outcome, surface="<b>jackets") for outcome in (1, 1, 2, 3) * 10]
        await asyncio.gather(*(wait_until(partial(submit_counter, client, upload)) for upload in uploads))
        await client.close()
        await operator.publish()
        async with open_dashboard(cluster) as page:
            await expect_text(page, "#rates", "<b>jackets")
            cells = await page.locator("#rates td").all_inner_texts()
    assert cells[:3] == ["<b>jackets", "all", "40"]
    assert [re.fullmatch(r"(\d+)\.\d\d% \(.*% to .*%\)", cell)[1] for cell in cells[3:]] == [
        "100",
        "49",
        "24",
    ]


async def test_rates_follow_the_settings_and_each_version(tmp_path):
    async with run_cluster(tmp_path) as (cluster, operator), open_dashboard(cluster) as page:
        await expect_text(page, "#rates", "Devices send no counters")
        await operator.feed.set_metrics(fraction=0.1)
        await operator.feed.set_arm("holdout", "plain", fraction=0.0004, is_reranking_enabled=False)
        await expect_text(page, "#experiments", "holdout")
        assert "control99.96%plain0.04%" in await page.text_content("#experiments")
        assert "No version has counted" in await page.inner_text("#rates")

        client = UploadClient(cluster.config, MembershipFollower(cluster.config, store=None))
        await wait_until(partial(submit_counter, client, create_counter(1)))
        await client.close()
        version = (await operator.publish()).model.version
        await expect_text(page, "#adoption .figure", f"Version {version}")
        assert "No version has counted" not in await page.inner_text("#rates")
        await expect_text(page, "#rates", "home feed")
        await operator.feed.set_metrics(fraction=0)
        await expect_text(page, "#rates", "Devices send no counters")
        await expect_text(page, "#rates", "home feed")


async def test_first_screen_has_health_version_uploads_and_quality(tmp_path):
    async with run_cluster(tmp_path) as (cluster, _), open_dashboard(cluster) as page:
        await page.set_viewport_size({"width": 1280, "height": 800})
        await page.screenshot(path=tmp_path / "first-screen.png")
        for selector in ("#nodes", "#adoption", "#uploads", "#quality"):
            bounds = await page.locator(selector).bounding_box()
            assert bounds["y"] + bounds["height"] <= 600, "the rest is for more nodes and for alerts"


async def test_credential_without_the_metrics_scope_can_sign_in_again(tmp_path):
    async with run_cluster(tmp_path) as (cluster, operator), launch_chromium() as browser:
        secret = (await operator.create_credential("backend", [Scope.TOKENS])).secret

        async def is_known():
            return await fetch_status_code(cluster.nodes[0], "/", secret) == 403

        await wait_until(is_known)
        page = await browser.new_page(http_credentials={"username": "", "password": secret})
        response = await page.goto(cluster.config.admin_url)
        assert response.status == 401 and response.headers["www-authenticate"].startswith("Basic")
        await expect_text(page, "body", "with the scope metrics")


async def test_network_cuts_over_tls(tmp_path):
    async with ServerFaults(tmp_path, node_count=3, kinds={"partition"}) as faults:
        cluster, network = faults.cluster, faults._network
        if network is None:
            pytest.skip("network namespaces are unavailable")
        async with open_operator(cluster.config) as operator:
            await operator.import_catalog(create_items())
        await cluster.wait_until_ready()
        async with open_dashboard(cluster) as page:
            assert page.url.startswith("https://")
            links = [(0, 1), (1, 0), (0, 2), (2, 0)]
            await network.change_blocks(links, 1)
            await expect_states(page, "isolated", "unreachable", "unreachable")
            await assert_nothing_is_claimed(page)
            await page.locator("#alerts").get_by_role("link", name="node-2").click()
            await expect_states(page, "down", "ready", "ready")
            await expect_text(page, "[id='node:node-1']", "or cut off from node-2")
            await network.change_blocks(links, -1)
            await expect_states(page, "ready", "ready", "ready")

            await network._run_on_switch("link set port1 down")
            await expect_text(page, "#alerts", "state is unknown: node-2")
            await assert_nothing_is_claimed(page)
            await network._run_on_switch("link set port1 up")
            await expect_states(page, "ready", "ready", "ready")


@pytest.mark.parametrize("worker_count", [1, 3])
async def test_hung_gateway_worker_is_unresponsive(tmp_path, worker_count):
    settings = {"gateway": {"worker_count": worker_count}}
    async with (
        run_cluster(tmp_path, settings=settings) as (cluster, operator),
        open_dashboard(cluster) as page,
    ):
        worker = next(each for each in cluster.nodes[0].list_processes() if "gateway" in each.cmdline())
        supervisor = worker.parent()
        supervisor.suspend()  # It would restart the worker.
        worker.suspend()
        await expect_states(page, "unresponsive")
        await expect_text(page, "#alerts", "gateway worker that does not answer: node-1")
        await asyncio.sleep(10)  # Some probes reach the other workers.
        for _ in range(4):
            assert (await operator.get_status()).nodes[0].state != "ready"
            await asyncio.sleep(1)
        worker.resume()
        supervisor.resume()
        await expect_states(page, "ready")


async def test_node_with_a_hung_control_process_is_degraded(tmp_path):
    async with run_cluster(tmp_path, node_count=3) as (cluster, _), open_dashboard(cluster) as page:
        control = next(each for each in cluster.nodes[1].list_processes() if "control" in each.cmdline())
        with contextlib.ExitStack() as stack:
            for process in (control.parent(), control):  # The supervisor would restart it.
                process.suspend()
                stack.callback(process.resume)
            await expect_text(page, "[id='node:node-2'] .state", "degraded")
            await expect_text(page, "#alerts", "The control process does not answer: node-2")


async def test_traffic_and_quality_across_a_change_of_the_reference(tmp_path):
    async with run_cluster(tmp_path) as (cluster, operator), contextlib.AsyncExitStack() as stack:
        secret = (await operator.create_credential("viewer", [Scope.METRICS])).secret
        page = await stack.enter_async_context(open_dashboard(cluster, secret))
        await expect_text(page, "#quality .figure", "unknown")
        device = Device(
            gateways=cluster.gateway_urls, token=operator.issue_token("a"), storage=MemoryStorage()
        )
        stack.enter_context(BackgroundRunner(device))
        device.start_session()
        await asyncio.gather(expect_text(page, "#library", "empty"), expect_text(page, "#egress", "KiB"))
        assert float((await page.locator("#egress p").inner_text()).split()[0]) > 2

        client = UploadClient(cluster.config, MembershipFollower(cluster.config, operator.stores.control))
        stack.push_async_callback(client.close)
        model = (await operator.publish_weights(2 * create_initial_weights())).model
        for win_count, direction in [(100, "flat"), (180, "improving"), (0, "worse")]:
            uploads = [
                create_comparison(model.version, device_id, index < win_count)
                for index, device_id in enumerate(create_cohort_ids(model, 200))
            ]
            await asyncio.gather(*(client.submit_upload(*upload) for upload in uploads))
            await operator.publish()
            model = (await operator.publish()).model
            await expect_text(page, "#adoption", f"Version {model.version}")
            assert await page.locator("#quality .figure").inner_text() == direction
        assert await page.locator("#quality .interval").count() == 3

        await operator.roll_back(1)
        await operator.set_controls(is_training_enabled=False)
        await expect_text(page, "#versions", "rollback to 1")
        await expect_text(page, "#alerts", "Training is paused")
        await operator.feed.set_arm("holdout", "plain", fraction=0.1, is_reranking_enabled=False)
        await expect_text(page, "#experiments", "holdoutcontrol90%plain10%")


async def test_revoked_credential_signs_out_without_a_sign_in_box_or_an_outage(tmp_path):
    async with run_cluster(tmp_path) as (cluster, operator):
        secret = (await operator.create_credential("viewer", [Scope.METRICS])).secret
        async with open_dashboard(cluster, secret) as page:
            async with page.expect_response(lambda each: each.status == 401, timeout=TIMEOUT_MS) as refusal:
                await operator.revoke_credential("viewer")
            assert (await refusal.value).headers["www-authenticate"].startswith("Bearer")
            await expect_text(page, "#alerts", "Your credential is no longer valid. Sign in")
            assert "unknown" not in await page.inner_text("body")

            anonymous_page = await page.context.browser.new_page(
                http_credentials={"username": "", "password": ""}
            )
            assert (await anonymous_page.goto(cluster.config.admin_url)).status == 401
            await expect_text(anonymous_page, "h1", "You are not signed in")


async def test_refused_uploads_cause_a_warning_and_do_not_count_as_saved(tmp_path):
    async with (
        run_cluster(tmp_path) as (cluster, operator),
        open_dashboard(cluster) as page,
        asyncio.TaskGroup() as group,
    ):
        task = group.create_task(
            announce_gateways(operator, 2, upload_rates={"acknowledged": 3, "refused": 40})
        )
        await expect_text(page, "#uploads p", "80 more are refused")
        await expect_text(page, "#uploads .figure", re.compile("^6$"))
        await expect_text(page, "[id='node:gateway-1'] td:nth-child(9)", re.compile("^3$"))
        await expect_text(page, "#alerts", "Most uploads are refused")
        task.cancel()


async def announce_gateways(operator, count, **report_fields):
    """Register gateway nodes that do not exist. The one with the number 41 reports an error."""
    rng, store = Random(0), operator.stores.control
    while True:
        for number in range(1, count + 1):
            name, rate = f"gateway-{number}", rng.uniform(400, 900)
            health = GatewayHealth(NodeState.FAILING, "<b>expired</b>") if number == 41 else None
            address = NodeAddress(
                name, base_port=operator.config.address.base_port, public_host=f"{name}.example"
            )
            report = NodeReport(
                1,
                20_000,
                utilization=rate / 1000,
                sync_rates={"personalized": rate},
                egress_rate=9000 * rate,
                **report_fields,
            )
            await write_report(store, name, report)
            await send_heartbeat(store, name, is_ready=not health, address=address, health=health)
        await asyncio.sleep(0.3)


async def test_many_gateways_stay_readable_and_refreshes_keep_the_selection(tmp_path):
    async with (
        run_cluster(tmp_path) as (cluster, operator),
        open_dashboard(cluster) as page,
        asyncio.TaskGroup() as group,
    ):
        task = group.create_task(announce_gateways(operator, 64))
        await expect_text(page, "#nodes p", "1 failing64 ready")
        await expect_text(page, "#nodes tr:nth-child(2)", "gateway-41failing<b>expired</b>")
        assert await page.locator("#nodes a[href]").all_inner_texts() == ["node-1"]
        assert (await page.locator("#nodes").bounding_box())["height"] < 520
        await page.screenshot(path=tmp_path / "gateways.png", full_page=True)

        await page.locator("[id='version:1'] td:nth-child(2)").select_text()
        await page.locator("#nodes .table").evaluate("table => table.scrollTop = 900")
        await operator.publish()
        await expect_text(page, "#adoption", "Version 2")
        assert await page.evaluate("getSelection().toString()") == "initial"
        assert await page.locator("#nodes .table").evaluate("table => table.scrollTop") > 800

        figure = page.locator("#egress .figure")
        await figure.evaluate(
            "({ firstChild }) => getSelection().setBaseAndExtent(firstChild, 0, firstChild, 5)"
        )
        await expect(figure).not_to_have_text(await figure.inner_text(), timeout=TIMEOUT_MS)
        assert len(await page.evaluate("getSelection().toString()")) == 5
        await page.set_viewport_size({"width": 375, "height": 700})
        assert await page.evaluate("document.documentElement.scrollWidth") == 375
        task.cancel()
