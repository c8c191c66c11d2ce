"""A native host under kills, a full disk and corrupt files, and with a logout or withdrawal during a sync."""

import asyncio
import contextlib
import os
import shutil
import signal
import subprocess
from random import Random

import pytest

from fixtures.cluster import count_uploads, create_items, run_cluster
from fixtures.native_app import HostError
from fixtures.seeds import list_seeds
from fixtures.waiting import wait_until

pytestmark = pytest.mark.slow

SETTINGS = {"gateway": {"sync_interval_seconds": 1, "hedge_delay_ms": 2000}}
UNUSED_GATEWAY = "http://127.0.0.1:1"
DAILY_UPLOAD_COUNT = 2


@pytest.fixture
async def shop(start_app, tmp_path):
    async with run_cluster(tmp_path / "cluster", create_items(1500), settings=SETTINGS) as (
        cluster,
        operator,
    ):
        yield cluster, operator, operator.issue_token("phone")


async def tap_tile(app):
    (tile,) = await app.call("getNextTiles", count=1)
    await app.call("recordTap", tile=tile["index"])


async def has_tap_in_history(app):
    tiles = await app.call("getNextTiles", count=8)
    assert len(tiles) == 8
    return "the tap on" in str([await app.call("explainTile", tile=tile["index"]) for tile in tiles])


async def set_session(app, *, is_in_session):
    await app.set_state(is_in_foreground=is_in_session)
    await app.wait_for_status("isInSession", is_in_session)


async def store_tap(start_app, shop):
    """Leave a full library and a tap in storage, and spend no budget."""
    cluster, _, token = shop
    async with start_app() as app:
        await app.open_device(cluster.gateway_urls, token, minSessionMs=10**9)
        await app.fill_library()
        await tap_tile(app)
        await app.call("close")


@pytest.mark.parametrize("seed", list_seeds(1))
async def test_kills_keep_the_library_and_the_budget_and_lose_no_queued_upload(start_app, shop, seed):
    cluster, operator, token = shop
    random, queued_ids = Random(seed), set()
    await store_tap(start_app, shop)
    for index in range(8):
        async with start_app() as app:
            await app.open_device(cluster.gateway_urls, token)
            assert await app.get_status("libraryFraction") == 1
            await app.call("enableSessions")
            await tap_tile(app)
            await app.set_state(is_in_foreground=False)
            # Training takes 200 ms, and the commits follow it.
            await asyncio.sleep(random.uniform(0.195, 0.21 + 0.01 * index))
        queued_ids |= {fields for name, fields in app.events if name == "uploadqueued"}
    async with start_app() as app:
        await app.open_device(cluster.gateway_urls, token)
        await app.call("enableSessions")
        while await app.get_status("uploadBlocker") != "budgetSpent":
            await set_session(app, is_in_session=False)
            await set_session(app, is_in_session=True)
            await app.wait_for_next_event("install")
        await app.wait_for_status("queuedUploadCount", 0)
    assert len(queued_ids) <= await count_uploads(operator) == DAILY_UPLOAD_COUNT


async def test_next_start_completes_a_logout_whose_commit_was_killed(start_app, shop, tmp_path):
    await store_tap(start_app, shop)
    pipe_path = tmp_path / "app/records/temporary"
    async with start_app() as app:
        await app.open_device([UNUSED_GATEWAY], shop[2])
        assert await has_tap_in_history(app)
        os.mkfifo(pipe_path)  # The commit blocks as it opens this file.
        logout = asyncio.create_task(app.call("reset"))
        await wait_until(lambda: list(tmp_path.glob("app/logout-*")))
        assert not await has_tap_in_history(app) and not logout.done()
        logout.cancel()
    async with start_app() as app:
        await app.open_device([UNUSED_GATEWAY], shop[2])
        assert not await has_tap_in_history(app)
        await wait_until(lambda: not list(tmp_path.glob("app/logout-*")))


@pytest.fixture
def small_disk(tmp_path):
    (directory := tmp_path / "app").mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=4m", "tmpfs", directory], check=True)
    yield directory
    subprocess.run(["umount", "--lazy", directory], check=True)


async def test_full_disk_keeps_the_feed_and_the_logout_and_ends_without_a_restart(
    start_app, shop, small_disk
):
    cluster, operator, token = shop
    await store_tap(start_app, shop)
    with contextlib.suppress(OSError):
        (small_disk / "filler").write_bytes(bytes(4 << 20))
    async with start_app() as app:
        await app.open_device(cluster.gateway_urls, token)
        await app.call("enableSessions")
        await wait_until(lambda: any("No space left" in fields for _, fields in app.events))
        assert await has_tap_in_history(app)
        with pytest.raises(HostError, match="No space left"):
            await app.call("reset")
    async with start_app() as app:
        await app.open_device(cluster.gateway_urls, token)
        assert not await has_tap_in_history(app)
        (small_disk / "filler").unlink()
        await app.call("enableSessions")
        await app.wait_for_next_event("install")
        await set_session(app, is_in_session=False)
        await wait_until(lambda: app.count_events("uploadAcknowledged"))
    assert await count_uploads(operator) == 1


def corrupt_values(directory):
    for path in directory.glob("[0-9]*"):
        content = path.read_bytes()
        path.write_bytes(content[:-1] if int(path.name) % 2 else content[:100] + bytes(len(content) - 100))


@pytest.mark.parametrize(
    ("damage_files", "expected_blocker"),
    [
        pytest.param(
            lambda path: (path / "manifest-1").write_bytes(b"corrupt" * 999), "budgetSpent", id="overwritten"
        ),
        pytest.param(lambda path: os.truncate(path / "manifest-1", 700), "budgetSpent", id="truncated"),
        pytest.param(shutil.rmtree, "budgetSpent", id="deleted"),
        pytest.param(corrupt_values, None, id="values"),
    ],
)
async def test_damaged_files_are_replaced_and_a_lost_budget_counts_as_spent(
    start_app, shop, tmp_path, damage_files, expected_blocker
):
    cluster, _, token = shop
    await store_tap(start_app, shop)
    damage_files(tmp_path / "app/records")
    async with start_app() as app:
        await app.open_device(cluster.gateway_urls, token)
        await app.call("enableSessions")
        await app.wait_for_next_event("install")
        await app.fill_library()
    async with start_app() as app:
        await app.open_device([UNUSED_GATEWAY], token)
        await app.call("enableSessions")
        assert await app.get_status("uploadBlocker") == expected_blocker
        tiles = await app.call("getNextTiles", count=1500)
    assert {(tile["itemId"], tile["title"]) for tile in tiles} == {
        (item.item_id, item.title) for item in create_items(1500)
    }


@pytest.mark.parametrize(("name", "arguments"), [("reset", {}), ("setConsent", {"flag": False})])
async def test_logout_or_withdrawal_during_a_sync_deletes_the_queued_upload(start_app, shop, name, arguments):
    cluster, operator, token = shop
    (node,) = cluster.nodes
    await store_tap(start_app, shop)
    async with start_app() as app:
        await app.open_device(cluster.gateway_urls, token)
        await node.kill()
        await app.call("enableSessions")
        await set_session(app, is_in_session=False)
        await app.wait_for_status("queuedUploadCount", 1)
    await node.start()
    await cluster.wait_until_ready()
    async with start_app() as app:
        await app.open_device(cluster.gateway_urls, token)
        node.send_signal(signal.SIGSTOP)
        await app.call("enableSessions")
        assert await app.get_status("isInSession") and await app.get_status("queuedUploadCount") == 1
        await app.call(name, **arguments)
        node.send_signal(signal.SIGCONT)
        for _ in range(3):
            await app.wait_for_next_event("install")
    async with start_app() as app:
        await app.open_device([UNUSED_GATEWAY], token)
        assert await app.get_status("queuedUploadCount") == 0
        assert await has_tap_in_history(app) == (name != "reset")
    assert await count_uploads(operator) == 0
