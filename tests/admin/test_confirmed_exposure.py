"""A recovery can keep a commit that only an isolated leader had. No number may then have two contents."""

import contextlib
import itertools

import msgspec
import pytest

from fixtures.aggregation import advance_cluster_time, erase_stores, intercept_stores, is_writing
from fixtures.cluster import create_items
from splitrank.admin.epochs import finish_recovery
from splitrank.admin.operator import Operator, open_operator
from splitrank.aggregation.version_records import LATEST_KEY, VersionError
from splitrank.catalog.head import HEAD_KEY, encode_head, read_head
from splitrank.cluster.launcher import LocalCluster
from splitrank.errors import SplitRankError
from splitrank.model.shapes import DEFAULT_SHAPE, get_layout
from splitrank.protocol.versions import VersionKind
from splitrank.store.fencing import require_recovery
from splitrank.store.interface import StoreUnavailableError
from splitrank.versions.clock import ClockDriver
from splitrank.versions.manifests import read_manifests
from splitrank.versions.validation_records import save_validation_set

pytestmark = pytest.mark.virtual_time

PRIORS = get_layout(DEFAULT_SHAPE).priors


@pytest.fixture
async def operator(tmp_path):
    async with open_operator(LocalCluster.create(tmp_path / "cluster").config) as operator:
        await operator.import_catalog(create_items(20))
        yield operator


async def advance_clock(operator):
    await (clock := ClockDriver(operator.stores.control, time_scale=1)).observe_clock()
    await clock.advance_clock()


async def recover_store(operator):
    await require_recovery(operator.stores.control)
    await finish_recovery(operator)


async def replace_space(operator):
    for _ in range(3):
        await operator.catalog.reencode()


OPERATIONS = {
    "publish": lambda operator: operator.publish(),
    "publish_weights": lambda operator: operator.publish_weights(2 * PRIORS),
    "remove_item": lambda operator: operator.apply_catalog_changes(removed_item_ids=["item-1"]),
    "import_catalog": lambda operator: operator.import_catalog(create_items(20)[2:]),
    "reencode_catalog": lambda operator: operator.reencode_catalog(),
    "recover_store": recover_store,
}
# Each changes a key on which a version's commit is conditional.
CONFLICTS = {
    "none": finish_recovery,
    "clock": advance_clock,
    "controls": lambda operator: operator.set_controls(is_training_enabled=False),
    "validation": lambda operator: save_validation_set(operator.stores.control, None, b"", 0),
    "spaces": replace_space,
}


async def read_image(store):
    return await store.get_range("", "~", 10_000)


async def load_image(stores, image):
    await erase_stores(stores)
    for key, value in image:
        await stores.control.commit(expected={}, puts={key: value})


async def read_contents(store):
    """Return what readers can see under each version number and under the current revision."""
    contents = {("version", each.model.version): each for each in await read_manifests(store, 1, 100)}
    head = await read_head(store)
    return contents | {("revision", head.revision): (head.source, head.feature_spaces[0])}


def record_contents(operator, contents):
    """Return an operator that adds to `contents` after each of its commits."""

    async def intercept(name, keywords, call):
        result = await call()
        if is_writing(keywords, LATEST_KEY) or is_writing(keywords, HEAD_KEY):
            contents.update(await read_contents(operator.stores.control))
        return result

    return Operator(operator.config, intercept_stores(operator.stores, intercept))


async def run_until_isolated(operator, run_operation, commit_index):
    """Return the images before and after commit `commit_index`, from which on every store call fails."""
    images, commit_indexes = [], itertools.count()

    async def intercept(name, keywords, call):
        is_counted = any(is_writing(keywords, prefix) for prefix in ("versions/", "catalog/h", "catalog/cl"))
        if not images and is_counted and next(commit_indexes) == commit_index:
            images.append(await read_image(operator.stores.control))
            await call()
            images.append(await read_image(operator.stores.control))
        if images:
            raise StoreUnavailableError("the leader is isolated")
        return await call()

    with contextlib.suppress(SplitRankError):
        await run_operation(Operator(operator.config, intercept_stores(operator.stores, intercept)))
    return images


@pytest.mark.parametrize(
    ("operation", "conflict"),
    [
        *((name, "none") for name in OPERATIONS),
        *(("publish", name) for name in ("clock", "controls", "validation")),
        ("reencode_catalog", "spaces"),
    ],
)
async def test_recovery_keeps_no_version_or_revision_that_the_lost_disks_replaced(
    operator, operation, conflict
):
    stores, first_image = operator.stores, await read_image(operator.stores.control)
    for commit_index in itertools.count():
        await load_image(stores, first_image)
        if not (images := await run_until_isolated(operator, OPERATIONS[operation], commit_index)):
            break
        majority_image, leader_image = images
        await load_image(stores, majority_image)
        rival = record_contents(operator, lost_contents := {})
        await CONFLICTS[conflict](rival)
        with contextlib.suppress(VersionError):  # It may first finish the release of another feature space.
            await rival.publish_weights(3 * PRIORS)
        assert await operator.get_latest_version() > 1
        await rival.apply_catalog_changes(removed_item_ids=["item-2"])
        assert await operator.catalog.find_items(["item-2"]) == {}
        versions = [each.model.version for each in await read_manifests(stores.control, 1, 100)]
        assert operation == "recover_store" or versions == list(range(1, len(versions) + 1))

        await load_image(stores, leader_image)
        kept_contents = await read_contents(stores.control)
        await require_recovery(stores.control)
        await advance_clock(record_contents(operator, kept_contents))  # An unfenced writer finishes nothing.
        await finish_recovery(record_contents(operator, kept_contents))
        for number in kept_contents.keys() & lost_contents.keys():
            assert kept_contents[number] == lost_contents[number], (commit_index, number)
    assert commit_index > 0


async def test_next_clock_tick_publishes_the_version_of_a_writer_that_failed_between_its_steps(operator):
    before, _ = await run_until_isolated(operator, OPERATIONS["publish_weights"], 1)
    await load_image(operator.stores, before)
    assert await operator.get_latest_version() == 1
    await advance_clock(operator)
    assert await operator.get_latest_version() == 2


async def test_writer_of_an_earlier_release_supersedes_a_prepared_version(operator):
    before, _ = await run_until_isolated(operator, OPERATIONS["publish_weights"], 1)
    await load_image(operator.stores, before)
    await advance_cluster_time(operator.stores.control, 1)  # A plain commit, as release 0.4.0 makes.
    manifest = await operator.publish()
    assert (manifest.model.version, manifest.kind) == (2, VersionKind.FOLD)


async def test_claim_that_a_writer_of_an_earlier_release_has_passed_skips_no_revision(operator):
    before, _ = await run_until_isolated(operator, OPERATIONS["remove_item"], 1)
    await load_image(operator.stores, before)
    head = await read_head(operator.stores.control)
    head = msgspec.structs.replace(head, revision=head.revision + 1)
    await operator.stores.control.commit(expected={}, puts={HEAD_KEY: encode_head(head)})
    assert (await operator.apply_catalog_changes(removed_item_ids=["item-2"])).revision == head.revision + 1
