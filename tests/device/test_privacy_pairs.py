"""Devices with equal presence and different behaviour send equal traffic outside the random fields."""

import asyncio
import contextlib
import math
import time
from concurrent.futures import Future
from random import Random

import msgspec
import pytest

from fixtures.catalog import create_items
from fixtures.catalog_phone import CatalogPhone
from fixtures.scripted_gateway import QuotaStorage, VirtualPhone, create_refusal
from fixtures.seeds import list_seeds
from splitrank.candidates.local import LocalCatalog
from splitrank.catalog.patches import ItemPatch
from splitrank.device import PrivacyLimits, trainers
from splitrank.device.connection import format_request
from splitrank.device.exchange import Response
from splitrank.device.gateways import parse_endpoint
from splitrank.device.runner import ClientRunner
from splitrank.device.scheduler import QUIET_PERIOD_SECONDS
from splitrank.device.transport import Transport
from splitrank.model.weights import create_initial_weights, encode_weights
from splitrank.privacy.randomizer import DEFAULT_PRIVACY
from splitrank.protocol.datagrams import REQUEST_HEADER, ResponseStatus
from splitrank.protocol.messages import PACKS_PATH, SYNC_PATH, SyncRequest, UploadRequest
from splitrank.protocol.refusals import RefusalCode
from splitrank.protocol.versions import Mechanism
from splitrank.protocol.wire import decode_request, encode_message

HOSTILE_OVERRIDES = [{}, {}, {"display_dictionary": b"x"}, {"next_sync_ms": 0}, {"server_time": 2**52}]


def record_no_events(device, random):
    pass


def exhaust_the_pool(device, random):
    for tile in device.get_next_tiles(200):
        device.record_skip(tile)


def record_random_events(device, random):
    for tile in device.get_next_tiles(random.randrange(5)):
        device.record_dwell(tile, random.uniform(0, 20_000))
        if random.random() < 0.5:
            device.record_tap(tile)
        random.choice([device.record_view, device.record_order, device.hide_item])(tile.item_id)
        surface = device.open_surface("page", {"category": tile.category, "max_price": tile.price})
        tiles = device.get_similar_tiles(tile.item_id, 2) + device.get_complementary_tiles([tile.item_id], 2)
        for other in tiles + surface.get_next_tiles(2):
            random.choice([device.record_tap, device.record_skip])(other)
        device.rank_items([tile.item_id, "absent"])


def mask_random_fields(request):
    """Zero the payload, the upload identifier and the scripted receipts, which echo the identifier."""
    if request.download:
        return b"%d" % request.download.offset
    if request.path == SYNC_PATH:
        sync = decode_request(request.body, SyncRequest)
        return encode_message(
            msgspec.structs.replace(sync, receipts=tuple(bytes(len(each)) for each in sync.receipts))
        )
    upload = decode_request(request.body, UploadRequest)
    return encode_message(
        msgspec.structs.replace(upload, upload_id=bytes(16), payload=bytes(len(upload.payload)))
    )


def record_traffic(behave, seed, mechanism, training_seconds, uses_datagrams):
    presence, behaviour = Random(seed), Random(seed + 1000)
    phone = VirtualPhone(
        seed=seed,
        uses_datagrams=uses_datagrams,
        privacy_limits=PrivacyLimits(daily_epsilon=24, mechanisms=(mechanism.name.lower(),)),
    )
    phone.gateway.group_count = 6
    phone.datagram_server.transmit = lambda parts: [each for each in parts if presence.random() < 0.8]
    record_training = phone.observer.on_train

    def delay_training(*arguments):
        phone.clock.now += training_seconds
        record_training(*arguments)

    phone.observer.on_train = delay_training
    prefetch_lists = []
    for session_index in range(8):
        phone.gateway.publish(
            feature_space=bytes([65 + session_index // 3]) * 16,
            privacy=msgspec.structs.replace(DEFAULT_PRIVACY, mechanism=mechanism),
            reference_version=1,
            reference_weights=encode_weights(create_initial_weights() / 2),
            comparison_fraction=0.3,
        )
        phone.device.start_session()
        for _ in range(presence.randrange(1, 12)):
            phone.go_offline() if presence.random() < 0.2 else phone.go_online()
            phone.run_for(presence.uniform(1, 40))
            behave(phone.device, behaviour)
            prefetch_lists.append(phone.device.get_prefetch_urls())
        next_session_time = phone.clock.now + presence.choice([0.25, 30, 3000])
        phone.device.end_session()
        if presence.random() < 0.5:
            phone.device.allow_background_upload()
        phone.run_for(next_session_time - phone.clock.now)
    return get_traffic(phone), prefetch_lists, phone.observer.trained


def get_traffic(phone):
    traffic = []
    for send_time, request in phone.sent:
        url = request.get_url(request.gateways[0])
        wire = format_request(parse_endpoint(url), request.path + request.query, mask_random_fields(request))
        traffic.append((round(send_time, 6), url, len(request.body), wire))
    # Of a datagram, an observer sees the size, the kind, and whether its ticket has appeared before.
    headers = [REQUEST_HEADER.unpack_from(each) for each in phone.datagram_server.received]
    tickets = [header[3] for header in headers]
    datagrams = zip(map(len, phone.datagram_server.received), headers, strict=True)
    return traffic + [(size, header[1], tickets.index(header[3]), b"") for size, header in datagrams]


@pytest.mark.parametrize("mechanism", Mechanism)
@pytest.mark.parametrize("seed", list_seeds(4))
@pytest.mark.slow
@pytest.mark.parametrize("uses_datagrams", [False, True])
def test_traffic_is_identical_in_bytes_size_and_time(seed, mechanism, uses_datagrams):
    expected_traffic, expected_prefetch_lists, _ = record_traffic(
        record_no_events, seed, mechanism, 0.0, uses_datagrams
    )
    assert sum(b"/v2/uploads" in wire for *_, wire in expected_traffic) >= 5
    for behave, training_seconds in [(exhaust_the_pool, 0.05), (record_random_events, 0.2)]:
        traffic, prefetch_lists, trained = record_traffic(
            behave, seed, mechanism, training_seconds, uses_datagrams
        )
        assert traffic == expected_traffic
        assert prefetch_lists == expected_prefetch_lists
    assert any(delta is not None and delta.any() for _, delta in trained)


@pytest.mark.parametrize("training_fraction", [0.1, 0.9])
def test_upload_time_does_not_show_how_long_training_delayed_a_response(training_fraction):
    phone = VirtualPhone()
    client = phone.device.client
    phone.open_feed()
    client.request_sync()
    request = client.poll_request()
    session_end_time = phone.clock.now
    phone.device.end_session()
    phone.clock.now += training_fraction * QUIET_PERIOD_SECONDS
    client.handle_response(request, Response(*phone.answer(request.path, request.body), request.gateways[0]))
    assert client.get_due_time() == pytest.approx(session_end_time + 2 * QUIET_PERIOD_SECONDS, abs=1e-6)


async def test_connection_closes_after_the_quiet_period_not_when_training_ends():
    phone = VirtualPhone()
    phone.run_session()
    session_end_time = phone.clock.now
    close_times = []

    class RecordingTransport(Transport):
        def close_idle_connection(self):
            close_times.append(phone.clock.now)

    runner = ClientRunner(phone.device.client, RecordingTransport())
    await asyncio.sleep(0)
    phone.clock.now += QUIET_PERIOD_SECONDS
    await runner.wait_until_idle()
    assert close_times == [session_end_time + QUIET_PERIOD_SECONDS]


def record_hostile_run(behave, seed, quota_bytes):
    presence, behaviour = Random(seed), Random(seed + 1000)
    phone = VirtualPhone(
        QuotaStorage(quota_bytes, is_compressed=seed % 2), seed=seed, uses_datagrams=seed >= 4
    )
    phone.gateway.group_count = 4

    def answer(path, body):
        phone.gateway.response_overrides = presence.choice(HOSTILE_OVERRIDES)
        phone.datagram_server.statuses = presence.choice(
            [[], [], [], [ResponseStatus.RETRY], [ResponseStatus.USE_HTTPS]]
        )
        status, response = phone.gateway.answer(path, body)
        corrupt = status, response[: presence.randrange(40)]
        refusal = create_refusal(presence.choice(list(RefusalCode)))
        return presence.choice([None, corrupt, refusal, *[(status, response)] * 5])

    phone.answer = answer
    for _ in range(5):
        weights = create_initial_weights().clip(-1, 1) * presence.choice([1, 64, -64])
        tag = presence.choice([b"A" * 16, b"B" * 16, b"C" * 3000, b""])
        phone.device.start_session()
        for _ in range(4):
            phone.run_for(presence.uniform(1, 60))
            behave(phone.device, behaviour)
        phone.device.end_session()
        phone.gateway.publish(feature_space=tag, weights=encode_weights(weights))
        if presence.random() < 0.3:
            phone.restart()
    return get_traffic(phone), phone.storage.attempted_sizes, phone.device.get_prefetch_urls()


@pytest.mark.parametrize("seed", list_seeds(6))
@pytest.mark.slow
def test_hostile_responses_and_a_nearly_full_disk_reveal_nothing(seed):
    sizes = sorted(record_hostile_run(record_no_events, seed, 1 << 30)[1])
    for quota_bytes in (sizes[len(sizes) // 4], sizes[len(sizes) // 2], sizes[-1]):
        expected = record_hostile_run(record_no_events, seed, quota_bytes)
        for behave in (exhaust_the_pool, record_random_events):
            assert record_hostile_run(behave, seed, quota_bytes) == expected


def test_failed_training_still_uploads(monkeypatch):
    monkeypatch.setattr(trainers, "train_session", lambda *arguments: 1 / 0)
    phone = VirtualPhone()
    phone.run_session()
    phone.upload_in_background()
    assert len(phone.gateway.uploads) == 1


@pytest.mark.parametrize("training_seconds", [0, 0.1, 0.3, 20])
async def test_network_thread_is_blocked_for_the_quiet_period_however_long_training_takes(
    monkeypatch, training_seconds
):
    """Both of the thread's waits advance the virtual clock, so the bound is exact on any machine."""
    phone, get_result = VirtualPhone(), Future.result

    def advance_clock(seconds):
        phone.clock.now += seconds

    def wait_for_training(future, timeout=math.inf):
        advance_clock(min(training_seconds, timeout))
        if timeout < training_seconds:
            raise TimeoutError
        return get_result(future)

    phone.open_feed()
    start_time = phone.clock.now
    with contextlib.closing(ClientRunner(phone.device.client, Transport())), monkeypatch.context() as patch:
        patch.setattr(Future, "result", wait_for_training)
        patch.setattr(time, "sleep", advance_clock)
        phone.device.end_session()
    assert phone.clock.now - start_time == pytest.approx(QUIET_PERIOD_SECONDS)
    assert len(phone.observer.trained) == 1


def record_pack_traffic(behave):
    """The device fills its library over a lossy link, and then lives through a release and a bulk change."""
    catalog, behaviour = LocalCatalog(create_items(2500)), Random(1)
    phone = CatalogPhone(catalog)
    phone.max_download_bytes = 25_000
    changes = [
        ItemPatch(f"item-{index}", {"title": f"Hat {index}", "price": f"{index**3}"}) for index in range(2500)
    ]
    for change_catalog in (lambda: None, catalog.reencode, lambda: catalog.apply_changes(changes)):
        change_catalog()
        phone.device.start_session()
        for seconds in (0.1, 0.3, 1, 5, 70):
            phone.run_for(seconds)
            behave(phone.device, behaviour)
        phone.device.end_session()
        phone.run_for(3000)
    assert {request.path.removeprefix(PACKS_PATH)[0] for request in phone.list_downloads()} == set("123")
    return get_traffic(phone)


@pytest.mark.slow
def test_compact_syncs_and_downloads_of_packs_do_not_depend_on_behaviour():
    first, *others = map(record_pack_traffic, (record_no_events, exhaust_the_pool, record_random_events))
    assert others == [first, first]
