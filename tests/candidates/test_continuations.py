"""Devices keep the continuations of release 0.4.0, which msgspec encoded, and may return them to it."""

from random import Random

import msgspec
import numpy as np
import pytest

from fixtures.kernels import CALL, decode_continuation, write_continuation
from fixtures.seeds import list_seeds
from splitrank.candidates.details import INDEX_BITS
from splitrank.candidates.packs import PackKind
from splitrank.compilation.buffers import WRITER
from splitrank.compilation.memory import Record
from splitrank.protocol.wire import parse_message

MAX_LAG = 2**53 - 1
MAX_VALUES = 2**32 - 1, MAX_LAG, 2**INDEX_BITS - 1, 255, MAX_LAG, max(PackKind), MAX_LAG, 255, 255, MAX_LAG
MAX_VALUES += (MAX_LAG, 2**32 - 1)
BOUNDS = [2**bit_count + offset for bit_count in (0, 7, 8, 16, INDEX_BITS, 32, 53, 63) for offset in (-1, 0)]


def pad_values(values):
    return [*values, *[0] * len(MAX_VALUES)][: len(MAX_VALUES)]


@pytest.mark.parametrize("seed", list_seeds(3))
def test_decoder_agrees_with_msgspec(seed):
    rng, call = Random(seed), Record(CALL)
    for _ in range(2000):
        values = [
            rng.choice(BOUNDS) if rng.random() < 0.2 else rng.randrange(3) for _ in range(rng.randrange(16))
        ]
        call.set_fields(message=(encoded := msgspec.msgpack.encode(values)))
        is_valid = all(value <= limit for value, limit in zip(values, MAX_VALUES, strict=False))
        assert decode_continuation(call) == is_valid
        assert not is_valid or call.fields.cursor.tolist() == pad_values(values)

        index = rng.randrange(len(encoded) + 1)
        call.set_fields(
            message=(mutated := encoded[:index] + rng.randbytes(rng.randrange(3)) + encoded[index + 1 :])
        )
        if decode_continuation(call):
            assert call.fields.cursor.tolist() == pad_values(
                msgspec.msgpack.decode(mutated) if mutated else ()
            )


@pytest.mark.parametrize("seed", list_seeds(3))
def test_encoder_agrees_with_msgspec(seed):
    rng, call, buffer = Random(seed), Record(CALL), np.zeros(128, np.uint8)
    for _ in range(1000):
        values = [
            min(rng.choice(BOUNDS), int(limit)) for limit in MAX_VALUES[: rng.randint(1, len(MAX_VALUES))]
        ]
        call.fields.cursor[:] = pad_values(values)
        write_continuation(writer := Record(WRITER, buffer=buffer), call)
        while len(values) > 1 and not values[-1]:
            values.pop()
        response = parse_message(buffer[: writer.fields.end].tobytes(), "SyncResponse")
        assert response.continuation == msgspec.msgpack.encode(values)
