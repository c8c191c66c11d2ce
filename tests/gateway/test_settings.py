import pytest

from splitrank.config.gateway import GatewayConfig


@pytest.mark.parametrize(
    ("settings", "open_file_limit", "expected_count"),
    [
        ({}, 1 << 20, 4),
        ({}, 20_000, 4),
        ({}, 14_000, 5),
        ({}, 1024, 12),
        ({"load_balancer_url": "https://feed.example.com"}, 1024, 4),
        ({"worker_count": 5}, 1024, 5),
    ],
)
def test_default_worker_count_compensates_for_a_low_open_file_limit(
    settings, open_file_limit, expected_count
):
    assert GatewayConfig(**settings).get_worker_count(4, open_file_limit) == expected_count


def test_idle_timeout_outlasts_a_load_balancer_unless_it_is_set():
    assert GatewayConfig().get_idle_timeout_seconds() == 150
    assert GatewayConfig(load_balancer_url="https://feed.example.com").get_idle_timeout_seconds() > 4000
    assert GatewayConfig(tls_enabled=False, idle_timeout_seconds=9).get_idle_timeout_seconds() == 9
