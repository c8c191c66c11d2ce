"""Validated weights on a running node: from an import of views, and from the comparisons of real devices."""

import asyncio
import contextlib
from itertools import count, islice

import pytest

from fixtures.aggregation import DAY_SECONDS, advance_cluster_time
from fixtures.cluster import run_cluster
from fixtures.validation import ITEMS, NEXT_ITEM_DELTA, create_directed_uploads, create_sequences
from fixtures.waiting import wait_until
from splitrank.aggregation.client import UploadClient
from splitrank.device import BackgroundRunner, Device, MemoryStorage
from splitrank.membership.heartbeats import MembershipFollower
from splitrank.model.quality_signal import is_in_cohort
from splitrank.protocol.digests import compute_digest
from splitrank.protocol.refusals import RefusalError
from splitrank.versions.audit import audit_version
from splitrank.versions.validation_records import read_validation_head

pytestmark = pytest.mark.slow


async def train_model(cluster, operator, base_version):
    client = UploadClient(cluster.config, MembershipFollower(cluster.config, operator.stores.control))
    uploads = create_directed_uploads(base_version, NEXT_ITEM_DELTA, 800)

    async def submit_uploads():
        with contextlib.suppress(RefusalError):  # The aggregator may still be starting.
            return await asyncio.gather(*(client.submit_upload(*upload) for upload in uploads))

    await wait_until(submit_uploads)
    await client.close()
    return await operator.publish()


async def test_imported_views_validate_weights_also_after_a_reencoding(tmp_path):
    async with run_cluster(tmp_path, ITEMS) as (cluster, operator):

        async def wait_for_set(feature_space):
            async def has_set():
                return (await read_validation_head(operator.stores.control)).feature_space == feature_space

            await wait_until(has_set)

        trained = await train_model(cluster, operator, 1)
        assert trained.training.validation.validated_version == 1
        views = [
            (str(session), ITEMS[item].item_id) for session, item in zip(*create_sequences(600), strict=True)
        ]
        await operator.catalog.import_sequences("views", views)
        await wait_for_set(trained.model.feature_space)
        accepted = await operator.publish()
        await wait_for_set((await operator.reencode_catalog()).model.feature_space)
        latest = await operator.publish()
        assert latest.training.validation.set_name > accepted.training.validation.set_name
        summary = (await operator.get_status()).recent_versions[-1]
        assert summary.validated_version >= accepted.model.version and summary.accepted_by == "views"
        for version in range(1, latest.model.version + 1):
            assert (await audit_version(operator.stores, version)).mismatches == []


async def test_devices_of_the_cohort_validate_weights_and_the_others_train(tmp_path, monkeypatch):
    monkeypatch.setattr("splitrank.device.client.TRAINING_TIMEOUT_SECONDS", 120)
    async with run_cluster(tmp_path, ITEMS) as (cluster, operator):

        async def end_round():
            await advance_cluster_time(operator.stores.control, DAY_SECONDS)
            await operator.publish()
            return await operator.publish()

        async def browse_items(name):
            token = operator.issue_token(name)
            device = Device(gateways=cluster.gateways, token=token, storage=MemoryStorage(), has_consent=True)
            with BackgroundRunner(device):
                device.start_session()
                await wait_until(lambda: device.request_sync() or device.model_version == model.version)
                for item in ITEMS[100:148:8]:
                    device.record_view(item.item_id)
                device.end_session()
                await wait_until(
                    lambda: device.allow_background_upload() or device.client.uploader.queue.receipts
                )

        def list_names(name_count, *, is_asked):
            cohort = model.version, model.cohort_seed, model.comparison_fraction
            names = (
                name
                for name in map(str, count())
                if is_in_cohort(compute_digest(name.encode()), *cohort) == is_asked
            )
            return islice(names, name_count)

        await train_model(cluster, operator, 1)
        model = (await end_round()).model
        await asyncio.gather(
            *map(browse_items, [*list_names(32, is_asked=True), *list_names(2, is_asked=False)])
        )
        tallied = await operator.publish()
        assert [(each.comparison_count, each.training_delta_count) for each in tallied.tallies] == [(32, 2)]
        accepted = await end_round()
        assert accepted.training.validation.accepted_by == "comparisons"
        assert tallied.model.weights == model.weights != accepted.model.weights
