"""The promises about the library. A client's state is rebuilt as docs/contributor/protocol.md says."""

import math
from bisect import bisect_right
from collections import Counter, defaultdict, namedtuple
from functools import cache
from itertools import accumulate, chain, product
from operator import itemgetter

from benchmarks.independent_check import wire
from benchmarks.independent_check.history import History

_DETAIL_NAMES = ("title", "category", "brand", "image")
DEFAULT_VALUES = {
    "is_present": False,
    "available": True,
    "regions": (),
    "sale": ("", 0),
    **dict.fromkeys((*_DETAIL_NAMES, "price", "german_price"), ""),
}
MAX_LAGGING_SYNC_COUNT = 36  # Twice the longest wait for a pack in docs/contributor/packs.md.
_MIN_SLATE_ITEM_COUNT = 300
_MIN_RESTORED_REVISION = 1_000_000  # A restore raises the revision far above the number of changes in a run.

# The write took effect at a revision from `first` to `last`, or never unless `is_confirmed`.
_Write = namedtuple("Write", "first last is_confirmed value")


def _list_periods(writes):
    """Return each (value, start, end) for which a field may have that value from revision `start` to `end`.

    A value ends when a confirmed write that certainly followed it has certainly taken effect.
    """
    confirmed = [each for each in writes if each.is_confirmed]
    firsts = [each.first for each in confirmed]
    ends = list(accumulate((each.last for each in reversed(confirmed)), min, initial=math.inf))[::-1]
    periods = defaultdict(list)
    for first, last, _, value in writes:
        end, earlier = ends[bisect_right(firsts, last)], periods[value]
        if earlier and first <= earlier[-1][2]:
            _, first, earlier_end = earlier.pop()
            end = max(end, earlier_end)
        earlier.append((value, first, end))
    return list(chain(*periods.values()))


class CatalogModel:
    """The values that each field of each item may have at a revision, given the operator's writes."""

    def __init__(self, history):
        self._writes = {
            is_restored: sorted(self._list_writes(history, is_restored), key=itemgetter(0))
            for is_restored in {False, bool(history.restore or history.resume_count)}
        }
        for name in ("_get_writes", "_get_periods", "_list_boundaries", "_compare_item", "_is_available"):
            setattr(self, name, cache(getattr(self, name)))

    @staticmethod
    def _list_writes(history, is_restored):
        confirmed = [each for each in history.catalog_writes if each.revision]
        for write in history.catalog_writes:
            is_confirmed, last = bool(write.revision), write.revision or math.inf
            first = max((each.revision + 1 for each in confirmed if each.end < write.start), default=0)
            if is_confirmed and not write.is_import:
                first = last
            elif (
                not is_confirmed and write.is_import
            ):  # Its process has exited; a request may still be queued.
                last = min((each.revision for each in confirmed if each.start > write.end), default=last)
            if is_restored and history.restore and last < _MIN_RESTORED_REVISION:
                if write.start > history.restore.backup_end:
                    continue
                is_confirmed &= write.end < history.restore.backup_start
            yield min(first, last), last, is_confirmed, write.values

    def _get_writes(self, key):
        """Return the writes of each field in the order of `first`."""
        is_restored, item_id = key
        writes = {name: [_Write(-1, -1, True, value)] for name, value in DEFAULT_VALUES.items()}
        for first, last, is_confirmed, values in self._writes.get(is_restored, ()):
            if item_id in values:
                for name, value in values[item_id].items():
                    writes[name].append(_Write(first, last, is_confirmed, value))
        return writes

    def _get_periods(self, key):
        return {name: _list_periods(writes) for name, writes in self._get_writes(key).items()}

    def _list_boundaries(self, key):
        return sorted({each for _, *bounds in chain(*self._get_periods(key).values()) for each in bounds})

    def _is_written_within_lag(self, key, name, revision, detail_lag):
        writes = reversed(self._get_writes(key)[name])
        return any(each.first <= revision < each.last + detail_lag for each in writes)

    def _may_have_changed_regions(self, key, revision, detail_lag):
        periods = self._get_periods(key)["regions"]
        values = {value for value, start, end in periods if start <= revision < end + detail_lag}
        return len(values) > 1 and self._is_written_within_lag(key, "regions", revision, detail_lag)

    def _list_values(self, key, name, revision, detail_lag=0):
        """A detail column that was written within `detail_lag` may have any earlier value.

        A new value of `regions` resends the whole item, so it counts as a write of every detail column.
        """
        may_lag = (
            detail_lag
            and name in _DETAIL_NAMES
            and (
                self._is_written_within_lag(key, name, revision, detail_lag)
                or self._may_have_changed_regions(key, revision, detail_lag)
            )
        )
        periods = self._get_periods(key)[name]
        return {value for value, start, end in periods if start <= revision and (may_lag or revision < end)}

    def _get_values(self, key, revision, detail_lag=0):
        return {name: self._list_values(key, name, revision, detail_lag) for name in DEFAULT_VALUES}

    @staticmethod
    def _list_availabilities(values, region):
        return {
            is_present and is_available and (not regions or region in regions)
            for is_present, is_available, regions in product(
                values["is_present"], values["available"], values["regions"]
            )
        }

    def _compare_item(self, key, revision, detail_lag, region, display, offer):
        values = self._get_values(key, revision, detail_lag)
        offers = {
            (german_price, "", 0) if german_price and region == "DE" else (price, *sale)
            for price, sale, german_price in product(values["price"], values["sale"], values["german_price"])
        }
        if True not in self._list_availabilities(values, region):
            return "is not available"
        if offer not in {each[: len(offer)] for each in offers}:
            return f"has the offer {offer} instead of {offers}"
        for name in _DETAIL_NAMES:
            if getattr(display, name) not in values[name]:
                return f"has the {name} {getattr(display, name)!r} instead of {values[name]}"
        return ""

    def may_have_old_title(self, item, revision, detail_lag):
        key = revision >= _MIN_RESTORED_REVISION, item.display.item_id
        return len(self._list_values(key, "title", revision, detail_lag)) > 1

    def list_differences(self, items, region, revision, detail_lag):
        """Yield an error for each of `items` that may not be shown as it is. A sale's end may be None."""
        for item in items:
            key, sale_end = (revision >= _MIN_RESTORED_REVISION, item.display.item_id), item.sale_period[1]
            shown = region, item.display, (item.price, item.sale_price, sale_end)[: 3 - (sale_end is None)]
            boundaries = self._list_boundaries(key)  # Without a lag, the result changes only at these.
            if self._compare_item(key, boundaries[bisect_right(boundaries, revision) - 1], 0, *shown) and (
                error := self._compare_item(key, revision, detail_lag, *shown)
            ):
                yield f"{item.display.item_id} {error} in region {region!r} at revision {revision}"

    def _is_available(self, key, revision, region):
        return self._list_availabilities(self._get_values(key, revision), region) == {True}

    def list_available_ids(self, region, revision):
        is_restored = revision >= _MIN_RESTORED_REVISION
        return {
            item_id
            for item_id in set().union(*(values for *_, values in self._writes.get(is_restored, ())))
            if self._is_available((is_restored, item_id), revision, region)
        }

    def removes_available_item(self, write):
        is_restored = write.revision >= _MIN_RESTORED_REVISION
        return any(
            values == DEFAULT_VALUES and self._is_available((is_restored, item_id), write.revision - 1, "")
            for item_id, values in write.values.items()
        )

    def list_restocked_ids(self, item_ids, region, revision):
        """Yield those of `item_ids` that are available. One that returns from a removal is a new item."""
        for item_id in item_ids:
            boundaries = self._list_boundaries(key := (revision >= _MIN_RESTORED_REVISION, item_id))
            if self._is_available(key, boundaries[bisect_right(boundaries, revision) - 1], region) and all(
                each.value for each in self._get_writes(key)["is_present"][1:]
            ):
                yield item_id


def _empty_slots(items, slots):
    for slot, item in list(items.items()):
        if slot in slots:
            del items[slot]
        elif slots.intersection(item.related_slots):
            items[slot] = item._replace(
                related_slots=tuple(each for each in item.related_slots if each not in slots)
            )


def _apply_updates(items, updates, slot_count):
    for table in updates:
        if "is_emptied" in table.rows[0]:
            _empty_slots(items, set(table.slots))
            continue
        for slot, row in zip(table.slots, table.rows, strict=True):
            if "attributes" in row and slot < slot_count:
                items[slot] = wire.Item(**row)
                if not row["display"].item_id and not items[slot].is_available:  # An empty slot.
                    del items[slot]
            elif "display_edit" in row and slot in items:
                kept_length, suffix, dictionary = row["display_edit"]
                encoded = items[slot].encoded_display[:kept_length] + suffix
                items[slot] = items[slot]._replace(
                    encoded_display=encoded, display=wire.decode_display(encoded, dictionary)
                )
            elif slot in items:
                items[slot] = items[slot]._replace(**row)


def _drop_unused_period(item):
    """A compact price removes the sale price, and leaves a period that has no effect."""
    return item._replace(sale_period=(0, 0)) if any(item.sale_period) and not item.sale_price else item


def _replay_installs(history):
    """Yield each install, its tag, and the items that the client has after it.

    Those are the available items by slot, the slate and promoted items, and the unavailable identifiers.
    """
    libraries, promoted = defaultdict(dict), defaultdict(dict)
    for install in history.installs:
        request, response = install.request, install.response
        tag = wire.get_tag(request, response)
        libraries[install.client] = library = {
            slot: item if tag == request.feature_space else item._replace(vector=b"")
            for slot, item in libraries[install.client].items()
            if slot < response.kept_block_count * wire.BLOCK_SIZE
        }
        _apply_updates(library, install.updates, response.block_count * wire.BLOCK_SIZE)
        if response.keeps_promoted_items and request.protocol_level >= 2:
            held = promoted[install.client]
            promoted[install.client] = {slot: item._replace(vector=b"") for slot, item in held.items()}
        elif response.rules or not wire.may_keep_rules(request, response):
            promoted[install.client].clear()
        _apply_updates(promoted[install.client], install.promoted_updates, math.inf)
        slot_count = (response.block_count - response.hidden_block_count) * wire.BLOCK_SIZE
        available = {
            slot: _drop_unused_period(item)
            for slot, item in library.items()
            if item.is_available and slot < slot_count
        }
        slate = [available[slot] for each in install.groups for slot in each.slots or () if slot in available]
        slate += [wire.Item(**row) for each in install.groups if not each.slots for row in each.rows]
        slate += promoted[install.client].values()
        unavailable_ids = {
            item.display.item_id
            for slot, item in library.items()
            if not item.is_available and slot < slot_count
        }
        yield install, tag, available, [item for item in slate if item.is_available], unavailable_ids


def check_libraries(evidence):
    """Whatever a client or a device may show equals the acknowledged catalog at its revision.

    A restock needs no new slot, so it must also be complete at its revision.
    """
    catalog, lags_after_pack = evidence.catalog, defaultdict(bool)
    for install, _, available, slate, unavailable_ids in _replay_installs(evidence.history):
        items, revision = [*available.values(), *slate], install.response.catalog_revision
        for error in catalog.list_differences(items, install.region, revision, install.response.detail_lag):
            yield f"{install.client}: {error}"
        for item_id in catalog.list_restocked_ids(unavailable_ids, install.region, revision):
            yield f"{install.client} holds {item_id} as unavailable at revision {revision}"
        min_count, response = _MIN_SLATE_ITEM_COUNT, install.response
        has_pack = response.applied_pack_count or lags_after_pack[install.client]
        lags_after_pack[install.client] = bool(response.detail_lag and has_pack)
        if lags_after_pack[install.client]:  # The exception in protocol.md: see journal/bug-short-slate.md.
            held_count = sum(slot < 4 * wire.BLOCK_SIZE for slot in available)
            min_count = min_count if held_count >= min_count else max(held_count // 2, 1)
        if len({item.display.item_id for item in slate}) < min_count:
            yield f"{install.client} got a slate of {len(slate)} items at revision {revision}"
    for display in evidence.history.displays:
        for error in catalog.list_differences(
            display.items, display.region, display.revision, display.detail_lag
        ):
            yield f"{display.client}: {error}"


def check_detail_lag(evidence):
    """Old titles and short slates are allowed only while `detail_lag` is positive, which must end."""
    sync_counts = Counter()
    for client, _, _, response, *_ in evidence.history.installs:
        sync_counts[client] = sync_counts[client] + 1 if response.detail_lag else 0
        if sync_counts[client] > MAX_LAGGING_SYNC_COUNT:
            yield f"{client} lacks details for over {MAX_LAGGING_SYNC_COUNT} consecutive syncs"


def check_convergence(evidence):
    """A block depends only on the region and the revision, and finally no available item is missing."""
    digests, final_states = {}, {}
    for install, _, available, *_ in _replay_installs(evidence.history):
        response, block_digests = install.response, Counter()
        block_count = response.block_count - response.hidden_block_count
        for slot, item in available.items():
            # Without the vector. A related slot is ignored unless it is within `block_count`.
            related_slots = [each for each in item.related_slots if each < block_count * wire.BLOCK_SIZE]
            block_digests[slot // wire.BLOCK_SIZE, None] += hash((slot, item[:3], item[4:-2]))
            block_digests[slot // wire.BLOCK_SIZE, block_count] += hash((slot, *related_slots))
        for part in product(range(0 if response.detail_lag else block_count), (None, block_count)):
            key = install.region, response.catalog_revision, *part
            if digests.setdefault(key, block_digests[part]) != block_digests[part]:
                yield f"{install.client} differs from another in (region, revision, block, block_count) {key}"
        final_states[install.client] = install, available
    yield from _check_final_states(evidence.catalog, final_states.values())


def has_missing_items(history, client):
    """Return whether `check_convergence` would report that `client` finally lacks an item."""
    installs = [each for each in history.installs if each.client == client]
    *_, (install, _, available, *_) = _replay_installs(History(installs=installs))
    return any(_check_final_states(CatalogModel(history), [(install, available)]))


def _check_final_states(catalog, final_states):
    for install, available in final_states:
        if install.response.block_count == install.response.total_block_count:
            expected_ids = catalog.list_available_ids(install.region, install.response.catalog_revision)
            if missing_ids := expected_ids - {item.display.item_id for item in available.values()}:
                yield f"{install.client} finally lacks {len(missing_ids)} items, such as {min(missing_ids)}"


def check_vectors(evidence):
    """Every vector that a client holds or a device ranks was produced for its model's tag."""
    vectors, tags = {}, defaultdict(set)
    for install, tag, available, slate, _ in _replay_installs(evidence.history):
        for table in (*install.updates, *install.groups):
            if table.rows and "vector" in table.rows[0] and table.feature_space != tag:
                yield f"{install.client} got vectors of {table.feature_space.hex()} under {tag.hex()}"
        slot_count = install.response.vector_block_count * wire.BLOCK_SIZE
        if not all(item.vector for slot, item in available.items() if slot < slot_count):
            yield f"{install.client} lacks a vector within its vector_block_count"
        if not all(item.vector for item in slate):
            yield f"{install.client} lacks the vector of a slate item"
        revision, lag = install.response.catalog_revision, install.response.detail_lag
        for item in (*available.values(), *slate):
            if item.vector and lag and evidence.catalog.may_have_old_title(item, revision, lag):
                tags[item.display[:4], item.vector].add(tag)  # The vector may be that of a newer title.
            elif item.vector and vectors.setdefault((tag, item.display[:4]), item.vector) != item.vector:
                yield f"{item.display.item_id} has two vectors under the tag {tag.hex()}"
    for (tag, description), vector in vectors.items():
        tags[description, vector].add(tag)
    for display in evidence.history.displays:
        for item in display.items:
            if any(item.vector):
                tags[item.display[:4], item.vector].add(display.feature_space)
    for (description, _), item_tags in tags.items():
        if len(item_tags) > 1:
            yield f"{description[0]} has one vector under {len(item_tags)} tags"
