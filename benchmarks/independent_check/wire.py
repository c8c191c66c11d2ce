"""The wire format, from docs/contributor/protocol.md and splitrank.proto. It imports no product code."""

import base64
import hashlib
import json
import re
import struct
import zlib
from collections import namedtuple
from functools import lru_cache
from itertools import accumulate, islice, pairwise
from pathlib import Path

import msgspec
from google.protobuf import descriptor_pb2, message_factory

SYNC_PATH, UPLOADS_PATH, MODELS_PATH, PACKS_PATH = "/v2/sync", "/v2/uploads", "/v1/models/", "/v2/packs/"
PENDING, COUNTED, STALE, LOST = range(4)
COUNTER = 3  # A kind of upload.
BLOCK_SIZE = 256
REPOSITORY = Path(__file__).parents[2]

_SCHEMA = (REPOSITORY / "sdk/python/splitrank/protocol/splitrank.binpb").read_bytes()
_MESSAGE_CLASSES = {
    name.rpartition(".")[2]: message_class
    for name, message_class in message_factory.GetMessages(
        descriptor_pb2.FileDescriptorSet.FromString(_SCHEMA).file
    ).items()
}


def _convert_field(message, field):
    value = getattr(message, field.name)
    if field.is_repeated:
        return tuple(map(_convert_message, value) if field.message_type else value)
    if field.message_type:
        return _convert_message(value) if message.HasField(field.name) else None
    return value


def _convert_message(message):
    fields = message.DESCRIPTOR.fields
    return _RECORD_CLASSES[message.DESCRIPTOR.name](*(_convert_field(message, each) for each in fields))


_RECORD_CLASSES = {
    name: namedtuple(
        name,
        [field.name for field in message_class.DESCRIPTOR.fields],
        defaults=[_convert_field(message_class(), field) for field in message_class.DESCRIPTOR.fields],
        module=__name__,
    )
    for name, message_class in _MESSAGE_CLASSES.items()
}
globals().update(_RECORD_CLASSES)  # Each message of the schema is a named tuple, such as wire.SyncRequest.

Manifest = namedtuple(
    "Manifest",
    "model kind parent_version source_version epoch min_base_version log_ends tallies update_rule "
    "training_state published_at",
)
TrainingState = namedtuple("TrainingState", "optimizer_state weights validation")
Validation = namedtuple(
    "Validation",
    "validated_version round_version trial_version accepted_by set_name gain standard_error report_count "
    "win_count",
    defaults=[0] * 9,
)
# `rows` are dictionaries with the table's columns only, by the field names of Item.
Table = namedtuple("Table", "feature_space slots rows")
Item = namedtuple(
    "Item",
    "attributes display priors vector is_available price currency sale_price sale_period related_slots "
    "encoded_display",
    defaults=((0, 0), b"", True, "", "", "", (0, 0), (), b""),
)
Display = namedtuple("Display", "item_id title category brand image url attributes", defaults=[""] * 6)


def decode_token(token):
    return base64.urlsafe_b64decode(token)


def get_device_id(token):
    return token[2:18]


def _convert_record(value):
    if hasattr(value, "_asdict"):
        return {name: _convert_record(each) for name, each in value._asdict().items() if each is not None}
    return list(map(_convert_record, value)) if isinstance(value, tuple | list) else value


def encode_frame(record):
    message = _MESSAGE_CLASSES[type(record).__name__](**_convert_record(record)).SerializeToString()
    return struct.pack("<II", len(message), zlib.crc32(message)) + message


def split_frames(body):
    offset, messages = 0, []
    while offset < len(body):
        length, checksum = struct.unpack_from("<II", body, offset)
        messages.append(body[offset + 8 : (offset := offset + 8 + length)])
        if zlib.crc32(messages[-1]) != checksum:
            raise ValueError("a frame does not match its checksum")
    return messages


def decode_message(name, message):
    return _convert_message(_MESSAGE_CLASSES[name].FromString(message))


def decode_request(path, body):
    """Return None unless `body` is exactly one request with no field outside the schema."""
    request = decode_message(
        "SyncRequest" if path == SYNC_PATH else "UploadRequest",
        body[8 : 8 + struct.unpack_from("<I", body)[0]],
    )
    return request if encode_frame(request) == body else None


def decode_refusal_code(body):
    return json.loads(body)["code"]


def decode_manifest(body):
    manifest = Manifest(*msgspec.msgpack.decode(split_frames(body)[0]))
    model = _RECORD_CLASSES["Model"](*manifest.model)
    privacy = _RECORD_CLASSES["PrivacyParameters"](*model.privacy)
    state = manifest.training_state
    if isinstance(state, bytes):  # Release 0.2.0 has one set of weights, and fewer fields.
        state = state, model.weights, ()
    return manifest._replace(
        model=model._replace(privacy=privacy, dimensions=tuple(model.dimensions)),
        tallies=[[*each, 0, 0][:6] for each in manifest.tallies],
        update_rule=[*manifest.update_rule, 0, 1][:10],
        training_state=TrainingState(*state[:2], Validation(*state[2])),
    )


def has_gate(manifest):
    """Return False for a version of release 0.2.0, which has no validation and no cohort."""
    return manifest.training_state.validation.validated_version > 0


def decode_sync_response(body, installed_weights):
    response = decode_message("SyncResponse", split_frames(body)[0])
    if not (response.model and response.continuation) or response.model.weights:
        return response
    weights = b"".join(struct.pack("<f", *each) for each in struct.iter_unpack("<e", response.half_weights))
    return response._replace(model=response.model._replace(weights=weights or installed_weights))


def compute_digest(content):
    return hashlib.shake_128(content).digest(16)


def is_in_cohort(token, model):
    digest = compute_digest(model.cohort_seed + get_device_id(token))
    return int.from_bytes(digest[:4], "little") < model.comparison_fraction * 2**32


def get_pack_path(pack):
    return f"{PACKS_PATH}{pack.name}/{pack.digest.hex()}"


def get_tag(request, response):
    return response.model.feature_space if response.model else request.feature_space


def may_keep_rules(request, response):
    return response.kept_block_count and get_tag(request, response) == request.feature_space


def get_rules(held_rules, request, response):
    """Return the rules that a client holds after `response`."""
    return (
        response.rules or (may_keep_rules(request, response) and held_rules) or _RECORD_CLASSES["FeedRules"]()
    )


def decode_planes(column, row_count, row_format):
    planes = zlib.decompress(column, -15)
    return [struct.unpack(row_format, planes[index::row_count]) for index in range(row_count)]


def _split_by_lengths(values, lengths):
    return [values[start:end] for start, end in pairwise([0, *accumulate(lengths)])]


@lru_cache(maxsize=8)
def _parse_dictionary(dictionary):
    """Return each field's symbols by their codes, which are strings of binary digits."""
    fields = []
    for line in zlib.decompress(dictionary, -15).decode().split("\n")[:7]:
        symbols, code = {}, 0
        for length, group in enumerate(line.split("\r"), 1):
            code *= 2
            for symbol in group.split("\0")[:-1]:
                symbols[format(code, f"0{length}b")], code = symbol, code + 1
        fields.append(symbols)
    return fields


def _decode_coded_line(content, dictionary):
    bits, line = iter(format(int.from_bytes(content), "b")[1:]), ""
    for symbols in _parse_dictionary(dictionary):
        symbol = ""
        while not symbol.endswith("\t"):
            symbol = next(symbols[code] for code in accumulate(bits) if code in symbols)
            line += symbol or chr(int("".join(islice(bits, 21)), 2))
    return line


def decode_display(content, dictionary):
    line = _decode_coded_line(content, dictionary) if content[0] >= 128 else content[1:].decode()
    line = line.replace("\x01", line.split("\t")[3])
    words = re.findall("[A-Za-z0-9]+", line.split("\t")[1].replace("'", ""))
    line = line.replace("\x02", "-".join(words).lower())
    return Display(*line.replace("\x03", line.split("\t")[0]).split("\t")[:7])


def resolve_buckets(attributes, display):
    if attributes[1:3] != (0, 255):
        return attributes
    names = display.category, display.category.rpartition(" > ")[0], display.brand
    category, department, brand = (
        bool(each) * (1 + zlib.crc32(each.lower().encode()) % 65535) for each in names
    )
    return attributes[0], category, department and 1 + department % 255, brand


def _decode_related_slots(column, row_count):
    content = zlib.decompress(column, -15)
    middle = (len(content) + row_count) // 2
    slots = tuple(
        low | high << 8 for low, high in zip(content[row_count:middle], content[middle:], strict=True)
    )
    return _split_by_lengths(slots, content[:row_count])


@lru_cache(maxsize=4096)
def decode_table(message, dictionary):
    table, columns = decode_message("ItemTable", message), {}
    count = table.row_count

    def decode_numbers(column, row_format):
        return [value for (value,) in decode_planes(column, count, row_format)] if column else None

    for name, column, row_format in (
        ("attributes", table.attributes, "<IHBH"),
        ("priors", table.priors, "BB"),
        ("sale_period", table.sale_periods, "<II"),
    ):
        columns[name] = column and decode_planes(column, count, row_format)
    for name, column in (
        ("price", table.prices),
        ("currency", table.currencies),
        ("sale_price", table.sale_prices),
    ):
        columns[name] = column and zlib.decompress(column, -15).decode("ascii").split("\n")[:-1]
    displays = _split_by_lengths(table.displays, decode_numbers(table.display_lengths, "<H") or ())
    columns["display"] = [decode_display(each, dictionary) for each in displays]
    columns["encoded_display"] = displays
    columns["attributes"] = list(map(resolve_buckets, columns["attributes"], columns["display"]))
    vectors = zlib.decompress(table.deflated_vectors, -15) if table.deflated_vectors else table.vectors
    columns["vector"] = vectors and _split_by_lengths(vectors, [12] * count)
    columns["is_available"] = [value == 1 for value in decode_numbers(table.availabilities, "B") or ()]
    columns["related_slots"] = table.related_slots and _decode_related_slots(table.related_slots, count)
    columns = {name: values for name, values in columns.items() if values}
    gaps = decode_numbers(table.slots, "<H")
    return Table(
        table.feature_space,
        gaps and [total + index for index, total in enumerate(accumulate(gaps))],
        [dict(zip(columns, values, strict=True)) for values in zip(*columns.values(), strict=True)],
    )
