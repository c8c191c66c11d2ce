"""A worker is paused between two reads, while a data volume replaces the empty store."""

from fixtures.aggregation import erase_stores
from fixtures.cluster import create_items
from splitrank.admin.operator import open_operator
from splitrank.cluster.launcher import LocalCluster
from splitrank.gateway.variants import SettingsFollower
from splitrank.store.compatibility import LATEST_VERSION_KEY


async def unmount_until_version_is_read(operator, monkeypatch):
    store = operator.stores.control
    volume, get_value = await store.get_range("", "~", 10_000), store.get_value
    await erase_stores(operator.stores)

    async def mount_and_get_value(key):
        while key == LATEST_VERSION_KEY and volume:
            await store.commit(expected={}, puts=dict([volume.pop()]))
        return await get_value(key)

    monkeypatch.setattr(store, "get_value", mount_and_get_value)


async def test_paused_worker_does_not_adopt_the_empty_stores_settings(tmp_path, monkeypatch):
    async with open_operator(LocalCluster.create(tmp_path).config) as operator:
        await operator.import_catalog(create_items())
        await operator.set_campaign("saved", item_ids=["item-1"])
        await (follower := SettingsFollower(operator.stores.control)).refresh()
        expected = follower.get_settings(0).settings
        await unmount_until_version_is_read(operator, monkeypatch)
        await follower.refresh()
    assert follower.get_settings(0).settings == expected
