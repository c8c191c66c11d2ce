"""What the devices of each region, segment and set of arms hold, and what they must get from a sync."""

import asyncio
import contextlib
import itertools
from collections.abc import Iterator, Mapping
from typing import NamedTuple

import aiohttp
import msgspec
from msgspec.structs import replace

from benchmarks.fleet.shop import Region, Shop
from splitrank.config.node import NodeConfig
from splitrank.device import Device
from splitrank.device.cache import SyncState
from splitrank.device.runner import ClientRunner
from splitrank.device.storage import MemoryStorage
from splitrank.device.transport import Transport, create_tls_context
from splitrank.feed_settings.experiments import Arm
from splitrank.protocol.datagrams import TICKETS_HEADER, TICKETS_QUERY, parse_tickets
from splitrank.protocol.digests import compute_name_code
from splitrank.protocol.messages import MAX_PACK_BYTES, SYNC_PATH, SyncRequest, SyncResponse
from splitrank.protocol.token_format import parse_token
from splitrank.protocol.tokens import issue_token
from splitrank.protocol.wire import decode_response, encode_message
from splitrank.runtime.secrets import SecretFiles, load_token_keys

FIRST_SYNC = SyncRequest(token=b"", max_pack_bytes=MAX_PACK_BYTES)
_TIMEOUT_SECONDS = 600
_RETRY_SECONDS = 1.0
_CURSOR_FIELDS = (
    "model_version", "feature_space", "library_id", "catalog_revision", "block_count", "vector_block_count",
)  # fmt: skip


class Variant(msgspec.Struct, kw_only=True, rename="pascal"):
    """The devices of an audience that have the same arms. The expected values follow from the `Shop`."""

    full_library_sync: bytes  # The SyncRequest of a device that holds its library and its rules.
    currency: str
    arm_paths: list[str]  # Sorted. Each is EXPERIMENT/ARM.
    campaign_ids: list[int]  # Sorted.
    is_reranked: bool
    is_frozen: bool


class Audience(msgspec.Struct, kw_only=True, rename="pascal"):
    """The devices of one region and segment."""

    share: float
    region: str
    segment_code: int  # 0 if their tokens name no segment.
    variants: list[Variant]  # For each combination of arms. The last experiment's arm varies fastest.


class HeldLibrary(NamedTuple):
    records: Mapping[str, bytes]  # The storage of an SDK device.
    state: SyncState


def _issue_token(config: NodeConfig, device: str, region: str, segment: str = "") -> str:
    token_keys = load_token_keys(SecretFiles(config.secrets_directory).token_keys)
    return issue_token(token_keys, device, region=region, segment=segment)


async def fill_library(
    config: NodeConfig, region: Region, previous: HeldLibrary | None = None, min_revision: int = 0
) -> HeldLibrary:
    """Sync an SDK device, which starts from `previous`, until it has the whole library of `region`."""
    storage = MemoryStorage(previous.records if previous else None)
    device = Device(
        gateways=[config.get_gateway_address(config.address)],
        token=_issue_token(config, f"library-{region.name}", region.name),
        storage=storage,
    )
    tls_context = create_tls_context(SecretFiles(config.secrets_directory).ca_certificate)
    client, initial_count = device.client, device.client.cache.state.slate_counter
    with contextlib.closing(ClientRunner(client, Transport(tls_context), has_fixed_training_time=False)):
        async with asyncio.timeout(_TIMEOUT_SECONDS):
            while not (
                (state := client.cache.state).slate_counter > initial_count
                and state.catalog_revision >= min_revision
                and state.vector_block_count >= state.total_block_count
                and not (state.detail_lag or state.hidden_block_count)
            ):
                device.request_sync()
                await asyncio.sleep(_RETRY_SECONDS)
    return HeldLibrary(storage.load(), state)


async def _send_sync(config: NodeConfig, request: SyncRequest) -> tuple[SyncResponse, bytes]:
    """Return the response and its tickets. A new cluster answers syncs before it has a ticket key."""
    url = f"{config.get_gateway_address(config.address).url}{SYNC_PATH}?{TICKETS_QUERY}"
    async with asyncio.timeout(_TIMEOUT_SECONDS), aiohttp.ClientSession() as session:
        while True:
            async with session.post(url, data=encode_message(request), ssl=False) as reply:
                if reply.ok and (header := reply.headers.get(TICKETS_HEADER)):
                    tickets = b"".join(map(b"".join, parse_tickets(header)))
                    return decode_response(await reply.read(), SyncResponse), tickets
            await asyncio.sleep(_RETRY_SECONDS)


async def fetch_tickets(config: NodeConfig) -> bytes:
    request = replace(FIRST_SYNC, token=parse_token(_issue_token(config, "tickets", "")))
    return (await _send_sync(config, request))[1]


def _list_arm_combinations(shop: Shop) -> Iterator[dict[str, Arm]]:
    for arms in itertools.product(*(each.arms for each in shop.experiments)):
        yield dict(zip(shop.arms, arms, strict=True))


async def _record_variant(
    config: NodeConfig, shop: Shop, region: Region, segment: str, arms: dict[str, Arm], state: SyncState
) -> Variant:
    names = (f"variant-{region.name}-{segment}-{index}" for index in itertools.count())
    device = next(name for name in names if shop.find_arms(name) == arms)
    token = parse_token(_issue_token(config, device, region.name, segment))
    request = replace(FIRST_SYNC, token=token, **{name: getattr(state, name) for name in _CURSOR_FIELDS})
    response, _ = await _send_sync(config, request)
    request = replace(request, model_version=response.model_version)
    if rules := response.rules:
        request = replace(request, rules_digest=rules.digest, rules_revision=rules.revision)
    arm_paths = sorted(f"{name}/{arm.name}" for name, arm in arms.items())
    return Variant(
        full_library_sync=encode_message(request),
        currency=region.currency,
        arm_paths=arm_paths,
        campaign_ids=sorted(
            compute_name_code(name)
            for name, campaign in shop.campaigns.items()
            if campaign.matches_device(region.name, segment, arm_paths)
        ),
        is_reranked=all(arm.is_reranking_enabled for arm in arms.values()),
        is_frozen=any(arm.frozen_version for arm in arms.values()),
    )


async def record_audiences(
    config: NodeConfig, shop: Shop, region: Region, state: SyncState
) -> list[Audience]:
    """Return one for each segment of `region`. `state` is that of a device with the whole library."""
    return [
        Audience(
            share=region.share * share,
            region=region.name,
            segment_code=compute_name_code(segment) if segment else 0,
            variants=[
                await _record_variant(config, shop, region, segment, arms, state)
                for arms in _list_arm_combinations(shop)
            ],
        )
        for segment, share in shop.segment_shares.items()
    ]
