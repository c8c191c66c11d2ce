"""Recognizing an identifier that a spreadsheet or a data frame has rewritten as a number or a date."""

import re
from collections import defaultdict
from collections.abc import Collection, Iterable
from pathlib import Path

from splitrank.catalog.item import CatalogError, CatalogItem

_PRECISE_DIGIT_COUNT = 15  # A spreadsheet replaces further digits with zeros.
_MONTHS = ("jan", "feb", "mar", "apr", "may", "jun", "jul", "aug", "sep", "oct", "nov", "dec")
_MONTH = f"(?:{'|'.join(_MONTHS)})"
_QUOTING = re.compile(r"""^(?:'|=")|"$""")
_DECIMAL = re.compile(r"\+?([0-9]+)(?:[.,]([0-9]+))?")
_GROUPED_INTEGER = re.compile(r"([0-9]{1,3}(?:[.,'\N{RIGHT SINGLE QUOTATION MARK}\s][0-9]{3})+)(?:[.,]00?)?")
_SCIENTIFIC = re.compile(r"[0-9](?:[.,][0-9]+)?E\+[0-9]{2}", re.IGNORECASE)
_DATE = re.compile(rf"([0-9]{{1,2}})[-/]([0-9]{{1,2}}|{_MONTH})|({_MONTH})-?([0-9]{{1,2}})", re.IGNORECASE)
_WRITTEN_DATE = re.compile(rf"[0-9]{{1,2}}-{_MONTH}|{_MONTH}-[0-9]{{2}}", re.IGNORECASE)


def _list_numbers(identifier: str) -> set[str]:
    """Return the normal form of each number that `identifier` can mean. `1.000` has two."""
    text, numbers = _QUOTING.sub("", identifier), set()
    if match := _DECIMAL.fullmatch(text):
        numbers.add(f"{match[1].lstrip('0') or 0}.{(match[2] or '').rstrip('0')}".rstrip("."))
    if match := _GROUPED_INTEGER.fullmatch(text):
        numbers.add(re.sub(r"\D", "", match[1]).lstrip("0") or "0")
    return numbers


def _round_number(number: str) -> str:
    return number[:_PRECISE_DIGIT_COUNT].ljust(len(number), "0") if number.isdecimal() else number


def list_spreadsheet_keys(identifier: str) -> set[str]:
    """An identifier and its rewritten form share one. Ordinary text has none."""
    if match := _DATE.fullmatch(identifier):
        parts = (each.lower() for each in match.groups() if each)
        return {str(sorted(int(each) if each.isdecimal() else _MONTHS.index(each) + 1 for each in parts))}
    return set(map(_round_number, _list_numbers(identifier)))


def check_similar_ids(path: Path, new_ids: Collection[str], stored_ids: Collection[str]) -> None:
    """`new_ids` are in the file `path` but not stored, and `stored_ids` are not in the file."""
    if pair := _find_rewritten_id(new_ids, stored_ids) or _find_scientific_id(new_ids, stored_ids):
        raise CatalogError(
            f"{path}: the new identifier {pair[0][:80]!r} looks like the stored {pair[1][:80]!r}, rewritten"
            " by a spreadsheet; export the column as text, or pass --allow-similar-ids if they differ"
        )


def check_similar_skus(path: Path, item: CatalogItem, stored: CatalogItem) -> None:
    if item.skus and stored.skus and item.skus != stored.skus:
        check_similar_ids(path, {*item.skus} - {*stored.skus}, sorted({*stored.skus} - {*item.skus}))


def _find_scientific_id(new_ids: Iterable[str], stored_ids: Collection[str]) -> tuple[str, str] | None:
    """The readers refuse such an `item_id`, but not such a SKU, which many exports have."""
    for new_id in sorted(filter(_SCIENTIFIC.fullmatch, new_ids)):
        for stored_id in stored_ids:
            if stored_id.isdecimal() and len(stored_id.lstrip("0")) == int(new_id[-2:]) + 1:
                return new_id, stored_id
    return None


def _find_rewritten_id(new_ids: Collection[str], stored_ids: Iterable[str]) -> tuple[str, str] | None:
    """Return one of `new_ids` and one of `stored_ids`, of which one is a rewritten form of the other."""
    new_ids_by_key = defaultdict(list)
    for new_id in sorted(new_ids):
        for key in list_spreadsheet_keys(new_id):
            new_ids_by_key[key].append(new_id)
    # Consecutive long numbers share a key too, but a spreadsheet would have rounded all of them.
    may_be_rounded = all(_round_number(each) == each for new_id in new_ids for each in _list_numbers(new_id))
    for stored_id in stored_ids if new_ids_by_key else ():
        for key in list_spreadsheet_keys(stored_id):
            for new_id in new_ids_by_key.get(key, ()):
                if _DATE.fullmatch(new_id):
                    is_match = any(map(_WRITTEN_DATE.fullmatch, (new_id, stored_id)))
                else:
                    is_match = may_be_rounded or not _list_numbers(new_id).isdisjoint(
                        _list_numbers(stored_id)
                    )
                if is_match and new_id != stored_id:
                    return new_id, stored_id
    return None
