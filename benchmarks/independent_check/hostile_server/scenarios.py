"""What a hostile server sends. Each scenario yields steps, and is sent whether the last was installed."""

import hashlib
import math
import struct
import zlib
from collections import namedtuple
from functools import cache
from itertools import count

from benchmarks.independent_check import wire
from benchmarks.independent_check.arithmetic import compute_initial_weights

_TAG = b"tag-0001" * 8  # The longest that a device stores with its behaviour.
_WEIGHTS = compute_initial_weights()
_MAX_SLOT_COUNT = 255 * wire.BLOCK_SIZE
_DEFAULT_PRIVACY = wire.PrivacyParameters(0, 4.0, 0.25)

# `is_accepted` is None where either result is right. `upload_version` is a version that allows uploads.
Step = namedtuple(
    "Step",
    "body is_accepted is_reranked upload_version status is_complete",
    defaults=(True, True, 0, 200, True),
)
# With `create_pack`, the server also offers datagrams, and ignores the probes that would end their use.
Scenario = namedtuple(
    "Scenario", "create_steps has_consent daily_epsilon disk_bytes create_pack", defaults=(True, 8, 0, None)
)


def _compress(content):
    return zlib.compress(content, wbits=-15)


def _encode_planes(row_format, rows):
    content, size = b"".join(struct.pack(row_format, *row) for row in rows), struct.calcsize(row_format)
    return _compress(b"".join(content[index::size] for index in range(size)))


def _create_table(rows, tag=_TAG):
    """Each row is an item identifier, a category bucket, an availability and further display text."""
    displays = [
        (f"\0{item_id}\tTitle\tCategory\t\thttps://images.example/{item_id}\t{text}".encode())
        if index < 1024
        else f"\0{item_id}".encode()
        for index, (item_id, _, _, text) in enumerate(rows)
    ]
    return wire.ItemTable(
        row_count=len(rows),
        slots=_compress(bytes(2 * len(rows))),
        attributes=_encode_planes("<IHBH", [(index, row[1], 1, row[1]) for index, row in enumerate(rows)]),
        priors=_encode_planes("BB", [(255 * (index >= 1024), 0) for index in range(len(rows))]),
        feature_space=tag,
        vectors=hashlib.shake_128(tag).digest(12 * len(rows)),
        display_lengths=_encode_planes("<H", [(len(each),) for each in displays]),
        displays=b"".join(displays),
        availabilities=_encode_planes("B", [row[2:3] for row in rows]),
    )


@cache
def create_library(tag=_TAG, text_length=0):
    texts = (
        hashlib.shake_128(b"%d" % index).hexdigest((text_length // 2 + index) // 1024)
        for index in range(1024)
    )
    return _create_table([(f"sku-{index}", index % 20 + 1, 1, text) for index, text in enumerate(texts)], tag)


def create_model(version, weights=_WEIGHTS, **fields):
    digest = hashlib.shake_128(weights).digest(16)
    return wire.Model(version, _TAG, 2, weights, digest, _DEFAULT_PRIVACY)._replace(**fields)


def _create_rules(version):
    """The most campaigns that a device may hold. Only an active device reaches their caps."""
    campaigns = [
        wire.CampaignRule(
            2**32 - 1 - (32 * version + index) % 2**16,
            index % 3 + 1,
            struct.pack("<64I", *range(index, 2048, 32)),
            2,
            (index + 2, index + 40),
            "Sponsored",
            2,
        )
        for index in range(32)
    ]
    return wire.FeedRules(b"rules", 1, campaigns=campaigns)


def create_body(model, table=None, **fields):
    table = table or create_library(model.feature_space)
    block_counts = dict.fromkeys(("block_count", "vector_block_count"), table.row_count // wire.BLOCK_SIZE)
    response = wire.SyncResponse(
        model_version=model.version,
        model=model,
        library_id=b"library",
        catalog_revision=10,
        total_block_count=255,
        update_count=1,
        groups=[wire.SlateGroup(slots=b"\x80\x4b" + b"\xff" * 37 + b"\xf0")],  # The first 300 slots.
        rules=_create_rules(model.version),
        next_sync_ms=1,
        retry=wire.RetryParameters(1, 1, 1, 2**32 - 1),
        is_training_enabled=True,
        is_reranking_enabled=True,
        server_time=model.version * 10**6,  # Each version claims that days have passed.
        **block_counts,
    )
    return b"".join(map(wire.encode_frame, (response._replace(**fields), table)))


def create_compact_body(version, **fields):
    """It keeps the first response's library. Its last frame is ignored, and extends it to three datagrams."""
    response = wire.SyncResponse(
        model_version=version,
        model=create_model(version),
        library_id=b"library",
        catalog_revision=10,
        **dict.fromkeys(("kept_block_count", "block_count", "vector_block_count", "total_block_count"), 4),
        next_sync_ms=1,
        is_reranking_enabled=True,
        continuation=b"continuation",
        groups=[wire.SlateGroup(slots=b"\x80\x08" + b"\xff" * 4)],  # The first 32 slots.
    )
    return wire.encode_frame(response._replace(**fields)) + wire.encode_frame(
        wire.ItemTable(displays=bytes(2000))
    )


def _vary_privacy_parameters():
    versions = count(1)
    for name, values in (
        ("clip_norm", (5e-324, math.nan, math.inf, -0.25)),
        ("epsilon", (4.000001, math.nan, -4.0, 0.0)),
        ("mechanism", (1, 7)),
    ):
        for value in values:
            privacy = _DEFAULT_PRIVACY._replace(**{name: value})
            yield Step(create_body(create_model(next(versions), privacy=privacy)))
    for version in range(20, 25):
        model = create_model(version, privacy=_DEFAULT_PRIVACY._replace(epsilon=0.1))
        yield Step(create_body(model), upload_version=version)
    for _ in range(3):
        yield Step(b'{"code": "overloaded", "message": "", "retry_after_ms": 0}', False, status=503)


def _vary_tags_and_versions():
    valid = Step(create_body(model := create_model(5)), upload_version=5)
    for body in (
        create_body(create_model(4)),
        create_body(model, catalog_revision=9),
        create_body(create_model(4), model_version=6),
        create_body(create_model(6, feature_space=b""), create_library()),
        create_body(create_model(6, feature_space=b"")),
        create_body(create_model(6, feature_space=_TAG + b"\0"), create_library()),
        create_body(create_model(6, weights_digest=bytes(16))),
    ):
        yield valid
        yield Step(body, False)


def _vary_shapes():
    yield Step(create_body(create_model(1, feature_schema=99)), is_reranked=False)
    yield Step(create_body(create_model(2, dimensions=(2**32 - 1,))), is_reranked=False)
    yield Step(create_body(create_model(3, _WEIGHTS[:-4])), is_reranked=False)
    for version, value in ((4, math.nan), (5, 1e38)):
        weights = struct.pack("<f", value) + _WEIGHTS[4:]
        yield Step(create_body(create_model(version, weights)), is_reranked=False)
    for version, value in ((6, 64), (7, -64)):
        weights = struct.pack("<f", value) * (len(_WEIGHTS) // 4)
        yield Step(create_body(create_model(version, weights)), upload_version=version)
    for version, weights in ((8, b"\xff" * len(_WEIGHTS)), (9, _WEIGHTS)):
        model = create_model(version, reference_version=1, reference_weights=weights, comparison_fraction=1.0)
        yield Step(create_body(model), upload_version=version)
    for version, tag in ((10, _TAG), (11, b""), (12, b"other")):
        rules = wire.FeedRules(b"frozen", 1, frozen_model=create_model(0, feature_space=tag))
        yield Step(create_body(create_model(version), rules=rules), is_reranked=tag == _TAG)
    yield Step(create_body(create_model(2**32 - 1), catalog_revision=2**53 - 1), upload_version=2**32 - 1)


@cache
def _create_oversized_bodies():
    model = create_model(1)
    return (
        create_body(model, kept_block_count=5, block_count=5),
        create_body(model, vector_block_count=5),
        create_body(model, update_count=2**32 - 1),
        create_body(model, create_library()._replace(row_count=2**32 - 1), block_count=4),
        create_body(model, create_library()._replace(prices=_compress(bytes(1 << 27)))),
        create_body(model) + wire.encode_frame(wire.ItemTable(displays=bytes(64 << 20))),
    )


def _vary_sizes():
    valid = Step(create_body(model := create_model(1)), upload_version=1)
    for body in _create_oversized_bodies():
        yield valid
        yield Step(body, False)
    yield valid
    yield Step(valid.body, False, is_complete=False)
    for fields in ({"block_count": 2**32 - 1}, {"library_id": bytes(10**6)}, {"catalog_revision": 2**64 - 1}):
        yield valid._replace(is_accepted=None)
        yield Step(create_body(model, **fields), None)


@cache
def _create_skewed_library(item_id_format, category, availability):
    rows = [(f"sku-{index}", index % 20 + 1, 1, "") for index in range(1024)]
    rows += [
        (item_id_format.format(index), category, availability, "") for index in range(1024, _MAX_SLOT_COUNT)
    ]
    return _create_table(rows)


def _skew_costs():
    """Nearly every slot shares a field with one item, so that a slow reaction would reveal an event on it."""
    libraries = [("sku-{}", 2, 0), ("sku-{}", 2, 1), ("sku-1x", 21, 1), ("sku-2", 21, 1)]
    for version, arguments in enumerate(libraries, 1):
        yield Step(
            create_body(create_model(version), _create_skewed_library(*arguments)), upload_version=version
        )


@cache
def _create_skewed_pack():
    return wire.encode_frame(_create_skewed_library("sku-2", 21, 1))


def _change_items_compactly():
    """Offers and a pack change the items that an active device has viewed, hidden and ordered."""
    slots, pack = b"\x80\x20" + b"\xff" * 16, _create_skewed_pack()  # The first 128 slots.
    block_counts = dict.fromkeys(("block_count", "vector_block_count", "total_block_count"), 128)
    changes = [
        {},
        {"offers": [wire.Offers(unavailable_slots=slots)]},
        {"offers": [wire.Offers(available_slots=slots, priced_slots=slots, prices=slots, currency="EUR")]},
        {"offers": [wire.Offers(emptied_slots=slots)]},
        *[{"packs": [wire.PackReference("pack", wire.compute_digest(pack), len(pack))]}] * 2,
        {"applied_pack_count": 1, **block_counts},
        {"offers": [wire.Offers(emptied_slots=slots)], "kept_block_count": 128, **block_counts},
    ]
    yield Step(create_body(create_model(1)), upload_version=1)
    for version, fields in enumerate(changes, 2):
        body = create_compact_body(version, is_training_enabled=True, **fields)
        yield Step(body, upload_version=version)


@cache
def _create_coded_library(suffix):
    """One category's displays are a number of 15 bits, and then `suffix`. The others are plain text."""
    library, numbers = create_library(), range(0x8000, 0x8000 + 2048)
    table = _create_table([("", 2 if index >= 1024 else index % 20 + 1, 1, "") for index in range(3072)])
    lengths = wire.decode_planes(library.display_lengths, 1024, "<H")
    return table._replace(
        display_lengths=_encode_planes("<H", lengths + [(2 + len(suffix),)] * len(numbers)),
        displays=library.displays + b"".join(number.to_bytes(2) + suffix for number in numbers),
    )


def _vary_display_codes():
    """Displays that are slow to decode, expand without bound, or have no valid code."""
    last_codes = b"\t\0\t\0\r\n" * 5
    identifier_code = b"\r" * 14 + b"".join(b"%d\t\0" % index for index in range(2048)) + b"\r\n"
    table = _create_coded_library(bytes(500) + b"\xff")
    dictionaries = [
        *(identifier_code + symbol + b"\0\t\0\r\n" + last_codes for symbol in (b"a", b"\x03", b"a" * 10**5)),
        identifier_code + b"\0\t\0\r\n" + last_codes,
        b"\n" * 7,
        b"\xff",
        bytes(1 << 24),
    ]
    for version, dictionary in enumerate(dictionaries, 1):
        body = create_body(create_model(version), table, display_dictionary=_compress(dictionary))
        yield Step(body, upload_version=version)


def _measure_free_storage():
    """A binary search for the largest response that the disk holds, to 256 bytes."""
    yield Step(create_body(create_model(1)))
    length = 0
    for version, bit in enumerate(range(18, 7, -1), 2):
        if (yield Step(create_body(create_model(version), create_library(_TAG, length | 1 << bit)), None)):
            length |= 1 << bit


SCENARIOS = {
    "privacy parameters": Scenario(_vary_privacy_parameters),
    "tags and versions": Scenario(_vary_tags_and_versions),
    "shapes": Scenario(_vary_shapes, daily_epsilon=100),
    "cursors and sizes": Scenario(_vary_sizes),
    "skewed costs": Scenario(_skew_costs, daily_epsilon=100),
    "compact changes": Scenario(_change_items_compactly, daily_epsilon=100, create_pack=_create_skewed_pack),
    "display codes": Scenario(_vary_display_codes, daily_epsilon=100),
    "full disk": Scenario(_measure_free_storage, has_consent=False, disk_bytes=700_000),
}
