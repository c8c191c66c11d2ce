"""Opening a file or standard input, whose content shows its compression and its kind of table."""

import codecs
import gzip
import io
import itertools
import os
import shutil
import stat
import sys
import tempfile
import zlib
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack, contextmanager
from functools import lru_cache
from pathlib import Path
from typing import IO, cast

from splitrank.tables.delimited import DEFAULT_ENCODING, MAX_LINE_CHARACTERS, Table, TableError, find_header
from splitrank.tables.json_lines import is_json, read_json_lines

STANDARD_INPUT = Path("-")
_GZIP_SIGNATURE = b"\x1f\x8b"
_PARQUET_SIGNATURE = b"PAR1"
_WORKBOOK_SIGNATURES = (b"PK\x03\x04", b"\xd0\xcf\x11\xe0")  # ZIP, which includes .xlsx, and .xls.


@lru_cache(maxsize=4)
def _copy_stream(source: Path | IO[bytes]) -> IO[bytes]:
    """Readers pass over a file several times, and a pipe can be read only once."""
    copy = tempfile.TemporaryFile()  # noqa: SIM115
    with ExitStack() as stack:
        shutil.copyfileobj(
            stack.enter_context(source.open("rb")) if isinstance(source, Path) else source, copy
        )
    copy.flush()
    return copy


def _open_seekable(path: Path) -> io.BufferedReader:
    if path != STANDARD_INPUT and not stat.S_ISFIFO(path.stat().st_mode):
        return path.open("rb")
    file = os.fdopen(
        os.dup(_copy_stream(sys.stdin.buffer if path == STANDARD_INPUT else path).fileno()), "rb"
    )
    file.seek(0)
    return file


@contextmanager
def open_bytes(path: Path) -> Iterator[io.BufferedReader | gzip.GzipFile]:
    """Open `path`, decompressing it if it is a gzip file. A read error becomes a TableError."""
    try:
        with _open_seekable(path) as file:
            size = os.fstat(file.fileno()).st_size
            is_compressed = path.suffix.lower() == ".gz" or file.peek(2).startswith(_GZIP_SIGNATURE)
            yield gzip.GzipFile(fileobj=file) if is_compressed else file
            if os.fstat(file.fileno()).st_size != size:
                raise TableError("the file changed while it was read; wait until it is complete")
    except (OSError, EOFError, zlib.error) as error:
        raise TableError(f"cannot read the file: {getattr(error, 'strerror', None) or error}") from error


@contextmanager
def open_table(
    path: Path,
    is_header: Callable[[Sequence[str]], bool],
    *,
    header_description: str = "the required columns",
    encoding: str = DEFAULT_ENCODING,
) -> Iterator[Table]:
    """Open a delimited, JSON Lines or Parquet file. `is_header` must accept its normalized column names."""
    with open_bytes(path) as file:
        start = file.peek(256)[:256]
        if start.startswith(_WORKBOOK_SIGNATURES):
            raise TableError("the file is a workbook or a ZIP archive; save it as CSV, or extract it")
        if start.startswith((codecs.BOM_UTF16_LE, codecs.BOM_UTF16_BE)):
            encoding = "utf-16"  # Excel's "Unicode Text".
        try:
            text_file = io.TextIOWrapper(file, encoding=encoding, newline="")
        except LookupError as error:
            raise TableError(f"encoding must name a text encoding, got {encoding!r}") from error
        try:
            if start.startswith(_PARQUET_SIGNATURE):
                from splitrank.tables.parquet import read_parquet

                table = read_parquet(cast(IO[bytes], file))
            elif is_json(start.decode(encoding, "ignore")):
                table = read_json_lines(lambda: _read_lines(text_file))
            else:
                table = find_header(_read_lines(text_file), is_header, header_description)
            if not is_header(table.normalized_header):
                raise TableError(f"the records lack {header_description}; they have {table.header[:20]}")
            table.has_checked_end |= isinstance(file, gzip.GzipFile)
            yield table
        except UnicodeError as error:
            raise TableError(
                f"the file is not {encoding.removesuffix('-sig')} text; save it as UTF-8,"
                " or name its encoding with --encoding (such as cp1252 or shift_jis)"
            ) from error


def _read_lines(text_file: io.TextIOBase) -> Iterator[str]:
    text_file.seek(0)
    for line_number in itertools.count(1):
        line = text_file.readline(MAX_LINE_CHARACTERS + 1)
        if not line:
            return
        if len(line) > MAX_LINE_CHARACTERS:
            raise TableError(f"line {line_number}: a line has at most {MAX_LINE_CHARACTERS} characters")
        yield line
