"""Google Merchant feeds in RSS or Atom, streamed into the rows of the flat format."""

from collections.abc import Iterator, Mapping
from pathlib import Path
from xml.parsers import expat

from splitrank.catalog.item import CatalogError
from splitrank.tables.columns import ColumnNames, Row
from splitrank.tables.delimited import MAX_COLUMN_COUNT, MAX_LINE_CHARACTERS
from splitrank.tables.files import open_bytes

MAX_DEPTH = 32

_CHUNK_SIZE = 1 << 18
_ITEM_ELEMENTS = ("item", "entry")
_ATOM_NAMESPACES = ("http://www.w3.org/2005/Atom", "http://purl.org/atom/ns#")
_FEED_NAMESPACES = ("", "http://purl.org/rss/1.0/", "http://backend.userland.com/rss2", *_ATOM_NAMESPACES)
_RESERVED_NAMES = ("category", "image", "published")  # These RSS and Atom elements mean something else.


class Feed:
    """Collects the direct children of each item, so that `g:price` inside `g:shipping` is ignored."""

    def __init__(self, column_names: ColumnNames, overrides: Mapping[str, str]) -> None:
        if unknown_fields := overrides.keys() - column_names.keys():
            raise CatalogError(
                f"--column names the field {min(unknown_fields)!r}; the fields are {', '.join(column_names)}"
            )
        self._fields = list(column_names)
        self._element_fields: dict[str, tuple[str, int]] = {}  # With the name's rank among the field's names.
        for field, names in column_names.items():
            for rank, name in enumerate(() if field in overrides else (field, *names)):
                if name not in _RESERVED_NAMES:
                    self._element_fields.setdefault(name, (field, rank))
        self._element_fields |= {name.rpartition(":")[2]: (field, 0) for field, name in overrides.items()}
        self.columns: dict[str, str] = {}  # The element name of each field that some item has.
        self.ignored_names: dict[str, None] = {}
        self._rows: list[tuple[int, Row, frozenset[str]]] = []
        self._item_fields: set[str] = set()  # Including those of empty elements.
        self._field_sets: dict[frozenset[str], frozenset[str]] = {}  # Lets equal sets share their memory.
        self._parser = expat.ParserCreate(namespace_separator=" ")
        self._parser.StartElementHandler = self._start_element
        self._parser.EndElementHandler = self._end_element
        self._parser.CharacterDataHandler = self._add_text
        self._parser.EntityDeclHandler = self._refuse_entity
        self._parser.buffer_text = True
        self._depth = 0
        self._item_depth: int | None = None
        self._item_line = 0
        self._values: dict[str, str] = {}
        self._priorities: dict[str, tuple[bool, bool, int]] = {}  # Of each value's element; the lowest wins.
        self._element: tuple[str, tuple[bool, bool, int]] | None = None  # The open one's field and priority.
        self._text = ""

    def _create_error(self, message: str) -> CatalogError:
        return CatalogError(f"line {self._parser.CurrentLineNumber}: {message}")

    def _refuse_entity(self, name: str, *_: object) -> None:
        raise self._create_error(f"entity declarations are not allowed, got {name[:40]!r}")

    def _start_element(self, name: str, attributes: dict[str, str]) -> None:
        self._depth += 1
        namespace, _, local_name = name.rpartition(" ")
        if self._depth > MAX_DEPTH:
            raise self._create_error(f"elements nest at most {MAX_DEPTH} deep")
        if self._item_depth is None:
            if local_name in _ITEM_ELEMENTS:
                self._item_depth, self._item_line = self._depth, self._parser.CurrentLineNumber
        elif self._depth > self._item_depth + 1:
            if local_name == "content":  # Of g:structured_title, which a text feed writes as `:content`.
                self._text = ":"
        elif local_name not in self._element_fields:
            if len(self.ignored_names) < MAX_COLUMN_COUNT:
                self.ignored_names[local_name] = None
        elif attributes.get("rel", "alternate") == "alternate":  # Not an Atom link to another resource.
            field, rank = self._element_fields[local_name]
            self._element = (
                field,
                ("base.google.com" not in namespace, namespace not in _FEED_NAMESPACES, rank),
            )
            self._text = attributes.get("href", "")
            self.columns.setdefault(field, local_name)
            self._item_fields.add(field)

    def _add_text(self, text: str) -> None:
        if self._element:
            self._text += text
            if len(self._text) > MAX_LINE_CHARACTERS:
                raise self._create_error(f"{self._element[0]} has more than {MAX_LINE_CHARACTERS} characters")

    def _end_element(self, name: str) -> None:
        if self._depth == self._item_depth:
            row, fields = (
                tuple([self._values.get(field, "") for field in self._fields]),
                frozenset(self._item_fields),
            )
            self._rows.append((self._item_line, row, self._field_sets.setdefault(fields, fields)))
            self._item_depth, self._values, self._priorities, self._item_fields = None, {}, {}, set()
        elif self._element and (self._depth - 1 == self._item_depth or name.endswith(" content")):
            (field, priority), self._element = self._element, None
            # The first of a repeated attribute is the primary one.
            if self._text.strip() and (field not in self._values or priority < self._priorities[field]):
                self._values[field], self._priorities[field] = self._text, priority
        self._depth -= 1

    def read_rows(self, path: Path) -> Iterator[tuple[int, Row, frozenset[str]]]:
        """Yield each item's line number, its cells, and the fields for which it has an element."""
        with open_bytes(path) as file:
            while True:
                chunk = file.read(_CHUNK_SIZE)
                try:
                    self._parser.Parse(chunk, not chunk)
                except expat.ExpatError as error:
                    raise self._create_error(f"invalid XML: {expat.ErrorString(error.code)}") from None
                except (LookupError, ValueError) as error:
                    raise self._create_error(
                        f"unsupported XML encoding ({error}); save it as UTF-8"
                    ) from None
                yield from self._rows
                self._rows.clear()
                if not chunk:
                    return
                if file.tell() - self._parser.CurrentByteIndex > MAX_LINE_CHARACTERS:
                    raise self._create_error(f"a tag has at most {MAX_LINE_CHARACTERS} bytes")


def is_xml_file(path: Path) -> bool:
    with open_bytes(path) as file:
        return file.read(256).lstrip(b"\xef\xbb\xbf\xff\xfe\0 \t\r\n").startswith(b"<")
