"""The device's side of the datagram protocol, against a scripted gateway in virtual time."""

import contextlib
from random import Random

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from fixtures.scripted_gateway import VirtualPhone, create_refusal, create_token
from fixtures.seeds import get_seed_count, list_seeds
from fixtures.waiting import wait_until
from splitrank.device.runner import ClientRunner
from splitrank.device.transport import Transport, TransportError
from splitrank.protocol import datagrams
from splitrank.protocol.datagrams import REQUEST_HEADER, RequestKind, ResponseStatus
from splitrank.protocol.refusals import RefusalCode
from splitrank.protocol.sync_body import MAX_SLATE_GROUP_COUNT


def create_phone():
    """Return a device that has tickets, and has not sent a datagram yet. Its responses have several parts."""
    phone = VirtualPhone(uses_datagrams=True)
    phone.gateway.group_count = MAX_SLATE_GROUP_COUNT
    phone.open_feed()
    assert phone.sent.pop()[1].query == "?datagrams=1"
    return phone


def take_routes(phone):
    routes = [request.attempt.route for _, request in phone.sent]
    phone.sent.clear()
    return routes


def sync_now(phone, seconds=0.5):
    """Return the routes of a sync, which must succeed within `seconds`."""
    slate_counter = phone.device.client.cache.state.slate_counter
    phone.device.request_sync()
    phone.run_for(seconds)
    assert phone.device.client.cache.state.slate_counter > slate_counter
    return take_routes(phone)


def take_tickets(phone):
    received, phone.datagram_server.received = phone.datagram_server.received, []
    return [REQUEST_HEADER.unpack_from(each)[3] for each in received]


def test_every_request_after_the_first_is_a_datagram_with_a_new_ticket_also_after_a_restart():
    phone = create_phone()
    phone.run_session(80)
    phone.restart()
    phone.open_feed()
    kinds = [each[1] for each in phone.datagram_server.received]
    assert kinds == [RequestKind.REFRESH_SYNC, RequestKind.OPENING_SYNC, RequestKind.UPLOAD]
    assert take_routes(phone) == ["datagram"] * 3 and len(set(take_tickets(phone))) == 3
    assert len(phone.device.client.uploader.queue.receipts) == 1


@pytest.mark.parametrize("is_killed", [False, True])
def test_unanswered_ticket_appears_in_one_session_only(is_killed):
    phone, tickets = create_phone(), []
    phone.go_offline()
    for _ in range(5):
        phone.device.request_sync()
        phone.run_for(10)
        tickets += set(take_tickets(phone))
        phone.restart() if is_killed else phone.device.end_session()
        phone.device.start_session()
        phone.device.notify_online()
    assert len(tickets) == len(set(tickets)) == 4
    phone.go_online()
    assert sync_now(phone, 30)[-1] in ("https", "datagram") and sync_now(phone)[0] == "datagram"


@pytest.mark.parametrize(("delivered", "seconds"), [(slice(1, None), 0), (slice(-1), 0.05)])
def test_lost_part_is_requested_alone_and_at_once_if_the_last_has_arrived(delivered, seconds):
    phone, part_counts = create_phone(), []
    phone.datagram_server.transmit = lambda parts: part_counts.append(len(parts)) or parts[delivered] or parts
    assert sync_now(phone, seconds) == ["datagram"] * 2 and part_counts[0] > part_counts[1] == 1


@pytest.mark.parametrize(
    ("statuses", "expected_routes"),
    [
        ([ResponseStatus.RETRY], ["datagram", "datagram"]),
        ([ResponseStatus.RETRY] * 2, ["datagram", "datagram", "https"]),
        ([ResponseStatus.USE_HTTPS], ["datagram", "https"]),
    ],
)
def test_redirection_is_followed_at_once_and_for_one_request(statuses, expected_routes):
    phone = create_phone()
    phone.datagram_server.statuses = list(statuses)
    assert sync_now(phone, 0) == expected_routes and sync_now(phone) == ["datagram"]


@pytest.mark.parametrize(
    ("invalidate", "expected_routes"),
    [
        (lambda phone: phone.datagram_server.secrets.clear(), ["datagram", "https"]),
        (lambda phone: phone.device.set_token(create_token(2)), ["https"]),
        (lambda phone: setattr(phone.clock, "unix_offset", phone.clock.unix_offset + 7 * 86400), ["https"]),
    ],
    ids=["retired key", "other identity", "expired"],
)
def test_one_https_request_replaces_invalid_tickets(invalidate, expected_routes):
    phone = create_phone()
    invalidate(phone)
    assert sync_now(phone, 0) == expected_routes
    phone.run_session(300)
    phone.upload_in_background()
    assert set(take_routes(phone)) == {"datagram"} and len(phone.gateway.uploads) == 1


def test_blocked_udp_is_found_at_once_and_remembered_for_that_network_and_a_limited_time():
    phone = create_phone()
    transmit, phone.datagram_server.transmit = phone.datagram_server.transmit, lambda parts: []
    phone.device.client.scheduler.set_network("office")
    assert sync_now(phone, 0.06) == ["datagram", "datagram", "probe"]
    phone.restart()
    assert sync_now(phone) == ["https"]
    phone.datagram_server.transmit = transmit
    for network, seconds, expected_route in [
        ("home", 0, "datagram"),
        ("office", 0, "https"),
        ("office", 300, "datagram"),
    ]:
        phone.device.client.scheduler.set_network(network)
        phone.run_for(seconds)
        assert sync_now(phone) == [expected_route]


@pytest.mark.parametrize(("has_udp_worked", "max_seconds"), [(False, 2), (True, 100)])
def test_path_that_drops_only_full_size_parts_leads_to_https(has_udp_worked, max_seconds):
    phone = create_phone()
    if has_udp_worked:
        sync_now(phone)
    phone.datagram_server.transmit = lambda parts: [each for each in parts if len(each) < 1200]
    assert "probe" in sync_now(phone, max_seconds)


def test_silence_after_an_address_validation_is_no_evidence_of_blocked_udp():
    phone = create_phone()
    sync_now(phone)
    server = phone.datagram_server
    server.statuses, server.received = [ResponseStatus.RETRY], []
    server.transmit = lambda parts: parts if len(server.received) == 1 else []
    phone.device.request_sync()
    phone.run_for(4)  # A probe needs 5 s of silence.
    routes = take_routes(phone)
    assert len(routes) > 4 and set(routes) == {"datagram"}


def test_only_a_new_authentic_part_is_progress():
    phone = create_phone()
    phone.device.request_sync()
    attempt = phone.device.client.poll_request().datagram
    part = phone.datagram_server.answer_datagram(attempt.create_datagram())[0]
    assert list(map(attempt.receive_datagram, (part, part, b"invalid"))) == [True, False, False]


async def test_unanswered_ticket_is_not_sent_from_another_network():
    phone, sent = create_phone(), []

    class MovingTransport(Transport):
        async def find_network(self, request):
            return "cellular" if sent else "home"

        async def send(self, request, on_progress):
            sent.append(request.attempt.route)
            raise TransportError("no route")

    with contextlib.closing(ClientRunner(phone.device.client, MovingTransport())):
        phone.device.request_sync()
        await wait_until(lambda: len(sent) >= 2)
    assert sent[:2] == ["datagram", "https"] and not phone.device.client.tickets.has_exposed()


def test_upload_leaves_a_network_that_blocks_udp():
    phone = create_phone()
    phone.datagram_server.transmit = lambda parts: []
    phone.device.end_session()
    phone.device.allow_background_upload()
    phone.run_for(2)
    assert take_routes(phone) == ["datagram", "probe"] and phone.device.client.uploader.queue.receipts


def test_refusals_in_datagrams_have_their_usual_effect():
    phone = create_phone()
    phone.device.end_session()
    for code in (RefusalCode.INVALID_TOKEN, RefusalCode.STALE):
        phone.answer = lambda path, body, code=code: create_refusal(code)
        phone.upload_in_background()
    assert phone.observer.token_refusal_count and list(phone.observer.refusals.values()) == [
        RefusalCode.STALE
    ]
    assert set(take_routes(phone)) == {"datagram"}


@pytest.mark.parametrize("seed", list_seeds(4))
def test_lost_reordered_replayed_and_corrupt_datagrams_install_only_what_was_sent(seed):
    phone, random, history = create_phone(), Random(seed), []

    def corrupt(part):
        index = random.randrange(len(part))
        return part[:index] + random.choice([b"", bytes([part[index] ^ 1]) + part[index + 1 :]])

    def transmit(parts):
        history.extend(parts)
        mixed = [*parts, *map(corrupt, parts), *random.choices(history, k=3)]
        return random.sample(mixed, len(mixed) * 3 // 4)

    phone.datagram_server.transmit = transmit
    for price in range(1, 20):
        phone.gateway.change_price(4, f"{price}.00")
        sync_now(phone, 44)
        assert phone.device.client.cache.library.get_text("price", 4) == b"%d.00" % price
        assert "invalid" not in phone.device.client.last_error


@settings(max_examples=get_seed_count(60), deadline=None, derandomize=True)
@given(
    st.lists(
        st.tuples(*[st.integers(0, limit) for limit in (1, 2, 5, 5)], st.sampled_from([0, 1, 75, 400, 1300]))
    )
)
def test_authentic_but_malformed_parts_only_cause_a_retry(fields):
    phone = create_phone()
    server, transmit = phone.datagram_server, phone.datagram_server.transmit

    def forge_parts(parts):
        server.transmit = transmit
        _, _, request_id, sealed, _ = REQUEST_HEADER.unpack_from(server.received[-1])
        cipher = datagrams.derive_ciphers(server.secrets[sealed])[1]
        for index, count, status, ticket_count, size in fields:
            header = b"\x01\x80" + request_id + bytes([0, 0, 0, 0, index, count]) + bytes(12)
            yield header + cipher.encrypt(bytes(12), bytes([status, ticket_count]).ljust(size)[:size], header)

    server.transmit = forge_parts
    sync_now(phone, 5)


def test_refused_udp_port_is_probed_at_once_on_a_network_that_carried_datagrams(monkeypatch):
    phone = create_phone()
    assert sync_now(phone) == ["datagram"]
    monkeypatch.setattr(phone, "_send_datagram", lambda client, request: client.handle_failure(request))
    assert sync_now(phone) == ["datagram", "datagram", "probe"]
    assert sync_now(phone) == ["https"]
