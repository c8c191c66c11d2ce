from types import SimpleNamespace

import numpy as np
import pytest

from fixtures.cluster import run_cluster
from fixtures.waiting import wait_until
from splitrank.cluster.children import get_metrics_directory
from splitrank.environment import get_monotonic_time
from splitrank.gateway.https.source_history import RETRYING, SCROLLING, UNKNOWN, SourceHistory
from splitrank.gateway.redirections import RedirectionTable

HOST = "192.0.2.1"


def create_history(path=None):
    return SourceHistory(path, worker_count=1, max_sync_age_seconds=150)


@pytest.mark.parametrize("start_time", [0.5, 2**20 - 5.0, 1.8e9])  # The second is just before the ticks wrap.
@pytest.mark.parametrize("host", [HOST, "2001:db8::1"])
def test_priority_follows_the_last_event_and_its_age(host, start_time):
    history = create_history()

    def list_priorities():
        return [history.get_priority(host, start_time + age) for age in (0.1, 0.33, 29, 31, 149, 151)]

    assert set(list_priorities()) == {UNKNOWN}
    history.record_reset(host, start_time)
    assert list_priorities() == [UNKNOWN, RETRYING, RETRYING, UNKNOWN, UNKNOWN, UNKNOWN]
    history.record_sync(host, start_time)
    assert list_priorities() == [UNKNOWN, *[SCROLLING] * 4, UNKNOWN]
    history.record_reset(host, start_time + 200)
    assert history.get_priority(host, start_time + 201) == RETRYING


def test_flood_of_resets_takes_no_priority_from_a_scrolling_device():
    history = create_history()
    hosts = [f"10.0.{index >> 8}.{index & 255}" for index in range(5000)]
    for host in hosts:
        history.record_sync(host, 100)
    initial_priorities = [history.get_priority(host, 160) for host in hosts]
    for index in range(20_000):
        history.record_reset(f"2001:db8::{index:x}", 159)
    history.record_reset(hosts[0], 159)
    assert [history.get_priority(host, 160) for host in hosts] == initial_priorities
    assert initial_priorities.count(SCROLLING) > 0.99 * len(hosts)


@pytest.mark.parametrize("record_event", [SourceHistory.record_sync, SourceHistory.record_reset])
def test_address_of_many_devices_has_no_priority(record_event):
    history = create_history()
    for step in range(100):
        assert history.get_priority(HOST, 100 + step / 10) == UNKNOWN
        record_event(history, HOST, 100 + step / 10)


def test_workers_share_the_file_and_work_without_it(tmp_path):
    create_history(tmp_path / "history").record_sync(HOST, 100)
    assert create_history(tmp_path / "history").get_priority(HOST, 160) == SCROLLING
    (history := create_history(tmp_path / "missing" / "history")).record_sync(HOST, 100)
    assert history.get_priority(HOST, 160) == SCROLLING


@pytest.mark.parametrize("record_event", [SourceHistory.record_sync, SourceHistory.record_reset])
def test_flood_from_one_address_gets_four_priorities_a_second(record_event):
    history, priority_count = create_history(), 0
    record_event(history, HOST, 90)
    for step in range(10_000):
        history.record_reset(HOST, 99 + step / 1000)
        priority_count += history.claim_priority(HOST, 100 + step / 1000) != UNKNOWN
    assert priority_count == 40


def test_scrolling_devices_keep_no_other_address_from_becoming_a_retrying_one():
    history, priorities = create_history(), []
    for index in range(50_000):
        history.record_sync(f"2001:db8::{index:x}", 100)
    for host in (f"10.0.{index >> 8}.{index & 255}" for index in range(1000)):
        history.record_reset(host, 160)
        priorities.append(history.get_priority(host, 161))
    assert UNKNOWN not in priorities


@pytest.mark.parametrize("start_time", [0.5, 2**20 - 100.0])
def test_workers_together_erase_only_the_expired_entries(tmp_path, start_time):
    workers = [
        SourceHistory(tmp_path / "history", worker_count=3, max_sync_age_seconds=150) for _ in range(3)
    ]
    hosts = [f"10.0.{index >> 8}.{index & 255}" for index in range(2000)]
    for host in hosts:
        workers[0].record_sync(host, start_time)
        workers[0].record_reset(host, start_time)

    def count_entries_after_erasure(age_seconds):
        for worker in workers * 60:
            worker.erase_expired_entries(start_time + age_seconds)
        return np.count_nonzero(np.fromfile(tmp_path / "history", np.uint32)[:-1])

    assert count_entries_after_erasure(29) > 1.98 * len(hosts)
    assert (
        0.99 * len(hosts) < count_entries_after_erasure(31) == count_entries_after_erasure(149) <= len(hosts)
    )
    assert count_entries_after_erasure(151) == 0


@pytest.mark.slow
async def test_running_node_erases_expired_addresses(tmp_path):
    async with run_cluster(tmp_path, settings={"gateway": {"tls_enabled": True}}) as (cluster, _):
        path = get_metrics_directory(cluster.config) / "source-history"
        history = create_history(path)
        for index in range(2000):
            history.record_sync(f"2001:db8::{index:x}", get_monotonic_time() - 1000)
        await wait_until(lambda: np.count_nonzero(np.fromfile(path, np.uint32)) < 1900)


def test_tables_of_many_workers_leave_most_of_a_small_memory_directory_free(tmp_path, monkeypatch):
    monkeypatch.setattr("shutil.disk_usage", lambda _: SimpleNamespace(total=64 << 20))
    SourceHistory(tmp_path / "history", worker_count=16, max_sync_age_seconds=150)
    RedirectionTable(tmp_path / "redirections").admit_sync(b"\xff" * 16, 0)
    assert sum(path.stat().st_size for path in tmp_path.iterdir()) <= 16 << 20
