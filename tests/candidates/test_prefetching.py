"""A batch prefetches the items that its answers have, and no response depends on the batch."""

from random import Random

import pytest
from msgspec.structs import replace

from benchmarks.answers import TOKEN_KEYS, answer_syncs, create_service
from fixtures.catalog import CompactClient, create_items
from fixtures.clocks import override_clock
from splitrank.candidates.item_groups import RELATED_SCORE
from splitrank.candidates.local import LocalCatalog
from splitrank.candidates.prefetching import PREFETCH_STAGE_COUNT
from splitrank.catalog.patches import ItemPatch
from splitrank.gateway.batches import process_jobs
from splitrank.protocol.messages import SyncResponse
from splitrank.protocol.rows import decode_items
from splitrank.protocol.token_format import parse_token
from splitrank.protocol.tokens import issue_token
from splitrank.protocol.wire import decode_response, encode_message


def list_inline_related_items(body):
    groups = [each for each in decode_response(body, SyncResponse).groups if each.score == RELATED_SCORE]
    tables = [decode_items(each.items, 8) for each in groups if each.items]
    return [number for table in tables for number in table.attributes["item_number"].tolist()]


@pytest.mark.filterwarnings("error::RuntimeWarning")
@pytest.mark.parametrize("is_interpreted", [False, True])
async def test_batch_prefetches_the_inline_items_of_each_answer(is_interpreted, monkeypatch):
    rng, item_ids = Random(1), tuple(f"item-{index}" for index in range(1500))
    related_items = {item_id: rng.sample(item_ids, 8) for item_id in item_ids[::2]}
    catalog = LocalCatalog(create_items(1500), related_items=related_items, slot_count=640)
    client = CompactClient()
    catalog.apply_changes([ItemPatch(each, {"price": "7.00"}) for each in rng.sample(item_ids, 300)])
    client.catch_up(catalog)
    tokens = [
        parse_token(issue_token(TOKEN_KEYS, str(index), recent_orders=rng.sample(item_ids, index % 9)))
        for index in range(PREFETCH_STAGE_COUNT + 5)
    ]
    messages = [encode_message(replace(client.create_request(), token=token)) for token in tokens]
    with override_clock(get_unix_time=lambda: 1.7e9, get_monotonic_time=lambda: 1e9):
        service = create_service(catalog, item_ids)
        expected_bodies = answer_syncs(service, messages, 1)[0]
        if is_interpreted:
            monkeypatch.setattr(process_jobs, "compiled_function", None)
            monkeypatch.setattr(process_jobs, "waits_for_compiler", False)
        assert answer_syncs(service, messages, len(messages))[0] == expected_bodies
    states = service.jobs["prefetch"][: len(messages)]
    prefetched = [each["item_numbers"][: each["item_count"]].tolist() for each in states]
    assert prefetched == list(map(list_inline_related_items, expected_bodies))
    assert sum(map(len, prefetched)) > len(messages)
