"""The kernels that encode overlays of offers, against the SDK's codecs and the catalog."""

from random import Random

import numpy as np
import pytest

from fixtures.catalog import IndexClient, create_items
from fixtures.libraries import check_client
from fixtures.seeds import list_seeds
from splitrank.candidates.local import LocalCatalog
from splitrank.candidates.rice_lists import write_rice_field
from splitrank.catalog.patches import ItemPatch
from splitrank.compilation.buffers import WRITER
from splitrank.compilation.memory import Record
from splitrank.protocol.integers import MAX_RICE_VALUE, encode_rice_list
from splitrank.protocol.wire import parse_message

PRICES = (
    "0",
    "0.05",
    "7",
    "007",
    "12.5",
    "1999.00",
    "2147483647",
    "2147483648",
    "0.123456789",
    "123456789012.50",
)
CURRENCIES = "USD", "EUR", "JPY", "GBP", "CHF", "SEK"


@pytest.mark.parametrize("seed", list_seeds(2))
def test_rice_list_equals_that_of_the_sdk(seed):
    rng, buffer = Random(seed), np.full(1 << 12, 255, np.uint8)
    for _ in range(200):
        bit_count = rng.randrange(32)
        values = [rng.getrandbits(rng.choice([bit_count, bit_count // 2])) for _ in range(rng.randrange(40))]
        values = np.array([*values, *[MAX_RICE_VALUE] * (rng.random() < 0.1)], np.uint32)
        writer = Record(WRITER, buffer=buffer)
        write_rice_field(writer.fields, 5, values, len(values))
        assert parse_message(buffer[: writer.fields.end].tobytes(), "Offers").prices == encode_rice_list(
            values
        )


@pytest.mark.parametrize("seed", list_seeds(3))
def test_devices_get_prices_of_every_format(seed, monkeypatch):
    monkeypatch.setattr("splitrank.candidates.offers._CHUNK_ROW_COUNT", 40)
    monkeypatch.setattr("splitrank.candidates.offers._MAX_READ_COUNT", 25)
    rng, catalog = Random(seed), LocalCatalog(create_items(900))
    clients = [IndexClient(region=region) for region in ("", "", "DE", "DE")]
    for round_index in range(6):
        for client in rng.sample(clients, 2 if round_index else 4):
            client.sync(catalog.get_index())
            check_client(catalog, client)
        patches = []
        for index in rng.sample(range(900), 150):
            offer = {"price": rng.choice(PRICES), "currency": rng.choice(CURRENCIES[: 1 + round_index])}
            values = rng.choice([offer, offer, {"offers": {"DE": offer}}, {"available": rng.random() < 0.5}])
            patches.append(ItemPatch(f"item-{index}", values))
        catalog.apply_changes(patches)
