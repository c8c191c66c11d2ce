"""Bytes that a device downloads on the wire for each scrolling minute, by part, on the reference fleet.

Usage: python -m benchmarks.download_bytes [--items N] [--days N] [--view-log] [--plain]

Devices run the Python SDK on a virtual clock, against the gateway's sync and pack code and the datagram
codec. UDP, TCP, IP and TLS overheads are calculated for IPv4 with an MTU of 1,500 and no loss.
"""

import argparse
import json
import math
from collections import Counter, deque
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import msgspec
import numpy as np
from msgspec.structs import replace

from fixtures.catalog import create_claims, create_model
from fixtures.catalog_phone import CatalogPhone
from splitrank.candidates.local import LocalCatalog
from splitrank.candidates.packs import PackKind
from splitrank.catalog.maintenance import STOCKOUT_INTERVAL_COUNT, SWAPS_PER_INTERVAL
from splitrank.config.aggregation import AggregationConfig
from splitrank.protocol.datagrams import MAX_DATAGRAM_BYTES, get_message_limit
from splitrank.protocol.framing import read_frame
from splitrank.protocol.messages import PACKS_PATH, SYNC_PATH
from splitrank.protocol.rows import decode_rows, encode_rows
from splitrank.protocol.versions import Model
from splitrank.protocol.wire import parse_message
from splitrank.simulation.shop.changes import CatalogEditor
from splitrank.simulation.shop.synthetic import SyntheticCatalog
from splitrank.simulation.workload import load_workload

_WORKLOAD_PATH = Path(__file__).parents[1] / "workloads" / "reference-fleet.toml"
_SESSION_SECONDS, _STEP_SECONDS, _HOUR_SECONDS, _DAY_SECONDS = 250, 25, 3600, 86400
_SESSION_HOURS = 8, 12, 15, 19, 22
_RELEASE_INTERVAL_DAYS = 30
_WEEKLY_RANK_SIGMA = 0.3  # Of the logarithm of each sales rank.
_NEW_INSTALLATION_FRACTION, _HTTPS_FRACTION, _NEW_ADDRESS_FRACTION = 0.01, 0.1, 1 / 3
_ORDER_COUNTS = 0, 1, 6
_UDP_HEADER_BYTES, _RETRY_BYTES, _UNVALIDATED_BYTES = 28, 147, 3393
_TCP_HEADER_BYTES, _SEGMENT_BYTES, _TLS_HEADER_BYTES, _RECORD_BYTES = 52, 1448, 22, 16384
_HTTP_HEAD_BYTES = 180
_CONNECTION_BYTES = 2700  # A TLS 1.3 handshake with a public certificate chain, and five TCP headers.
_PART_BYTES = get_message_limit(2, 0) - get_message_limit(1, 0)
# Of a payload over TCP, and in datagrams.
_HEADER_FRACTIONS = (
    _TCP_HEADER_BYTES / _SEGMENT_BYTES,
    (MAX_DATAGRAM_BYTES + _UDP_HEADER_BYTES) / _PART_BYTES - 1,
)
_PARTS = {
    "offers": "offers",
    "model": "model",
    "half_weights": "model",
    "groups": "slates",
}
_ROW_PARTS = {
    "attributes": "new items",
    "kept_lengths": "images",
    "priors": "priors",
    "related_slots": "related",
}


def count_https_bytes(body_bytes: int) -> int:
    size = body_bytes + _HTTP_HEAD_BYTES
    size += math.ceil(size / _RECORD_BYTES) * _TLS_HEADER_BYTES
    return size + math.ceil(size / _SEGMENT_BYTES) * _TCP_HEADER_BYTES


class Shop:
    """The catalog with the reference fleet's changes, hourly maintenance and weekly imports."""

    def __init__(self, item_count: int, day_count: int, has_view_log: bool) -> None:
        workload = load_workload(_WORKLOAD_PATH)
        self._config = replace(workload.catalog, item_count=item_count)
        self.synthetic = SyntheticCatalog(self._config, 1, item_count * (day_count + 3) // 250)
        self._editor = CatalogEditor(self.synthetic, workload)
        self._generator = np.random.default_rng(1)
        self._has_view_log = has_view_log
        views = self._generate_views() if has_view_log else None
        self.catalog = LocalCatalog(self.synthetic.create_items(), views=views)
        self.catalog.pack_lister.early_requests_per_second = 0  # As for nearly all devices of a busy gateway.
        self._swap_revisions = deque([0], STOCKOUT_INTERVAL_COUNT)
        self.time = 0.0

    def get_model(self) -> Model:
        """Versions are published as often as the default settings allow, each with new training weights."""
        model = create_model(self.catalog.feature_space)
        version = 1 + int(self.time / AggregationConfig().min_publish_interval_seconds)
        model = create_model(
            model.feature_space, np.frombuffer(model.weights, "<f4").astype("<f2").astype("<f4")
        )
        return replace(model, version=version, training_weights=bytes(len(model.weights) // 2))

    def _generate_views(self) -> Iterator[tuple[int, str]]:
        """Each session views six of one category's best sellers that have neighbouring sales ranks."""
        inventory, generator = self.synthetic.inventory, self._generator
        best_sellers, count = inventory.category_best_sellers, inventory.listed_count // 2
        categories = generator.choice(len(best_sellers), count, p=inventory.category_popularity)
        exponents, offsets = generator.random(count), generator.geometric(0.2, (count, 6)) - 2
        for session, category in enumerate(categories.tolist()):
            items = best_sellers[category]
            for index in items.take(int(len(items) ** exponents[session]) + offsets[session], mode="wrap"):
                yield session, inventory.get_item_id(int(index))

    def _import_weekly_files(self) -> None:
        items = [
            entry.item for entry in self.catalog.entries.values() if entry.item and entry.item.sales_rank
        ]
        scores = [item.sales_rank for item in items] * self._generator.lognormal(
            0, _WEEKLY_RANK_SIGMA, len(items)
        )
        upserts = [replace(items[index], sales_rank=rank) for rank, index in enumerate(scores.argsort(), 1)]
        self.catalog.apply_changes(upserts, plans_libraries=False)
        if self._has_view_log:
            self.catalog.relate_items(list(self._generate_views()))

    def advance_clock(self, new_time: float) -> None:
        """The hourly jobs between two calls are merged into one."""

        def count_periods(period_seconds: float, phase_seconds: float = 0.0) -> int:
            return int(
                (new_time - phase_seconds) // period_seconds - (self.time - phase_seconds) // period_seconds
            )

        catalog, weights = self.catalog, msgspec.structs.asdict(self._config.churn_weights)
        hourly_count = self._config.churn_fraction_per_sim_hour * self._config.item_count
        unit_count = hourly_count * (new_time - self.time) / _HOUR_SECONDS / sum(weights.values())
        counts = {kind: self._generator.poisson(weight * unit_count) for kind, weight in weights.items()}
        upserts, removed_indexes, _ = self._editor.create_changes(counts, "random")
        for index, item in enumerate(upserts):  # The editor does not know the weekly ranks.
            if (entry := catalog.entries.get(item.item_id)) and entry.item:
                upserts[index] = replace(item, sales_rank=entry.item.sales_rank)
        removed_ids = map(self.synthetic.inventory.get_item_id, removed_indexes)
        catalog.apply_changes(upserts, removed_ids, plans_libraries=False)
        if count_periods(_DAY_SECONDS):
            catalog.start_new_item_period()
        if count_periods(7 * _DAY_SECONDS, 4 * _DAY_SECONDS):
            self._import_weekly_files()
        if count_periods(_RELEASE_INTERVAL_DAYS * _DAY_SECONDS, 2 * _DAY_SECONDS):
            catalog.reencode()
        if hour_count := count_periods(_HOUR_SECONDS):
            catalog.plan_libraries(hour_count * SWAPS_PER_INTERVAL, self._swap_revisions[0])
            self._swap_revisions += [catalog.revision] * hour_count
            catalog.relate_items()
        self.time = new_time


class MeasuredPhone(CatalogPhone):
    def __init__(self, shop: Shop, order_count: int, **options: Any) -> None:
        inventory = shop.synthetic.inventory
        ranks = (inventory.listed_count ** np.random.default_rng(order_count).random(order_count)).astype(int)
        orders = [inventory.get_item_id(int(index)) for index in inventory.popularity_order[ranks - 1]]
        claims = create_claims(f"device-{order_count}", orders=orders)
        super().__init__(shop.catalog, claims, seed=order_count, stores_items=False, **options)
        self.get_model = shop.get_model
        self.datagram_server.transmit = self._count_datagrams
        self.byte_counts: Counter[str] = Counter()
        self.event_counts: Counter[str] = Counter()
        self.sync_sizes: list[list[int]] = []  # For each session.
        self._has_connection = False

    def start_session(self, start_time: float) -> None:
        self.clock.now, self._has_connection = start_time, False
        self.sync_sizes.append([])
        self.device.start_session()

    def answer_from_catalog(self, path: str, body: bytes, *max_bytes: int) -> tuple[int, bytes]:
        status, content = super().answer_from_catalog(path, body, *max_bytes)
        sizes: Counter[str] = Counter()
        if path == SYNC_PATH:
            first_frame, end = read_frame(content)
            message, sizes["tables"] = parse_message(first_frame, "SyncResponse"), len(content) - end
            self.event_counts["syncs with hidden blocks"] += message.hidden_block_count > 0
            self.event_counts["later syncs with a version"] += message.HasField("model") and any(
                self.sync_sizes[-1]
            )
            sizes["inline items"] = sum(len(group.items) for group in message.groups)
            sizes["slates"] -= sizes["inline items"]
            for table in decode_rows(message.rows):
                part = next(part for name, part in _ROW_PARTS.items() if getattr(table, name) is not None)
                sizes[part] = sum(map(len, encode_rows(table)))
            for name, part in _PARTS.items():
                sizes[part] += message.ByteSize()
                message.ClearField(name)
                sizes[part] -= message.ByteSize()
            if max_bytes and not self.sync_sizes[-1] and len(content) > _UNVALIDATED_BYTES:
                self.byte_counts["transport"] += round(_NEW_ADDRESS_FRACTION * _RETRY_BYTES)
            self.sync_sizes[-1].append(len(content))
            self.event_counts["syncs"] += 1
        if max_bytes and len(content) > max_bytes[0]:
            return status, content
        self.byte_counts.update(sizes, other_fields=len(content) - sizes.total(), transport=-len(content))
        # A release's frames take their share of the packets' headers with them, as a pack does.
        header_bytes = round(sizes["tables"] * _HEADER_FRACTIONS[bool(max_bytes)])
        self.byte_counts.update(tables=header_bytes, transport=-header_bytes)
        if not max_bytes:
            self._count_https(len(content))
        return status, content

    def answer_download(self, request: Any) -> tuple[int, bytes]:
        status, content = super().answer_download(request)
        kind = PackKind(int(request.path.removeprefix(PACKS_PATH)[0]))
        self._count_https(len(content), f"packs of {kind.name.lower()}")
        return status, content

    def _count_https(self, body_bytes: int, part: str = "transport") -> None:
        self.byte_counts[part] += count_https_bytes(body_bytes) + _CONNECTION_BYTES * (
            not self._has_connection
        )
        self.event_counts["connections"] += not self._has_connection
        self._has_connection = True

    def _count_datagrams(self, parts: list[bytes]) -> list[bytes]:
        self.byte_counts["transport"] += sum(len(part) + _UDP_HEADER_BYTES for part in parts)
        self.event_counts["datagrams"] += len(parts)
        return parts


def run_session(shop: Shop, phones: list[MeasuredPhone], start_time: float) -> None:
    for phone in phones:
        phone.start_session(start_time)
    for elapsed_seconds in range(0, _SESSION_SECONDS, _STEP_SECONDS):
        shop.advance_clock(start_time + elapsed_seconds)
        for phone in phones:
            phone.run_for(_STEP_SECONDS)
    for phone in phones:
        phone.device.end_session()


def fill_libraries(shop: Shop, phones: list[MeasuredPhone]) -> None:
    states = (phone.device.client.cache.state for phone in phones)
    if not all(0 < state.total_block_count == state.block_count for state in states):
        run_session(shop, phones, shop.time + _STEP_SECONDS)
        fill_libraries(shop, phones)


def average_counts(phones: list[MeasuredPhone], name: str) -> dict[str, float]:
    """Return the mean for each session. The last of `phones` stands for the devices without UDP."""
    weights = [(1 - _HTTPS_FRACTION) / (len(phones) - 1)] * (len(phones) - 1) + [_HTTPS_FRACTION]
    means: dict[str, float] = {}
    for phone, weight in zip(phones, weights, strict=True):
        for key, count in getattr(phone, name).items():
            means[key] = means.get(key, 0) + weight * count / len(phone.sync_sizes)
    return means


def summarize_fleet(phones: list[MeasuredPhone], fill_bytes: int, day_count: int) -> dict[str, Any]:
    parts = average_counts(phones, "byte_counts") | {"fills": _NEW_INSTALLATION_FRACTION * fill_bytes}
    for part in parts.keys() & {"packs of vectors", "tables"}:  # Only a release causes these.
        parts[part] *= min(day_count / _RELEASE_INTERVAL_DAYS, 1)
    parts = {part: size * 60 / _SESSION_SECONDS / 1024 for part, size in parts.items()}
    sessions = [sizes for phone in phones[:-1] for sizes in phone.sync_sizes]
    later_sizes = np.concatenate([sizes[1:] for sizes in sessions])
    return {
        "kib_per_scroll_minute": round(sum(parts.values()), 2),
        "parts": {part: round(parts[part], 2) for part in sorted(parts, key=parts.__getitem__, reverse=True)},
        "per_session": {
            name: round(mean, 2) for name, mean in average_counts(phones, "event_counts").items()
        },
        "first_sync_median_bytes": int(np.median([sizes[0] for sizes in sessions])),
        "later_sync_median_bytes": int(np.median(later_sizes)),
        "one_datagram_fraction": round(float(np.mean(later_sizes <= get_message_limit(1, 1))), 3),
    }


def measure_downloads(
    item_count: int = 1_000_000,
    day_count: int = 7,
    *,
    has_view_log: bool = False,
) -> dict[str, Any]:
    shop, generator = Shop(item_count, day_count, has_view_log), np.random.default_rng(2)

    def create_phone(order_count: int, uses_datagrams: bool = True) -> MeasuredPhone:
        return MeasuredPhone(shop, order_count, uses_datagrams=uses_datagrams)

    frequent, daily = ([*map(create_phone, _ORDER_COUNTS), create_phone(1, False)] for _ in range(2))
    fill_libraries(shop, frequent + daily)
    for day in range(day_count + 1):
        for hour in _SESSION_HOURS if day else _SESSION_HOURS[-1:]:
            start_time = day * _DAY_SECONDS + (hour + generator.random()) * _HOUR_SECONDS
            run_session(shop, frequent + daily * (hour == _SESSION_HOURS[-1]), start_time)
        for phone in () if day else frequent + daily:
            phone.byte_counts, phone.event_counts, phone.sync_sizes = Counter(), Counter(), []
    fill_libraries(shop, [new_phone := create_phone(0)])
    fill_bytes = new_phone.byte_counts.total()
    results = {
        "five_a_day": summarize_fleet(frequent, fill_bytes, day_count),
        "daily": summarize_fleet(daily, fill_bytes, day_count),
    }
    return results | {
        "download_kib_per_scroll_minute": results["five_a_day"]["kib_per_scroll_minute"],
        "library_item_count": len(shop.catalog.view.get_plan("")[0]),
        "fill_bytes": fill_bytes,
        "fill_session_count": len(new_phone.sync_sizes),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--items", type=int, default=1_000_000)
    parser.add_argument("--days", type=int, default=7, help="a multiple of 7, up to 28")
    parser.add_argument("--view-log", action="store_true", help="the shop replaces its view log each week")
    arguments = parser.parse_args()
    results = measure_downloads(arguments.items, arguments.days, has_view_log=arguments.view_log)
    print(json.dumps(results, indent=2))


if __name__ == "__main__":
    main()
