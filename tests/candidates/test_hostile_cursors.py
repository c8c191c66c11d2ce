"""Whatever cursor a request has, the kernels end, stay within their spans, and write a valid response."""

from random import Random

import msgspec
import pytest
from msgspec.structs import replace

from fixtures.catalog import CompactClient, create_items, create_model
from fixtures.libraries import REGIONS, change_catalog_and_client, check_client
from fixtures.seeds import list_seeds
from splitrank.candidates.continuations import Cursor
from splitrank.candidates.local import LocalCatalog
from splitrank.protocol.messages import MAX_RESPONSE_BYTES, SyncResponse
from splitrank.protocol.wire import decode_response


def draw_integer(rng):
    return rng.choice([0, 0, 1, 2, 4, 5, 16, rng.randrange(40), 255, rng.getrandbits(rng.randrange(54))])


def draw_request(rng, request, revision):
    cursor = [draw_integer(rng) for _ in Cursor]
    cursor[Cursor.PACK_KIND] = rng.randrange(4)
    return replace(
        request,
        continuation=msgspec.msgpack.encode(cursor[: rng.randrange(len(cursor) + 1)])[:64],
        catalog_revision=max(revision - draw_integer(rng), 0),
        block_count=draw_integer(rng) % 256,
        vector_block_count=draw_integer(rng) % 256,
        downloaded_pack_count=draw_integer(rng) % 33,
        slate_counter=rng.choice([2**32 - 1, rng.getrandbits(32)]),
    )


@pytest.mark.parametrize("seed", list_seeds(2))
def test_any_cursor_is_answered_and_harms_no_other_device(seed):
    rng, catalog = Random(seed), LocalCatalog(create_items(1900), slot_count=1536)
    catalog.revision += seed % 2 << 52  # As after a restore.
    spaces, clients = [catalog.feature_space], [CompactClient(region=region) for region in REGIONS[:2]]
    kept_count = 0
    for _ in range(10):
        client = change_catalog_and_client(rng, catalog, spaces, clients)
        model = create_model(spaces[-1])
        for _ in range(60):
            request = draw_request(rng, client.create_request(), catalog.revision)
            max_bytes = rng.choice([0, 1100, 11_000, MAX_RESPONSE_BYTES])
            body = catalog.answer_sync(request, client.claims, model, max_bytes=max_bytes)
            response = decode_response(body, SyncResponse)
            assert response.kept_block_count <= response.block_count <= response.total_block_count
            kept_count += response.kept_block_count > 0
        client.catch_up(catalog, spaces[-1])
        check_client(catalog, client)
    assert kept_count > 20
