"""No import or re-encoding replaces weights that the operator chose, or any while training is off."""

import numpy as np
import pytest

from fixtures.aggregation import erase_stores
from fixtures.validation import ITEMS, NEXT_ITEM_DELTA, create_directed_uploads, create_sequences
from splitrank.admin import operator as operator_module
from splitrank.admin.operator import Operator
from splitrank.model.shapes import decode_manifest_weights
from splitrank.model.weights import carry_over_weights, create_starting_weights, round_weights
from splitrank.versions.audit import audit_version
from splitrank.versions.lineage import read_parent

pytestmark = pytest.mark.slow

VIEWS = [(session, ITEMS[index].item_id) for session, index in zip(*create_sequences(1000), strict=True)]
FITTED_WEIGHTS = create_starting_weights() + NEXT_ITEM_DELTA


@pytest.fixture
async def harness(start_harness):
    harness = await start_harness(with_aggregator=False)
    await erase_stores(harness.stores)
    return harness


@pytest.fixture
async def operator(harness, monkeypatch):
    """Each of its fits beats the served weights."""
    monkeypatch.setattr(operator_module, "fit_weights", lambda *_: FITTED_WEIGHTS)
    monkeypatch.setattr(operator_module, "_PRELOAD_TIMEOUT_SECONDS", 0)
    operator = Operator(harness.config, harness.stores)
    await operator.import_catalog(ITEMS)
    return operator


async def read_served_weights(operator):
    latest = await read_parent(operator.config.aggregation, operator.stores.control)
    return decode_manifest_weights(latest.manifest)


CHOICES = {
    "rollback": lambda operator: operator.roll_back(1),
    "rollback_to_a_fit": lambda operator: operator.roll_back(2),
    "weights": lambda operator: operator.publish_weights(create_starting_weights() / 2),
    "pause": lambda operator: operator.set_controls(is_training_enabled=False),
}


@pytest.mark.parametrize("choice", CHOICES)
async def test_no_import_or_reencoding_undoes_the_choice(operator, choice):
    assert (await operator.import_views(VIEWS)).fitted_version == 2
    await CHOICES[choice](operator)
    expected_weights = await read_served_weights(operator)
    for run_command in (lambda: operator.import_catalog(ITEMS), operator.publish, operator.reencode_catalog):
        await run_command()
        if run_command == operator.reencode_catalog:  # Some weights have a meaning in only one feature space.
            expected_weights = round_weights(carry_over_weights(expected_weights))
        assert (await operator.import_views(VIEWS)).fitted_version is None
        assert (await operator.import_orders(VIEWS)).fitted_version is None
        np.testing.assert_array_equal(await read_served_weights(operator), expected_weights)


@pytest.mark.parametrize("choice", ["rollback", "pause"])
async def test_choice_just_before_the_commit_of_a_fit_stays(operator, monkeypatch, choice):
    commit_version = operator_module.releases.commit_version

    async def choose_and_commit(*arguments):
        monkeypatch.setattr(operator_module.releases, "commit_version", commit_version)
        await CHOICES[choice](operator)
        return await commit_version(*arguments)

    monkeypatch.setattr(operator_module.releases, "commit_version", choose_and_commit)
    assert (await operator.import_views(VIEWS)).fitted_version is None


async def test_fit_replaces_an_earlier_fit_once_training_is_on(operator):
    assert (await operator.import_views(VIEWS)).fitted_version == 2
    await operator.set_controls(is_training_enabled=False)
    latest_version = (await operator.reencode_catalog()).model.version
    await operator.set_controls(is_training_enabled=True)
    assert (await operator.import_views(VIEWS)).fitted_version == latest_version + 1
    for version in range(1, latest_version + 2):
        assert (await audit_version(operator.stores, version)).mismatches == []


async def test_imported_set_accepts_no_trained_weights_until_training_is_on(harness, operator):
    harness.start_aggregator()
    await harness.submit_all(create_directed_uploads(1, NEXT_ITEM_DELTA, 300))
    served_weights = (await operator.publish()).model.weights
    await operator.set_controls(is_training_enabled=False)
    await operator.import_views(VIEWS)
    paused = await operator.publish()
    assert paused.model.weights == served_weights
    assert (await audit_version(operator.stores, paused.model.version)).mismatches == []
    await operator.set_controls(is_training_enabled=True)
    assert (await operator.publish()).model.weights != served_weights
