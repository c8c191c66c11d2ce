"""A history of compact syncs and packs passes, and fails with each planted violation."""

import zlib

import numpy as np
import pytest
from msgspec.structs import replace

from fixtures.recorded_run import InMemoryCluster, RecordedRun
from fixtures.scripted_gateway import VirtualClock
from splitrank.candidates.local import LocalCatalog
from splitrank.device.cache import Cache, apply_sync_response
from splitrank.protocol.digests import compute_digest
from splitrank.protocol.framing import read_frame
from splitrank.protocol.messages import PACKS_PATH, SYNC_PATH, PackReference, SyncRequest, SyncResponse
from splitrank.protocol.sync_body import decode_sync_body
from splitrank.protocol.token_format import TOKEN_SIZE
from splitrank.protocol.tokens import TokenClaims
from splitrank.protocol.versions import VersionKind
from splitrank.protocol.wire import decode_request, decode_response, encode_message
from splitrank.simulation.checker import disclosure, records
from splitrank.simulation.checker.devices import DeviceState
from splitrank.simulation.checker.findings import Check, Findings
from splitrank.simulation.checker.observer import DeviceRecorder
from splitrank.simulation.checker.reference_library import ReferenceLibrary
from splitrank.simulation.shop.synthetic import SyntheticCatalog
from splitrank.simulation.workload import CatalogConfig

ITEMS = list(SyntheticCatalog(CatalogConfig(item_count=4000, category_count=20), 1).create_items())


class CompactSession:
    """Syncs the SDK's cache, and compares it with the reference library after each response."""

    def __init__(self):
        self.catalog, self.cache, self.reference = LocalCatalog(ITEMS), Cache(), ReferenceLibrary()
        self.cluster = InMemoryCluster(VirtualClock(), catalog=self.catalog)
        self.records, self.responses, self.packs = [records.Registration(0)], [], []
        self.record = self.records.append

    def sync(self, max_bytes=1 << 22):
        request = self.cache.create_request(
            bytes(TOKEN_SIZE),
            downloaded_pack_count=len(self.packs),
            max_pack_bytes=1 << 22,
        )
        claims = TokenClaims(bytes(16), b"", b"")
        body = self.catalog.answer_sync(request, claims, self.cluster.model, max_bytes=max_bytes, unix_time=1)
        self.record(records.Exchange(0, SYNC_PATH, encode_message(request), 1, 1, 200, body))
        sync_body = decode_sync_body(body, self.packs)
        self.responses.append(sync_body.response)
        self.cache = apply_sync_response(self.cache, sync_body, unix_time=1)
        DeviceRecorder(self, 0, lambda: 1).on_install(self.cache)
        self.reference.install_response(body, {compute_digest(each): each for each in self.packs})
        pool = self.reference.create_pool()
        slots, columns = pool.rows[: pool.slot_count], self.cache.library.columns
        is_held = slots["item_id"] != 0
        assert np.array_equal(slots["availabilities"], columns["availability"])
        assert np.array_equal(slots["related_slots"], columns["related_slots"])
        for name in slots["item"].dtype.names:
            assert np.array_equal(slots["item"][name][is_held], columns[name][is_held]), name
        assert set(pool.slate_scores.values()) == set(self.cache.slate.server_scores.tolist())
        self.packs = [bytes(self.catalog.read_pack(pack.path)) for pack in sync_body.response.packs]
        for pack, content in zip(sync_body.response.packs, self.packs, strict=True):
            self.record(records.Exchange(0, pack.path, b"", 1, 1, 200, content))

    def change_catalog(self, upserts, removed_items):
        self.catalog.apply_changes(upserts, [item.item_id for item in removed_items])
        offers = [
            records.OfferState(item.item_id, item.available, item.price, item.sale_price) for item in upserts
        ]
        offers += [records.OfferState(item.item_id) for item in removed_items]
        self.record(records.CatalogChange(1, self.catalog.revision, tuple(offers)))


@pytest.fixture(scope="module")
def session():
    session = CompactSession()
    for _ in range(3):
        session.sync()
    upserts = [replace(item, price=f"{index * 7919 % 9000}.05") for index, item in enumerate(ITEMS[::2])]
    upserts += [replace(item, title=f"{item.title} II", available=False) for item in ITEMS[1::40]]
    session.change_catalog(upserts, ITEMS[3::40])
    for _ in range(12):
        session.sync(max_bytes=2200)
    for is_available in (False, True):
        session.change_catalog([replace(item, available=is_available) for item in ITEMS[5::8]], [])
        session.sync()
    assert session.responses[-1].offers[0].restocked_end_block
    session.cluster.release(VersionKind.FEATURE_SPACE, feature_space=session.catalog.reencode())
    for _ in range(3):
        session.sync()
    return session


def list_failed_checks(session, change_exchange=lambda exchange: exchange):
    changed = (
        change_exchange(each) if isinstance(each, records.Exchange) else each for each in session.records
    )
    run = RecordedRun(records.RunSettings(0, 10), list(filter(None, changed)), session.cluster.manifests)
    return {name: check.examples for name, check in run.evaluate().checks.items() if check.violation_count}


def change_packs(**fields):
    return lambda exchange: replace(exchange, **fields) if exchange.path != SYNC_PATH else exchange


def change_syncs(change_request=lambda request: request, change_response=lambda response: response):
    def change_exchange(exchange):
        if exchange.path != SYNC_PATH:
            return exchange
        request = change_request(decode_request(exchange.request, SyncRequest))
        response = change_response(decode_response(exchange.response, SyncResponse))
        tables = exchange.response[read_frame(exchange.response)[1] :]
        return replace(exchange, request=encode_message(request), response=encode_message(response) + tables)

    return change_exchange


def change_requests(**fields):
    return change_syncs(change_request=lambda request: replace(request, **fields))


def change_responses(**fields):
    return change_syncs(change_response=lambda response: replace(response, **fields))


VIOLATIONS = {
    "offers are missing": ("S5", change_responses(offers=())),
    "outdated blocks are shown": ("S5", change_responses(hidden_block_count=0)),
    "an unreported pack is applied": ("S4", change_requests(downloaded_pack_count=0)),
    "a pack has another digest": ("S4", change_packs(response=b"other")),
    "a plain client gets a compact response": ("S4", change_requests(protocol_level=0)),
    "a GET has a body": ("P1", change_packs(request=b"token")),
    "a GET has a cookie": ("P1", change_packs(request_head=b"GET / HTTP/1.1\r\nHost: a\r\nCookie: b")),
    "an unlisted pack is requested": ("P2", change_packs(path=f"{PACKS_PATH}tapped/{'00' * 16}")),
    "a failed download is reported": ("P2", change_packs(status=0)),
    "the continuation is invented": ("P2", change_requests(continuation=b"tapped")),
}


def test_correct_history_passes(session):
    assert list_failed_checks(session) == {}
    for field in ("hidden_block_count", "applied_pack_count", "offers", "rows", "groups", "half_weights"):
        assert any(getattr(response, field) for response in session.responses), field


def test_hedge_that_is_answered_during_an_install_is_not_replayed(session):
    change_hedge, history = change_responses(offers=()), []
    for record in session.records:
        is_sync = isinstance(record, records.Exchange) and record.path == SYNC_PATH
        history += [record, change_hedge(record)] if is_sync else [record]
    run = RecordedRun(records.RunSettings(0, 10), history, session.cluster.manifests)
    assert not run.evaluate().checks["S5"].violation_count


@pytest.mark.parametrize("is_hedge_first", [False, True])
def test_response_that_the_device_installed_is_replayed_although_a_hedge_began_later(session, is_hedge_first):
    """In a lagging simulator, a hedge can start after the first attempt has ended, as a new round."""
    change_hedge, history, checksum = change_responses(offers=()), [], 0
    for record in session.records:
        if isinstance(record, records.Exchange) and record.path == SYNC_PATH:
            hedge = replace(change_hedge(record), intended_time=record.intended_time + 0.001)
            history += [hedge, record] if is_hedge_first else [record, hedge]
            checksum = zlib.crc32(record.response)
        elif isinstance(record, records.Install):
            history.append(replace(record, response_checksum=checksum))
        else:
            history.append(record)
    run = RecordedRun(records.RunSettings(0, 10), history, session.cluster.manifests)
    assert not run.evaluate().checks["S5"].violation_count


@pytest.mark.parametrize(
    ("new_digest", "skipped_count", "expected_count"), [(None, 0, 0), (None, 1, 2), (bytes(16), 0, 2)]
)
def test_downloaded_pack_is_identified_by_its_digest(new_digest, skipped_count, expected_count):
    """A second response renames the downloaded first pack. The device then requests and reports another."""
    device, findings = DeviceState(records.Registration(0), None), Findings()
    packs = [PackReference(name=f"1-{index}", digest=bytes([index]) * 16, size=1) for index in (1, 2, 3)]

    def sync(slate_counter, downloaded_count):
        request = SyncRequest(
            token=b"", slate_counter=slate_counter, downloaded_pack_count=downloaded_count, max_pack_bytes=9
        )
        response = SyncResponse(model_version=0, packs=tuple(packs))
        disclosure.check_sync_fields(device, request, response, findings)

    def download_pack(pack):
        disclosure.check_pack_request(device, records.Exchange(0, pack.path, b"", 1, 1, 200, b""), findings)

    sync(0, 0)
    download_pack(packs[0])
    packs = [replace(pack, name=f"2-{index}") for index, pack in enumerate(packs)]
    packs[0] = replace(packs[0], digest=new_digest or packs[0].digest)
    sync(1, 0)
    download_pack(packs[1 + skipped_count])
    sync(2, 2)
    assert findings.violation_counts.get(Check.P2.name, 0) == expected_count


@pytest.mark.parametrize("name", VIOLATIONS)
def test_planted_violation_is_detected(session, name):
    expected_check, change_exchange = VIOLATIONS[name]
    assert expected_check in list_failed_checks(session, change_exchange)
