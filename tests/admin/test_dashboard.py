from playwright.async_api import expect

from fixtures.browser import launch_chromium
from fixtures.cluster import run_cluster
from fixtures.waiting import wait_until


async def test_dashboard_follows_the_cluster_and_reports_its_loss(tmp_path):
    async with launch_chromium() as browser, run_cluster(tmp_path) as (cluster, operator):
        await wait_until(lambda: is_node_ready(operator))
        credentials = {"username": "", "password": cluster.secret_files.admin_credential.read_text()}
        page = await browser.new_page(http_credentials=credentials)
        script_errors = []
        page.on("pageerror", script_errors.append)
        await page.goto(cluster.config.admin_url)
        await expect(page.locator("#nodes")).to_contain_text("ready", timeout=60_000)
        await operator.roll_back(1)
        await operator.set_controls(is_training_enabled=False)
        await expect(page.locator("#versions")).to_contain_text("rollback to 1", timeout=60_000)
        await expect(page.locator("#alerts")).to_contain_text("Training is paused", timeout=60_000)
        await cluster.nodes[0].kill()
        await expect(page.locator("#alerts")).to_contain_text("out of date", timeout=60_000)
        assert not script_errors


async def is_node_ready(operator):
    return (await operator.get_status()).nodes[0].state == "ready"
