"""The supervisor's renewal of a store node's certificates, with a wrong clock."""

import asyncio
import time

import pytest

from fixtures.clocks import override_clock
from fixtures.waiting import wait_until
from splitrank.cluster import supervisor
from splitrank.cluster.joining import _JoinResponse, _select_response
from splitrank.cluster.launcher import LocalCluster
from splitrank.runtime.certificate_files import read_certificates


def shift_clock(days):
    return override_clock(get_unix_time=lambda: time.time() + days * 86400)


def count_valid_certificates(files):
    certificates = [
        read_certificates(path)[0] for path in (files.node_certificate, files.gateway_certificate)
    ]
    return sum(
        each.not_valid_before_utc.timestamp() < time.time() < each.not_valid_after_utc.timestamp()
        for each in certificates
    )


@pytest.fixture
def cluster(tmp_path, monkeypatch):
    monkeypatch.setattr(supervisor, "_POLL_INTERVAL_SECONDS", 0.01)
    return LocalCluster.create(tmp_path, node_count=3)


def test_clock_that_predates_the_authority_replaces_no_certificate(cluster):
    with shift_clock(-3650):
        assert not supervisor._renew_certificates(cluster.config)


async def test_certificates_from_a_start_with_a_wrong_clock_are_replaced_once_it_is_corrected(cluster):
    with shift_clock(730):
        has_issued = supervisor._renew_certificates(cluster.config)
    assert count_valid_certificates(cluster.secret_files) == 0
    async with asyncio.TaskGroup() as group:
        renewal = group.create_task(supervisor._keep_certificates_valid(cluster.config, has_issued))
        await wait_until(lambda: count_valid_certificates(cluster.secret_files) == 2, 20)
        renewal.cancel()


@pytest.mark.parametrize(("offset_days", "has_issued"), [(730, True), (-1460, True), (1460, False)])
async def test_clock_step_of_a_running_node_replaces_no_certificate_early(cluster, offset_days, has_issued):
    with shift_clock(offset_days), pytest.raises(TimeoutError):
        await asyncio.wait_for(supervisor._keep_certificates_valid(cluster.config, has_issued), 0.2)
    assert count_valid_certificates(cluster.secret_files) == 2


def test_gateway_node_prefers_the_valid_one_of_two_certificates(cluster):
    path = cluster.secret_files.node_certificate
    expected = path.read_bytes()
    with shift_clock(730):
        assert supervisor._renew_certificates(cluster.config)
    responses = [
        _JoinResponse(settings={}, weight_per_core=1, topology=None, secret_files={path.name: content})
        for content in (path.read_bytes(), expected)
    ]
    assert _select_response(responses).secret_files == {path.name: expected}
