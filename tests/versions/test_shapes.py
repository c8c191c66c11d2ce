"""Versions of different model shapes in one lineage, and the versions that earlier releases stored."""

import zlib
from pathlib import Path
from random import Random

import msgspec
import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from fixtures.aggregation import create_upload, erase_stores
from splitrank.model import shapes
from splitrank.model.shapes import ShapeError, convert_weights, decode_manifest_weights, get_layout
from splitrank.model.weights import WeightSpec
from splitrank.protocol.messages import Outcome, OutcomeStatus, UploadKind
from splitrank.protocol.receipts import LogPosition
from splitrank.protocol.refusals import RefusalCode
from splitrank.protocol.versions import ModelShape, VersionKind
from splitrank.versions.audit import audit_version
from splitrank.versions.gated_manifests import decode_training_weights
from splitrank.versions.lineage import Draft, commit_version, create_reshaped_manifest, read_parent
from splitrank.versions.publisher import publish_if_due
from splitrank.versions.releases import publish_feature_space, roll_back

# Every record of a store of release 0.1.0 with one shard: versions 1 to 6 and 11, and 5 unfolded uploads.
RELEASED_RECORDS_PATH = Path(__file__).with_name("records-0.1.0.msgpack")
# The same for release 0.2.0: versions 1 to 6, which have a network and item reports from version 3 on.
GROWN_RECORDS_PATH = Path(__file__).with_name("records-0.2.0.msgpack")
MATRIX_SCHEMA = 1000
LINEAR_SPECS = get_layout(shapes.DEFAULT_SHAPE).specs


def list_matrix_specs(dimensions):
    """The matrix precedes the linear weights, so that every shape gives them other indexes."""
    return [
        *(WeightSpec(f"matrix_{row}_{column}", 0.25) for row, column in np.ndindex(dimensions)),
        *LINEAR_SPECS,
    ]


def create_shape(*dimensions):
    return ModelShape(MATRIX_SCHEMA, dimensions)


async def publish_shape(config, stores, shape):
    parent, record = await read_parent(config.aggregation, stores.control)
    draft = Draft(create_reshaped_manifest(config.aggregation, parent, shape), record.upload_counts)
    return await commit_version(config.aggregation, stores.control, draft, record)


def get_weights_by_name(manifest, decode_weights=decode_manifest_weights):
    names = [spec.name for spec in get_layout(manifest.shape).specs]
    return dict(zip(names, decode_weights(manifest).tolist(), strict=True))


@pytest.fixture(autouse=True, scope="module")
def add_matrix_schema():
    with pytest.MonkeyPatch.context() as monkeypatch:
        monkeypatch.setitem(shapes.SCHEMAS, MATRIX_SCHEMA, list_matrix_specs)
        yield


@given(st.tuples(*[st.integers(0, 5)] * 4), st.integers(0, 2**32))
def test_widening_and_narrowing_again_keeps_every_weight(sizes, seed):
    narrow, wide = create_shape(*sizes[:2]), create_shape(sizes[0] + sizes[2], sizes[1] + sizes[3])
    layout = get_layout(narrow)
    weights = np.random.default_rng(seed).uniform(layout.lower_bounds, layout.upper_bounds).astype(np.float32)
    assert (
        convert_weights(convert_weights(weights, narrow, wide), wide, narrow).tobytes() == weights.tobytes()
    )


async def test_new_shape_keeps_what_was_learned_and_counts_uploads_in_flight(start_harness):
    reshaped, control = await start_harness("reshaped"), await start_harness("control")
    first_uploads, buffered_uploads, late_uploads = (
        [create_upload(base) for _ in range(20)] for base in (1, 2, 2)
    )
    weights = []
    for harness, shape in [(reshaped, create_shape(3, 4)), (control, shapes.DEFAULT_SHAPE)]:
        positions = await harness.submit_all(first_uploads)
        learned = get_weights_by_name(await harness.publish())
        positions += await harness.submit_all(buffered_uploads)
        manifest = await publish_shape(harness.config, harness.stores, shape)
        assert (manifest.kind, manifest.shape) == (VersionKind.SHAPE, shape)
        assert learned.items() <= get_weights_by_name(manifest).items()
        positions += await harness.submit_all(late_uploads)
        weights.append(get_weights_by_name(await harness.publish(), decode_training_weights))
        await harness.assert_counted_once(positions)
    assert weights[1] != learned
    assert weights[0] == weights[1] | {f"matrix_{row}_{column}": 0.25 for row, column in np.ndindex(3, 4)}


@pytest.mark.parametrize("mechanism", ["codebook", "gaussian"])
@pytest.mark.slow
async def test_random_lineage_of_shapes_and_rollbacks_is_audited_exactly(start_harness, mechanism):
    harness, random = await start_harness(mechanism=mechanism), Random(mechanism)
    config, stores = harness.config, harness.stores
    manifests, positions = [await harness.publish()], []
    for _ in range(30):
        base = random.choice(
            [each for each in manifests if each.model.version >= manifests[-1].min_base_version]
        )
        payload_length = len(base.model.weights) // 4 if mechanism == "gaussian" else 1
        payload = bytes(random.choices(range(4), k=payload_length))
        positions.append(await harness.submit(create_upload(base.model.version, payload=payload)))
        assert (
            await harness.submit(create_upload(base.model.version, payload=payload + b"\0"))
            is RefusalCode.MALFORMED
        )
        match random.randrange(6):
            case 0:
                source = random.choice(manifests)
                manifest = await roll_back(config, stores, source.model.version)
                assert get_weights_by_name(manifest).items() <= get_weights_by_name(source).items()
            case 1:
                manifest = await publish_feature_space(config, stores, random.randbytes(16))
            case 2 | 3:
                manifest = await publish_shape(
                    config, stores, create_shape(*random.choices(range(1, 6), k=2))
                )
            case _:
                manifest = await harness.publish()
        manifests.append(manifest)
    manifests.append(await harness.publish())
    outcomes = await harness.fetch_outcomes(positions)
    for manifest in manifests:
        report = await audit_version(stores, manifest.model.version)
        assert report.mismatches == []
        assert report.counted_upload_count == outcomes.count(Outcome(OutcomeStatus.COUNTED, report.version))
    assert {outcome.status for outcome in outcomes} == {OutcomeStatus.COUNTED, OutcomeStatus.STALE}


def test_unknown_shape_is_refused():
    with pytest.raises(ShapeError, match="lacks feature schema 99"):
        get_layout(ModelShape(99))
    with pytest.raises(ShapeError, match="no dimensions"):
        get_layout(ModelShape(1, (8,)))


def test_schema_of_the_first_release_is_unchanged():
    assert zlib.crc32(repr(list(map(tuple, get_layout(ModelShape(1)).specs))).encode()) == 0x186C57CB


async def open_released_store(start_harness, path):
    harness = await start_harness(with_aggregator=False, shard_count=1)
    await erase_stores(harness.stores)
    await harness.stores.control.commit(expected={}, puts=msgspec.msgpack.decode(path.read_bytes()))
    harness.start_aggregator()
    return harness


async def test_versions_of_the_first_release_are_audited_and_continued(start_harness):
    harness = await open_released_store(start_harness, RELEASED_RECORDS_PATH)
    await publish_shape(harness.config, harness.stores, create_shape(2, 3))
    await harness.submit(create_upload(11))
    await harness.publish()
    await roll_back(harness.config, harness.stores, 2)
    reports = [await audit_version(harness.stores, version) for version in (*range(1, 7), *range(11, 15))]
    assert [report.mismatches for report in reports] == [[]] * 10
    assert {report.kind for report in reports} == set(VersionKind)
    assert [report.counted_upload_count for report in reports] == [0, 5, 0, 0, 0, 5, 5, 0, 6, 0]


async def test_model_with_a_network_becomes_linear_and_its_uploads_are_counted(start_harness):
    harness = await open_released_store(start_harness, GROWN_RECORDS_PATH)
    settings, stores = harness.config.aggregation, harness.stores
    grown = (await read_parent(settings, stores.control)).manifest
    await publish_if_due(settings, stores, 0)
    linear = (await read_parent(settings, stores.control)).manifest
    assert (grown.shape.dimensions, linear.shape) == ((8, 2, 1, 1), shapes.DEFAULT_SHAPE)
    expected = decode_manifest_weights(grown)[: len(LINEAR_SPECS)]
    np.testing.assert_allclose(decode_manifest_weights(linear), expected, atol=1e-3)
    await harness.submit(create_upload(6))
    await harness.publish()
    assert (await roll_back(harness.config, stores, 4)).shape == shapes.DEFAULT_SHAPE
    reports = [await audit_version(stores, version) for version in range(1, 10)]
    assert [report.mismatches for report in reports] == [[]] * 9
    assert [report.counted_upload_count for report in reports] == [0, 8, 0, 16, 9, 0, 0, 9, 0]


async def test_training_delta_on_a_version_without_training_weights_is_refused(start_harness):
    harness = await open_released_store(start_harness, GROWN_RECORDS_PATH)
    assert await harness.submit(create_upload(6, kind=UploadKind.TRAINING_DELTA)) is RefusalCode.MALFORMED
    fold = (await harness.publish()).model
    assert fold.training_weights and not fold.cohort_seed
    upload = create_upload(fold.version, kind=UploadKind.TRAINING_DELTA)
    assert isinstance(await harness.submit(upload), LogPosition)
    assert (await harness.publish()).tallies[-1].training_delta_count == 1
