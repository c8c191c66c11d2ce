"""Conversion between typed records and the Protocol Buffers messages of the same name in splitrank.proto.

The compiled schema is loaded as data, because generated code would fix the version of the protobuf package.
"""

from collections.abc import Callable
from functools import cache
from importlib import resources
from operator import attrgetter
from typing import Any

import msgspec
from google.protobuf import descriptor_pb2, descriptor_pool, message_factory
from google.protobuf.message import DecodeError
from google.protobuf.unknown_fields import UnknownFieldSet

from splitrank.protocol.framing import MessageT, ProtocolError, create_frame, read_frame, read_single_frame

_SCHEMA = descriptor_pb2.FileDescriptorSet.FromString(
    (resources.files("splitrank.protocol") / "splitrank.binpb").read_bytes()
).file[0]
_DEFINITIONS = {definition.name: definition for definition in _SCHEMA.message_type}
MESSAGE_CLASSES: dict[str, Any] = {
    name.rpartition(".")[2]: message_class
    for name, message_class in message_factory.GetMessages(
        [_SCHEMA], descriptor_pool.DescriptorPool()
    ).items()
}


def _convert_record(value: object) -> object:
    if isinstance(value, msgspec.Struct):
        return {name: _convert_record(getattr(value, name)) for name in value.__struct_fields__}
    return [_convert_record(element) for element in value] if isinstance(value, tuple) else value


def encode_fields(record_type: type[msgspec.Struct], **fields: object) -> bytes:
    """Return some fields of a message, without a frame. Concatenated results form one message."""
    values = {name: _convert_record(value) for name, value in fields.items()}
    encoded: bytes = MESSAGE_CLASSES[record_type.__name__](**values).SerializeToString()
    return encoded


def encode_message(record: msgspec.Struct) -> bytes:
    return create_frame(encode_fields(type(record), **msgspec.structs.asdict(record)))


def _find_record_type(annotation: Any) -> Any:
    """Return R for the annotations `R`, `R | None` and `tuple[R, ...]`, with or without constraints."""
    return _find_record_type(annotation.__args__[0]) if hasattr(annotation, "__args__") else annotation


@cache
def _get_reader(record_type: type[msgspec.Struct]) -> Callable[[Any], list[Any]]:
    """Return a function that lists a message's values in the order of the fields of `record_type`."""
    get_values = attrgetter(*record_type.__struct_fields__)
    definitions = {field.name: field for field in _DEFINITIONS[record_type.__name__].field}
    compound_fields = []
    for index, field in enumerate(msgspec.structs.fields(record_type)):
        definition = definitions[field.name]
        is_repeated = definition.label == definition.LABEL_REPEATED
        read_nested = _get_reader(_find_record_type(field.type)) if definition.type_name else None
        if is_repeated or read_nested:
            compound_fields.append((index, field.name, is_repeated, read_nested))

    def read_values(message: Any) -> list[Any]:
        values = list(get_values(message))
        for index, name, is_repeated, read_nested in compound_fields:
            if read_nested is None:
                values[index] = values[index][:]
            elif is_repeated:
                values[index] = list(map(read_nested, values[index]))
            else:
                values[index] = read_nested(values[index]) if message.HasField(name) else None
        return values

    return read_values


def parse_message(content: bytes, name: str) -> Any:
    try:
        return MESSAGE_CLASSES[name].FromString(content)
    except DecodeError as error:
        raise ProtocolError(f"invalid {name}: {error}") from error


def decode_content(content: bytes, record_type: type[MessageT], *, is_closed: bool = False) -> MessageT:
    """Return the record in a frame's content. Unknown fields are refused if `is_closed`, or else ignored."""
    name = record_type.__name__
    message = parse_message(content, name)
    if is_closed and (unknown_fields := UnknownFieldSet(message)):
        raise ProtocolError(f"{name} has no field {unknown_fields[0].field_number} of that wire type")
    try:
        return msgspec.convert(_get_reader(record_type)(message), record_type)
    except msgspec.ValidationError as error:
        cause, _, path = str(error).partition(" - at `$[")
        field_name = record_type.__struct_fields__[int(path.partition("]")[0])]
        raise ProtocolError(f"invalid {name}.{field_name}: {cause}") from error


def decode_request(frame: bytes, record_type: type[MessageT]) -> MessageT:
    return decode_content(read_single_frame(frame), record_type, is_closed=True)


def decode_response(frames: bytes, record_type: type[MessageT]) -> MessageT:
    """Return the message in the first frame. Unknown fields and later frames are ignored."""
    return decode_content(read_frame(frames)[0], record_type)
