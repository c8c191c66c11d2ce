"""The CPU time of `SyncService` for each sync, from its bytes to its response's, without a transport.

    python -m benchmarks.answers [--items 100000] [--devices 4000]

Each device holds its whole library and has 8 orders. 3 experiments and 2 campaigns run.
Each round of syncs follows a new revision, and includes the fragments that it must build.
"""

import argparse
import asyncio
import random
import time
from pathlib import Path
from types import SimpleNamespace

import msgspec
import numpy as np

from fixtures.catalog import CompactClient, create_items, create_model
from fixtures.feed_settings import create_experiment
from splitrank.candidates.layout import Status
from splitrank.candidates.local import LocalCatalog
from splitrank.catalog.patches import ItemPatch
from splitrank.config.node import NodeAddress, NodeConfig
from splitrank.feed_settings.campaigns import Campaign
from splitrank.feed_settings.records import FeedSettings
from splitrank.gateway.admission import RoundBudget
from splitrank.gateway.authentication import Authenticator
from splitrank.gateway.jobs import JobKind, JobTable
from splitrank.gateway.rate_limits import EXCHANGE_BYTES, DeviceRateLimiter
from splitrank.gateway.sync import Release, SyncService
from splitrank.gateway.variants import ServedSettings, VariantSelector
from splitrank.membership.heartbeats import Controls
from splitrank.protocol.messages import SyncResponse
from splitrank.protocol.token_format import parse_token
from splitrank.protocol.tokens import TokenKeys, issue_token
from splitrank.protocol.wire import decode_response, encode_message

TOKEN_KEYS = TokenKeys(1, {1: bytes(32)})
BATCH_SIZES = 1, 8, 96


def create_service(catalog, item_ids):
    node = NodeAddress(name="node", host="127.0.0.1")
    config = NodeConfig(name=node.name, nodes=(node,), data_directory=Path(), secrets_directory=Path())
    versions = SimpleNamespace(
        latest_record=None,
        latest_version=0,
        unverified_epoch=-1,
        records=None,
        history_id=b"",
        final_batches={},
    )
    revoked_ids = {random.Random(index).randbytes(16) for index in range(10_000)}
    service = SyncService(
        config,
        receipt_key=bytes(32),
        versions=versions,
        packs=catalog.pack_lister.packs,
        authenticator=Authenticator(TOKEN_KEYS),
        revocations=SimpleNamespace(change_count=0, device_ids=revoked_ids),
        rate_limiter=DeviceRateLimiter(10**9, 10**15),
    )
    settings = FeedSettings(
        revision=1,
        experiments={name: create_experiment(name, a=0.5) for name in "xyz"},
        campaigns={
            "a": Campaign(item_ids=item_ids[-50:]),
            "b": Campaign(item_ids=item_ids[-99:-50], arms=("x/a",)),
        },
    )
    variants = VariantSelector(ServedSettings(settings, {}), Controls(), catalog.feature_space)
    service.set_release(
        Release(create_model(catalog.feature_space), catalog.get_index(), variants, time.monotonic())
    )
    return service


def answer_syncs(service, messages, batch_size):
    """Return the bodies, and the microseconds for each."""
    bodies, budget, table, start_time = [], RoundBudget(), JobTable(), time.thread_time()
    for start in range(0, len(messages), batch_size):
        count = len(batch := messages[start : start + batch_size])
        table.load_jobs([JobKind.SYNC.value] * count, batch, [EXCHANGE_BYTES] * count)
        service.start_jobs(table)
        assert not service.answer_jobs(budget) and table.statuses[count - 1] == Status.ANSWERED
        bodies += map(service.read_response, range(count))
    return bodies, (time.thread_time() - start_time) / len(messages) * 1e6


async def main(item_count, device_count):
    rng, item_ids = random.Random(1), tuple(f"item-{index}" for index in range(item_count))
    related_items = {item_id: rng.sample(item_ids, 8) for item_id in item_ids[: item_count // 4]}
    catalog, client = LocalCatalog(create_items(item_count), related_items=related_items), CompactClient()
    client.catch_up(catalog)
    service, requests = create_service(catalog, item_ids), []
    for index in range(device_count):
        orders = [item_ids[int(item_count * rng.random() ** 3)] for _ in range(8)]
        token = parse_token(issue_token(TOKEN_KEYS, str(index), recent_orders=orders))
        requests.append(msgspec.structs.replace(client.create_request(), token=token))
    durations = {size: [] for size in BATCH_SIZES}
    for round_index in range(-1, 5 * len(BATCH_SIZES)):
        patches = [
            ItemPatch(each, {"price": f"{rng.randrange(1, 99)}.00"}) for each in rng.sample(item_ids, 60)
        ]
        catalog.apply_changes(patches)
        catalog.get_index()
        batch_size = BATCH_SIZES[round_index % len(BATCH_SIZES)]
        bodies, microseconds = answer_syncs(service, list(map(encode_message, requests)), batch_size)
        durations[batch_size] += [microseconds] * (round_index >= 0)
        for index, body in enumerate(bodies):
            response, request = decode_response(body, SyncResponse), requests[index]
            requests[index] = msgspec.structs.replace(
                request,
                catalog_revision=response.catalog_revision,
                continuation=response.continuation,
                rules_digest=response.rules.digest if response.rules else request.rules_digest,
                slate_counter=request.slate_counter + 1,
            )
    print(f"{np.mean(list(map(len, bodies))):.0f} bytes in a response")
    for size, values in durations.items():
        print(f"batches of {size}: {np.median(values):.1f} µs a sync ({min(values):.1f}-{max(values):.1f})")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--items", type=int, default=100_000)
    parser.add_argument("--devices", type=int, default=4000)
    arguments = parser.parse_args()
    asyncio.run(main(arguments.items, arguments.devices))
