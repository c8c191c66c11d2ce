"""Service measurements of one part: latencies, windows, bytes and adoption."""

import bisect
import math
import random
from array import array
from collections.abc import Mapping

import numpy as np

from splitrank.protocol.messages import SyncRequest, SyncResponse
from splitrank.protocol.versions import VersionKind
from splitrank.simulation.checker.devices import DeviceState, RequestTimer
from splitrank.simulation.checker.histogram import Histogram
from splitrank.simulation.checker.lineage import Lineage
from splitrank.simulation.checker.records import CatalogChange, Exchange
from splitrank.simulation.checker.summary import PartSummary, Window

_COARSE_LATENCY_SECONDS = 0.02
_MIN_WINDOW_LATENCY_SECONDS = 0.001
# Simulated times after which a catalog change that has not arrived, or an unfinished fill, is infinite.
_OVERDUE_CHANGE_SECONDS = 90.0
_OVERDUE_FILL_SECONDS = 3600.0


def _round_up(latency: float) -> float:
    """Round to steps of 5%, or of 22% for short latencies, so that a thousand parts' windows stay small."""
    if latency == math.inf:
        return latency
    steps_per_e_fold = 5 if latency < _COARSE_LATENCY_SECONDS else 20
    step = math.ceil(math.log(max(latency, _MIN_WINDOW_LATENCY_SECONDS)) * steps_per_e_fold)
    return math.exp(step / steps_per_e_fold - 1e-9)


class ServiceMeter:
    def __init__(self, summary: PartSummary, changes: list[CatalogChange]) -> None:
        self._changes = changes
        self._random = random.Random(0)
        self._summary = summary
        self._settings = summary.settings
        # For each interval on one version: online since, end, the version, and its successor or 0.
        self._holdings = array("d")

    def _get_window(self, time: float) -> Window:
        index = self._settings.get_window_index(time)
        return self._summary.windows.get(index) or self._summary.windows.setdefault(index, Window())

    def count_attempt(self, exchange: Exchange, *, is_first: bool) -> None:
        if self._settings.is_measured(exchange.intended_time):
            counts = self._summary.counts
            counts.attempt_count += 1
            counts.logical_request_count += is_first
            counts.received_bytes += exchange.response_head_size + len(exchange.response)

    def add_sync(self, device: DeviceState, exchange: Exchange, *, is_usable: bool, has_groups: bool) -> None:
        self.count_attempt(exchange, is_first=device.sync_timer is None)
        timer = device.sync_timer = device.sync_timer or RequestTimer(exchange.intended_time)
        latency = timer.add_attempt(exchange)
        if is_usable and not exchange.is_corrupted:
            device.sync_timer = None
            if latency is not None:
                # Time lost in the access network does not move the request to an earlier window.
                self._add_slate_latency(
                    timer.start_time if timer.has_server_failure else exchange.intended_time, latency
                )
            self._get_window(exchange.end_time).slate_count += has_groups
            if self._settings.is_measured(exchange.end_time):
                self._summary.counts.slate_count += has_groups

    def _add_part_sizes(self, exchange: Exchange, sizes: Mapping[str, int]) -> None:
        if self._settings.is_measured(exchange.intended_time):
            totals = self._summary.received_bytes_by_part
            for part, byte_count in sizes.items():
                totals[part] = totals.get(part, 0) + byte_count

    def add_pack_download(self, exchange: Exchange) -> None:
        if self._settings.is_measured(exchange.intended_time):
            self._summary.counts.received_bytes += exchange.response_head_size + len(exchange.response)
        self._add_part_sizes(exchange, {"packs": len(exchange.response)})

    def add_download(
        self,
        device: DeviceState,
        exchange: Exchange,
        request: SyncRequest,
        response: SyncResponse,
        sizes: Mapping[str, int],
    ) -> None:
        self._add_part_sizes(exchange, sizes)
        if not request.slate_counter:
            device.fill_start_seconds = device.scroll_seconds
        is_full = response.block_count >= min(response.total_block_count, request.max_block_count)
        if is_full and device.fill_start_seconds is not None and not exchange.is_corrupted:
            self._summary.fill_durations.add(
                device.get_scroll_seconds(exchange.end_time) - device.fill_start_seconds
            )
            device.fill_start_seconds = None

    def abandon_fill(self, device: DeviceState) -> None:
        start_seconds, device.fill_start_seconds = device.fill_start_seconds, None
        overdue_seconds = _OVERDUE_FILL_SECONDS / self._settings.time_scale
        if start_seconds is not None and device.scroll_seconds - start_seconds > overdue_seconds:
            self._summary.fill_durations.add(math.inf)

    def end_revision(self, device: DeviceState, time: float, next_revision: int) -> None:
        """Time the changes that arrive with `next_revision` or, with 0, that the device stops waiting for."""
        changes, settings = self._changes, self._settings
        if device.active_time is None or device.registration.is_defective or not changes:
            return
        start_index = max(
            bisect.bisect_left(
                changes, max(device.active_time, settings.start_time), key=lambda each: each.time
            ),
            bisect.bisect_right(changes, device.catalog_revision, key=lambda each: each.revision),
        )
        if next_revision:
            end_index = bisect.bisect_right(changes, next_revision, key=lambda each: each.revision)
        else:
            overdue_time = time - _OVERDUE_CHANGE_SECONDS / settings.time_scale
            end_index = bisect.bisect_left(changes, overdue_time, key=lambda each: each.time)
        if start_index < end_index:  # One random change represents all of them.
            latency = time - changes[self._random.randrange(start_index, end_index)].time
            self._summary.change_latencies.add(
                latency if next_revision else math.inf, end_index - start_index
            )

    def _add_slate_latency(self, start_time: float, latency: float) -> None:
        self._get_window(start_time).slate_latencies.add(_round_up(latency))
        if self._settings.is_measured(start_time):
            self._summary.slate_latencies.add(latency)

    def add_acknowledgment(self, start_time: float, latency: float, server_latency: float | None) -> None:
        if server_latency is not None:
            self._get_window(start_time).upload_latencies.add(_round_up(server_latency))
        if self._settings.is_measured(start_time):
            self._summary.acknowledgment_latencies.add(latency)

    def end_session(self, device: DeviceState, time: float) -> None:
        """Count the scrolling time. A sync that a server failed, and that never completes, is infinite."""
        if device.session_start_time is not None:
            start_time = max(device.session_start_time, self._settings.start_time)
            self._summary.counts.scroll_seconds += max(min(time, self._settings.end_time) - start_time, 0.0)
        if device.sync_timer is not None and device.sync_timer.has_server_failure:
            self._add_slate_latency(device.sync_timer.start_time, math.inf)
        device.scroll_seconds = device.get_scroll_seconds(time)
        device.session_start_time = device.sync_timer = None

    def end_holding(self, device: DeviceState, time: float, next_version: int) -> None:
        """Note that the device left its version for `next_version`, or with 0 that it stopped scrolling."""
        registration = device.registration
        if not next_version:
            self.end_revision(device, time, 0)
        if device.active_time is not None and not (registration.is_defective or registration.is_old_app):
            self._holdings.extend((device.active_time, time, device.paired_version, next_version))

    def measure_adoption(self, lineage: Lineage) -> None:
        """A device that stops before adopting is left out within the bound, and is infinite after it."""
        active_times, end_times, versions, next_versions = np.array(self._holdings).reshape(-1, 4).T
        settings = self._settings

        def list_latencies(version: int, min_version: int, bound_seconds: float) -> list[float]:
            """Return the adoption latencies of `version` on devices that held `min_version` or later."""
            publication_time = lineage.publication_times[version]
            latencies = end_times - publication_time
            is_behind = (min_version <= versions) & (versions < version)
            is_behind &= (active_times <= publication_time) & (latencies >= 0)
            is_overdue = (next_versions == 0) & (latencies > bound_seconds)
            latencies[is_overdue] = math.inf
            return list(latencies[is_behind & ((next_versions >= version) | is_overdue)].tolist())

        for version, manifest in lineage.manifests.items():
            publication_time = lineage.publication_times[version]
            if not settings.is_measured(publication_time):
                continue
            if publication_time <= settings.end_time - settings.adoption_bound_seconds:
                for latency in list_latencies(version, 0, settings.adoption_bound_seconds):
                    self._summary.adoption_latencies.add(latency)
            if manifest.kind == VersionKind.ROLLBACK:
                histogram = self._summary.rollback_latencies[version] = Histogram()
                bound_seconds = settings.rollback_bound_seconds or settings.adoption_bound_seconds
                for latency in list_latencies(version, manifest.source_version + 1, bound_seconds):
                    histogram.add(latency)
