"""Google Merchant feeds in RSS or Atom, streamed into the rows of the flat format."""

from collections.abc import Iterator
from pathlib import Path
from xml.parsers import expat

from splitrank.catalog.item import CatalogError
from splitrank.catalog.readers.columns import Row
from splitrank.catalog.readers.delimited import MAX_LINE_CHARACTERS, open_bytes
from splitrank.catalog.readers.flat import COLUMN_NAMES

MAX_DEPTH = 32

_CHUNK_SIZE = 1 << 18
_ITEM_ELEMENTS = ("item", "entry")
_FIELDS = {field: field for field in COLUMN_NAMES} | {
    "id": "item_id",
    "product_type": "category",
    "image_link": "image",
}
# The RSS and Atom elements of these names mean something else.
del _FIELDS["category"], _FIELDS["image"], _FIELDS["published"]


class _FeedParser:
    """Collects the direct children of each item, so that `g:price` inside `g:shipping` is ignored."""

    def __init__(self, present_fields: set[str]) -> None:
        self._present_fields = present_fields
        self.rows: list[tuple[int, Row]] = []
        self.parser = expat.ParserCreate(namespace_separator=" ")
        self.parser.StartElementHandler = self._start_element
        self.parser.EndElementHandler = self._end_element
        self.parser.CharacterDataHandler = self._add_text
        self.parser.EntityDeclHandler = self._refuse_entity
        self.parser.buffer_text = True
        self._depth = 0
        self._item_depth: int | None = None
        self._item_line = 0
        self._values: dict[tuple[str, bool], str] = {}  # By field, and whether it is in Google's namespace.
        self._key: tuple[str, bool] | None = None

    def _create_error(self, message: str) -> CatalogError:
        return CatalogError(f"line {self.parser.CurrentLineNumber}: {message}")

    def _refuse_entity(self, name: str, *_: object) -> None:
        raise self._create_error(f"entity declarations are not allowed, got {name[:40]!r}")

    def _start_element(self, name: str, _attributes: dict[str, str]) -> None:
        self._depth += 1
        namespace, _, local_name = name.rpartition(" ")
        if self._depth > MAX_DEPTH:
            raise self._create_error(f"elements nest at most {MAX_DEPTH} deep")
        if self._item_depth is None:
            if local_name in _ITEM_ELEMENTS:
                self._item_depth, self._item_line = self._depth, self.parser.CurrentLineNumber
        elif self._depth == self._item_depth + 1 and local_name in _FIELDS:
            key = (_FIELDS[local_name], "base.google.com" in namespace)
            if key not in self._values:  # The first of a repeated attribute is the primary one.
                self._key, self._values[key] = key, ""
                self._present_fields.add(key[0])

    def _add_text(self, text: str) -> None:
        if self._key is not None:
            self._values[self._key] += text
            if len(self._values[self._key]) > MAX_LINE_CHARACTERS:
                raise self._create_error(f"{self._key[0]} has more than {MAX_LINE_CHARACTERS} characters")

    def _end_element(self, _name: str) -> None:
        if self._depth == self._item_depth:
            values = self._values
            row = [values.get((field, True)) or values.get((field, False), "") for field in COLUMN_NAMES]
            self.rows.append((self._item_line, row))
            self._item_depth, self._values = None, {}
        elif self._depth - 1 == self._item_depth:
            self._key = None
        self._depth -= 1


def is_xml_file(path: Path) -> bool:
    with open_bytes(path) as file:
        return file.read(256).lstrip(b"\xef\xbb\xbf\xff\xfe\0 \t\r\n").startswith(b"<")


def read_rows(path: Path, present_fields: set[str]) -> Iterator[tuple[int, Row]]:
    """Add each field that some item has to `present_fields`."""
    feed = _FeedParser(present_fields)
    with open_bytes(path) as file:
        while True:
            chunk = file.read(_CHUNK_SIZE)
            try:
                feed.parser.Parse(chunk, not chunk)
            except expat.ExpatError as error:
                raise CatalogError(
                    f"line {error.lineno}: invalid XML: {expat.ErrorString(error.code)}"
                ) from None
            except (LookupError, ValueError) as error:
                raise CatalogError(f"line 1: unsupported XML encoding ({error}); save it as UTF-8") from None
            yield from feed.rows
            feed.rows.clear()
            if not chunk:
                return
            if file.tell() - feed.parser.CurrentByteIndex > MAX_LINE_CHARACTERS:
                line_number = feed.parser.CurrentLineNumber
                raise CatalogError(f"line {line_number}: a tag has at most {MAX_LINE_CHARACTERS} bytes")
