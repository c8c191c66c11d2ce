"""Counters from the aggregator to the stored totals."""

import os
from collections import Counter
from random import Random

import msgspec
import pytest
from msgspec.structs import replace

from fixtures.aggregation import DAY_SECONDS, create_upload, erase_stores, use_tiny_files
from fixtures.clocks import override_clock
from fixtures.cluster import create_items
from fixtures.counters import create_counter
from splitrank.admin.backup import create_backup, restore_backup
from splitrank.admin.operator import Operator
from splitrank.aggregation.log import ShardLog
from splitrank.feed_settings.experiments import MAX_ARM_COUNT
from splitrank.feed_settings.records import (
    MAX_CAMPAIGN_COUNT,
    FeedSettings,
    MetricsSettings,
    overlay_settings,
)
from splitrank.membership.heartbeats import Heartbeat, get_heartbeat_key
from splitrank.protocol.messages import OutcomeStatus, UploadKind
from splitrank.protocol.refusals import RefusalCode
from splitrank.store.compatibility import ClusterFormat, OutdatedNodeError
from splitrank.store.interface import MAX_COMMIT_BYTES, get_prefix_range
from splitrank.versions.audit import audit_version
from splitrank.versions.counters import (
    MAX_CELL_COUNT,
    Cell,
    FoldedCounters,
    encode_counter_changes,
    get_digest_key,
    read_daily_totals,
)
from splitrank.versions.erasure import erase_uploads
from splitrank.versions.manifests import require_manifest_and_frame
from splitrank.versions.releases import publish_feature_space

pytestmark = pytest.mark.slow

NO_QUOTA = {"max_pending_uploads_per_device": 999, "max_daily_uploads_per_device": 999}


async def enable_counters(harness):
    operator = Operator(harness.config, harness.stores)
    await operator.feed.set_metrics(fraction=0.1, surfaces=["jackets"])
    await operator.feed.set_arm("test", "new", fraction=0.5)
    await operator.feed.set_campaign("sale", item_ids=["item-1"])
    return operator


async def read_counts(harness):
    """Return the count by surface, campaign, arm, version and outcome."""
    counts = Counter()
    for totals in await read_daily_totals(harness.stores.control, 0, 10**6):
        for cell, outcome_counts in totals.cells:
            counts += {(*cell[:4], outcome): count for outcome, count in enumerate(outcome_counts)}
    return counts


@pytest.mark.parametrize("has_files", [False, True])
@pytest.mark.parametrize("seed", range(2))
async def test_each_counter_is_counted_once_through_retries_restarts_and_erasures(
    start_harness, monkeypatch, seed, has_files
):
    monkeypatch.setattr("splitrank.aggregation.shard.MAX_SEGMENT_BATCH_COUNT", 2 + seed)
    settings = use_tiny_files(monkeypatch) if has_files else {}
    harness = await start_harness(shard_count=2, group_count=1 + seed, **NO_QUOTA, **settings)
    await enable_counters(harness)
    random, expected, uploads, positions = Random(seed), Counter(), [], []
    device_ids = [random.randbytes(16) for _ in range(12)]
    for latest_version in range(1, 4):
        for _ in range(6):
            batch = [create_upload(device_id=random.choice(device_ids))]
            for device_id in random.sample(device_ids, 4):
                surface, campaign = random.choice([("", ""), ("jackets", ""), ("", "sale")])
                outcome, arm = random.randrange(4), random.choice(["test/control", "test/new"])
                subject = {"surface": surface, "campaign": campaign, "arms": [arm], "device_id": device_id}
                batch.append(create_counter(outcome, random.randint(1, latest_version), **subject))
                expected.update([(surface, campaign, "", 0, outcome), (surface, campaign, arm, 0, outcome)])
                expected["", "", "", 1, outcome] += not (surface or campaign)
            uploads += batch
            positions += await harness.submit_all(batch)
        await erase_uploads(harness.config, harness.stores, [erased_id := device_ids.pop()])
        await harness.restart_aggregator()
        assert await harness.submit_all(uploads) == positions
        await harness.publish()
    await harness.assert_counted_once(positions)
    assert await read_counts(harness) == +expected
    for store in harness.stores.groups:
        assert not any(erased_id in value for _, value in await store.get_range("b", "~", 100_000))


async def test_counters_change_no_weight(start_harness):
    deltas, weights = [create_upload() for _ in range(20)], []
    for counter_count in (0, 50):
        harness = await start_harness(f"cluster-{counter_count}")
        await enable_counters(harness)
        await harness.submit_all([*deltas, *(create_counter(2) for _ in range(counter_count))])
        manifest = await harness.publish()
        assert [(each.delta_count, each.counter_count) for each in manifest.tallies] == [(20, counter_count)]
        weights.append(manifest.training.weights)
    assert weights[0] == weights[1]


async def test_cluster_with_an_earlier_release_stores_nothing_that_it_cannot_read(start_harness, monkeypatch):
    monkeypatch.setattr("splitrank.aggregation.shard.MAX_SEGMENT_BATCH_COUNT", 2)
    harness = await start_harness(shard_count=1)
    store, operator = harness.stores.control, Operator(harness.config, harness.stores)
    heartbeat = msgspec.msgpack.encode(Heartbeat(0.0, True, protocol_version=ClusterFormat.RELEASE_0_4))
    await store.commit(expected={}, puts={get_heartbeat_key("other"): heartbeat})
    with pytest.raises(OutdatedNodeError, match=r"sending counters needs .* other"):
        await operator.feed.set_metrics(fraction=0.1)
    await operator.feed.set_arm("test", "new", fraction=0.5)
    assert await harness.submit(create_counter(1)) is RefusalCode.MALFORMED
    uploads = [create_upload() for _ in range(6)]
    for upload in uploads:
        await harness.submit(upload)
    await erase_uploads(harness.config, harness.stores, [uploads[0][0]])
    _, frame = await require_manifest_and_frame(store, (await harness.publish()).model.version)
    assert msgspec.msgpack.decode(frame[8:])[7] == [[1, 6, 0, 0, 0]]
    seals = [value for key, value in await store.get_range(*get_prefix_range("shards/"), 99) if "seal" in key]
    assert {len(total) for seal in seals for total in msgspec.msgpack.decode(seal[9:])[2]} == {6}
    erased_total = (await ShardLog(harness.stores, 0).read_next_segment(0)).uploads.payloads[0]
    assert len(msgspec.msgpack.decode(erased_total[9:])) == 6


async def test_hostile_device_has_four_counters_and_creates_no_unknown_cell(start_harness):
    harness = await start_harness()
    await enable_counters(harness)
    for payload in (b"", b"\1", bytes(7), bytes(26), b"\4" + bytes(5), b"\0\4" + bytes(4)):
        upload = create_upload(payload=payload, kind=UploadKind.COUNTER)
        assert await harness.submit(upload) is RefusalCode.MALFORMED
    device_id, arms = os.urandom(16), ["test/new", "other/arm", "test/control", "test/control"]
    answers = await harness.submit_all([create_counter(3, arms=arms, device_id=device_id) for _ in range(20)])
    assert answers.count(RefusalCode.RATE_LIMITED) == 16
    await harness.submit_all([create_counter(3, surface=f"surface {index}") for index in range(30)])
    await harness.publish()
    expected = {("", "", arm, version, 3): 4 for arm, version in (("", 0), ("test/control", 0), ("", 1))}
    assert await read_counts(harness) == expected
    assert [each.ignored_count for each in await read_daily_totals(harness.stores.control, 0, 10**6)] == [30]


async def test_limit_on_cells_keeps_every_source_and_the_largest_others(start_harness, monkeypatch):
    monkeypatch.setattr("splitrank.versions.counters.MAX_CELL_COUNT", 3)
    harness = await start_harness()
    await enable_counters(harness)
    arms = [["test/new"]] * 3 + [["test/control"]] * 2
    uploads = [create_counter(1, arms=each, is_ranked=False) for each in arms]
    await harness.submit_all([*uploads, create_counter(1, campaign="sale")])
    await harness.publish()
    expected = {("", "", "", 0, 1): 5, ("", "", "test/new", 0, 1): 3, ("", "sale", "", 0, 1): 1}
    assert await read_counts(harness) == expected


async def test_late_counters_keep_their_weights_and_names_unless_they_are_stale(start_harness):
    harness = await start_harness()
    operator = await enable_counters(harness)
    await harness.publish()
    await harness.publish_override()
    await operator.feed.delete_campaign("sale")
    await operator.feed.stop_experiment("test")
    await harness.publish()
    uploads = [create_counter(1, base_version) for base_version in (1, 2, 2, 3, 4)]
    await harness.submit_all([*uploads, create_counter(2, campaign="sale", arms=["test/new"])])
    await harness.publish()
    expected = {("", "", "", version, 1): count for version, count in ((0, 5), (1, 3), (3, 2))}
    expected |= {("", "sale", arm, 0, 2): 1 for arm in ("", "test/new")}
    assert await read_counts(harness) == expected
    position = await harness.submit(create_counter(1, 5))
    await publish_feature_space(harness.config, harness.stores, b"other space tag.")
    manifest = await harness.publish()
    assert (await harness.fetch_outcomes([position]))[0].status == OutcomeStatus.STALE
    assert await read_counts(harness) == expected
    assert (await audit_version(harness.stores, manifest.model.version)).is_match


async def test_counters_after_a_reencoding_have_the_row_of_its_version(start_harness):
    harness = await start_harness()
    await enable_counters(harness)
    version = (await publish_feature_space(harness.config, harness.stores, b"other space tag.")).model.version
    await harness.submit_all(
        [create_counter(1, version), create_counter(1, (await harness.publish()).model.version)]
    )
    await harness.publish()
    assert await read_counts(harness) == {("", "", "", 0, 1): 2, ("", "", "", version, 1): 2}


def test_fraction_that_is_set_before_a_restore_keeps_the_surfaces_of_the_backup():
    earlier = FeedSettings(metrics=MetricsSettings(fraction=0.1, surfaces=("jackets",)))
    merged = overlay_settings(earlier, FeedSettings(metrics=MetricsSettings(fraction=0.2)))
    assert merged.metrics == MetricsSettings(fraction=0.2, surfaces=("jackets",))


async def test_day_holds_the_cells_of_the_largest_settings_within_one_commit(start_harness):
    harness, random = await start_harness(), Random(0)
    sources = [("", ""), *((random.randbytes(32).hex(), "") for _ in range(32))]
    sources += [("", random.randbytes(20).hex()) for _ in range(MAX_CAMPAIGN_COUNT)]
    arms = ["", *(f"{name}/{random.randbytes(20).hex()}" for name in "abcd" for _ in range(MAX_ARM_COUNT))]
    keys = [Cell(*source, arm, 0, 4.0) for source in sources for arm in arms]
    keys += [Cell("", "", "", version, 4.0) for version in range(1, MAX_CELL_COUNT - len(keys) + 1)]
    cells = {key: [random.randrange(10**6) for _ in range(4)] for key in keys}
    store, manifest = harness.stores.control, await harness.publish()
    puts, _ = await encode_counter_changes(store, manifest, FoldedCounters(b"digest", cells, 0))
    assert sum(map(len, puts.values())) < MAX_COMMIT_BYTES / 3
    await store.commit(expected={}, puts=puts)
    assert dict((await read_daily_totals(store, 0, 10**6))[0].cells) == cells


async def test_audit_finds_a_seal_with_other_counters(start_harness, monkeypatch):
    monkeypatch.setattr("splitrank.aggregation.shard.MAX_SEGMENT_BATCH_COUNT", 2)
    seal_segment, forged_payload = ShardLog.seal_segment, create_counter(3)[1].payload

    async def seal_forged_totals(log, head, segment, base_sums):
        forged = [replace(each, counters={forged_payload: sum(each.counters.values())}) for each in base_sums]
        return await seal_segment(log, head, segment, forged)

    monkeypatch.setattr(ShardLog, "seal_segment", seal_forged_totals)
    harness = await start_harness(shard_count=1)
    await enable_counters(harness)
    for _ in range(8):
        await harness.submit(create_counter(1))
    await harness.publish()
    assert (await audit_version(harness.stores, 2)).mismatches == ["the counters differ"]


async def test_restore_counts_the_unfolded_counters_of_the_backup_and_no_later_ones(start_harness, tmp_path):
    harness = await start_harness()
    operator = await enable_counters(harness)
    await operator.import_catalog(create_items())
    base_version = (await operator.reencode_catalog()).model.version
    for outcome in (1, 2, 3):
        await harness.publish()
        await harness.submit_all([create_counter(outcome, base_version, campaign="sale") for _ in range(5)])
        if outcome == 2:
            await create_backup(operator, tmp_path / "backup", lambda *_: None)
    await harness.publish()
    await harness.stop_aggregator()
    await erase_stores(harness.stores)
    manifest = await restore_backup(operator, tmp_path / "backup", lambda *_: None)
    assert await read_counts(harness) == {("", "sale", "", 0, outcome): 5 for outcome in (1, 2)}
    assert await harness.stores.control.get_value(get_digest_key(manifest.model.version))
    assert (await audit_version(harness.stores, manifest.model.version)).is_match


async def test_retention_keeps_the_latest_days_whatever_a_clock_said(start_harness, monkeypatch):
    monkeypatch.setattr("splitrank.versions.counters.RETAINED_DAY_COUNT", 3)
    harness = await start_harness()
    await enable_counters(harness)
    retained_days = []
    for day in (30_000, 30_001, 90_000, 30_002, 30_002, 30_003, 30_004):
        await harness.submit(create_counter(1))
        with override_clock(get_unix_time=lambda day=day: day * DAY_SECONDS):
            await harness.publish()
        retained_days.append([each.day for each in await read_daily_totals(harness.stores.control, 0, 10**6)])
    assert retained_days[2] == [30_000, 30_001, 90_000]
    assert retained_days[-1] == [30_002, 30_003, 30_004]
    assert (await read_counts(harness))["", "", "", 0, 1] == 4


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a server cannot verify a counter's draw")
async def test_tokens_cannot_exceed_the_counter_fraction_for_one_campaign(start_harness):
    harness = await start_harness()
    await enable_counters(harness)
    for index in 4 * list(range(5)):
        await harness.submit(create_counter(2, campaign="sale", device_id=bytes([index]) * 16))
    await harness.publish()
    assert (await read_counts(harness))["", "sale", "", 0, 2] < 10
