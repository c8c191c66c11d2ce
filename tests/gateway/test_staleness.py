import itertools
from types import SimpleNamespace

from splitrank.gateway.staleness import StalenessDetector


def test_worker_keeps_serving_during_an_outage_and_while_it_catches_up_afterwards():
    heartbeat_times = itertools.chain([1] * 1000, itertools.count(2))
    detector = StalenessDetector([SimpleNamespace(is_stalled=True)], heartbeat_times.__next__)
    assert not any(detector.detect_staleness() for _ in range(1005))


def test_worker_is_stale_while_one_follower_stalls_and_heartbeats_commit():
    followers = [SimpleNamespace(is_stalled=False), SimpleNamespace(is_stalled=True)]
    detector = StalenessDetector(followers, itertools.count(1).__next__)
    assert [detector.detect_staleness() for _ in range(12)] == [False] * 9 + [True] * 3
    followers[1].is_stalled = False
    assert not detector.detect_staleness()
