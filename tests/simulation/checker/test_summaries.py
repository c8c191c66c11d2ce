import json
import math

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace
from typer.testing import CliRunner

from fixtures.seeds import get_seed_count
from splitrank.cli.main import app
from splitrank.simulation.checker.histogram import Histogram
from splitrank.simulation.checker.history_file import HistoryWriter
from splitrank.simulation.checker.part import summarize_history
from splitrank.simulation.checker.summary import CheckerError, decode_summary, encode_summary, merge_summaries
from splitrank.simulation.checker.verdict import evaluate_run


def write_history(path, run):
    writer = HistoryWriter(path, run.settings)
    for record in run.records:
        writer.write_record(record)
    writer.finish(run.manifests)


@settings(max_examples=get_seed_count(4), deadline=None)
@given(part_indexes=st.lists(st.integers(0, 2), min_size=6, max_size=6))
@pytest.mark.slow
def test_verdict_does_not_depend_on_how_devices_are_split_into_parts(correct_run, part_indexes):
    expected = correct_run.evaluate()
    encoded_summaries = [
        encode_summary(correct_run.summarize(lambda device, part=part: part_indexes[device] == part))
        for part in range(3)
    ]
    verdict = evaluate_run(map(decode_summary, encoded_summaries), correct_run.manifests)
    assert verdict.metrics == pytest.approx(expected.metrics)
    assert verdict.details["recomputed_version_count"] == expected.details["recomputed_version_count"]


def test_missing_part_is_not_a_pass(run):
    verdict = evaluate_run([run.summarize(lambda device: device > 0)], run.manifests)
    assert verdict.checks["U3"].violation_count > 0


def test_merging_leaves_its_inputs_unchanged(run):
    summary = run.summarize()
    expected = encode_summary(summary)
    assert merge_summaries([summary, summary]).counts.device_count == 12
    assert encode_summary(summary) == expected


def test_parts_of_different_runs_are_refused(run):
    summary = run.summarize()
    with pytest.raises(CheckerError, match="different runs"):
        merge_summaries([summary, replace(summary, settings=replace(run.settings, start_time=1.0))])


@pytest.mark.parametrize("damage", [lambda encoded: encoded[:-9], lambda encoded: b"\x09" + encoded[1:]])
@pytest.mark.slow
def test_damaged_summary_is_refused(run, damage):
    with pytest.raises(CheckerError):
        decode_summary(damage(encode_summary(run.summarize())))


@pytest.mark.slow
def test_history_file_gives_the_same_verdict(run, tmp_path):
    write_history(tmp_path / "history.bin", run)
    summary, manifests = summarize_history(tmp_path / "history.bin")
    assert evaluate_run([summary], manifests) == run.evaluate()


@pytest.mark.slow
def test_check_command_fails_on_a_violation_in_a_saved_history(run, tmp_path):
    write_history(tmp_path / "part-0.history", run)
    result = CliRunner().invoke(app, ["check-history", str(tmp_path), "--json"])
    assert (result.exit_code, json.loads(result.stdout)["checks"]["U2"]["status"]) == (0, "passed")
    run.manifests.pop()
    write_history(tmp_path / "part-0.history", run)
    result = CliRunner().invoke(app, ["check-history", str(tmp_path)])
    assert result.exit_code == 1
    assert "is in no published version" in result.stdout


@pytest.mark.parametrize("damage", [lambda content: content[:-3], lambda content: content[1:]])
def test_damaged_history_file_is_refused(run, tmp_path, damage):
    path = tmp_path / "history.bin"
    write_history(path, run)
    path.write_bytes(damage(path.read_bytes()))
    with pytest.raises(CheckerError, match=r"history\.bin"):
        summarize_history(path)


@given(
    values=st.lists(st.floats(1e-6, 1e6) | st.just(math.inf), min_size=1, max_size=60),
    fraction=st.sampled_from([0.01, 0.5, 0.99, 1.0]),
)
def test_merged_quantile_is_at_most_one_percent_above_the_exact_one(values, fraction):
    first, second = Histogram(), Histogram()
    for index, value in enumerate(values):
        (first if index % 2 else second).add(value)
    first.merge(second)
    expected = np.quantile(values, fraction, method="inverted_cdf")
    assert expected * (1 - 1e-12) <= first.get_quantile(fraction) <= expected * 1.0101
