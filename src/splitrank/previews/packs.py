"""The directory of preview packs. Every device downloads each new pack, so a build keeps what it can."""

import asyncio
import contextlib
import os
from collections import Counter, defaultdict
from collections.abc import Callable, Mapping, Sequence
from pathlib import Path

import msgspec
import numpy as np

from splitrank.catalog.view import DEFAULT_REGION, ITEMS, CatalogView
from splitrank.environment import get_machine_time
from splitrank.errors import SplitRankError
from splitrank.previews.downloads import fetch_previews
from splitrank.previews.limits import ImageLimits
from splitrank.protocol.displays import decode_display
from splitrank.protocol.framing import ProtocolError
from splitrank.protocol.previews import (
    PACK_LENGTH,
    PreviewIndex,
    compute_file_name,
    compute_image_key,
    decode_index,
    decode_pack,
    encode_pack,
)
from splitrank.protocol.tables import MAX_SLOT_COUNT
from splitrank.runtime.files import write_atomically

_MIN_KEPT_LENGTH = PACK_LENGTH * 3 // 4  # Previews still in use, below which a pack is rebuilt.
_RETENTION_SECONDS = 7 * 86400  # Since the last build that used a file. Devices may still follow its index.
_CHECKPOINT_INTERVAL = 8 * PACK_LENGTH  # The most downloads that an interrupted build loses.
_LATEST_INDEX_NAME = "latest.json"

_Previews = dict[int, bytes]  # By image key.


class PreviewReport(msgspec.Struct, frozen=True, kw_only=True):
    index_name: str
    image_count: int
    preview_count: int
    downloaded_count: int
    byte_count: int
    failed_urls: dict[str, list[str]]  # By cause.


def list_image_urls(view: CatalogView) -> list[str]:
    """Return the images of all libraries by earliest slot, which puts a few of each category first."""
    plans = [view.get_plan(region)[0] for region in sorted(view.planned_regions | {DEFAULT_REGION})]
    order = np.concatenate([np.arange(len(plan)) for plan in plans]).argsort(kind="stable")
    item_numbers = np.fromiter(dict.fromkeys(np.concatenate(plans)[order].tolist()), np.uint32)
    displays = filter(None, view.get_chain(ITEMS).get_contents(item_numbers[:MAX_SLOT_COUNT]))
    urls = dict.fromkeys(decode_display(display, view.display_dictionary).image for display in displays)
    return list(filter(None, urls))


def _list_pack_paths(index_path: Path) -> list[Path]:
    try:
        return [index_path.with_name(name) for name, _ in decode_index(index_path.read_bytes()).packs]
    except (FileNotFoundError, ProtocolError):
        return []


def _read_packs(directory: Path) -> list[_Previews]:
    """A pack that is missing or damaged is built again."""
    paths = _list_pack_paths(directory / _LATEST_INDEX_NAME)
    contents = {path.name: path.read_bytes() for path in paths if path.exists()}
    return [decode_pack(each) for name, each in contents.items() if compute_file_name(each, ".pack") == name]


def arrange_packs(previews: Mapping[int, bytes], old_packs: Sequence[_Previews]) -> list[_Previews]:
    """Return packs that hold `previews` in about their order."""
    ranks = {key: rank for rank, key in enumerate(previews)}
    packs = [
        pack
        for pack in old_packs
        if sum(key in previews for key in pack) >= _MIN_KEPT_LENGTH
        if all(previews.get(key, preview) == preview for key, preview in pack.items())
    ]
    kept_keys = {key for pack in packs for key in pack}
    others = [entry for entry in previews.items() if entry[0] not in kept_keys]
    packs += [dict(others[start : start + PACK_LENGTH]) for start in range(0, len(others), PACK_LENGTH)]
    # The lower quartile moves a pack of new best sellers forward, although it also holds late items.
    return sorted(packs, key=lambda pack: np.quantile([ranks[key] for key in pack if key in ranks], 0.25))


def _write_files(directory: Path, packs: Sequence[bytes], published_index_name: str) -> str:
    """Return the name of the index. The files of the published one count as used, whatever their age."""
    if published_index_name:
        for path in (index_path := directory / published_index_name, *_list_pack_paths(index_path)):
            with contextlib.suppress(FileNotFoundError):
                os.utime(path)
    files = {compute_file_name(pack, ".pack"): pack for pack in packs}
    index = msgspec.json.encode(PreviewIndex(1, [(name, len(pack)) for name, pack in files.items()]))
    files |= {(index_name := compute_file_name(index, ".json")): index, _LATEST_INDEX_NAME: index}
    for name, content in files.items():
        if (path := directory / name).exists() and path.read_bytes() == content:
            path.touch()
        else:
            write_atomically(path, content)
        path.chmod(0o644)
    for pattern in ("[0-9a-f]" * 16 + suffix for suffix in (".pack", ".json")):
        for path in directory.glob(pattern):
            if path.name not in files and path.stat().st_mtime < get_machine_time() - _RETENTION_SECONDS:
                path.unlink()
    return index_name


async def build_previews(
    urls: Sequence[str],
    directory: Path,
    limits: ImageLimits,
    report_fraction: Callable[[float], None] = lambda _: None,
    *,
    is_refresh: bool = False,
    published_index_name: str = "",
) -> PreviewReport:
    """Download the images that `directory` has no preview of or, with `is_refresh`, all of them."""
    directory.mkdir(parents=True, exist_ok=True)
    old_packs = await asyncio.to_thread(_read_packs, directory)
    known_previews = {key: preview for pack in old_packs for key, preview in pack.items()}
    keys = {url: compute_image_key(url) for url in urls}
    key_counts = Counter([0, *keys.values()])
    failed_urls = defaultdict(list)
    for url in [url for url, key in keys.items() if key_counts[key] > 1]:
        failed_urls["its URL has the checksum of another"].append(url)
        del keys[url]
    missing_urls = [url for url, key in keys.items() if is_refresh or key not in known_previews]
    result_count = downloaded_count = 0

    def encode_packs() -> list[bytes]:
        previews = {key: known_previews[key] for key in keys.values() if key in known_previews}
        return list(map(encode_pack, arrange_packs(previews, old_packs)))

    def record_result(url: str, result: bytes | str) -> None:
        nonlocal result_count, downloaded_count
        result_count += 1
        report_fraction(result_count / len(missing_urls))
        if isinstance(result, str):
            failed_urls[result].append(url)
            return
        known_previews[keys[url]] = result
        downloaded_count += 1
        if downloaded_count % _CHECKPOINT_INTERVAL == 0:
            _write_files(directory, encode_packs(), published_index_name)

    await fetch_previews(missing_urls, limits, record_result)
    if not (packs := encode_packs()):
        causes = "; ".join(f"{cause}, as for {each[0]!r}" for cause, each in failed_urls.items())
        raise SplitRankError(f"no preview was built: {causes or 'no item has an image'}")
    return PreviewReport(
        index_name=await asyncio.to_thread(_write_files, directory, packs, published_index_name),
        image_count=len(urls),
        preview_count=len(known_previews.keys() & keys.values()),
        downloaded_count=downloaded_count,
        byte_count=sum(map(len, packs)),
        failed_urls=failed_urls,
    )
