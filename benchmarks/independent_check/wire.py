"""The wire format, from docs/protocol.md. It imports nothing from the product."""

import base64
import json
import struct
import zlib
from collections import namedtuple

import msgspec

SYNC_PATH, UPLOADS_PATH, MODELS_PATH = "/v1/sync", "/v1/uploads", "/v1/models/"
PENDING, COUNTED, STALE, LOST = range(4)

SyncRequest = namedtuple("SyncRequest", "token version feature_space revision slate_counter receipts")
SyncResponse = namedtuple(
    "SyncResponse",
    "feature_space revision version model changes group_scores dictionary outcomes gateways next_sync_ms "
    "is_training_enabled is_reranking_enabled server_time",
)
Upload = namedtuple("Upload", "token upload_id base_version kind payload")
Model = namedtuple(
    "Model",
    "version feature_space schema weights digest privacy reference_version reference_weights fraction "
    "dimensions",
)
Manifest = namedtuple(
    "Manifest",
    "model kind parent_version source_version epoch min_base_version log_ends tallies update_rule "
    "optimizer_state published_at",
)
Item = namedtuple("Item", "item_number vector item_id")


def decode_token(token):
    return base64.urlsafe_b64decode(token)


def get_device_id(token):
    return token[2:18]


def encode_frame(fields):
    message = msgspec.msgpack.encode(list(fields))
    return struct.pack("<II", len(message), zlib.crc32(message)) + message


def decode_frame(body):
    """Return the message's fields and the bytes after the frame."""
    length, checksum = struct.unpack_from("<II", body)
    if zlib.crc32(body[8 : 8 + length]) != checksum:
        raise ValueError("the frame does not match its checksum")
    return msgspec.msgpack.decode(body[8 : 8 + length]), body[8 + length :]


def decode_refusal_code(body):
    return json.loads(body)["code"]


def decode_manifest(body):
    manifest = Manifest(*decode_frame(body)[0])
    return manifest._replace(model=Model(*manifest.model))


def decode_sync_response(body):
    """Return the response and its encoded groups."""
    fields, groups = decode_frame(body)
    response = SyncResponse(*fields)
    return response._replace(model=response.model and Model(*response.model)), groups


def decode_items(response, groups):
    """Raise ValueError unless every group verifies under the response's feature space."""
    items = []
    for _ in response.group_scores:
        checksum, count, record_length, display_length = struct.unpack_from("<IBHI", groups)
        display_start, end = 11 + record_length, 11 + record_length + display_length
        if zlib.crc32(response.feature_space + groups[4:end]) != checksum:
            raise ValueError("a group does not verify under the response's feature space")
        records = zlib.decompress(groups[11:display_start], -15)
        fields = (
            zlib.decompressobj(-15, response.dictionary).decompress(groups[display_start:end]).split(b"\n")
        )
        for index in range(count):
            record = records[index::count]
            items.append(Item(int.from_bytes(record[:4], "little"), record[12:24], fields[index].decode()))
        groups = groups[end:]
    if groups:
        raise ValueError(f"{len(groups)} bytes follow the last group")
    return items
