"""History files: a format marker, then size-prefixed MessagePack records, RunSettings to Publications."""

import struct
from collections.abc import Iterable, Iterator
from pathlib import Path

import msgspec

from splitrank.protocol.versions import Manifest
from splitrank.simulation.checker.records import AnyRecord, Publications, RunSettings
from splitrank.simulation.checker.summary import CheckerError

_MARKER = b"splitrank history 2\n"
_LENGTH = struct.Struct("<I")
_MAX_RECORD_BYTES = 1 << 26

_FileRecord = RunSettings | AnyRecord | Publications


class HistoryWriter:
    def __init__(self, path: Path, settings: RunSettings) -> None:
        self._file = path.open("wb", buffering=1 << 20)
        self._encoder = msgspec.msgpack.Encoder()
        self._file.write(_MARKER)
        self.write_record(settings)

    def write_record(self, record: _FileRecord) -> None:
        encoded = self._encoder.encode(record)
        self._file.write(_LENGTH.pack(len(encoded)) + encoded)

    def finish(self, manifests: Iterable[Manifest]) -> None:
        self.write_record(Publications(list(manifests)))
        self._file.close()


def read_history(path: Path) -> Iterator[_FileRecord]:
    decoder = msgspec.msgpack.Decoder(_FileRecord)
    with path.open("rb") as file:
        if (marker := file.read(len(_MARKER))) != _MARKER:
            raise CheckerError(f"{path}: a history file starts with {_MARKER!r}, got {marker!r}")
        while prefix := file.read(_LENGTH.size):
            try:
                record = decoder.decode(file.read(min(_LENGTH.unpack(prefix)[0], _MAX_RECORD_BYTES)))
            except (struct.error, msgspec.DecodeError, UnicodeDecodeError) as error:
                raise CheckerError(f"{path}: corrupt record before byte {file.tell()}: {error}") from error
            yield record
