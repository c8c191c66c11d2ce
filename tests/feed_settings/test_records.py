import contextlib
import zlib
from datetime import UTC, datetime
from random import Random

import msgspec

from splitrank.admin.operator import open_operator
from splitrank.cluster.launcher import LocalCluster
from splitrank.errors import SplitRankError
from splitrank.feed_settings.campaigns import Campaign
from splitrank.feed_settings.experiments import Experiment
from splitrank.feed_settings.records import SETTINGS_KEY, FeedSettings, decode_settings


async def test_every_stored_campaign_can_be_decoded(tmp_path):
    rng, texts = Random(0), ["a", "b", " c ", "\x1a", "\x1c", "\x00", "ß" * 130, "\udcff"]
    async with open_operator(LocalCluster.create(tmp_path).config) as operator:
        await operator.feed.set_campaign("sale", item_ids=["a"])
        for _ in range(100):
            fields = {
                "item_ids": ["a"],
                rng.choice(["item_ids", "regions", "segments"]): rng.sample(texts, 2),
            }
            with contextlib.suppress(SplitRankError):
                await operator.feed.set_campaign("sale", **fields)
            content = zlib.decompress((await operator.stores.control.get_value(SETTINGS_KEY))[1:])
            assert list(msgspec.msgpack.decode(content, type=FeedSettings).campaigns) == ["sale"]


async def test_invalid_stored_campaign_leaves_the_other_settings_readable_and_can_be_deleted(tmp_path):
    valid, invalid = (Campaign(item_ids=("a",), end=datetime(2100, 1, 1, tzinfo=UTC)) for _ in range(2))
    invalid.item_ids = ("",)
    settings = FeedSettings(
        experiments={"test": Experiment(name="test")}, campaigns={"a": valid, "b": invalid}
    )
    encoded = b"\1" + zlib.compress(msgspec.msgpack.encode(settings))
    del settings.campaigns["b"]
    assert decode_settings(encoded) == settings
    async with open_operator(LocalCluster.create(tmp_path).config) as operator:
        await operator.stores.control.commit(expected={}, puts={SETTINGS_KEY: encoded})
        await operator.feed.delete_campaign("b")
        content = zlib.decompress((await operator.stores.control.get_value(SETTINGS_KEY))[1:])
    assert list(msgspec.msgpack.decode(content, type=FeedSettings).campaigns) == ["a"]
