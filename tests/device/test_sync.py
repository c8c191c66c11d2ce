import itertools
import math
from random import Random

import pytest

from fixtures.scripted_gateway import GATEWAYS, VirtualPhone, create_refusal, create_token
from sdk.conformance.inputs import add_unknown_content
from splitrank.device import Device, MemoryStorage
from splitrank.device.exchange import Response
from splitrank.device.gateways import GatewayList
from splitrank.protocol.framing import ProtocolError
from splitrank.protocol.messages import SYNC_PATH, GatewayAddress
from splitrank.protocol.refusals import RefusalCode
from splitrank.protocol.rules import FeedRules


def get_gaps(phone):
    return [later - earlier for (earlier, _), (later, _) in itertools.pairwise(phone.sent)]


def test_syncs_follow_a_jittered_timer_only_while_the_feed_is_open():
    phone = VirtualPhone()
    phone.gateway.group_count = 1
    phone.run_for(1000)
    assert phone.sent == []
    phone.open_feed()
    phone.run_for(12_000)
    gaps = get_gaps(phone)
    assert 45 <= min(gaps) < 48 and 72 < max(gaps) <= 75
    assert sum(gaps) / len(gaps) == pytest.approx(60, abs=2)
    phone.device.end_session()
    assert phone.device.client.get_due_time() == math.inf


def test_reopening_the_feed_does_not_sync_before_the_timer():
    phone = VirtualPhone()
    for _ in range(5):
        phone.open_feed()
        phone.device.end_session()
    assert len(phone.get_requests(SYNC_PATH)) == 1


def test_reopening_the_feed_after_the_phone_was_suspended_syncs_at_once():
    phone = VirtualPhone()
    phone.run_session()
    phone.clock.unix_offset += 3600
    phone.open_feed()
    assert len(phone.get_requests(SYNC_PATH)) == 2


def test_device_that_reaches_only_the_apps_address_syncs_and_uploads():
    phone = VirtualPhone()
    listed = tuple(GatewayAddress(f"https://internal-{index}.test", 444, 445) for index in range(5))
    phone.gateway.response_overrides["gateways"] = listed

    def answer(path, body):
        request = phone.sent[-1][1]
        is_reachable = request.get_url(request.gateways[0]) in {each.url for each in GATEWAYS}
        return phone.gateway.answer(path, body) if is_reachable else None

    phone.answer = answer
    phone.run_session()
    phone.run_for(100)
    phone.run_session(1)
    assert phone.device.client.cache.state.slate_counter == 2 and len(phone.gateway.uploads) == 1


def test_device_leaves_a_draining_gateway_of_the_app_that_no_list_has():
    phone = VirtualPhone()
    listed = (GatewayAddress("https://listed.test"),)
    phone.gateway.response_overrides["gateways"] = listed
    phone.open_feed()
    phone.answer = lambda *request: (
        None if phone.sent[-1][1].gateways[0] in listed else phone.gateway.answer(*request)
    )
    phone.run_for(200)
    assert phone.device.client.gateways.ordered[0] in GATEWAYS
    phone.answer, phone.gateway.response_overrides["is_draining"] = phone.gateway.answer, True
    phone.run_for(200)
    assert phone.sent[-1][1].gateways[0] in listed


@pytest.mark.parametrize("is_draining", [True, False])
def test_gateway_that_has_left_gets_no_early_retry_but_a_later_round(is_draining):
    remaining, leaving = GATEWAYS[:2]
    gateways = GatewayList([leaving], Random(0))
    if is_draining:
        gateways.set_listed([remaining], leaving, is_draining=True)
    else:
        gateways.set_listed([remaining, leaving], leaving)
    for _ in range(2):
        gateways.set_listed([remaining], remaining)
        assert [gateways.rotate(index)[0] for index in range(3)] == [remaining, remaining, leaving]
    gateways.set_listed([remaining, leaving], remaining)
    assert gateways.ordered == (remaining, leaving)


def test_gateway_that_is_cut_off_turns_switches_off_but_not_on():
    phone = VirtualPhone()
    phone.gateway.response_overrides = {"catalog_age_seconds": 600}
    phone.open_feed()
    for is_enabled, age_seconds, expected in [
        (True, 600, True),
        (False, 11, False),
        (True, 11, False),
        (True, 600, False),
        (True, 5, True),
    ]:
        phone.gateway.response_overrides = {
            "is_training_enabled": is_enabled,
            "is_reranking_enabled": is_enabled,
            "catalog_age_seconds": age_seconds,
        }
        phone.sync_again()
        state = phone.device.client.cache.state
        assert state.is_training_enabled == state.is_reranking_enabled == expected


def test_device_never_returns_to_older_switches():
    phone = VirtualPhone()
    for is_enabled, revision, rules, expected in [
        (False, 5, None, False),
        (True, 4, None, False),
        (True, 4, FeedRules(), False),
        (True, 6, None, True),
        (False, 5, None, True),
        (False, 0, None, False),  # From a gateway of release 0.3.0.
        (True, 4, None, False),
        (True, 6, None, True),
        (False, 5, FeedRules(), False),  # A new arm may be the cause.
    ]:
        phone.gateway.response_overrides = {
            "is_training_enabled": is_enabled,
            "is_reranking_enabled": is_enabled,
            "switch_revision": revision,
            "rules": rules,
        }
        phone.open_feed()
        phone.restart()
        state = phone.device.client.cache.state
        assert state.is_training_enabled == state.is_reranking_enabled == expected


def test_next_sync_avoids_a_gateway_whose_catalog_is_old():
    phone = VirtualPhone()
    phone.open_feed()
    phone.gateway.response_overrides["catalog_age_seconds"] = 31
    phone.run_for(600)
    targets = [request.gateways[0] for _, request in phone.sent[1:]]
    assert min(get_gaps(phone)) >= 45 and all(
        first != second for first, second in itertools.pairwise(targets)
    )


@pytest.mark.parametrize("is_new_identity", [False, True])
def test_refused_tokens_cause_no_loop_and_the_first_replacement_is_tried_at_once(is_new_identity):
    phone, numbers = VirtualPhone(), itertools.count(2)
    phone.answer = lambda path, body: create_refusal(RefusalCode.INVALID_TOKEN)
    phone.observer.on_token_refusal = lambda: phone.device.set_token(
        create_token(next(numbers)) if is_new_identity else create_token(nonce_byte=next(numbers))
    )
    phone.open_feed()
    phone.run_for(100)
    assert len(phone.sent) == 3 and get_gaps(phone)[0] <= 1


def test_failures_retry_once_at_once_then_back_off_across_gateways():
    phone = VirtualPhone()
    phone.open_feed()
    phone.go_offline()
    phone.run_for(400)
    first_gap, *later_gaps = get_gaps(phone)[1:]
    assert first_gap == 0 and 1 / 3 <= later_gaps[0] <= 1 and all(10 <= gap <= 30 for gap in later_gaps[4:])
    assert {request.gateways[0] for _, request in phone.sent[1:4]} == set(GATEWAYS)
    phone.go_online()
    phone.device.notify_online()
    phone.run_for(1)
    assert phone.device.client.cache.state.slate_counter == 2


def test_overload_refusal_is_never_retried_before_retry_after():
    phone = VirtualPhone()
    phone.answer = lambda path, body: create_refusal(RefusalCode.OVERLOADED, retry_after_ms=20_000)
    phone.open_feed()
    phone.run_for(300)
    assert all(20 <= gap <= 30 for gap in get_gaps(phone)) and len(phone.sent) >= 10


def test_response_to_an_abandoned_request_is_ignored():
    phone = VirtualPhone()
    phone.device.start_session()
    client = phone.device.client
    abandoned = client.poll_request()
    late_response = Response(*phone.gateway.answer(abandoned.path, abandoned.body), GATEWAYS[0])
    client.handle_failure(abandoned)
    phone.gateway.publish()
    phone.run_for(1)
    client.handle_response(abandoned, late_response)
    assert phone.observer.installed_versions == [2]


@pytest.mark.parametrize("change", ["version", "catalog"])
def test_older_response_is_discarded_even_after_a_restart(change):
    phone = VirtualPhone()
    phone.open_feed()
    phone.sync_again()
    older_body = phone.gateway.answer(SYNC_PATH, phone.sent[-1][1].body)[1]
    phone.gateway.publish() if change == "version" else phone.gateway.set_availability([3], 0)
    phone.sync_again()
    phone.restart()
    installed = phone.device.client.cache
    phone.answer = lambda path, body: (200, older_body)
    phone.open_feed()
    assert phone.device.client.cache is installed and phone.sent[-1][1].failure_count > 0


@pytest.mark.parametrize("defect", ["missing model", "wrong digest", "model tag"])
def test_working_pair_stays_until_the_next_is_complete(defect):
    phone = VirtualPhone()
    phone.open_feed()
    gateway, installed = phone.gateway, phone.device.client.cache
    gateway.publish(
        feature_space=b"B" * 16, **({"weights_digest": bytes(16)} if defect == "wrong digest" else {})
    )
    gateway.response_overrides = {
        "missing model": {"model": None},
        "model tag": {"model": gateway.models[1], "model_version": 1},
    }.get(defect, {})
    phone.run_for(200)
    assert phone.device.client.cache is installed
    assert phone.device.get_next_tiles(1)[0].is_reranked


def test_added_response_fields_and_frames_are_ignored():
    phone = VirtualPhone()
    phone.answer = lambda path, body: (200, add_unknown_content(phone.gateway.answer(path, body)[1]))
    phone.run_session()
    phone.upload_in_background()
    assert phone.observer.rankings[-1].is_reranked and len(phone.device.client.uploader.queue.receipts) == 1


def test_listed_gateways_are_remembered_but_cannot_downgrade_tls():
    phone = VirtualPhone()
    added = GatewayAddress("https://d.test", 444)
    unusable = [GatewayAddress(url) for url in ("http://e.test", "https://f.test:x", "https://g\r\n.test")]
    phone.gateway.response_overrides["gateways"] = (*unusable, added)
    phone.open_feed()
    phone.restart()
    ordered = phone.device.client.gateways.ordered
    assert ordered[0] == added and set(ordered[1:]) == set(GATEWAYS)


@pytest.mark.parametrize("gateways", [[], "https://a.test", ["a.test"], ["ftp://a.test"]])
def test_invalid_gateways_are_refused(gateways):
    with pytest.raises(ValueError, match="gateway"):
        Device(gateways=gateways, token=create_token(), storage=MemoryStorage())


def test_invalid_token_is_refused():
    with pytest.raises(ProtocolError, match="token must"):
        Device(gateways=GATEWAYS, token="abcd", storage=MemoryStorage())
