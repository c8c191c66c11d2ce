"""A device with a small library, whose app passes it a personal slate from the admin API."""

from benchmarks.independent_check.devices import Phone
from benchmarks.independent_check.operators import ITEM_COUNT

_CANDIDATE_COUNT = 100


class PersonalPhone(Phone):
    option_values = (("max_library_item_count", 1280),)

    def __init__(self, operators, *arguments):
        super().__init__(*arguments)
        self._operators, self._candidates = operators, []

    async def _prepare_feed(self):
        """Half of the renewals are left out, so that syncs must withdraw the items of an old slate."""
        await super()._prepare_feed()
        status = self._device.get_personal_slate_status()
        if not status.needs_renewal or self._is_offline() or self._random.random() < 0.5:
            return
        if not self._candidates or self._random.random() < 0.2:
            numbers = self._random.sample(range(ITEM_COUNT), _CANDIDATE_COUNT)
            self._candidates = [
                {"item_id": f"sku-{each}", "score": self._random.random()} for each in numbers
            ]
        body = {"candidates": self._candidates, "cursor": status.cursor, "region": self._region}
        if result := await self._operators.call_api("POST", "/v1/catalog/personal-slate", body):
            self._device.set_personal_slate(result["slate"])

    def _record_tiles(self, tiles):
        """A personal item's offer is that of the later of the two revisions. Its text is the slate's."""
        cache, candidates = self._device.client.cache, self._device._feed.candidates
        first_row = cache.library.slot_count + (cache.slate.inline_items.slot_count if cache.slate else 0)
        rows = candidates.pool.personal_rows
        numbers = set(candidates.get_column("item_number")[rows[rows >= first_row]].tolist())
        personal_tiles = [tile for tile in tiles if tile.item_number in numbers]
        if other_tiles := [tile for tile in tiles if tile.item_number not in numbers]:
            super()._record_tiles(other_tiles)
        if personal_tiles or not tiles:
            super()._record_tiles(personal_tiles)
        if personal_tiles:
            slate_revision = self._device._personal_items.slate.catalog_revision
            revision = max(slate_revision, cache.state.catalog_revision)
            displays = self._history.displays
            displays[-1] = displays[-1]._replace(revision=revision, detail_lag=revision - slate_revision)
            self._history.personal_tile_count += len(personal_tiles)
