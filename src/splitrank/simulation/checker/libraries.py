"""Compares sampled rankings with the responses that their devices installed, and those with the catalog.

During the run it only links response bodies into chains. It replays the sampled chains afterwards, so that
checking does not delay the fleet.
"""

import bisect
import random
import zlib
from collections import defaultdict
from dataclasses import dataclass, replace
from typing import NamedTuple

import numpy as np

from splitrank.protocol.digests import compute_digest
from splitrank.protocol.framing import ProtocolError
from splitrank.protocol.items import ITEM_DTYPE, NO_ITEM_NUMBER, ItemArray
from splitrank.protocol.versions import Manifest
from splitrank.simulation.checker import records
from splitrank.simulation.checker.devices import Delivery
from splitrank.simulation.checker.findings import Check
from splitrank.simulation.checker.reference_library import ReferenceLibrary, ReferencePool
from splitrank.simulation.checker.reference_ranking import is_order_reproduced
from splitrank.simulation.checker.summary import PartSummary

_RERANKED_SAMPLE_COUNT = 200
_FALLBACK_SAMPLE_COUNT = 50
_SLATE_SAMPLE_COUNT = 200
_MAX_TRACKED_DEVICE_COUNT = 2000
_LIGHT_DEVICE_STRIDE = 32  # Of the devices without items, the first ones and one in this many are tracked.


@dataclass(frozen=True, slots=True, eq=False)
class _Chain:
    """A library, as the responses that follow those of `parent`."""

    parent: "_Chain | None"
    responses: tuple[bytes, ...]
    snapshot_id: int  # Of the latest snapshot in the chain; 0 if there is none.
    region: str
    install: records.Install | None = None  # None for a snapshot.
    clock_offset: float = 0.0  # The server's Unix time minus the harness's.


class _Sample(NamedTuple):
    chain: _Chain
    rank: records.Rank | None  # None for a delivered slate.


class _Reservoir:
    def __init__(self, size: int) -> None:
        self.samples: list[_Sample] = []
        self._size, self._offered_count, self._random = size, 0, random.Random(0)

    def should_sample(self) -> bool:
        self._offered_count += 1
        return self._random.random() * self._offered_count < self._size

    def add_sample(self, sample: _Sample) -> None:
        if len(self.samples) < self._size:
            self.samples.append(sample)
        else:
            self.samples[self._random.randrange(self._size)] = sample


def compute_item_checksums(items: ItemArray) -> tuple[int, int]:
    """Return the checksums of the vectors and of all other fields."""
    matrix = items.view(np.uint8).reshape(-1, ITEM_DTYPE.itemsize).copy()
    matrix[items["item_number"] == NO_ITEM_NUMBER] = 0  # An empty slot.
    vectors = matrix.view(ITEM_DTYPE)["vector"]
    vector_checksum, vectors[:] = zlib.crc32(vectors.copy().data), 0
    return vector_checksum, zlib.crc32(matrix.data)


class LibraryChecker:
    def __init__(self, summary: PartSummary, changes: list[records.CatalogChange]) -> None:
        self._summary, self._findings, self._changes = summary, summary.findings, changes
        self._snapshots: dict[int, _Chain] = {}
        self._packs: dict[bytes, bytes] = {}  # By digest.
        self._chains: dict[int, _Chain] = {}  # By device, least recently installed first.
        self._ranks = {True: _Reservoir(_RERANKED_SAMPLE_COUNT), False: _Reservoir(_FALLBACK_SAMPLE_COUNT)}
        self._slates = _Reservoir(_SLATE_SAMPLE_COUNT)
        self._replayed_snapshots: dict[
            str, tuple[_Chain, ReferenceLibrary]
        ] = {}  # The latest of each region.
        self._items_by_tag: dict[bytes, ItemArray] = {}
        # By item and region: the indexes of the changes to the offer, each with the new offer.
        self._offers: dict[str, dict[str, list[tuple[int, records.OfferState]]]] = defaultdict(dict)

    def add_snapshot(self, snapshot: records.LibrarySnapshot) -> None:
        parent = self._snapshots.get(snapshot.parent_id)
        self._snapshots[snapshot.snapshot_id] = _Chain(
            parent, snapshot.responses, snapshot.snapshot_id, snapshot.region
        )

    def add_pack(self, content: bytes, expected_digest: bytes = b"") -> bool:
        """Keep `content` for the replay, and return whether it has `expected_digest`."""
        if self._packs.get(expected_digest) == content:
            return True
        self._packs.setdefault(digest := compute_digest(content), content)
        return digest == expected_digest

    def replace_library(self, device: int, snapshot_id: int = 0) -> None:
        """Without a snapshot, the device is not tracked until a response replaces its whole library."""
        self._chains.pop(device, None)
        if snapshot_id in self._snapshots:
            self._chains[device] = self._snapshots[snapshot_id]

    def add_install(self, install: records.Install, delivery: Delivery | None) -> None:
        """`delivery` is None if the device loaded its library from storage."""
        chain = self._chains.pop(install.device, None)
        is_sampled = len(self._chains) < _SLATE_SAMPLE_COUNT or install.device % _LIGHT_DEVICE_STRIDE == 0
        if delivery is not None and delivery.replaces_library:
            chain = _Chain(None, (), 0, "")
        if chain is None or not (install.has_items or is_sampled):
            return
        if delivery is None:
            chain = replace(chain, parent=chain, responses=(), install=install)
        else:
            chain = _Chain(
                chain, (delivery.body,), chain.snapshot_id, delivery.region, install, delivery.clock_offset
            )
            if self._summary.settings.is_measured(install.time) and self._slates.should_sample():
                self._slates.add_sample(_Sample(chain, None))
        self._chains[install.device] = chain
        if len(self._chains) > _MAX_TRACKED_DEVICE_COUNT:
            del self._chains[next(iter(self._chains))]

    def should_sample_rank(self, device: int, *, is_reranked: bool) -> bool:
        """Return whether the next `Rank` should carry a sample. The samples are uniform over the run."""
        return device in self._chains and self._ranks[is_reranked].should_sample()

    def add_rank(self, rank: records.Rank) -> None:
        if rank.sample is not None and (chain := self._chains.get(rank.device)) and chain.install:
            self._ranks[rank.is_reranked].add_sample(_Sample(chain, rank))

    def check_samples(self, manifests: dict[int, Manifest]) -> None:
        for index, change in enumerate(self._changes):
            for offer in change.offers:
                self._offers[offer.item_id].setdefault(offer.region, []).append((index, offer))
        samples = [sample for each in (*self._ranks.values(), self._slates) for sample in each.samples]
        ranks_by_chain: dict[_Chain, list[records.Rank | None]] = defaultdict(list)
        for sample in sorted(samples, key=lambda sample: sample.chain.snapshot_id):
            ranks_by_chain[sample.chain].append(sample.rank)
        for chain, ranks in ranks_by_chain.items():
            assert chain.install is not None
            try:
                library = self._replay_chain(chain)
                pool = library.create_pool()
            except ProtocolError as error:
                self._findings.add_violation(Check.S4, f"device {chain.install.device} installed: {error}")
                continue
            self._check_offers(pool, chain.install, chain.region)
            self._check_vector_origin(library, chain.install.device)
            for rank in ranks:
                if rank is None:
                    count = int(pool.is_listed[list(pool.slate_scores)].sum())
                    self._summary.candidate_counts[count] = self._summary.candidate_counts.get(count, 0) + 1
                else:
                    items = pool.get_items(chain.install.time + chain.clock_offset)
                    self._check_rank(
                        rank, pool, items, rank.time + chain.clock_offset, manifests.get(rank.version)
                    )

    def _replay_chain(self, chain: _Chain) -> ReferenceLibrary:
        library, links = ReferenceLibrary(), []
        link: _Chain | None = chain
        while link is not None:
            replayed_link, replayed_library = self._replayed_snapshots.get(link.region, (None, library))
            if link is replayed_link:
                library = replace(replayed_library, slots=replayed_library.slots.copy())
                break
            links.append(link)
            link = link.parent
        for link in reversed(links):
            for body in link.responses:
                library.install_response(body, self._packs)
            if link.install is not None:  # The device may have dropped corrupt blocks, or those over its cap.
                library.resize(link.install.block_count)
            elif link.snapshot_id and link.snapshot_id == chain.snapshot_id:
                self._replayed_snapshots[link.region] = link, replace(library, slots=library.slots.copy())
        return library

    def _check_offers(self, pool: ReferencePool, install: records.Install, region: str) -> None:
        """Check every held item that has ever changed against the catalog at the device's revision."""
        revision = install.catalog_revision
        change_count = bisect.bisect_right(self._changes, revision, key=lambda change: change.revision)
        if not change_count:
            return
        # A retried change may have taken effect at an earlier revision than the acknowledged one.
        possible_count = change_count + (self._changes[change_count - 1].revision < revision)
        is_changed = np.fromiter(map(self._offers.__contains__, pool.rows["item_id"].tolist()), np.bool_)
        columns = (
            pool.rows[name][is_changed].tolist()
            for name in ("item_id", "availabilities", "prices", "sale_prices")
        )
        for item_id, availability, *prices in zip(*columns, strict=True):
            offers = self._offers[item_id].get(region) or self._offers[item_id].get("", [])
            if known_count := bisect.bisect_left(offers, (change_count,)):
                expected = [
                    [offer.price, offer.sale_price] if offer.is_available else None
                    for _, offer in offers[known_count - 1 : bisect.bisect_left(offers, (possible_count,))]
                ]
                actual = prices if availability == 1 else None
                template = "device %d was sent item %s with the prices %s at revision %d, instead of %s"
                self._findings.expect(
                    Check.S5,
                    actual in expected,
                    template,
                    install.device,
                    item_id,
                    actual,
                    revision,
                    expected[0],
                )

    def _check_vector_origin(self, library: ReferenceLibrary, device: int) -> None:
        """Two feature spaces give an item different vectors, so an equal vector has a false tag."""
        items = library.slots["item"]
        items = items[items["vector"].any(axis=1)]
        for tag, other_items in self._items_by_tag.items():
            if tag != library.feature_space:
                positions = np.searchsorted(other_items["item_number"], items["item_number"])
                others = other_items.take(positions, mode="clip")
                is_reused = (others["item_number"] == items["item_number"]) & (
                    others["vector"] == items["vector"]
                ).all(axis=1)
                template = "device %d was sent %d vectors of the tag %s under the tag %s"
                self._findings.expect(
                    Check.D1,
                    not is_reused.any(),
                    template,
                    device,
                    is_reused.sum(),
                    tag,
                    library.feature_space,
                )
        if len(items) > len(self._items_by_tag.get(library.feature_space, ())):
            self._items_by_tag[library.feature_space] = items.take(np.argsort(items["item_number"]))

    def _check_rank(
        self,
        rank: records.Rank,
        pool: ReferencePool,
        items: ItemArray,
        unix_time: float,
        manifest: Manifest | None,
    ) -> None:
        assert rank.sample is not None
        sample, expect = rank.sample, self._findings.expect
        is_available = pool.is_listed & ~np.isin(items["item_number"], sample.withheld_item_numbers)
        rows = [
            row
            for tile in sample.tiles
            for row in np.flatnonzero(is_available & (items["item_number"] == tile.item_number)).tolist()
        ]
        prices = np.where(
            pool.find_sales(unix_time)[rows], pool.rows["sale_prices"][rows], pool.rows["prices"][rows]
        )
        expected_tiles = list(zip(pool.rows["item_id"][rows], prices, strict=True))
        vector_checksum, field_checksum = compute_item_checksums(items)
        if not (
            expect(
                Check.D6,
                sample.field_checksum == field_checksum,
                "device %d holds other items than it was sent",
                rank.device,
            )
            and expect(
                Check.D6,
                [(tile.item_id, tile.price) for tile in sample.tiles] == expected_tiles,
                "device %d showed %s, of which its responses allow %s",
                *(rank.device, sample.tiles, expected_tiles),
            )
        ):
            return
        if not rank.is_reranked:
            expected_rows = [row for row in pool.list_server_order() if is_available[row]][: len(rows)]
            expect(Check.D2, rows == expected_rows, "device %d left server order", rank.device)
        elif manifest is not None:
            template = "device %d holds other vectors than those of the tag %s"
            expect(
                Check.D1,
                sample.vector_checksum == vector_checksum,
                template,
                rank.device,
                rank.model_feature_space,
            )
            is_reproduced = is_order_reproduced(manifest.model, sample, pool, items, is_available, rows)
            expect(
                Check.D1,
                is_reproduced,
                "the order on device %d does not follow from version %d",
                rank.device,
                rank.version,
            )
