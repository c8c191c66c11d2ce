"""Which weights the gate serves: its rules alone, and then on a store with an aggregator."""

import asyncio
from copy import copy
from functools import cache

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from fixtures.aggregation import (
    DAY_SECONDS,
    FEATURE_SPACE,
    create_cohort_ids,
    create_comparison,
    create_upload,
    erase_stores,
)
from fixtures.seeds import get_seed_count, list_seeds
from fixtures.validation import ITEMS, NEXT_ITEM_DELTA, create_directed_uploads, create_validation_set
from fixtures.waiting import wait_until
from splitrank.admin.backup import create_backup, restore_backup
from splitrank.admin.operator import Operator
from splitrank.aggregation.encoding import encode_versioned
from splitrank.aggregation.version_records import VersionError, read_latest_record
from splitrank.candidates.local import LocalCatalog
from splitrank.catalog.held_out import build_validation_set, hold_out_sequences
from splitrank.catalog.segments import assign_revision
from splitrank.catalog.view import CatalogView
from splitrank.membership.heartbeats import update_controls
from splitrank.model.shapes import decode_manifest_weights
from splitrank.model.weights import (
    FEATURE_COUNT,
    FEATURE_INDEXES,
    WEIGHT_COUNT,
    create_starting_weights,
    round_weights,
)
from splitrank.protocol.messages import UploadKind
from splitrank.protocol.receipts import LogPosition
from splitrank.protocol.refusals import RefusalCode
from splitrank.protocol.versions import BaseTally
from splitrank.versions.audit import audit_version
from splitrank.versions.gate import Release, advance_gate, open_gate
from splitrank.versions.gated_manifests import apply_fold, decode_training_weights
from splitrank.versions.manifests import get_manifest_key, require_manifest
from splitrank.versions.publisher import run_publisher
from splitrank.versions.releases import publish_feature_space, roll_back
from splitrank.versions.validation_records import load_validator, save_validation_set
from splitrank.versions.validation_set import Gain, Validator

FIRST_WEIGHTS = create_starting_weights()
BIAS_DELTA = np.float32(np.arange(WEIGHT_COUNT) >= FEATURE_COUNT) / 2
SKIP_INDEX = FEATURE_INDEXES["recent_skipped_brand"]


@cache
def create_validator(*arguments):
    return Validator(create_validation_set(*arguments))


def finish_round(gate, weights, validator=None, report_count=0, win_count=0):
    version = gate.validation.round_version + 1
    tallies = [BaseTally(version - 1, 0, report_count, win_count)]
    return advance_gate(gate, version, weights, tallies, validator, ends_round=True)


@given(st.integers(0, 2**32), st.integers(0, 3000))
@settings(max_examples=get_seed_count(20))
def test_held_out_sequences_are_whole_and_have_two_items(seed, row_count):
    sequence_indexes, item_numbers = np.random.default_rng(seed).integers([[800], [9]], size=(2, row_count))
    _, is_kept = hold_out_sequences("orders", sequence_indexes, item_numbers)
    held_out = set(sequence_indexes[~is_kept])
    assert not held_out & set(sequence_indexes[is_kept]) and len(held_out) in (0, *range(100, 161))
    assert all(len(set(item_numbers[sequence_indexes == each])) > 1 for each in held_out)


@pytest.mark.parametrize("seed", list_seeds(3))
def test_repeated_attempts_never_follow_held_out_noise_or_move_unobserved_weights(seed):
    validator, generator, gate = create_validator(), np.random.default_rng(seed), open_gate(1, FIRST_WEIGHTS)
    for version in range(2, 22):
        attempt = gate.weights + generator.normal(0, 0.02, WEIGHT_COUNT).astype(np.float32)
        parent, gate = gate, advance_gate(gate, version, attempt, (), validator, ends_round=False)
        gain = validator.measure_gain(gate.weights, parent.weights)
        assert gain.mean >= gain.standard_error
    assert gate.validation.accepted_by == "views" and gate.weights[SKIP_INDEX] == FIRST_WEIGHTS[SKIP_INDEX]


@pytest.mark.parametrize(
    ("report_count", "honest_win_rate"), [(100, 0.495), (10_000, 0.495), (4_000_000, 0.52)]
)
def test_attackers_do_not_get_a_slightly_worse_candidate_accepted_in_a_year(report_count, honest_win_rate):
    generator, gate = np.random.default_rng(0), open_gate(1, FIRST_WEIGHTS)
    for _ in range(365):
        win_count = int(generator.binomial(report_count, 0.95 * honest_win_rate + 0.05))
        gate = finish_round(gate, FIRST_WEIGHTS / 2, None, report_count, win_count)
    assert np.array_equal(gate.weights, FIRST_WEIGHTS)


@pytest.mark.parametrize(
    ("win_counts", "is_accepted"), [([577], False), ([578], True), ([565, 565], True), ([500, 570], False)]
)
def test_trial_accepts_the_compared_candidate_and_not_the_newest_weights(win_counts, is_accepted):
    gate = finish_round(open_gate(1, FIRST_WEIGHTS), 2 * FIRST_WEIGHTS)
    for win_count in win_counts:
        gate = finish_round(gate, 3 * FIRST_WEIGHTS, None, 1000, win_count)
    assert np.array_equal(gate.weights, 1.5 * FIRST_WEIGHTS if is_accepted else FIRST_WEIGHTS)


@pytest.mark.parametrize(
    ("source", "sequence_count", "is_overruled"),
    [("views", 5000, False), ("views", 500, True), ("orders", 5000, True)],
)
def test_comparisons_overrule_only_orders_and_few_views(source, sequence_count, is_overruled):
    validator, candidate = create_validator(source, sequence_count), FIRST_WEIGHTS - NEXT_ITEM_DELTA
    candidate[SKIP_INDEX] = -1
    gate = finish_round(
        finish_round(open_gate(1, FIRST_WEIGHTS), candidate, validator), FIRST_WEIGHTS, validator, 100, 100
    )
    assert gate.weights[SKIP_INDEX] == -0.5
    assert np.array_equal(gate.weights, (FIRST_WEIGHTS + candidate) / 2) == is_overruled


@pytest.mark.parametrize(("win_count", "expected_factor"), [(622, 2.25), (623, 3)])
def test_only_a_clear_win_is_followed_by_a_whole_step(win_count, expected_factor):
    gate = finish_round(open_gate(1, FIRST_WEIGHTS), 2 * FIRST_WEIGHTS)
    gate = finish_round(gate, 3 * FIRST_WEIGHTS, None, 1000, win_count)
    assert np.array_equal(gate.weights, 1.5 * FIRST_WEIGHTS)
    assert np.array_equal(gate.candidate, expected_factor * FIRST_WEIGHTS)


@pytest.mark.parametrize("sequence_count", [500, 5000])
def test_equal_training_weights_are_served_equally(sequence_count):
    """The views are indifferent to BIAS_DELTA, so only votes serve it, whenever it arrives."""
    validator = create_validator("views", sequence_count)
    final_weights = FIRST_WEIGHTS + BIAS_DELTA + NEXT_ITEM_DELTA
    for first_delta in (BIAS_DELTA, NEXT_ITEM_DELTA):
        gate = open_gate(1, FIRST_WEIGHTS)
        for version, weights in enumerate([FIRST_WEIGHTS + first_delta, final_weights], 2):
            gate = advance_gate(gate, version, weights, (), validator, ends_round=False)
        assert np.array_equal(gate.weights, FIRST_WEIGHTS + NEXT_ITEM_DELTA)
        gate = advance_gate(gate, 4, final_weights, (), validator, ends_round=True)
        assert np.array_equal(gate.weights, FIRST_WEIGHTS + NEXT_ITEM_DELTA)
        assert np.array_equal(finish_round(gate, final_weights, validator, 1000, 540).weights, gate.weights)
        assert np.array_equal(finish_round(gate, final_weights, validator, 1000, 600).weights, final_weights)


def test_learned_weight_of_skips_is_served_before_the_first_trial():
    validator, gate = create_validator(), open_gate(1, FIRST_WEIGHTS)
    training_weights = FIRST_WEIGHTS + NEXT_ITEM_DELTA
    training_weights[SKIP_INDEX] -= 1
    for version in range(2, 12):
        gate = advance_gate(gate, version, training_weights, (), validator, ends_round=False)
    assert gate.weights[SKIP_INDEX] < FIRST_WEIGHTS[SKIP_INDEX]


@given(st.integers(0, 2**32), st.sampled_from([0.05, 0.3, 10]))
@settings(max_examples=get_seed_count(5))
def test_attackers_only_lower_the_weights_of_skips_and_by_at_most_a_quarter(seed, scale):
    validator, generator, gate = create_validator(), np.random.default_rng(seed), open_gate(1, FIRST_WEIGHTS)
    is_skip = np.isin(np.arange(WEIGHT_COUNT), range(26, 35))
    for version in range(2, 10):
        attack = np.float32(generator.normal(0, scale, WEIGHT_COUNT)) * ~validator.is_observed
        parent = gate
        gate = advance_gate(
            gate, version, FIRST_WEIGHTS + NEXT_ITEM_DELTA + attack, (), validator, ends_round=False
        )
        assert (gate.weights <= parent.weights)[~validator.is_observed].all()
        assert (gate.weights >= FIRST_WEIGHTS - is_skip / 4).all()


@pytest.mark.parametrize(
    ("arguments", "factor", "candidate", "release"),
    [
        ((), 0, None, Release.V0_5_1),
        (("orders", 5000), 1, None, Release.V0_5_1),
        (("views", 500), 1, None, Release.V0_5_1),
        ((), 1, 2 * FIRST_WEIGHTS, Release.V0_5_1),
        ((), 1, None, Release.V0_5),
    ],
    ids=["no gain", "orders", "few views", "trial", "earlier release"],
)
def test_weights_of_skips_need_a_gain_on_many_views_and_no_trial(arguments, factor, candidate, release):
    gate, weights = open_gate(1, FIRST_WEIGHTS)._replace(candidate=candidate), FIRST_WEIGHTS.copy()
    weights[SKIP_INDEX] -= 1
    weights += factor * NEXT_ITEM_DELTA
    gate = advance_gate(gate, 2, weights, (), create_validator(*arguments), ends_round=False, release=release)
    assert gate.weights[SKIP_INDEX] == FIRST_WEIGHTS[SKIP_INDEX]


def test_weight_of_skips_that_was_raised_does_not_fall_without_a_trial():
    """An outage or a pause cancels a trial, and the rest of that round has none."""
    weights, training_weights = FIRST_WEIGHTS + NEXT_ITEM_DELTA, FIRST_WEIGHTS + NEXT_ITEM_DELTA
    weights[27], training_weights[27] = 0, -1  # Version 1 has -0.75.
    gate = advance_gate(open_gate(1, weights), 2, training_weights, (), create_validator(), ends_round=False)
    assert gate.weights[27] == 0


def test_version_that_accepts_only_the_biases_records_their_gain():
    def measure_gain(proposal, weights):
        return Gain(float((proposal - weights)[FEATURE_COUNT:].any()) / 64, 1 / 1024)

    validator = copy(create_validator("views", 500))
    validator.measure_gain, validator.is_observed = measure_gain, np.ones(WEIGHT_COUNT, bool)
    training_weights = FIRST_WEIGHTS + BIAS_DELTA + NEXT_ITEM_DELTA
    gate = advance_gate(open_gate(1, FIRST_WEIGHTS), 2, training_weights, (), validator, ends_round=False)
    assert np.array_equal(gate.weights, FIRST_WEIGHTS + BIAS_DELTA)
    assert (gate.validation.validated_version, gate.validation.gain) == (2, 1 / 64)


def test_trial_does_not_replace_better_weights_that_were_validated_during_it():
    validator, better_weights = create_validator("views", 500), FIRST_WEIGHTS + NEXT_ITEM_DELTA
    gate = finish_round(open_gate(1, FIRST_WEIGHTS), FIRST_WEIGHTS - NEXT_ITEM_DELTA, validator)
    gate = advance_gate(gate, 3, better_weights, [BaseTally(2, 0, 1000, 600)], validator, ends_round=False)
    assert gate.validation.validated_version == 3
    assert np.array_equal(
        advance_gate(gate, 4, better_weights, (), validator, ends_round=True).weights, gate.weights
    )


@pytest.mark.parametrize("release", Release)
def test_loss_in_the_weight_of_related_items_does_not_block_the_other_weights(release):
    """Half of the visitors view a related item next, and the others the eighth following one."""
    first_indexes = np.random.default_rng(0).integers(len(ITEMS) - 8, size=6000)
    next_indexes = np.where(np.arange(6000) % 2, first_indexes + 8, (first_indexes + 300) % len(ITEMS))
    related_items = {item.item_id: [ITEMS[index - 300].item_id] for index, item in enumerate(ITEMS)}
    catalog = LocalCatalog(ITEMS, related_items=related_items)
    item_numbers = np.column_stack([first_indexes, next_indexes]).ravel()
    segment, _ = hold_out_sequences("views", np.arange(6000).repeat(2), item_numbers)
    view = CatalogView([*catalog.view.segments, assign_revision(segment, 1)])
    validator = Validator(build_validation_set(view, catalog.feature_space))
    served_weights, related_index = FIRST_WEIGHTS.copy(), FEATURE_INDEXES["anchor_related"]
    served_weights[related_index] = 4
    weights = served_weights + NEXT_ITEM_DELTA / 2
    weights[related_index] = 0
    gate = advance_gate(
        open_gate(1, served_weights),
        2,
        weights,
        (),
        validator,
        ends_round=False,
        release=release,
    )
    assert np.array_equal(gate.weights, served_weights + NEXT_ITEM_DELTA / 2 * (release > Release.V0_3))


@pytest.mark.parametrize("has_trial", [False, True])
def test_orders_decide_only_without_a_trial(has_trial):
    gate = open_gate(1, FIRST_WEIGHTS)._replace(candidate=2 * FIRST_WEIGHTS if has_trial else None)
    weights, validator = FIRST_WEIGHTS + NEXT_ITEM_DELTA, create_validator("orders", 5000)
    gate = advance_gate(gate, 2, weights, (), validator, ends_round=False)
    assert gate.validation.accepted_by == ("" if has_trial else "orders")


def test_orders_keep_deciding_in_a_fleet_that_sends_no_votes():
    validator = create_validator("orders", 5000)
    gate = finish_round(open_gate(1, FIRST_WEIGHTS), FIRST_WEIGHTS - NEXT_ITEM_DELTA, validator)
    for _ in range(5):
        gate = finish_round(gate, FIRST_WEIGHTS + NEXT_ITEM_DELTA, validator)
    assert gate.validation.accepted_by == "orders"


@pytest.mark.parametrize(
    ("report_count", "voting_app_share", "voter_limit", "is_accepted"),
    [
        (10, 0.4, 1.0, True),
        (10, 0.4, 0.6, True),
        (10, 0.8, 0.6, False),
        (10, 1.0, 0.3, False),
        (0, 1.0, 0.0, False),
    ],
)
def test_only_old_apps_let_orders_decide_beside_a_trial(
    report_count, voting_app_share, voter_limit, is_accepted
):
    gate = advance_gate(
        finish_round(open_gate(1, FIRST_WEIGHTS), 2 * FIRST_WEIGHTS),
        3,
        FIRST_WEIGHTS + NEXT_ITEM_DELTA,
        [BaseTally(2, 0, report_count, 0)],
        create_validator("orders", 5000),
        ends_round=True,
        voter_share=voting_app_share * voter_limit,
        voter_limit=voter_limit,
    )
    assert (gate.validation.accepted_by == "orders") == is_accepted


async def fold_uploads(harness, base_version, delta, **options):
    await harness.submit_all(create_directed_uploads(base_version, delta, 300, **options))
    return await harness.publish()


async def audit_versions(harness, latest):
    for version in range(1, latest.model.version + 1):
        assert (await audit_version(harness.stores, version)).mismatches == []


async def test_colluding_devices_do_not_change_the_served_weights(start_harness):
    harness = await start_harness()
    assert (await fold_uploads(harness, 1, -NEXT_ITEM_DELTA)).model.weights == FIRST_WEIGHTS.tobytes()


async def test_held_out_views_decide_through_a_rollback_and_a_new_feature_space(start_harness):
    harness = await start_harness()
    config, stores = harness.config, harness.stores
    await save_validation_set(stores.control, create_validation_set(), FEATURE_SPACE, 1)
    accepted = await fold_uploads(harness, 1, NEXT_ITEM_DELTA)
    assert (
        accepted.model.weights
        == round_weights(decode_manifest_weights(accepted)).tobytes()
        != FIRST_WEIGHTS.tobytes()
    )
    rejected = await fold_uploads(harness, 2, -NEXT_ITEM_DELTA)
    assert rejected.model.weights == accepted.model.weights and rejected.training.validation.gain < 0
    rollback = await roll_back(config, stores, rejected.model.version)
    assert rollback.model.weights == rollback.training.weights == accepted.model.weights
    moved = await publish_feature_space(config, stores, b"second space tag")
    assert (await fold_uploads(harness, 5, NEXT_ITEM_DELTA)).model.weights == moved.model.weights
    await save_validation_set(stores.control, create_validation_set(), b"second space tag", 1)
    latest = await harness.publish()
    assert latest.training.validation.validated_version == 7
    await audit_versions(harness, latest)

    forged = replace(rejected, model=replace(latest.model, version=3, feature_space=FEATURE_SPACE))
    await stores.control.commit(expected={}, puts={get_manifest_key(3): encode_versioned(forged)})
    assert (await audit_version(stores, 3)).mismatches == ["the validation differs"]
    for _ in range(7):
        await save_validation_set(stores.control, None, FEATURE_SPACE, 1)
    with pytest.raises(VersionError, match="later validation sets"):
        await audit_version(stores, 2)


async def test_audit_repeats_the_lowering_of_a_weight_of_skips(start_harness):
    harness = await start_harness()
    await save_validation_set(harness.stores.control, create_validation_set(), FEATURE_SPACE, 1)
    await fold_uploads(harness, 1, NEXT_ITEM_DELTA)
    for version in (2, 3):
        latest = await fold_uploads(harness, version, -np.eye(WEIGHT_COUNT)[SKIP_INDEX])
    assert decode_manifest_weights(latest)[SKIP_INDEX] == FIRST_WEIGHTS[SKIP_INDEX] - 1 / 4
    await audit_versions(harness, latest)


async def test_folds_continue_while_the_validator_of_a_new_set_is_built(start_harness, monkeypatch):
    is_built = asyncio.Event()

    async def load_slowly(*arguments):
        await is_built.wait()
        return await load_validator(*arguments)

    async def fold_by_publisher():
        await harness.submit(create_upload())
        return await require_manifest(store, (await read_latest_record(store)).version)

    async def has_fold():
        return (await fold_by_publisher()).model.version > 2

    async def read_validated():
        return (latest := await fold_by_publisher()).training.validation.accepted_by and latest

    monkeypatch.setattr("splitrank.versions.validation_records._LOAD_TIMEOUT_SECONDS", 0.01)
    for module in ("validation_records", "folding"):
        monkeypatch.setattr(f"splitrank.versions.{module}.load_validator", load_slowly)
    harness = await start_harness(min_publish_interval_seconds=0.1, buffer_size=1)
    store = harness.stores.control
    await fold_uploads(harness, 1, NEXT_ITEM_DELTA)
    await harness.submit_all(create_directed_uploads(2, NEXT_ITEM_DELTA, 300))
    await save_validation_set(store, create_validation_set(), FEATURE_SPACE, 1)
    harness.start_task(run_publisher(harness.config, harness.stores))
    await wait_until(has_fold)
    assert (await fold_by_publisher()).model.weights == FIRST_WEIGHTS.tobytes()
    is_built.set()
    await audit_versions(harness, await wait_until(read_validated))


async def test_restore_keeps_both_sets_of_weights_and_the_validation_set(start_harness, tmp_path):
    harness = await start_harness(with_aggregator=False)
    await erase_stores(harness.stores)
    operator = Operator(harness.config, harness.stores)
    await operator.import_catalog(ITEMS)
    harness.start_aggregator()
    trained = await fold_uploads(harness, 1, NEXT_ITEM_DELTA)
    await save_validation_set(harness.stores.control, create_validation_set(), trained.model.feature_space, 1)
    await create_backup(operator, tmp_path / "backup", lambda *_: None)
    await erase_stores(harness.stores)
    await restore_backup(operator, tmp_path / "backup", lambda *_: None)
    latest = await harness.publish()
    restored = await require_manifest(harness.stores.control, latest.parent_version)
    assert (restored.model.weights, restored.training.weights) == (
        FIRST_WEIGHTS.tobytes(),
        trained.training.weights,
    )
    assert latest.training.validation.validated_version == latest.model.version
    for manifest in (restored, latest):
        assert (await audit_version(harness.stores, manifest.model.version)).mismatches == []


async def publish_next_round(harness):
    await harness.advance_cluster_time(DAY_SECONDS / 4)
    await harness.publish()
    return await harness.publish()


async def test_each_device_of_the_cohort_has_one_vote_in_a_trial_that_outlasts_a_feature_space(start_harness):
    harness = await start_harness(comparison_round_seconds=DAY_SECONDS / 4)
    await fold_uploads(harness, 1, NEXT_ITEM_DELTA)
    model = (await publish_next_round(harness)).model
    device_ids = create_cohort_ids(model, 20)
    uploads = [create_comparison(model.version, each, True) for each in 2 * device_ids]
    answers = await harness.submit_all(uploads)
    assert answers.count(RefusalCode.RATE_LIMITED) == 20
    later = (await harness.publish()).model
    await harness.restart_aggregator()
    assert await harness.submit_all(uploads) == answers
    assert (
        await harness.submit(create_comparison(later.version, device_ids[0], True))
        is RefusalCode.RATE_LIMITED
    )
    assert isinstance(
        await harness.submit(create_upload(later.version, device_id=device_ids[0])), LogPosition
    )
    moved = (await publish_feature_space(harness.config, harness.stores, b"second space tag")).model
    assert moved.weights == FIRST_WEIGHTS.tobytes()
    latest = await publish_next_round(harness)
    assert decode_manifest_weights(latest).astype("<f2").tobytes() == moved.candidate_weights
    await audit_versions(harness, latest)


@pytest.mark.parametrize(("old_app_count", "is_accepted"), [(100, True), (950, False)])
async def test_attackers_are_a_share_of_all_devices_and_not_of_the_voters(
    start_harness, old_app_count, is_accepted
):
    """A quarter of 64 devices vote: 39% or 6% of the fleet, whose other apps are of release 0.2.0."""
    harness = await start_harness(comparison_round_seconds=DAY_SECONDS / 4)
    await fold_uploads(harness, 1, -NEXT_ITEM_DELTA)
    model = (await publish_next_round(harness)).model
    await harness.submit_all(
        [create_comparison(model.version, each, True) for each in create_cohort_ids(model, 16)]
        + [create_upload(model.version) for _ in range(old_app_count)]
    )
    await publish_next_round(harness)
    latest = await publish_next_round(harness)  # The trial continues through a round without uploads.
    assert (latest.model.weights != FIRST_WEIGHTS.tobytes()) == is_accepted
    await audit_versions(harness, latest)


@pytest.mark.parametrize(
    ("counter_fraction", "frozen_fractions", "is_undone", "is_accepted"),
    [
        (0.3, [0.3], False, True),
        (0.8, [], False, False),
        (1.0, [], True, False),
        (0.0, [0.8], False, False),
        (0.0, [0.8], True, False),
        (0.4, [0.4, 0.4], False, False),
    ],
)
async def test_attackers_are_a_share_of_the_devices_that_settings_keep_from_voting_too(
    start_harness, counter_fraction, frozen_fractions, is_undone, is_accepted
):
    """The 16 votes of 16 need a voter share of at least 0.24."""
    harness = await start_harness(comparison_round_seconds=DAY_SECONDS / 4)
    feed = Operator(harness.config, harness.stores).feed
    await fold_uploads(harness, 1, -NEXT_ITEM_DELTA)
    model = (await publish_next_round(harness)).model
    await feed.set_arm("other", "server-order", fraction=0.9, is_reranking_enabled=False)
    await feed.set_metrics(fraction=counter_fraction)
    for index, fraction in enumerate(frozen_fractions):
        await feed.set_arm(f"rollout-{index}", "fixed", fraction=fraction, frozen_version=1)
    await harness.submit_all(
        [create_comparison(model.version, each, True) for each in create_cohort_ids(model, 16)]
    )
    if is_undone:
        await feed.set_metrics(fraction=0.0)
        for index in range(len(frozen_fractions)):
            await feed.stop_experiment(f"rollout-{index}")
    latest = await publish_next_round(harness)
    assert (latest.model.weights != FIRST_WEIGHTS.tobytes()) == is_accepted
    await feed.set_metrics(fraction=1.0 if is_accepted else 0.0)
    await audit_versions(harness, latest)


async def start_unanimous_trial(harness):
    await fold_uploads(harness, 1, -NEXT_ITEM_DELTA)
    model = (await publish_next_round(harness)).model
    await harness.submit_all(
        [create_comparison(model.version, each, True) for each in create_cohort_ids(model, 16)]
    )


@pytest.mark.parametrize(("fraction", "used_share"), [(0.8, 1.0), (0.0, 0.2)])
async def test_audit_finds_a_trial_that_was_decided_with_another_voter_share(
    start_harness, monkeypatch, fraction, used_share
):
    harness = await start_harness(comparison_round_seconds=DAY_SECONDS / 4)
    feed = Operator(harness.config, harness.stores).feed
    await start_unanimous_trial(harness)
    await feed.set_metrics(fraction=fraction)
    monkeypatch.setattr(
        "splitrank.versions.folding.apply_fold",
        lambda *arguments, **options: apply_fold(*arguments, **options | {"voter_share": used_share}),
    )
    latest = await publish_next_round(harness)
    await feed.set_metrics(fraction=0.8)
    report = await audit_version(harness.stores, latest.training.validation.round_version)
    assert report.mismatches == ["the validation differs"]


async def test_audit_matches_after_a_restore_has_replaced_the_settings_of_a_trial(start_harness, tmp_path):
    harness = await start_harness(with_aggregator=False, comparison_round_seconds=DAY_SECONDS / 4)
    await erase_stores(harness.stores)
    operator = Operator(harness.config, harness.stores)
    await operator.import_catalog(ITEMS)
    harness.start_aggregator()
    await start_unanimous_trial(harness)
    await operator.feed.set_metrics(fraction=0.8)
    latest = await publish_next_round(harness)
    await create_backup(operator, tmp_path / "backup", lambda *_: None)
    await erase_stores(harness.stores)
    await operator.feed.set_metrics(fraction=0.1)
    await restore_backup(operator, tmp_path / "backup", lambda *_: None)
    assert (await audit_version(harness.stores, latest.training.validation.round_version)).mismatches == []


@pytest.mark.parametrize("kind", [UploadKind.DELTA, UploadKind.TRAINING_DELTA])
async def test_few_votes_do_not_keep_orders_from_deciding_for_old_apps(start_harness, kind):
    harness = await start_harness(comparison_round_seconds=DAY_SECONDS / 4)
    await fold_uploads(harness, 1, NEXT_ITEM_DELTA)
    model = (await publish_next_round(harness)).model
    await save_validation_set(harness.stores.control, create_validation_set("orders", 5000), FEATURE_SPACE, 1)
    await harness.submit(create_comparison(model.version, *create_cohort_ids(model, 1), False))
    assert not (
        await fold_uploads(harness, model.version, NEXT_ITEM_DELTA, kind=kind)
    ).training.validation.accepted_by
    latest = await publish_next_round(harness)
    assert latest.training.validation.accepted_by == ("orders" if kind is UploadKind.DELTA else "")
    await audit_versions(harness, latest)


async def test_votes_while_training_is_paused_validate_nothing(start_harness):
    harness = await start_harness(comparison_round_seconds=DAY_SECONDS / 4)
    await fold_uploads(harness, 1, -NEXT_ITEM_DELTA)
    model = (await publish_next_round(harness)).model
    await update_controls(harness.stores.control, is_training_enabled=False)
    await harness.submit_all(
        [create_comparison(model.version, each, True) for each in create_cohort_ids(model, 50)]
    )
    await publish_next_round(harness)
    await update_controls(harness.stores.control, is_training_enabled=True)
    latest = await publish_next_round(harness)
    assert latest.model.weights == FIRST_WEIGHTS.tobytes() and latest.model.candidate_weights
    await audit_versions(harness, latest)


async def test_restore_cancels_the_trial_because_devices_could_report_again(start_harness, tmp_path):
    harness = await start_harness(with_aggregator=False, comparison_round_seconds=DAY_SECONDS / 4)
    await erase_stores(harness.stores)
    operator = Operator(harness.config, harness.stores)
    await operator.import_catalog(ITEMS)
    harness.start_aggregator()
    await fold_uploads(harness, 1, -NEXT_ITEM_DELTA)
    assert (await publish_next_round(harness)).model.candidate_weights
    await create_backup(operator, tmp_path / "backup", lambda *_: None)
    await erase_stores(harness.stores)
    await restore_backup(operator, tmp_path / "backup", lambda *_: None)
    restored = await require_manifest(harness.stores.control, (await harness.publish()).parent_version)
    assert restored.kind == "restore" and not restored.model.candidate_weights


async def test_deltas_of_the_validated_weights_keep_training_near_those(start_harness):
    distances = []
    for kind in (UploadKind.DELTA, UploadKind.TRAINING_DELTA):
        harness = await start_harness(kind.name)
        for version in range(1, 31):
            latest = await fold_uploads(harness, version, NEXT_ITEM_DELTA, kind=kind)
        distances.append((decode_training_weights(latest) - FIRST_WEIGHTS) @ NEXT_ITEM_DELTA)
    assert 2 < distances[0] < 3.75 < 5 < distances[1]


async def test_device_has_four_uploads_a_day_and_retries_do_not_count(start_harness):
    harness = await start_harness()
    uploads = [create_upload(device_id=bytes(16)) for _ in range(5)]
    positions = [await harness.submit(upload) for upload in 2 * uploads[:4]]
    await harness.assert_counted_once(positions[:4])
    await harness.restart_aggregator()
    assert [await harness.submit(upload) for upload in uploads] == [*positions[4:], RefusalCode.RATE_LIMITED]
    await harness.advance_cluster_time(DAY_SECONDS)
    await harness.publish()
    assert isinstance(await harness.submit(create_upload(3, device_id=bytes(16))), LogPosition)
