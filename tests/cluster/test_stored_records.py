"""No command stores a record that a reader cannot use, and no such record stops a running node."""

import asyncio
import contextlib
import itertools
import math
import re
import zlib
from datetime import UTC, datetime
from random import Random

import aiohttp
import msgspec
import pytest

from fixtures.admin import fetch_status_code
from fixtures.cluster import run_cluster
from fixtures.seeds import list_seeds
from fixtures.waiting import wait_until
from splitrank.access.change_log import read_entries
from splitrank.access.credentials import Scope
from splitrank.access.formats import decode_credentials, decode_gateways, decode_listed_devices
from splitrank.access.records import list_record_names, read_stored_record
from splitrank.admin.backup import create_backup
from splitrank.admin.operator import Operator
from splitrank.admin.store_format import check_store_format
from splitrank.catalog.patches import describe_item
from splitrank.catalog.validation import validate_patch
from splitrank.errors import SplitRankError
from splitrank.feed_settings.records import SETTINGS_KEY, FeedSettings
from splitrank.membership.ticket_seeds import TICKET_SEEDS_KEY, decode_seeds
from splitrank.protocol.messages import SYNC_PATH, UPLOADS_PATH, SyncRequest, UploadKind, UploadRequest
from splitrank.protocol.sync_body import decode_sync_body
from splitrank.protocol.token_format import parse_token
from splitrank.protocol.wire import encode_message
from splitrank.versions.audit import audit_version
from splitrank.versions.validation_records import read_validation_head

pytestmark = pytest.mark.slow

PLAIN_TEXTS = ["a", "b", "de", "item-1", "item-2", "item-3"]
UNUSUAL_TEXTS = [
    *("", " ", " a ", "\x00", "a\x00b", "\x1a", "\x1c", "\x85", "\u200b", "\ufeff", "a\nb", "a/b", "\udcff"),
    *("ß" * 130, "ŉ" * 8, "\ufdfa" * 20, "\u0344" * 200, "\U0001f600" * 255, "é", "e\u0301", "x" * 255),
    *("x" * 256, "x" * 70_000),
]
UNUSUAL_NUMBERS = [0, -1, 1, 255, 256, 65_536, 2**31, 2**32, 2**63, 2**64, 1e-9, 1e300, math.inf, math.nan]
TIMES = [None, *(datetime(year, 1, 1, tzinfo=UTC) for year in (1, 1970, 2100, 2106, 9999))]
# `check_every_record` reads each of these kinds, but for the leases and the fence, whose values are opaque.
CHECKED_PREFIXES = ("access/", "catalog/", "changes/", "fence/", "membership/", "reports/", "settings/")
CHECKED_PREFIXES += ("shards/", "tickets/", "token-arms/", "validation/", "versions/")
device_numbers = itertools.count()


def draw_command(rng, operator):
    """Each argument is usually valid, so that an unusual one gets past the checks of the others."""

    def draw_text():
        return rng.choice(UNUSUAL_TEXTS if rng.random() < 0.3 else PLAIN_TEXTS)

    def draw_texts():
        return [draw_text() for _ in range(rng.randint(1, 2))]

    def draw_number(usual):
        return rng.choice(UNUSUAL_NUMBERS) if rng.random() < 0.3 else usual

    def draw_fields(**values):
        return dict(rng.sample(sorted(values.items()), 2))

    async def upsert_item():
        values = draw_fields(
            **{name: draw_text() for name in ("title", "category", "brand", "image", "url", "currency")},
            **{name: tuple(draw_texts()) for name in ("regions", "skus")},
            **{name: str(draw_number(5)) for name in ("price", "sale_price")},
            **{
                name: rng.choice(UNUSUAL_NUMBERS[:10])
                for name in ("sales_rank", "sale_end", "expiration_date")
            },
            attributes={draw_text(): rng.choice([draw_text(), draw_number(1)])},
            offers={draw_text(): {"price": str(draw_number(5))}},
        )
        await operator.apply_catalog_changes([validate_patch(draw_text(), {"title": "Title"} | values)])

    def set_campaign():
        fields = draw_fields(
            **{name: draw_texts() for name in ("regions", "segments")},
            **{name: rng.choice(TIMES) for name in ("start", "end")},
            **{name: draw_number(3) for name in ("interval", "daily_cap")},
            label=draw_text(),
        )
        return operator.set_campaign(draw_text(), item_ids=draw_texts(), **fields)

    return rng.choice(
        [
            *[upsert_item, set_campaign] * 4,
            lambda: operator.feed.delete_campaign(draw_text()),
            lambda: operator.feed.set_arm(
                draw_text(), draw_text(), fraction=draw_number(0.25), frozen_version=draw_number(0)
            ),
            lambda: operator.feed.stop_experiment(draw_text()),
            lambda: operator.apply_catalog_changes(removed_item_ids=draw_texts()),
            lambda: operator.set_recalls(draw_texts(), is_recalled=rng.random() < 0.5),
            lambda: operator.import_related_items({draw_text(): draw_texts()}),
            lambda: operator.import_orders([(draw_text(), draw_text()) for _ in range(4)]),
            lambda: operator.set_controls(is_reranking_enabled=rng.random() < 0.5),
            lambda: operator.create_credential(draw_text(), [Scope.METRICS]),
            lambda: operator.revoke_credential(draw_text()),
            lambda: operator.revoke_gateway_node(draw_text()),
            lambda: operator.revoke_devices(draw_texts(), draw_number(1)),
            lambda: operator.erase_devices(draw_texts(), draw_number(1)),
            lambda: operator.reinstate_devices(draw_texts()),
        ]
    )


async def send_request(cluster, operator, path, create_request, **claims):
    token = parse_token(operator.issue_token(f"device-{next(device_numbers)}", **claims))
    body = encode_message(create_request(token))
    async with aiohttp.request("POST", cluster.gateway_urls[0] + path, data=body) as response:
        assert response.status == 200, await response.text()
        return await response.read()


async def send_sync(cluster, operator, **claims):
    body = await send_request(cluster, operator, SYNC_PATH, lambda token: SyncRequest(token=token), **claims)
    return decode_sync_body(body).response


async def publish_upload(cluster, operator):
    version = (await send_sync(cluster, operator)).model_version
    await send_request(
        cluster,
        operator,
        UPLOADS_PATH,
        lambda token: UploadRequest(token, bytes(16), version, UploadKind.DELTA, b"\3"),
    )
    version = (await operator.publish()).model.version

    async def is_served():
        return (await send_sync(cluster, operator)).model_version >= version

    await wait_until(is_served)
    return version


async def check_every_record(cluster, stores, backup_path):
    operator, store = Operator(cluster.config, stores), stores.control  # It has nothing cached.
    version = await publish_upload(cluster, operator)
    assert [
        key for key, _ in await store.get_range("", "~", 10_000) if not key.startswith(CHECKED_PREFIXES)
    ] == []
    await check_store_format(cluster.config, stores)
    # Unlike `decode_settings`, this omits no invalid campaign.
    msgspec.msgpack.decode(zlib.decompress((await store.get_value(SETTINGS_KEY))[1:]), type=FeedSettings)
    assert (await audit_version(stores, version)).is_match
    assert decode_seeds(await store.get_value(TICKET_SEEDS_KEY))
    for name in await list_record_names(store):
        decode = {"credentials": decode_credentials, "gateways": decode_gateways}.get(
            name, decode_listed_devices
        )
        decode((await read_stored_record(store, name)).content)
    item_ids = []
    for text in (*PLAIN_TEXTS, *UNUSUAL_TEXTS):
        with contextlib.suppress(SplitRankError, UnicodeEncodeError):
            item_ids.append(validate_patch(text.encode().decode(), {}).item_id)
    await read_validation_head(store)
    items = (await operator.catalog.find_items(item_ids)).values()
    msgspec.json.encode(
        [
            await operator.get_status(),
            await read_entries(store, 1000),
            await operator.catalog.list_recalls(),
            list(map(describe_item, items)),
        ]
    )
    for name in PLAIN_TEXTS:
        await send_sync(cluster, operator, region=name, segment=name)
    await create_backup(operator, backup_path, lambda *_: None)  # With a trial restore.


@pytest.mark.parametrize("seed", list_seeds(3))
async def test_every_command_is_refused_or_stores_readable_records(tmp_path, seed):
    rng, applied_count = Random(seed), 0
    async with run_cluster(tmp_path / "cluster") as (cluster, operator):
        for round_index in range(3):
            for _ in range(150):
                with contextlib.suppress(SplitRankError, UnicodeEncodeError):  # A command prints either.
                    await draw_command(rng, operator)()
                    applied_count += 1
            await check_every_record(cluster, operator.stores, tmp_path / f"{round_index}.backup")
        await (node := cluster.nodes[0]).kill()
        await node.start()
        await cluster.wait_until_ready()
        assert not re.findall(r".*(?:Traceback|process exited|cannot follow).*", node.log_path.read_text())
    assert applied_count > 100


async def test_undecodable_records_stop_no_process_and_are_reported(tmp_path):
    async with run_cluster(tmp_path) as (cluster, operator):
        node, store = cluster.nodes[0], operator.stores.control
        await operator.set_campaign("sale", item_ids=["item-1"])
        await operator.set_controls(is_training_enabled=False)
        await operator.revoke_devices(["phone"])
        version = await publish_upload(cluster, operator)

        async def has_switch():
            return not (await send_sync(cluster, operator)).is_training_enabled

        await wait_until(has_switch)
        records = dict(await store.get_range("", "~", 10_000))
        records = {key: value for key, value in records.items() if not key.startswith("fence/")}
        await store.commit(expected={}, puts=dict.fromkeys(records, b"\x01\xc1"))

        await wait_until(node.config.format_error_path.exists)
        await asyncio.sleep(3)  # Every process polls the store once a second.
        response = await send_sync(cluster, operator)
        assert (response.model_version, response.is_training_enabled) == (version, False)
        secret = cluster.secret_files.admin_credential.read_text()
        assert await fetch_status_code(node, "/metrics", secret) == 200

        await store.commit(expected={}, puts=records)
        await publish_upload(cluster, operator)
        assert "process exited" not in node.log_path.read_text()
